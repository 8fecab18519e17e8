# `recover` takes working ranges for dead if nodes join while it runs

**How it showed.** A tester of the operator's tools lost three nodes of six, and started their replacements while `recover --yes` ran. Each range whose leader had moved to a new node was stopped and rebuilt.
With `--allow-empty`, one that had moved there altogether was recreated as empty. Its confirmed keys read as absent, and the command exited with 0.

**Cause.** Only a range's leader can commit a probe, and only the nodes of the census are asked. The one check for newer nodes came after the fence, and looked only at copies that the survivors still had.

**Fix.** When the probes have ended, and before anything is fenced, the survivors are asked for their member lists again. If one has a newer node, the command begins again, as it does after other interruptions.
A node gets its ID from the planner's list, and can hold nothing before that.

**Cost.** Each such join costs another census and its probes, about 8 s. The command gives up after five tries, and has then changed no range.

**Test.** `TestNothingIsTakenForDeadIfANodeHasJoinedSinceTheCensus`.

A tester of the fix started up to nine nodes during six recoveries, four of them beside an old `set-aside-N`, and no working range was touched. [An older bug](recovery-number-is-used-again.md) showed.
