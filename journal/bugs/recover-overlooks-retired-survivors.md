# `recover` overlooks newer nodes that have retired their stores, and brings back old data

**How it showed.** One node was down while two others joined and a key was written again. The rest were lost, and the two new nodes lost their logs, but not their data. `recover`, asked through the node that had been away, exited with 0. The key had its old value.

**Cause.** Only a node that ran a store [sent its member list](returning-node-finds-nobody.md) to those that were behind.

**Fix.** One that waits to join again does so too, once a second.

**Test.** `TestRecoverFindsNewerNodesThatHaveRetiredTheirStores`.

**Independent test.** On real processes the newer nodes were found and their write kept, also if they had lost `roster.json`, or that and `identity.json`. Without either copy of the list `recover` was refused, and so it was if they were paused and in `--addr`.
