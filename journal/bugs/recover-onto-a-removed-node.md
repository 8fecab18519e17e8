# `recover` puts new ranges on a removed node

**How it showed.** A drained node still ran when all copies of a range were lost. `--allow-empty` recreated the range there, and `status` listed the node as `removed`. Once it was switched off, keys written since were unavailable.

**Cause.** Empty ranges were dealt out to all survivors, and nothing ever took back `removed`.

**Fix.** They go to the survivors that are not leaving. A removed node can still get a range, if it has the best copy or is the only survivor. It is then listed as `draining` until it is empty again.

**Test.** `TestRecoverPutsNoRangeOnARemovedNode` and `TestARemovedNodeThatHoldsAReplicaAgainIsDraining`.
