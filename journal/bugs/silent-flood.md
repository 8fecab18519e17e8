# A silent flood from one host keeps other hosts out

**How it showed.** One host kept 4,000 TCP connections open to a node of 128 MiB, and sent nothing. No new client of another host got in.

**Cause.** When all places are taken, a port waits until the oldest guest has had half a second. So it took 640 connections a second, and everyone, peers included, waited over 6 s in the kernel's queue.

**Fix.** The port asks the kernel how long that queue is. The guests of the host that has the most get only as much time as lets the port get through it in 1.5 s.
Nobody is turned away, and nothing changes while the queue is short. Only Linux tells the length.

We did not close the flooding host's newcomers instead, since that would shut out valid clients behind the same load balancer in the smallest flood.
At first the time also fell to nothing as the queue neared its limit. That failed valid clients on the flood's own host, which a node of 512 MiB had served, so we took it out. [What is left](flood-from-a-shared-host.md).

**Cost.** In a large flood, a valid client on the flood's own host has less than half a second for its handshake: 120 ms in the case above. It used to time out in the queue.

**Test.** `TestASilentFloodFromOneHostKeepsNoOtherOut`, and `TestGuestsMakeWayForAQueueOfAnyLength`.
