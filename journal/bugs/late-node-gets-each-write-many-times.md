# A node that is late gets each write many times

**How it showed.** Against three nodes that answered everything 400 ms late, 16 writes cost 192 attempts. Beside 100 writers of large values, the Redis ports of three nodes took a running node for silent over 30 times in 12 s.

**Cause.** A client took a node for silent after 300 ms, sent its open writes elsewhere, and did the same again as soon as the node had answered. It [waited longer only if its share was small](../decisions/many-clients.md),
which it is not at a node with few clients, or with writers of large values.

**Fix.** A node that has answered late, but within about 1.5 s, has 1.2 s for the next three seconds. The 16 writes now cost 48 attempts.

**Cost.** A client takes 1.2 s to give up a node that was late and then stops. That node's leases last as long.

**Test.** `TestLateNodesGetNoStormOfResendsAndLookups`.
