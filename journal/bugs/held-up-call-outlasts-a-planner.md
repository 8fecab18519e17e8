# A held-up command applied again if its planner had gone and come back

**How it showed.** A review showed it in a unit test. The first try of a pause was held up, and its repeat went to a new planner, as did a resume. The first node was the planner again when the try arrived, and moves were paused.

**Cause.** A node refused a late try only if [it had seen a later one itself](retried-command-applies-again.md), since it last started.

**Fix.** Each try names the term of the system range in which its sender takes the addressee to be the planner. A node that knows of a later term refuses a `set`, a pause, a resume or a drain (`rpc.HandleInTerm`).
A repeat goes to another node only in a later term, and a planner that restarts has a later term too. So a late try is either of an old term, or meets the node that has seen its repeat. No clock is involved.

**Cost.** One more number in a header between nodes. A node that has not yet heard of its planner's re-election tries again until it has. Version 0.1.0 neither sends nor checks the term, so the fix holds once both nodes run 0.2.0.

**Test.** `TestAHeldUpCommandIsRefusedByAPlannerThatHasComeBack` and `TestEachCommandIsRefusedIfItWasMeantForAnEarlierTerm`.

A tester of the fix gave commands to every node through rolling restarts, and after a recovery had rebuilt the system range. None failed.
