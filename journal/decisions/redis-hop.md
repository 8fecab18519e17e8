# The Redis port's hop, and the keys that its own node leads

## The problem
`grow` through the Redis port took 1.7 times the CPU of the Go client, and had 1.8 times its write p99. Since [leases need a voucher](vouched-reads.md), a read of a key that the port's own node leads also waited for a confirmation.
In a profile of four nodes that was two fifths of what the port added: two turns of a cold replica, the pool of readers, and a steady exchange of heartbeats on connections of their own, each of which stops all loops.

## The options
| Option | Verdict |
|---|---|
| Any recent message of a peer vouches | Wrong: it may have waited in a socket while this machine was frozen |
| Read the value first, and hold the answer until it is confirmed | A read that is not confirmed could not be tried again in its pipeline's order |
| Park the reads off the loop until their heartbeat returns | An earlier prototype saved no CPU |
| **Ask a peer for its clock after the read has arrived,** and let that reading vouch | Kept. Question and answer travel with Raft's messages, and the read is then served as any other |

The last makes such reads rest on what all others do: that two machines do not both lose time. Under `--reads quorum` they are still confirmed. It also serves Go clients of 0.2.0, and those on the leader's machine.
A node has one such *timekeeper*, chosen at random. Reads wait for it only while its answers come within 50 ms, so one that pauses costs the reads in flight that long, once.

Two more changes came with it. The loops take in the answers to forwarded requests after their own sends, where a goroutine was woken for each peer. And `clock.Now` makes its system call only once in 125 µs.
*A wrong turn:* between those calls it first ran at seven eighths of Go's clock, so as never to step back. A timeout then ended 2 µs early. It runs at full speed, and has a floor.

## An independent check of the timekeeper
It found no stale read.
- **A freeze at any point.** The peer reads its clock after the question, and so after the read began. The voucher counts from an earlier arrival by the peer's clock alone, and serves only a heartbeat sent after that arrival. A freeze after the answer only delays a read whose lease held during its call.
- **A delayed answer** vouches only for the reads that asked for it, since a connection never gives out an ID twice, and keeps its own readings.
- **The cheaper clock** is out by about 125 µs at most. Vouchers allow 1 ms for ties, and the margin for drift has over 10 ms to spare.
- **What was given up:** the timekeeper is any peer with another boot ID, so it may be a guest of the leader's own host, and be frozen with it. A confirmation assumed nothing.

*No test of running nodes covered it.* The frozen leader was cut off from all its peers, and passed although the voucher was made to use the leader's own clock.
`TestAFrozenLeaderThatReachesItsTimekeeperGivesNoStaleRead` read the old value in three runs of three with that bug. The simulator still has no timekeeper.

*A test had allowed 5 confirmed reads in 20,* for some that nobody had traced. Its own look at `/metrics` made them: the planner's node reads the record of a restore for that. In 108 rounds there was one each, and none was the Redis port's. The test now expects just that one.
The planner's and backups' reads do not pass the frontend, so no timekeeper vouches for them.

## What they gained together
Four nodes and their load shared four cores of a crowded machine, with 19,000 requests a second and files in memory. Each row is one run of 15 s before any move. The machine was quieter during the last two, so compare the ratios.

| Build | Through | CPU for a request, µs | Write p50; p99, ms | Read p50; p99 |
|---|---|---|---|---|
| Before | Go | 102 | 1.6; 11.1 | 0.70; 7.3 |
| | Redis | 153, or 1.50 times | 3.6; 17.9 | 2.9; 17.2 |
| After | Go | 109 | 1.1; 4.7 | 0.55; 3.1 |
| | Redis | 136, or 1.25 times | 2.6; 11.6 | 2.2; 11.0 |

**These runs do not show the target for latency,** 1.4 times: the Redis runs nearly filled their cores. At so low a rate the cost of being awake also flatters both ratios of CPU.

## The Go client's own cost
Its CPU for a read had [risen by a sixth](../measurements/loops-beside-0.2.0.md) since release 0.2.0. In profiles of `peak`, the clock fell from 7.0% of the driver to 2.3%. Its µs for a read, in two runs each on four crowded cores, were 10.2 and 9.7 for 0.2.0,
11.9 and 12.6 before, and 12.1 and 10.1 after. **So the loss is not shown to be won back.** Credit for each range is 6% of the driver. A quarter is parking and waking its callers, and no other part stands out.

## What is left
The leader's end still wakes a goroutine for each frame of forwarded requests, which is about a third of what the port adds. It may wait for memory, credit or its asker, so a loop cannot simply run it.
The node's stream to itself stays too: it was 1% of the CPU, and gives the port's own keys the same ledger as all others.
