# A witness that has crashed does not guard the log with the lost writes

**How it showed.** A witness was killed, and came back to find that B had [run from an old copy](forked-log-is-overwritten.md). It took none of its ranges for ones that it shared with B.

**Cause.** It judged by the descriptors that it had applied, as it opened each replica. Its data had not been flushed since B joined those ranges, so only the logs knew of B.

**Fix.** A replica judges again once it has replayed its log.

**Test.** `TestAForkIsReportedWithoutAConflict`, whose witness is in that state.
