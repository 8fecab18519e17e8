# After a failed `WATCH`, an unrelated `EXEC` is null

Status: closed, as a stated limit.

**How it showed.** In an independent test, a `WATCH` [told of an earlier unknown `EXEC`](phpredis-repeats-an-unknown-exec.md). A later transaction without a watch then got null, which Redis never gives it. Nothing of it applies.

**Cause.** [Every failed `WATCH`](refused-watch-leaves-exec-unguarded.md) fails the connection's next `EXEC`.

**Why it is left.** A program that ignores the error and goes on sends the same bytes as one that begins something else. To commit would run the first unwatched, and perhaps twice.
An error in place of null is no better, since phpredis [misreads those](phpredis-misreads-a-lone-unknown-exec.md). Neither was built.

**Closed in 0.5.0.** [An independent attempt to break the argument](../measurements/proofs-of-limits.md) failed: the bytes are the same, and null is true. `TestAFailedWatchMakesOnlyTheNextExecNull` checks that nothing applies, and that the next one does.
