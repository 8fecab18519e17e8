# A missing subcommand or function still lets the rest of a transaction commit

Status: open.

**Who found it.** An independent test of [the fix for limits](a-limit-tears-a-transaction.md). Of its 193 cases, all limits on keys, values, members, replies and messages were whole.

**How it shows.** The other commands of a `MULTI` commit beside `XINFO GROUPS`, a missing subcommand of `CLIENT`, `CONFIG` or `COMMAND`, or a script that uses the name `goto`.
A script keeps what it has done before `cjson.new`, `redis.setresp(3)`, `redis.set_repl` or `redis.REDIS_VERSION_NUM`. Redis carries out all of them. Each fails every time, so a first try shows it.

**Cause.** Those errors are not told from a program's own mistakes.

**What is mended.** A script of over 64 KiB, and the missing globals such as `struct`: `TestAScriptThatRedisWouldRunDiscardsItsTransactionIfDroverCannot`.

**To do.** Give the missing fields of Lua's libraries stubs that end the run, and mark the refusals of subcommands that Redis has.

**Test.** `TestAMissingSubcommandOrFunctionLeavesAScriptWithoutEffect` is expected to fail.
