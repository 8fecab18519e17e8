# Followers did not learn that their leader had stepped down, while its connections were reset

Status: fixed.

**Who found it.** `clients-large-values` of `tools/check`, once for 0.3.0 and once since.

**How it showed.** One packet in 50 reset the connections between one node and the others. A range was silent for 6.5 s, until the fault ended.
A copy of the scenario with only that fault, eight times over, failed in four of the eight.

**Cause.** A connection for Raft then lasts 1 to 50 ms, and the next is dialed 125 to 250 ms later. What is sent in between is dropped. Enough heartbeats pass for the node to keep its support.
Its leaders stepped down after 2 to 3 s and said so, but that was lost. A follower that still supports a leader neither votes nor campaigns. Every repeat of the news hung on a timer, and so met a connection about one time in ten.

**Fix.** A replica that has stepped down, and knows of no successor, tells a member again whenever messages to that member's node were lost and may pass again. A leader already repeats its messages then.

**Cost.** One small message for each such range and new connection. It is one that 0.3.0 knows.

**What is left.** In three step-downs that we traced afterwards, followers knew within about 0.1 s. But 4 of 24 faults still failed, for [another reason](leader-stays-behind-breaking-connections.md).

**Test.** The script `former_leader_repeats_its_denial`.
