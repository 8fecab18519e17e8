# A growth under a silent name server makes voters that their peers cannot reach

**How it showed.** An independent check ran nodes that went by names, with 61 ranges. It paused moves, added nodes, silenced the only name server, and resumed. Some moves ended, and left ranges with a voter that another could not reach.
The growth stopped, and killing one node then took ranges down. No replicas differed, and all served within 6 s of the server's return.

**Cause.** A node had the last address only of a name that it had dialed. A move needs only the leader to reach the new voter.

**A first fix.** A node looks up each member's name as it hears of it, the newest first, and at most ten a second.

| Growth | Silence began | Before | With the fix |
|---|---|---|---|
| 9 to 15 nodes | 3 s after the new nodes were ready | Not even after 40 s: 17 ranges short, 38 moves abandoned. With a node killed, 2 writes of 182 were refused | Even within 20 s, none abandoned. None of 336 was refused |
| 3 to 5 | The same | Even within 20 s | The same |
| 3 to 5 | As soon as they were ready | Not even after 40 s: 9 short, 27 abandoned | **No better:** 10 short, 26 abandoned |

Each ran once.

**Cost.** One look-up of each member at a node's start. Members that go by addresses cost none.

**What that left.** A node could hear of a new member after the server had fallen silent, or not yet have reached it: a list of 80 takes 7 s, and one of 1,000 takes 100. A node that restarted during the outage knew no address.

**The second fix.** The planner looks up the name of each node that it admits, and enters up to four addresses in the member list. A node uses those until it has had an answer of its own.
Once in each run it compares them with what its own name stands for, and has the planner look again if they differ. That covers a machine that returns at a new address, and a list from 0.2.0.

The look-ups in advance stay. Debian has a machine's own name stand for 127.0.1.1, so the planner's entry for itself may be of no use to others.

**What remains.** Without a name server no node can join, or change its address.

**Tests.** `TestAGrowthAndARestartNeedNoNameServer` runs five nodes by name, silences their server, restarts the two new ones and lets the moves begin. `TestAMemberIsKnownBeforeItsFirstDial` tests the look-ups.
