# `recover` from an old kept member list bars sound nodes that it has seen

**How it showed.** A cluster grew from one node to three, and all were killed. The first lost its log and both copies of its member list. `recover` through it, which named only it as lost, exited with 0 and gave a key its old value.
The two others, a sound majority, then retired their stores. A tester of [the fix that reads the list from the kept system range](retired-store-without-any-roster.md) found it. Before that fix the command was refused.

**Cause.** Without the log, that list was as old as the last flush, and had one node. The directory's `sightings.json` named the others, but the census did not use it.

**Fix.** A node that answers with a kept list also names the stores of which it has sightings. Each must then answer, or be named in `--lost`.

**Cost.** The operator may have to name a store that joined and was removed after the last flush. If the sightings are lost too, or were not yet saved, [nothing tells of the newer nodes](recover-cannot-find-an-unknown-survivor.md) but `--addr`.

**Test.** `TestAnOldKeptListDoesNotHideTheNodesThatWereSeen` and `TestAKeptListComesWithTheStoresThatWereSeen`.

A tester put a recovery between the growth and the loss, and [the nodes were barred again](kept-list-forgets-survivors.md). That is mended.

**Independent test.** On real processes `recover` was refused, and the write kept, in that case, and also after the node had lost `identity.json` as well and had started twice.
