# A Lua table with a far integer key passed for a long list

**How it showed.** An independent check ran scripts beside Redis 7.0.15. No release had these bugs.

| Script | Drover | Redis |
|---|---|---|
| `t = {'a', 'b'}; t[100] = 'c'; return #t` | 100 | 2 |
| `table.insert` and `table.remove` on such a table | Appended behind the far key, or moved it | Leave it alone |
| `t[1000000] = 1` | Out of memory, on a node of 512 MiB | Works |
| `table.remove` of the current item within `pairs` | Skipped a field | Visits all |
| `math.mod(-7, 5)` | 3 | -2 |

**Cause.** gopher-lua keeps every integer key below a limit in an array, which it fills up to there. Its length is the highest of them. Our limit was 2<sup>20</sup>, and scripts use IDs as keys.

**Fix.** The limit is 2<sup>14</sup>. `#`, `next`, `pairs` and `ipairs` are our own, and also know the items beyond it. A table that has been given an item behind a gap is measured from its start.

**Cost.** Items beyond the 16,383rd are in a map. To append 100,000 takes 105 ms, where it took 29 to 37, and 195 before the last length was remembered. To append and visit 10,000 takes 9 ms, where it took 8.
Each such item counts as 192 bytes in place of 48, so a list of 300,000 does not fit on a node of 512 MiB. No command has over 16,384 arguments, so we expect IDs as keys to be far more common than such lists.

**Still unlike Redis.** `goto` is no valid name. Arithmetic between a table with a metamethod and a string that is no number raises an error, and a numeric string reaches the metamethod as a number.
`cjson.decode` refuses `nan`, `0x1f` and `+1`. A zero byte does not end a pattern. `bit` differs for numbers above 2<sup>53</sup>. Some calls with a missing or invalid argument get no error.
In `t.x = f()`, `t` is read before `f` can assign it.

**Test.** `TestTablesAndFunctionsAreThoseOfLua`.
