# One `TRYAGAIN` had a busy Redis connection refuse its `MSET`s for ever

**How it showed.** An independent check had one write refused, on a connection that then sent `MSET` of two keys out of a hundred without a pause. In the sixth second 11 were served, and 44,899 refused.

**Cause.** It came with [the fix of a key's order](writes-pass-a-refused-one.md). A write that was refused for one key's sake put its other keys in doubt for a second of their own.
So each key whose doubt had ended got a new one from the next write that it shared with another. Only 10 ms of silence ended that.

**Fix.** Such a write gives its keys the time that is left to the latest doubt that it met. All end a second after the last write that failed for a reason of its own. The load above is refused nothing after its first second.

**Test.** `TestRefusalsOfSeveralKeysDoNotKeepEachOtherAlive`.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

Another tried it on real nodes. Refusals ended within 1.1 s of a pause, but [a write could pass an `MSET` whose reply had not left](write-passes-an-untold-mset.md).
