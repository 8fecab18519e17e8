# Nothing was repaired while the planner kept changing

**How it showed.** In the simulator the planner changed every second, and a dead node's ranges were not repaired in 18 s. With seven nodes, a script shows it at several periods from 250 to 900 ms. The promise had gained the words "needs up to a second".

**Cause.** A new planner ordered nothing until every node had sent it a full report, and some node's was always missing.

**Fix.** Until then it orders repairs, and nothing else. It needs to have heard from the range's leader, a majority of its voters, and a target that is sound and in a suitable zone. Otherwise the range waits for the whole view, as before.

**Cost.** Those first repairs go to the nodes that reported first, so balancing may move a few of them again.

**Test.** The script `repair_needs_no_warm_planner`. All of 48 variants of it pass, with periods from 250 ms to a second; six failed before.
