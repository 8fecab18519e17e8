# A range refuses everything while a voter that it needs is a lease late

**How it showed.** One node of three was dead, and all that another sent was delayed by a second or more. The ranges refused every call for as long as the delay lasted. No answer was wrong. An independent check found it, with `net-needed-is-late` of `tools/check`.

**Cause.** A peer counted as live only while the echo of a heartbeat was younger than a lease, 1.2 s. With such a delay every echo was too old when it arrived, so the two nodes took each other for dead, and neither led.

**Fix.** A peer whose echo keeps advancing, but is 0.7 to 2.4 s old on arrival, is *late*. It counts for campaigns, and for a leader's staying in office. Without a lease the leader confirms each read by a later heartbeat, as with `--reads quorum`,
and such a read may wait as long as a write. A leader whose followers become late under it, and are a majority without it, still steps down. One that was elected over late links stays.
Past 2.4 s a peer counts as down, since a write is given up after 3 s.

**Why it is safe.** Lateness decides only who tries to lead, and how long a read waits. The lease (`Peer.Supports`), the confirmation of a read (`Peer.Confirms`), a follower's refusal to vote and Raft's majorities are unchanged, and none of them looks at it.

**Cost.** Such a range takes a round trip over each read. The planner still calls a late node unreachable, and replaces it if it can. The election itself [can take over 5 s](late-voter-needs-over-five-seconds.md):
with 1 s of delay the scenario's longest gap fell from 12.9 s, with 3,968 calls refused in the run, to 6.8 s with 177.

**Test.** The scripts `needed_voter_is_a_lease_late`, `late_voter_confirms_reads` and `late_nodes_keep_a_leader`. `late_leader_makes_way` guards what worked before.

A tester of the fix delayed every link of real nodes by 0.3 to 0.9 s each way, also beside 0.1.0, and then cut off, paused and muted nodes. No read was stale and no write was lost. An overload caused no election.
