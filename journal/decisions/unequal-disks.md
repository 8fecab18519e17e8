# Shares follow room

**The problem.** An independent check joined three nodes of 640 MiB with three of 8 GiB. After 610 MiB of writes, half the ranges refused more, while the large disks were 94% empty. A nearly full node only got no more replicas, and those that it had went on growing.

| Way | Verdict |
|---|---|
| Shares in proportion to the disks' sizes | Not built. A node with twelve times the disk would get twelve times the requests, also while all disks are nearly empty. Nor does a size show other files |
| Give replicas up when nearly full | Not built. That leaves only the margin for the moves, and the check saw nodes refilled to the same edge |
| **Equal shares, up to a ceiling that follows the cluster's fullness** | Built. Like disks never reach it, so it costs them nothing |

Free space comes back some time after a replica has left. Counted naively, each one that left would lower the capacity, and push out another. So what has lately left still counts towards the limit for giving,
but not towards the lower one for taking. Between the two a node keeps what it has.

In the planner's model, with disks of 8 and 96 GiB and space that comes back after 15 s, data grows to 19 GiB for an equal share. No disk gets nearly full, and nothing moves once the growth has ended.

On real processes the check's own case then took all its 675 MiB, and no range refused a write afterwards. The small nodes ended with 5 replicas each, and the large with 43. That was one run.

**What is left.** A disk that something else has filled beyond its margin, by more than the node's data, keeps its replicas. Writes that outrun the moves can still fill a disk.

## Deletes on a quiet node
Tombstones stayed in the memtable, so 288 of 288 MiB were still on disk three minutes after every key had been deleted. The test of this had flushed by hand. A delete that is unflushed after 20 to 40 s now brings a flush.
A node that is busy has flushed by then, and one with a trickle of deletes flushes every 40 s. In the same case, over half of the space was back after 32 s.
