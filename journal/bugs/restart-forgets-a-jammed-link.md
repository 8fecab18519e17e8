# A node that restarts on a needed link that loses large packets can silence its ranges for over 5 s, if it has much to catch up on

**How it showed.** An independent tester of [the fix for such a link](jammed-link-times-out-twice.md) had one real node of three dead, and the link between the others dropping packets of over 1,400 bytes, under writes of 3 KB.
Once writes flowed again, one of the two was killed and started at once. The longest gap was 7.4 or 7.5 s in eight runs of eight, where 5 s is promised. On a sound link it was 3.4 s. No count was wrong, and the replicas agreed.

It was the same just before that fix. With builds from before [stamps](../decisions/stamps.md) it was 4.9 to 5.7 s in five runs, and 7.4 s in one.

**Cause.** The node had forgotten the jam, and its peer told only of a timeout of the last 2 s. So it needed a timeout of its own, which begins with its first large packet.

**Why stamps made it longer.** Another tester watched the sockets with `ss`. In the commit before stamps, a connection was first seen stuck 2.3 to 2.9 s after the restart, and the gap was 5.0 or 5.1 s. In that of stamps it was 3.5 or 3.6 s, and the gap 7.3 or 7.4 s (three runs each).
By the code, the restarted node used to forward its clients' large writes early, so the timeout overlapped the election. Now it first asks for the range's clock, which is small, and nothing large leaves until there is a leader.
That fits the older build, which with no writer on the restarted node was also stuck only from 3.5 s, and silent for 6.3 and 7.4 s. So the old figure was the workload's luck. Why some ranges need 2 s more after the timeout was not traced. The mends to the question for the clock changed nothing.

**Fix, in part.** A node tells of a jam in every handshake for as long as it sends that peer small packets. The peer takes the news even before it has heard a heartbeat.
The gap is now 3.3 or 3.4 s, as on a sound link, in ten restarts of ten. In two of them the node was down for 12 s.

**Cost.** A link that was mended while some node is still in trouble keeps its small packets across a restart of one end, which used to end them in that direction. They end with the trouble, as before. No format changes.

**If neither knows.** That is so if both nodes restart, or the jam begins while one is down. The gap was then 7.3 to 7.8 s, and 8.1 to 9.1 s before stamps and the fix for two timeouts.
Now a connection that is made while some node is in trouble begins with small packets, for 10 s or 8 MiB. So the ranges serve after their election, and meet the timeout later, as they would a new jam.
That is a second gap. The longer of the two was 4.1 or 4.2 s in every run on real nodes, with both restarted, and with the jam begun while one was down.

It costs a system call for each KiB of those, on sound links too. No format changes.

**What was left.** If over 8 MiB must cross the link before a range answers, as when the node has much to catch up on, the timeout still follows the election.
The fix was first tried without that limit. A needed voter on a sound link then took 7.8 and 8.6 s to catch up on 200 MiB, in place of 5.4 s, which is the commoner case. With the limit it took 5.3 and 6.0 s, against 5.6 and 5.9 s.

**Fix.** A large message on another connection tells the two apart. [Every new connection keeps to small packets until such a probe is answered](../decisions/link-states.md), which on a sound link takes a dial and a round trip.
That replaces both fixes above, and a node has nothing to remember or be told.

**Test.** `TestALongCatchUpOnANewJammedLinkNeedsNoTimeout`, which was expected to fail, and `TestOneTimeoutNarrowsALinkBothWays`.

**Independent tests of the earlier fixes.** Their tests failed with them undone. A third tester watched packet sizes on three to five real nodes, through a jam, its mending and restarts. A restart on the jammed link left a gap of 3.4 s.
Mended links kept small packets across restarts of both ends in turn, and lost them within seconds of the dead node's return. With only one node's links jammed, they did not spread to the others'. No count was wrong, also beside 0.1.0.

An independent tester of the small packets on a new link read the change, and found no fault. Its two tests fail with it undone. No real link was jammed for that check.
Another jammed the link between two real nodes, with the third dead. With both restarted (three times), or the jam begun while one was down (once), there was a gap of 3 to 4 s, and 11 or 12 s after the restart one of 4.1 s. Before the fix the gap was 7.3 or 7.4 s. No count was wrong.
