# Flood: ranges of 256 MB on capped disks and links

6 nodes grow to 10, with 100 ranges of 256 MB. [docs/many-machines.md](../docs/many-machines.md) has the commands.

**Machines.** 11 cloud VMs a run: ten of 4 cores for the nodes, and one of 8 for the load. Each node's disk is capped at
300 MiB/s, its link at 1 Gbit/s, and its memory, page cache included, at 3.2 GB by a cgroup; `--memory` is 2 GiB.
The VMs' network goes through tunnels that take more than half a core of each node, processors differ by up to a factor
of two, and runs side by side had different VMs. So single runs differ, and small differences mean nothing.

**Rate.** At `38a4bbe`, 20,000 writes and 75,000 reads a second held for a minute with no failure, though with a write
p99 of 44.5 ms. Straight after a restart, with cold caches, 9,337 requests failed at that rate. At 26,000 it collapsed:
the load generator took 6 cores and 9 GB, the nodes went nearly idle, and it did not recover until the load ended.
So the runs use 10,000 writes and 37,500 reads.

## Baseline
Times in ms. The floor ran for 15 s on the same six VMs just before, with no linger and all peers.

| Commit | Seed | Floor write p99 | Write p99 before | During | Ratio | Read p99 before, during | Even after | MB/s into a new node | Longest stall |
|---|---|---|---|---|---|---|---|---|---|
| `b36884d` | 1 | 3.74 (note) | 11.3 | 18.0 | 1.59 | 6.46, 8.13 | 148 s | 55.3 | 557 |
| `b36884d` | 2 | 5.40 | 11.2 | 16.5 | 1.47 | 6.88, 7.81 | 177 s | 46.5 | 718 |
| `b36884d` | 3 | 5.79 | 13.2 | 24.3 | 1.84 | 8.06, 11.8 | 129 s | 63.3 | 579 |

All three ended even in 120 moves, the least possible, with no failed request, no violation and all replicas equal.
The largest resident set was 1,938 MiB. (Note: a sixth of that floor's requests went unanswered, probably because its
nodes' time ran out before its load's.)
