# Reads: lease or quorum

Both are built, and [both rest on the same beats](liveness.md). `--reads=quorum` waits for one more round of them, shared
by all the reads that are waiting, and so trusts no clock. The question was what that costs. Times are in ms, under steady
load, at about `e0ce10c`.

**A small `grow`** (3 nodes, 2,000 ranges, 9,000 writes and 35,000 reads a second, 45 s), once each on three VMs of 8 cores:

| | Read p50 | Read p99 | Write p99 | Cores, all nodes |
|---|---|---|---|---|
| Lease | 0.51, 0.41, 0.53 | 2.7, 1.7, 3.0 | 5.0, 3.4, 5.9 | 4.0, 3.9, 4.1 |
| Quorum | 1.66, 0.99, 1.54 | 6.7, 3.4, 5.2 | 7.8, 4.1, 5.9 | 4.3, 4.5, 4.6 |

**At the full rate,** on 32 cores, one run each (`drover bench grow --short --before 30s --bytes 1GiB [-- --reads=quorum]`):

| | Read p50, p99 | Write p50, p99 | Cores, all nodes | Busiest loop |
|---|---|---|---|---|
| Lease, while the host took 3 to 5 of the cores | 1.9, 11.5 | 10.0, 43.3 | 15.9 | 85 to 92% |
| Lease, on a quiet host, with 5 GB | 0.8, 4.1 | 3.2, 25.1 | 16.6 | 78% |
| Quorum, on a quiet host | 12.3, 25.5 | 15.6, 36.1 | 16.2 | 99 to 100% |

**Decision.** The lease stays the default. With room to spare, a quorum read takes about three times as long, for a tenth
more CPU. At `grow`'s rate it fills the busiest node's loop, which lease reads never enter, and then writes queue too. It still
failed no request, and gave no wrong answer.
