# Two late nodes make every leader confirm its own reads

**Found by** [the second run of `full` on 6 cores](../measurements/full-on-six-cores.md).

**How it showed.** As the growth began, the reads that an old node confirmed itself rose from 1,000 a second to 16,000, of 31,000, and stayed there for 12 s. That was so on every node alike, second by second, also on those with no late peer.
The mean old node's loops went from 1.3 s of work a second to 2.0, and ten nodes fell far behind.

**Cause.** A client that had waited 100 ms for the followers of one range left *all* its reads to the leaders for a second. That was meant for a client that is itself behind.
Among 48 nodes some pair is late whenever the cluster is near its limit, and the extra work made more pairs late.

**Fix.** The client rests only from the followers that did not answer. One that is itself behind soon rests from all of them. In the third run an old node confirmed 46 reads a second before the join, and at most 1,250 as the growth began.

**Test.** `TestSilentFollowersLeaveOtherRangesReadsAlone`.
