# After pcall caught an error, a script's functions had their own copies of its variables

**How it showed.** An independent check ran 150 scripts beside Redis 7.0.15. `local n = 1 local function add() n = n + 1 end pcall(error) add() return n` gave 1. No release had this bug.

**Cause.** At any error, gopher-lua closes the captured variables of every function on the stack, also of those below the `pcall`.

| Option | Verdict |
|---|---|
| Give the library an error handler, so that it closes none | Not built. The unwound functions' variables would stay open, and an inner `pcall` clears the flag |
| **Run each protected call on a stack of its own,** as a coroutine would | The library then closes exactly the right ones |

**Cost.** Each level of `pcall` within `pcall` counts as 512 KiB of the script's memory, which is what its stack may grow to.

**Found with it.** The clock was read every 1,024 instructions, and one comparison of 10 MB strings takes milliseconds: sorting 300 of them ran past the request's 2.5 s. An instruction now counts for more as the run's longest string grows.
`no-writes` was ignored, and replies of the forms `{double=}`, `{big_number=}`, `{map=}` and `{set=}` came out as empty arrays.

**Still unlike Redis.** A NaN prints without a sign, `goto` is no name, and `pairs(_G)` is empty. `cjson.decode` refuses `012`, and takes half a surrogate pair for U+FFFD.

**Test.** `TestTransactionsOnARealCluster/Lua_beside_Redis` and `TestWorkOnLongStringsIsTimedAsItGoes` fail without the fixes.
