# A new planner ended a damaged node's drain before it had heard of the damage

It was left by [the fix for a damaged node's drain](damaged-node-is-called-empty.md).

**How it showed.** An independent tester let `drover drain --wait` wait at the damaged node itself, while a range was down, and restarted the planner. After one restart, and in another run after four, the node was called empty.
Once it was switched off, `drover recover` gave a key's old value. With the command waiting at another node, the drain outlasted 15 restarts.

**Cause.** Damage is reported with the vitals, once a second. A call that misses the planner makes its node report at once, without them. The new planner took no vitals for no damage.

**Fix.** Until a run of a node has sent vitals to this planner, its drain is judged like that of a damaged node.

**Cost.** A drain can end up to a second later after a change of planner.

**Test.** `TestADamagedNodeIsNotCalledEmptyWhileARangeIsDown`. In the tester's script the drain now outlasts 15 restarts, and `recover` gives the new value.

An independent tester drained sound nodes of 0.1.0 and of this version while a range was down, just after killing the planner, with planners of either version. Each drain ended in about 2 s. The test fails without the fix.
