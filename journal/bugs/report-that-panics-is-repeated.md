# A report on which the planner panicked would have been sent for ever

**How it showed.** Only by reading, in the search for [a node that was never heard again](node-never-heard-again.md). No report is known that causes a panic.

**Cause.** The HTTP server survives a panic, and hangs up. The node took that for a lost report, and put its contents into every later one.

**Fix.** The planner logs the panic, and refuses the report as invalid. The node then drops it, as it does one that cannot be read.

**Test.** `TestAReportOnWhichThePlannerPanicsIsRefusedAsInvalid`.
