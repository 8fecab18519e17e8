# A limit of Drover's own failed one command of a transaction, and the rest committed

**Who found it.** An independent test of the Redis port.

**How it showed.** `MULTI`, `LRANGE q 0 -1`, `DEL q`, `EXEC` is the usual way to drain a queue. With 20,000 elements of 1 KB it answered `[ERR one command may touch at most 16 MiB, 1]`, and all were gone.
So it went with `HGETALL`, `SUNIONSTORE`, a member of 300 KB, an `APPEND` past 1 MiB, a long key, a script that called a missing command, and a hash before `upgrade finish`: nine kinds of nine, every time, with no fault. Redis carried all out whole.

**Cause.** Redis lets a command fail within a transaction, and we treated our own refusals as such failures. But a program guards only against errors that Redis can give. Only the limits of a whole run discarded it.

**Fix.** A refusal that Redis would not give ends the program, with no change. The port already marked those, for another purpose.

- `EXEC` discards a transaction with such a member, and the interpreter ends on the limits of trees, patterns and values. `pcall` cannot catch these, as it cannot a script's own limits.
- A missing command is the exception, since scripts probe for commands with `pcall` and do without. A script that fails after it has called one is discarded.
- Only the state machine knows that an `APPEND` is too long, and the Go client's `Commit` is documented to go on after that. So an `EXEC` with an `APPEND` among other commands runs as a program, which sees the outcome before it commits.

**Cost.** Such an `EXEC` reads the value that it appends to, and can lose a race and run again. A script that caught one of these limits with `pcall` now fails.

**Tests.** `TestARefusalThatRedisWouldNotGiveDiscardsItsWholeTransaction` and `TestAScriptThatFailsOnACommandThatDroverLacksChangesNothing`.
