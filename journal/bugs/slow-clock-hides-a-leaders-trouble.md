# A leader with a slow clock noticed its own troubles too late

**How it showed.** At `a8478513`, two of 6,560 runs of the simulator left a range silent for over 5 s. In both the leader's clock was slewed. In seed 96 its disk stalled, and in seed 716 of `TestTransactions` its appends were lost. No answer was wrong.

**Cause.** A leader times such troubles by its own clock. Its heartbeats should have become too rare to keep its support, but reads that it had to have confirmed kept them coming.

| Option | Outcome |
|---|---|
| Peers time a sync that does not advance | Not built. It mends the first seed only, and each other timer of a leader would need the like |
| Peers compare the clock with the arrivals of its heartbeats | Not built. A queue that grows looks the same |
| Peers compare it with a time that they can prove to have passed, and shun it under three quarters of their own speed | Ten runs failed. With quorum reads the simulator lets clocks drift by a fifth each way, and those nodes shunned each other for good |
| **The same, under three fifths** | All 6,560 pass. A clock at half speed is not always found, and only doubles the timers |

It takes two spans in a row, so one freeze costs nothing. A pardon works as for any shunned node.

**A second cause.** With that alone, the script `stalled_leader_has_a_slow_clock` still failed in 4 of 30 draws. A leader answers a request for a pre-vote with a heartbeat, which makes the candidate a follower again.
A leader that is shunned for its backlog usually answers after the other follower has. This one answered first, three times in a row. So a leader does not reassure a follower whose node finds it slow and gives it no support. Then all 30 draws passed.

**Cost.** A node whose own clock gains two thirds shuns all its peers. That is far outside the 1% that leases assume.

**Test.** The scripts `stalled_leader_has_a_slow_clock` and `ignored_leader_has_a_slow_clock`. Each fails in 30 of 30 draws without the first fix, and the second in 26 without the other.
