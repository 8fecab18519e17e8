# A leader that was heard, but could not hear, kept its range silent

**How it showed.** Among seven nodes with links that were cut one way, an independent check found a range with a majority silent for all 8 s of the fault, in 2 rounds of 10. In the simulator it was still silent after a minute.

**Cause.** A node asked for support from peers that it could not hear. It stepped down, but the message that says so was lost with the connection that it was replacing, and its followers went on supporting it.
They would have shunned it, but that takes a peer that is much later than the others, and their other peers were as silent.

**Fix.** A node asks for no support from a peer that it has not heard for 1.2 s. It asks only for an answer. And a peer that sends heartbeats for 2 s, and no answer to a probe however late, is shunned although most others are as silent, [provided that one answers](overload-shuns-every-node.md).
Both only give or ask for less support, so no lease becomes unsafe.

**Cost.** After a partition, support resumes one round trip later.

**Test.** The scripts `deaf_leader_frees_its_followers` and `mute_leader_among_mute_peers`.
