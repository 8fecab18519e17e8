# WATCH missed a key that one script created and deleted

**How it showed.** An independent check watched a key, and had another client run every pair of 17 commands on it, in a script and in an `EXEC`, beside Redis 7.0.15.
If the key was absent before and after, the watcher's `EXEC` went through, where Redis's is null. That held for scripts, and for an `EXEC` with `RENAME`, `MSETNX` or `INCRBYFLOAT`. No release had this bug.

**Cause.** A program commits one step for each key that it has changed. For a key that ends up absent, that was a delete on condition that it is present, which wrote nothing.

**Fix.** The delete has no condition. It costs a tombstone for such a key.

**Test.** `TestTransactionsOnARealCluster/watch` fails without the fix.

**What else was tried.** Eighteen ways to change a key, before and after a split, a move and a kill of its leader, showed no other miss.
`GETEX PERSIST` of a key without a deadline ends a watch, which it does not in Redis. That errs on the safe side.
