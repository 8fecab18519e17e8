# A node that loses large packets is elected while another is down, and its ranges stay down

**How it showed.** A tester of the fix for [a trial append](trial-silences-a-needed-follower.md) had one node of three lose its outgoing packets of over 1,400 bytes, under writes of 5 KB to 11 ranges. That cost no range more than 1.8 s.
Then a second node was stopped or killed. Nearly all ranges took no write until the fault was ended, up to 48 s later, in five runs of five. Version 0.1.0 did the same. `verify` then found the replicas equal.
In one more run, with `net.ipv4.tcp_mtu_probing=1`, the sound node happened to get every leadership, and there was no gap: the faulty one is good enough as a follower.

**Cause.** The faulty node wins some elections or transfers, since those messages are small. It takes a write that it cannot send, and then has the longer log, so it cannot vote for the other.
Its appends also hold up the connection that carries its acknowledgements, so the other node loses the rest of its ranges in the same way.

It need not be [abstaining](mute-node-is-made-leader-again.md) at the time. Its stuck connection got it called slow after 1.5 s, before any leader had felt ignored, so it was not held to a trial. It was cleared 3 s later, and given leaders again.

**Fix.** Such a node sends Raft's messages in packets of 1 KiB, which `MSG_EOR` keeps TCP from joining. It does so to each peer with which a connection has timed out, from when it abstains until a trial passes.
Trials still go in large packets, so the node goes on abstaining, and leads only the ranges that need it.
A node that is called slow, and whose connection to a peer that it hears then times out, now abstains until a trial too. Without that, the gap was 6 to 10 s if the other node died later.
TLS handshakes always go in small packets, since with TLS the node could not even replace its connection.

**Why it is safe.** The bytes of each connection are the same, and abstaining only orders campaigns. No format changes, and the peer need not know.

**Cost.** A system call for each KiB meanwhile, and a few more in each TLS handshake. A slow node whose connection has timed out leads again 10 s or more later than it did.
If the fault strikes a leader whose third node is down already, its ranges wait 4.2 s: 2 s until it is ignored, and 2 s in which it leaves the election to others.
Snapshots and answers to clients still go in large packets, and so does everything on other systems than Linux. The network must still be mended.

**Test.** `TestANarrowLinkPassesWhereLargePacketsAreLost`, `TestASlowNodeWhoseConnectionTimesOutIsHeldToATrial`, and the script `mute_node_with_the_longer_log`.
On real nodes, `net-large-needed` of `tools/check` had gaps as long as the fault, 16 s. They are now 1.7 to 4.2 s, also with TLS and with 1,100 ranges.
The simulator's random runs lose a node's appends whatever their size, and do not count it toward a majority.

**Independent test.** Each test fails with its part of the fix undone. With one node of three losing large packets inward or both ways, and another killed, the longest gap was 3.2 s, and `net-large-needed-tls` passed.
Such faults amid kills, pauses, frozen and full disks, moves and splits gave no wrong answer. If only [one link](one-link-loses-large-packets.md) lost them, ranges stayed down, which is mended.
