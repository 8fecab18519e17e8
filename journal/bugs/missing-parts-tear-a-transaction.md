# A missing subcommand or function let the rest of a transaction commit

**Who found it.** An independent test of [the fix for limits](a-limit-tears-a-transaction.md). Of its 193 cases, all limits on keys, values, members, replies and messages were whole.

**How it showed.** The other commands of a `MULTI` committed beside `XINFO GROUPS`, a missing subcommand of `CLIENT`, `CONFIG` or `COMMAND`, or a script that used the name `goto`.
A script kept what it had done before `cjson.new`, `redis.setresp(3)`, `redis.set_repl` or `redis.REDIS_VERSION_NUM`. Redis carries out all of them.
Looking for more, we found options of later versions (`SET IFNE`, `XADD KEEPREF`), `collectgarbage`, JSON with `nan`, and any of these in a script that caught the error and returned one of its own.

**Cause.** Those errors were not told from a program's own mistakes. Five global names were known by the text of their error.

**Fix.** A run notes that it has asked for something that Drover lacks. If it then ends in `ERR`, or in an error that quotes that one, it is discarded, and so is a `MULTI` with such a member.

| What | How it is known |
|---|---|
| A global, or a field of a library | A name that Redis has, once an error has been raised after it. A field still gives nil, so a script can test for it |
| A command or a subcommand | Any that is unknown |
| An option | A command that fails has a word from `optionsLeftOut`. Every option in `COMMAND DOCS` of Redis 7.0 is in the code, so the list has later ones |
| JSON | It is valid once its numbers and strings are blanked |
| A script's source | Any that does not compile |

| Rejected | Why |
|---|---|
| Take every syntax error for a missing option | Built first, since it needs no list. But Redis keeps the rest after `SET k v PX 1 EX 2`, and two tests that compare random commands with it failed at once |
| Count any absent name, and any error at the end | It landed, and an independent test broke it at once. `if reply.err` on a string looks into the library `string`, so a script that counted a try and answered `WRONGCODE` lost its count and its code. No release had it |
| Discard a script after any error of Lua's | A worker that pops a job and cannot decode it would get the same job for ever |
| Stubs that end the run | `if redis.set_repl then` would take the wrong branch |

**Cost.** A misspelt command now discards its script too, where Redis keeps the part before it. An option or a function of a future Redis must be added to its list.

That test ran 178 scripts beside Redis, and found nine more that failed here alone. `rawget` and `pairs` of `_G`, and `getmetatable` of a library now answer as there. `rawget` of a missing function, JSON that ends in a zero byte,
and numbers that only Redis reads (`INCRBYFLOAT k 0x10`, a bound with a leading blank, `HSCAN k -1`) count as lacking.

**Tests.** `TestAMissingSubcommandOrFunctionLeavesAScriptWithoutEffect` and `TestAMissingSubcommandOrOptionDiscardsItsTransaction` failed before. `TestAScriptThatFailsAsItWouldInRedisKeepsWhatItHasDone` and `TestAScriptThatDoesWithoutSomethingKeepsItsOwnErrorAndItsWrites` hold the other side.
