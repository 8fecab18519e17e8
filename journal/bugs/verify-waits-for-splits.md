# `verify` never ends if a node restarts while ranges keep splitting

**How it showed.** A tester of the operator's tools restarted a node during `drover verify`, under inserts that split three ranges a second. It was still running after 120 s, and ended 2 s after the load.

**Cause.** Once a node has gone away, `verify` goes on for as long as some range gets its verdict every 30 s. Each new range got one.

**Fix.** Only the ranges of the first six rounds count as progress.

**Cost.** None. Such a run still takes 30 s longer than it needs to.

**Test.** `TestVerifyEndsWhileRangesSplitAndANodeRestarts`.

A tester of the fix restarted a node during seven runs under splits. Each ended within 35 s.
