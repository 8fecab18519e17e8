# A held-up command applies again if its planner has gone and come back

**Still open.**

**How it showed.** In a unit test. The first try of a pause was held up, and its repeat went to a new planner, as did a resume. The first node was the planner again when the try arrived, and moves were paused.

**Cause.** A node refuses a late try only if [it has seen a later one itself](bug-retried-command-applies-again.md), since it last started.

**What was tried.** Nothing yet. A command could name the planner's term that its node knows, and a planner of a later term could refuse it. A node whose view lags would then have to try again.

**Test.** `TestAHeldUpCommandIsRefusedByAPlannerThatHasComeBack`, which is expected to fail.
