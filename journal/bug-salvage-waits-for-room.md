# A damaged node without room for its salvage does not start

**How it showed.** A salvage writes again what it cuts out, and compacts the rest of the damaged file. If the disk lacked the room, the node waited for more, and served nothing meanwhile.
In a cluster of three, nothing could replace it.

**Cause.** The damaged files are kept until the salvage is done, since they may hold a range's last copy. The node had no way to learn that they did not.

**Fix.** A salvage that lacks room asks another node whether its data is dispensable (`control/dispensable.go`). It is if the node has been declared dead, and each of its ranges has another leader,
and two other voters on nodes where no replica waits for a copy. The salvage then puts an empty store in place, which takes no room, and the node starts with its log and fetches its replicas again.

**Why it is safe.** The salvage deletes nothing. The original is kept like any other, where `drover recover` can read it, until two replicas of each range have been read in full and agree.
Two nodes that share a range cannot both be told yes, since one that is starting or waits for a copy does not count.

**Where it still waits, on purpose.**
- While a range has fewer than two other copies running, as in a cluster of one node. To make room would mean deleting what may be needed.
- If over a quarter of the data would not fit again, because something else has filled the disk. The node would lose its copy and gain little.

**What was rejected.** To start empty unasked: disks tend to fill together, so two such nodes would leave ranges with one running copy. To use the quarter of the reserve that is kept for the log: the node could be left without the room to run.

**Cost.** A new call between nodes, which 0.1.0 refuses; the node then asks another, or waits. The node asks at each try, so it is down for `dead-after` and up to ten minutes more. It then copies all its data again,
and its ranges have two copies meanwhile. Replicas for which the disk has no room go on waiting, and their stale copies are gone.
On a disk of 2 GiB with 1,000 MiB of data and 50 MiB free, 43 of 48 replicas were back within 12 s, and five waited for room.

**Test.** `TestASalvageOnAFullDiskEnds` and `TestANodeWithoutRoomForItsSalvageStartsIfOthersHaveItsData`. `TestASalvageWithoutRoomChangesNothing` shows the wait.
