# A trial append cut a node off from the leader that needed it

**How it showed.** One node of three lost its large outgoing packets, and abstained. Another was stopped. The range went on, since a follower's answers are small, until the first trial. Then it took no write for the remaining 40 s of the run.
No answer was wrong. A tester of the fix for [a mute node](mute-node-is-made-leader-again.md) found it, and that fix had caused it.

**Cause.** The trial went over the connection for Raft's messages. It was lost, and the node's acknowledgements waited behind it for 2 s, until the connection was given up. That is as long as a leader waits, so the leader made way.
The faulty node was elected, took a write, and from then on had the longer log, so that no other could win.

**Fix.** A trial goes over the connection for answers to forwarded reads, of which a node that leads nothing sends few.

**Cost.** A fault that strikes only the connection for Raft's messages passes the trial. If the other connection has long been down, the first trial is dropped and the node abstains for 10 s more.

**Test.** `TestATrialAppendIsKeptOffTheRaftLane`. On real nodes the range no longer had a gap.

A tester of the fix found on real nodes that such a node leads again within 8 s of the fault's end. With many ranges and another node down, it could [still be elected](mute-node-keeps-the-longer-log.md), as in 0.1.0, which is mended too.
