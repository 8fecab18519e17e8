# Reports that had shrunk never grew again if every answer was slow

**How it showed.** In a test of the reporter, three reports timed out, and from then on each answer took 600 ms. With 1,000 busy ranges, the loads of the last ones never reached the planner, and the backlog never ended.

**Cause.** [A report's budget](large-report-is-sent-for-ever.md) grew only after an answer within half a second. A distant or busy planner gives none, however small the report.

**Fix.** Any answer that does not shrink the budget raises it, by an eighth if it was not quick.

**Test.** `TestReportsGrowAgainWhenEveryAnswerIsSlow`.
