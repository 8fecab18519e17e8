# A full disk refused `EXPIRE key 0`, which is a delete

**Who found it.** An independent check of the promises.

**How it showed.** On a full node that got `TRYAGAIN`, also within `MULTI`. So did `PEXPIREAT` and `GETEX` with a time in the past.

**Cause.** The leader judged a step only by its operation.

**Fix.** An `Expire` whose time has come needs no room. On a full file system all four now delete, and `EXPIRE key 100` is still refused. So is a `SET` with a time in the past, since its value goes into the log.

**Cost.** None that we saw. Replicas apply what they always did.

**Test.** `TestAnExpireThatDeletesNeedsNoRoom`.
