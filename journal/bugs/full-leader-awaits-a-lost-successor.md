# A full leader waited for ever for a successor that was gone

**How it showed.** In the simulator, with seed 83091630, a joint range took no write although two voters with room were a majority of both sets. Its leader's disk had filled while it handed over to the new voter, which had just been cut off.

**Cause.** A full leader prolongs a transfer while some voter is catching up, which it judged by that voter's silence. The silence of a node that does not answer is excused, so it never grew.

**Fix.** A voter whose node does not answer is not catching up. The leader then makes way.

**Cost.** None.

**Test.** The script `full_leader_awaits_no_lost_successor`.

**Independent test.** The script fails with the fix undone. Real nodes with full and frozen disks, starved, paused and killed amid moves gave no wrong answer. The case itself was not staged on them.
