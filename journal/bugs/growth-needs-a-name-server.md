# A growth under a silent name server makes voters that their peers cannot reach (open)

Status: open.

**How it showed.** An independent check ran nodes that went by names, with 61 ranges. It paused moves, added nodes, silenced the only name server, and resumed. Some moves ended, and left ranges with a voter that another could not reach.
The growth stopped, and killing one node then took ranges down. No replicas differed, and all served within 6 s of the server's return.

**Cause.** A node had the last address only of a name that it had dialed. A move needs only the leader to reach the new voter.

**Fix, in part.** A node looks up each member's name as it hears of it, the newest first, and at most ten a second.

| Growth | Silence began | Before | With the fix |
|---|---|---|---|
| 9 to 15 nodes | 3 s after the new nodes were ready | Not even after 40 s: 17 ranges short, 38 moves abandoned. With a node killed, 2 writes of 182 were refused | Even within 20 s, none abandoned. None of 336 was refused |
| 3 to 5 | The same | Even within 20 s | The same |
| 3 to 5 | As soon as they were ready | Not even after 40 s: 9 short, 27 abandoned | **No better:** 10 short, 26 abandoned |

Each ran once.

**Cost.** One look-up of each member at a node's start. Members that go by addresses cost none.

**What is open.** A node can hear of a new member after the server has fallen silent, or not yet have reached it: a list of 80 takes 7 s. A node that restarts during the outage knows no address, and is cut off until it ends.
Addresses in the member list would mend both. That changes a format, and has not been tried.

**Test.** `TestAMemberIsKnownBeforeItsFirstDial` tests the look-ups. None runs nodes under a silent server, or shows what is open.
