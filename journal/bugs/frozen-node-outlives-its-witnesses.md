# A write applied twice if a frozen node's witnesses had restarted

**How it showed.** An independent tester of [the earlier fix](frozen-node-repeats-a-write.md) froze a follower with its clock while a write's first attempt was on its way there. The retry applied elsewhere, and the range forgot it.
Both other nodes restarted. The follower woke, and forwarded the attempt. One increment added 2. The same happened if that node came to lead, whether it had caught up from the log or by a snapshot.

**Cause.** Only the clock of a peer that had kept running could show the stop. Without one, the node trusted its own.

**Fix.** No format changes.
- The range's clock goes on while a node's stands still, and survives restarts. A write cannot have applied in an entry that the replica had before the write was first sent. So each replica notes when it learned of its entries,
  and a leader gives a write at least the age that the range's clock has gained since (`replica/dates.go`). So does a replica that would answer `Moved`.
- A replica that has merely lagged sees the same leap. Without more, the simulator's third seed ended a write as unknown. So the bound is waived once another of the range's nodes, which has been heard since before the write, has answered a heartbeat that left after the leap.
  Two more seeds did so at a node that had just restarted and taken a snapshot. So it is also waived if the node had [heard no other](frozen-node-outlives-its-peers.md) by then, or has only just joined the range.
- A node that had not heard its leader's process before the write forwards it as of any age. If the range says `Forgotten`, the client is referred to the leader instead.

**Cost.** These touch only the first write of a session, in a range that has forgotten some:
- One that is in doubt ends as unknown if its new leader has caught up since, by more than the range remembers, and no witness is left. A leader whose witnesses have all gone also takes it for a second older.
- One whose client cannot reach the leader is not served through a follower if either of those has restarted since it was first sent. A new one waits for up to a second after such a restart.

For a second after such a leap, a leader may also turn away any write until one heartbeat has been answered. In 3,200 seeds, 1,200 retries were refused as forgotten, against 1,241 before.
The first cost can break the simulator's promise of an answer. With another change on trial, one seed of 1,500 ended a write of 1.3 s as unknown: all three voters had just restarted, and the leader had come by a snapshot.

[Some cases are left](stopped-clock-breaks-a-lease.md).

**Test.** The scripts `frozen_node_outlives_its_witnesses`, `frozen_node_leads_without_witnesses` and `frozen_node_takes_a_snapshot`, and `replica/dates_test.go`.
`lagging_node_takes_a_retry`, `new_node_takes_a_retry` and `restarted_node_takes_a_retry` check that a write in doubt still applies where no clock has stopped.
`TestAWriteThatWasSentDuringAStopAppliesOnce` is for a sender that counted on during the stop, and `TestAFrozenNodeDoesNotSayMovedOfAForgottenWrite` for a key that has left the range.

**Independent test.** On real nodes that were built with a clock that stops, a held increment added 2 at `8c3a1d7` and adds 1 now. It still added 2 [if the peers had been replaced](frozen-node-outlives-its-peers.md).
Each part of the fix fails a test when it is undone, but for two that only spare a write in doubt: the leader's wait for a witness, and the exception for a snapshot at a node that is new to the range.
Those now have the scripts `lagging_leader_awaits_a_witness` and `new_replica_takes_a_retry`, which each fail when their part is undone.

New Go clients, old ones and Redis made 420,000 increments in ranges that had forgotten sessions: on three nodes that grew to five, on one that grew to three, and beside 0.1.0. Nodes were stopped, killed, paused and cut off from the clients, amid splits and moves.
None applied twice or was lost. The one clear change is the second cost above. When clients could reach only one node, and that was killed and started, three times, 5 of 15,915 writes of new clients waited out their 10 s and ended as unknown. Before these fixes none of 13,269 did, and the slowest took 1.7 s. [That is open](retry-waits-at-a-restarted-follower.md).
