# A leader whose clock stands still gives stale reads

**Fixed in 0.3.0.** [The asker's clock vouches for the lease](../decisions/vouched-reads.md), and a read that nobody vouches for is confirmed. Every write has a stamp. What is left is an assumption: a leader and its asker do not both lose time.
The rest of this entry is from before, when we had overlooked that the asker has a clock too.

**How it shows.** A leader is cut off, and its clock stops or runs far too slowly, as when a hypervisor freezes a guest with its clock. Another is elected, and the first still serves reads.

**Cause.** A lease is measured on the leader's own clock, which is [assumed](../../docs/guarantees.md#what-this-assumes) to drift by at most 1%.

**What was tried.** `--reads quorum` needs no clock, and costs a round trip. No lease can do without one.

**Writes are fixed by [stamps](../decisions/stamps.md),** which rely on no machine's clock. That takes a Go client of 0.2.0 or the Redis port, in a cluster whose upgrade is finished, and costs a round trip before a first write to a range.

Other writes have only an age. Those are mended for a frozen [client](stopped-clock-repeats-a-write.md), [Redis port](stopped-clock-without-witness.md) and [node](frozen-node-repeats-a-write.md), which each notice the stop from other machines' clocks,
and for a node [whose witnesses have restarted](frozen-node-outlives-its-witnesses.md) or cannot be heard. One can still apply twice in these cases:
1. A client is frozen together with a node, and then retries at a node that it had not heard before. The frozen one vouches for it.
   A client in use now keeps hearing all the nodes of its ranges, where it used to hear two, so this takes a node that is new to the range, or that the client has not reached yet.
   It looks at one range a second. That costs a connection to each such node, and a ping every 20 s.
2. A frozen node comes to lead while an attempt from before is still on its way there, no other clock has shown the stop, and either a node that was frozen with it vouches, or it was new to the range, or it had heard no other node since it started.

Each was closed for a trial, and writes then ended as unknown where no clock had stopped:
1. The client hears the same with a stop as without, so it can only take every retry at such a node for one of any age. On three nodes whose leader was paused five times, 94 of 300 clients' first writes then ended as unknown, against none.
   With clients that hear all of a range's nodes, none did. But a write in doubt would still end so whenever the next leader is a new replica, or is first heard after a new client's write has left.
2. A node that starts or joins has no witness either, and must catch up. Without the exception for one that starts, the simulator ended writes to ranges with a majority as unknown, in 2 seeds of 3,200.

Nothing is left to try for them: an old client sends nothing else that tells a retry from a new write, and until the upgrade is finished an entry can hold nothing else.

**Test.** The script `stopped_clock_gives_no_stale_read`, for the first case `TestAWitnessThatWasFrozenWithItsClientDoesNotVouch`, and for the second the script `frozen_node_has_just_started`. All are expected to fail.
With stamps, that last script passes in `TestStampedScripts`, and `TestAStampRefusesAForgottenWriteThatClaimsToBeNew` covers the first case. Both fail without them.
`TestAClientHearsEveryNodeThatMayGetItsRetry` checks what narrows that case.

**Independent test.** That last test fails if a client hears only two nodes, as before. With clients that hear all, `net-client-link`, `rolling-restart`, `clients-late-request` and `clients-long-pause` of `tools/check` passed.
`faults-grow` failed while other work shared its cores, with hellos unanswered for a minute, and passed without that work. The cause is the checker's proxy, which looks for each connection's process, one at a time: beside ten busy loops, connections waited over 4 s for that,
and the build at `8c3a1d7` failed in the same way. The scenario was not changed.
