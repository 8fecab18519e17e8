# Ordinary Lua was compiled wrongly

**How it showed.** An independent check ran random scripts beside Redis 7.0.15. Of 4,000 with assignments and logic, 146 gave another answer. Of 12,000 that also had loops, closures and methods, 330 did. No release had this bug.

**Causes and fixes.** All are in the compiler of gopher-lua 1.1.2. It stays unforked, and the rewriting of the syntax tree avoids each form.

| Script | What happened | It becomes |
|---|---|---|
| `x = f() and y`, for a local `x` | If `f()` was false, `x` kept its old value | The value goes to a new local first |
| `id = 'user:' .. id`, for a last parameter | The call that stands for `..` was built over the function's variables | The same |
| `{5, k = f()}` | The table gained an item | The call is cut to one value |
| A key or a last call behind exactly 50 items | The first items were overwritten | The key is evaluated before the 50th item, and our own function appends a last call's values |
| `local f = function() ... f() end` | It called itself, and not the outer `f` | An ordinary assignment |
| `break` from an inner block | Its closures saw later variables | A block around the loop closes them |
| A loop whose body begins with a jump, such as `break` or `if false` | The jump back went astray | The body begins with an idle instruction |
| `for k, v in next, t` | It began at whichever key a register held | The loop gets exactly three values |

`%` also rounds as in Lua 5.1. After these changes none of the 16,000 scripts differs. The cost is an instruction for each assignment and each turn of a loop, and was not measured.

**Still unlike Redis.** `^` may differ in its last bit. `#` of a table with holes may give another of its borders, though [less often than it did](lua-tables-with-far-keys.md). A function with `...` has no table `arg`.

**Doubt.** Eight faults in a few minutes suggest that the compiler has more, in forms that the random scripts lacked.

**Test.** `TestTransactionsOnARealCluster/Lua_beside_Redis` has a script for each row.
