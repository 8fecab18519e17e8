# `drover verify` or the scrub restarts two damaged nodes together, and sound ranges go down

**How it showed.** Two nodes of three each had one bad bit, in different ranges. `drover verify` made both restart, and a third range, with three sound replicas, took no write for 5.6 s.

**Cause.** Damage restarts its node at once, and `verify` has all nodes read everything at the same time. So does raising `scrub-rate`.

**Fix.** `verify` first has all nodes read their files and only say what they find. It then has one at a time deal with that, and waits until it is back with its copies: for as long as it is starting or gets
further, and for ten minutes at most. A scrub holds back its finding, also for ten minutes at most, while another node is starting. A node of 0.1.0 refuses the new calls, and is treated as before.

**Cost.** `verify` reads each disk once more. Damage that [reads or compactions meet](damage-restarts-nodes-together.md) is still not held back.

**Test.** `TestVerifyTakesNoSoundRangeDown`, `TestTheScrubHoldsBackAFindingWhileAnotherNodeStarts`.
