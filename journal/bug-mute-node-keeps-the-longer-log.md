# A node that loses large packets is elected while another is down, and its ranges stay down (open)

**How it showed.** A tester of the fix for [a trial append](bug-trial-silences-a-needed-follower.md) had one node of three lose its outgoing packets of over 1,400 bytes, under writes of 5 KB to 11 ranges. That cost no range more than 1.8 s.
Then a second node was stopped or killed. Nearly all ranges took no write until the fault was ended, up to 48 s later, in five runs of five. Version 0.1.0 did the same. `verify` then found the replicas equal.
In one more run, with `net.ipv4.tcp_mtu_probing=1`, the sound node happened to get every leadership, and there was no gap: the faulty one is good enough as a follower.

**Cause.** The faulty node wins some elections or transfers, since those messages are small. It takes a write that it cannot send, and then has the longer log, so it cannot vote for the other.
Its appends also hold up the connection that carries its acknowledgements, so the other node loses the rest of its ranges in the same way.

It need not be [abstaining](bug-mute-node-is-made-leader-again.md) at the time. Its stuck connection got it called slow after 1.5 s, before any leader had felt ignored, so it was not held to a trial. It was cleared 3 s later, and given leaders again.

**What can be done.** Start the other node, or mend the network. With `net.ipv4.tcp_mtu_probing=2` the kernel begins each connection with small packets, and the same run had no gap.

**Fix.** None has been tried. A node could dial again with a small `TCP_MAXSEG` after a stalled connection. Holding a node that was slow to a trial would make it rarer, but not help one that already leads.

**Test.** The script `mute_node_with_the_longer_log` is expected to fail. The simulator's random runs do not count such a node toward a majority.
