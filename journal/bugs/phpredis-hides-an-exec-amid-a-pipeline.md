# phpredis returns an empty array for an unknown `EXEC` within a pipeline

Status: fixed.

**How it shows.** Within `pipeline()`, an `EXEC` ends as `UNKNOWN`. Its result is an empty array, as after `TRYAGAIN` or a failed `WATCH`. A program that starts again can apply it twice.

**Cause.** The library takes any line there for an array. It throws only if an earlier reply is an error, or the connection ends.

**What was tried.** An error in place of `QUEUED` [left version 6 out of step](phpredis-waits-after-a-failed-exec.md), so that it returned other commands' replies. To prevent that, the connection must end before the replies behind the `EXEC`.
Other libraries, which send the same bytes, would then send the whole pipeline again.

[A padded `QUEUED`](read-passes-an-unknown-exec.md) had versions 5.3 and 6.2 throw, and stay in step. It [broke 6.4 and two other libraries](padded-queued-breaks-old-libraries.md), and was undone.

**What is mended.** [A loop with `WATCH` now throws before it repeats anything](phpredis-repeats-an-unknown-exec.md). That entry also shows that no reply can have `exec()` itself throw, without harm to another library.

**Tests.** `TestPhpredisItselfThrowsAtAnUnknownExec` and `TestPhpredisThrowsAtAnUnknownExecAmidAPipeline`.

**The fix is in 0.5.0.** The padded `QUEUED` is back. If a long pipeline is cut just before its `EXEC`, the `QUEUED` has left, and only the next `WATCH` throws.

**The proof that no reply can mend it has fallen.** It needed each library to stay on its connection, since only there did a read tell the outcome. [Now any read does](../decisions/reads-after-a-deadline.md), so the I/O error that undid the padded `QUEUED` does no harm.
[An independent check](../measurements/proofs-of-limits.md) saw 5.3.7 throw with it, and stay in step. It is one more rule for one library, and redis-rb 5, which resends after an I/O error and does not greet, has not been tried with it.

**Three ways were left in 0.5.0.** An independent test of default settings got an empty array for an `EXEC` that had applied: if exactly 16,384 bytes came before it, or a `rawCommand` in lower case. `TRYAGAIN` was always hidden.
The node now reads what has arrived before it lets a `QUEUED` go, does not look at the case of the command before, and pads for `TRYAGAIN` too. That was unsafe while the rest of a pipeline went on, and [now it fails too](../decisions/one-order-for-a-connection.md).
The cost is that go-redis 6 reports both errors of a transaction as I/O errors, and phpredis 6.4 and redigo 1.6 also `TRYAGAIN`. That follows from their limit on a line, and was not run again. `TestNoWayOfSendingATransactionHidesItsErrorFromPhpredis` has the three ways.
