# Liveness and leases without per-range traffic

**The problem.** 1.5 million reads a second cannot each ask a majority, and 70,000 leaders cannot each renew a lease.
Letting idle ranges sleep does not help: at peak each range is written six times a second, and none is idle.

**The design.** Nodes that share a range exchange one beat every 200 ms. Hearing a healthy beat is a promise for 1.2 s:
"none of my replicas that follow you will vote". An unbroken run of promises is an *epoch*. A follower stamps each
answer to its leader with the epoch. The leader may read while a majority of its current voters' stamps equal those
nodes' current epochs. So a lease has no expiry of its own to renew, store, or carry wrongly across a change of
membership: it is worked out at each read, from three pointers and the clock.

- A beat carries both the request and the echo, which halves the messages and costs one interval of lease.
- A node whose disk has stood still for 500 ms stops asking, so it loses its leaderships with no extra mechanism.
- Promises are not written to disk. A restarted node instead waits 1.2 s before it votes. Writing them would put a sync
  into every beat, and make an idle cluster write for ever.
- `--reads=quorum` is the same check with "echoed a beat sent after the read arrived" in place of "not yet expired".
  One urgent beat per node pair confirms every waiting read of every range, and no clock is involved.

**Why 1.2 s.** Failover must take under 2 s, and cloud VMs stall for up to 1 s. A lapse is not fatal (the followers must
still win a pre-vote), but it costs a heartbeat for each shared range.

## What we got wrong first, on paper
- *Raft's own stickiness is not a promise.* Any message of a higher term, even a late pre-vote refusal, makes it
  forget its leader. The promise is therefore kept outside Raft, and ends in exactly three ways (`replica.promise`).
- *The node is alive but the replica no longer leads.* Beats go on, so followers would wait for ever. We thought of
  announcing each step-down until acknowledged. That is not needed: a replica without a leader keeps campaigning, and its
  own pre-vote is the announcement. One that cannot campaign sends a seek. A follower that is asked for its vote while
  bound asks its leader, and a tombstone answers for a leader that is gone.
- *"I do not lead term 5" must survive a crash.* If term 5 was not yet synced, the sender could restart in term 4, win
  5, and have its old message free its followers under its lease. Seeks and pre-votes wait for the sync.
