# A store that comes up empty in another's place is provisional

**The problem.** An independent check restarted two of five nodes on empty directories, as after a missed mount. 15 to 18 of 60 ranges were down, and `status` advised giving the nodes their directories back.
Within 25 s the two new stores each had a full share of the sound ranges. So when the operator followed the advice, 15 other ranges went down, with all five original disks running.

**What cannot be known.** A missing volume and a replaced disk look the same. The second must be repaired at once, and in a cluster of three the new store is the only place for that.

| Option | Outcome |
|---|---|
| Refuse an empty store at a listed address | Ends the replacing of a disk without an operator |
| Stop all balancing while any range is down | Leaves drains and repairs to make the same majorities. One lost range would also stop a growth for good |
| Hold the store back while a range that names the old one is unavailable | Needs a count for each node, which lags: the old store is dead at once, but its peer in the outage looks live for 3 s. The hold would also lift between the two remounts |
| **Hold it back while any range names the old store** | Chosen. It includes the last, and follows from the member list and a count that exists |

**The rule.** Such a store takes only the place of a missing replica, so its loss leaves no range worse off. No range gets two replicas on such stores while any range is unavailable. `drover move` refuses it as a target.
An outright ban on two was the first idea. It can deadlock: each of two new stores stays provisional until a range is repaired that can only go to the other. So with no range down it is the last resort.

**Who is empty.** The first idea was "has a higher ID than the store at its address". That is also true of nodes that swap addresses, which have their data. So the member list notes `successor` when a new store registers
at a listed address. A planner of 0.2.0 drops the field, which only brings its own behaviour back, so there is no gate.

**Result,** on five real nodes: 18 of 60 ranges were down without the volumes, and none once they were back. Each new store held 18 replicas, all repairs, in place of 36. 18 repairs were abandoned as the stores vanished.
Two other pairs, one of which took the system range down, also left none down.

**Cost.** After a disk is replaced, balancing and drains leave that node alone until the old store's repairs have ended.
**What is left.** Once they have ended, the new store is an ordinary one. To put back two old volumes at once after that is to lose two nodes, and the guide says so. A node that comes up empty at a new address is not noticed.

**Tests.** `TestStoresThatCameUpEmptyTakeNoSoundReplicaAndNoMajority`, `TestARepairTakesASecondProvisionalStoreOnceNoRangeIsDown` and `TestTheStatusSaysThatANodeCameBackEmpty`.
