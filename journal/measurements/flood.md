# Flood: ranges of 256 MB on capped disks and links

6 nodes grow to 10, with 100 ranges of 256 MB. [docs/internals/many-machines.md](../../docs/internals/many-machines.md) has the commands.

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

## At `2f20ede`
An hour later, on the same three sets of VMs. They had become slower: the floor had risen by 45 to 96%, and the load
generator's lag p99 from 0.15-0.46 ms to 0.41-5.5. So these times cannot be compared with the baseline's.

| Seed | Floor write p99 | Write p99 before | During | Ratio | Read p99 before, during | Even after | MB/s into a new node | Longest stall |
|---|---|---|---|---|---|---|---|---|
| 11 | 7.01 | 21.2 | 24.6 | 1.16 | 12.7, 21.4 | 194 s | 42.3 | 295 |
| 12 | 10.60 | 31.1 | 28.3 | 0.91 | 26.4, 28.0 | 225 s | 36.7 | 537 |
| 13 | 8.42 | 14.3 | 17.8 | 1.24 | 10.5, 10.5 | 175 s | 47.2 | 996 |

All three ended even in 120 moves, with no failed request and no violation. The largest resident set was 1,997 MiB.
The ratio, the stall and memory meet their targets. **50 MB/s is missed in all three.** During ÷ the floor was 3.5, 2.7
and 2.1, against the baseline's 4.8, 3.1 and 4.2.

The limit is the pace, not the disk or the link: senders used at most 114 MB/s of the disk when sampled, and their budgets
swung between 16 and 163 MB/s. Each window that the VMs slow down by themselves cuts a budget by a fifth. A sender also idles
whenever none of the 8 running snapshots is its own. The nodes collected garbage every 3 s during the moves, where 20 s is
the aim, since the caches leave little room in 2 GiB.

## With the second controller
One set of VMs, four builds, one run each; no floor was run, and even had to hold for 10 s. All ended even in 120 moves, with
no failed request and no violation. **Only the last row is the code that was kept.**

| Build | Seed | Write p99 before | During | Ratio | Even after | MB/s into a new node | Longest stall |
|---|---|---|---|---|---|---|---|
| `e0ce10c`: the [new pace](../decisions/learned-pace.md), 2 large snapshots at once | 21 | 12.4 | 13.6 | 1.10 | 159 s | 51.7 | 474 |
| 3 at once; a sender has up to 5 orders | 22 | 11.8 | 15.6 | 1.32 | 120 s | 68.2 | 496 |
| 3 at once; up to 6 | 23 | 11.8 | 14.5 | 1.23 | 236 s | **35.0** | 287 |
| `aeb47df`: 3 and 5, and more tolerance at the receiver | 24 | 9.79 | 12.4 | 1.27 | 113 s | 72.1 | 420 |

Each node's budget, sampled every 2 s, showed two limits.
- **One slow sender held the receivers' slots** (seed 21). Receivers that could take over 100 MB/s got 14, since orders pile up at
  the sender that finishes none. The planner's window was meant for three ranges, but held two of 274 MB.
- **One new node held itself down** (seed 23), under 25 MB/s for about half the run, while the other three took 60 to 100. It is judged
  by its peers' normal, and its own load keeps rising. It now has the widest tolerance at any rate, and takes lulls sooner.
  One run does not show that this is cured: seed 22 did not have the trouble either.

The largest resident sets were 2,333 MiB (seed 22) and 2,556 (seed 23), the latter just within `--memory` + 25%, and well above the
1,997 of before. The cause was not looked for.

Two other ways to widen the window (1 GiB; and counting a range as at most a third of it at the sender too) each made
`TestMovingHotSpotsCauseNoMoves` see 2 to 6 moves for load after even. So that test's rest depends on the order of moves.

## What held writes up
Second by second, the baseline had two kinds of spike, of 100 to 700 ms.

- **Writes alone.** The loop lagged, on the senders only, while syncs stayed fast. A leader dropped entries from memory once
  it had applied them, and after a snapshot read them back for the learner, one read each, on the loop, from a log that had
  left the page cache. It now keeps them (`2c9322e`). A follower that was away was still served from disk, on the loop, until `4b5ab6e`.
- **Reads and writes.** Nodes read up to 46 MB in a tenth of a second, against a cap of 31. Pebble asks the kernel to read
  ahead, and these disks' setting is 8 MB, doubled for a sequential file. It now reads ahead by 256 KB (`8c758fa`), and
  flushes and compactions are spread out at four times the rate at which data comes in (`a7d0433`). On the old nodes the
  busiest tenth of a second went from 34-46 MB read and 23-39 written to 13-21 and 6-12.

The three were measured together, so their shares are not known. Spikes of 200 to 1,000 ms remain, also before any move.
Most coincide with TCP timeouts on several nodes at once. One node had 493 retransmissions and 458 reports of a duplicate,
so the packets were late, not lost, and the floor has had such a spike too. They are probably the VMs' network.

Sending costs a node about 0.2 cores at 50 MB/s, four fifths of it in fetching values. That was left alone.

## Other runs, and what did not help
No floor was run with these, and even had to hold for only 5 s (20 s in the first). All ended even, with no failed request
and no violation. The letter is the set of VMs.

| Build | VMs | Write p99 before | During | Ratio | MB/s | Longest stall |
|---|---|---|---|---|---|---|
| `38a4bbe`, before the baseline | A | 12.7 | 28.0 | 2.20 | 48.7 | 783 |
| `a7d0433`, the three changes | D | 11.6 | 14.9 | 1.28 | 56.8 | 948 |
| `abccb20` | A | 17.7 | 17.0 | 0.96 | 66.2 | 505 |
| with write latency tolerated to 1.1x, not 1.25x | B | 10.8 | 14.1 | 1.31 | 57.3 | 505 |
| with that, and 1 ms of burst, not 4 | C | 10.5 | 15.1 | 1.44 | 43.2 | 925 |
| with steps of +3% and -12%, not +8% and -20% | D | 16.1 | 12.9 | 0.80 | 35.9 | 1,009 |
| `6d66977` | B | 11.0 | 13.8 | 1.25 | 48.4 | 482 |
| with 4 large snapshots at once, not 2 | A | 17.9 | 22.8 | 1.27 | 60.1 | 528 |
| the same | C | 11.1 | 16.8 | 1.51 | 57.8 | 203 |
| `ad83c1d` with 4 at once, and 2 chunks in flight, not 8 | A | 20.6 | 29.3 | 1.42 | 50.1 | 275 |
| with 4 at once, and 4 chunks | B | 14.4 | 22.1 | 1.53 | 43.4 | 291 |
| with that, and a tolerance of 1.15x | C | 20.0 | 25.9 | 1.29 | 51.4 | 1,908 |
| `f467346` with 4 at once | A | 12.6 | 21.4 | 1.70 | 50.5 | 603 |
| the same | B | 13.4 | 24.7 | 1.84 | 41.2 | 274 |
| the same | C | 21.1 | 36.6 | 1.73 | 58.8 | 595 |

Four snapshots at once keep the senders busier, but missed the ratio of 1.5 in five runs of eight. Latency comes first, so
it stayed at two under the first controller, and none of these variants was kept.

Ratios under 1 come from spikes in "before". "Before" also starts with cold caches, and falls by a few ms as they fill, so
every ratio here is somewhat flattering. From `ad83c1d` on, read p99 during the moves was 14 to 97 ms in this table, against
8 to 14 before; the cause was not found.

## A cheaper sender
**`flood` is still missed.** Its moves are fast enough, but they more than double write p99, and the cluster does not stay even for a minute. This section says where the time and the latency go.
Every node's CPU, disk, metrics and round trips were recorded each second.

### One whole run
This is [`a41e1fe` with the change below](results/flood-6-to-10.json), with a load machine of 6 cores. The time to get even was limited to 4 minutes, and the load was stopped and the caps lifted for the last 26 s of that.
No request failed, no answer was wrong, and the replicas agreed. The largest resident set was 2,201 MiB.

| Write p99 before, ms | During | Ratio (1.4) | First even after | MB/s into a new node until then | Held for 60 s | Longest stall, ms |
|---|---|---|---|---|---|---|
| 14.7 | 36.4 | **2.48** | 116 s | 71.6 | **No:** for about 40 and 50 s | 870 |

**The time.** Each new node took in 76 or 77 MB/s of its 80, from the first seconds on. The last move ended after 115 s. So there is no ramp, gap or tail worth removing.
In a trial the planner ordered four large moves for each receiver, not three. But three already kept all slots full in 98% of the seconds, so that was not kept.

**The latency arises at the senders, and follows their rate.** These are the old nodes' own measurements during the moves:

| In a second in which the node | Its writes that took over 12.8 ms |
|---|---|
| Sent nothing | 0.9% |
| Sent up to 45 MB/s | 5.4% |
| Sent 45 to 70 MB/s | 19% |
| Sent more | 16% |
| Collected garbage; did not | 20%; 9% |

- **It is not the capped disk.** A sync took 0.7 to 1.0 ms on average, against 0.5 to 0.8 before. No node reached the cap of 31 MB in a tenth of a second, though new nodes came to 30.
- **It is not catching up.** Write p99 was 34 ms in the median second in which no snapshot ended, and 30 in those in which some did.
- **Cores and the link both take part, in shares that we do not know.** Before any move, the VMs used 2.5 of their 4 cores, and some thread waited for a core half of the time.
  The 90th percentile of a bare round trip from an old node rose from about 3.6 ms to 5 or 6.

**The nodes that were called slow were slow.** After the moves there were six accusations in two minutes, all of two nodes. One lost 0.9 cores to its host, and the other's loop had 1.4 to 2 times the lag of the rest, all through the run.
Neither was receiving snapshots, and their syncs took about 1 ms. But the verdict does not last: a node that has shed its leaders looks well within seconds, gets them back, and is accused again.

### Trials
Two growths from 3 to 5 nodes had half the data and half the load. The settings took turns within each, by the wall clock, so that all met the same machines. Neither was read back.
Each figure is the geometric mean of about 20 seconds' write p99, so differences of a tenth mean little. [The records](results/flood-trials.json) have every second.

| Trial | Setting | Write p99, ms |
|---|---|---|
| First | Before the join | 16.7 |
| | Snapshots paused | 19.5 |
| | A window's values are fetched at once, as they used to be | 36.8 |
| | They are fetched in step with the sending | 36.4 |
| | That, with 2 chunks in flight and not 8 | 33.9 |
| | That, with 1 ms of burst and not 4 | 33.8 |
| Second, from 40 s after the join | In step, and each value is found only once | 26.3 |
| | That, and past the block cache (`c5f44fd`) | 22.4 |
| | That, with no spare processors | 20.3 |
| | That, with 3 chunks in flight | 18.2 |
| Second, the first 40 s | The same four | 67.0, 45.9, 46.2, 49.0 |

In those first 40 s a host took a core from one of the three old nodes. It shed nearly all its leaders onto two senders with cold caches, and the leaders then went round all three.

**What was built** (`c5f44fd`). Reading a snapshot took a fifth of a sender's CPU. It found each value twice, and put each block of values into Pebble's cache, which cost about as much as reading it.
A window now keeps its values' handles, and `engine/uncached` fetches them into buffers of its own. That package reads two private fields of Pebble's, which has no option for this.
The next window is fetched in step with the sending of the present one. That alone showed no gain in p99, but it ends the pause of a stream at each window.
`BenchmarkColdView`, in MB/s, twice each on a busy machine:

| A read takes | Neighbours in one file | Before | After |
|---|---|---|---|
| No time | 1 | 134, 117 | 269, 278 |
| No time | 60 | 155, 192 | 225, 312 |
| 1 ms | 1 | 30, 35 | 33, 32 |
| 1 ms | 60 | 94, 98 | **65, 63** |

The last row is a loss, probably since windows now begin small and a file may be divided between two goroutines. A receiver has three streams, which together still exceed its pace.

**We removed it again.** Its gain in write p99 is about the size of the noise, and it loses a third where reads are slow. That is too little for code that reaches into a library's private fields,
on the path that copies all data. It does halve the CPU of reading a snapshot, so it is worth taking up again if Pebble gives iterators a way past the cache. The whole run above was made with it.

**What should be tried next.** Fewer chunks in flight were a little better in both trials, but cost up to a fifth of the speed, and would cost more between distant nodes.
Having no spare processors helped writes, probably because the collector takes a quarter of them however few the cores are. But it raised a sender's mean read from 1.5 ms to as much as 6.
The pace also takes no notice of a sender that is short of cores, and the planner does not even out the senders: their means ran from 20 to 56 MB/s.

*Our wrong guess* was that fetching 4 MiB on eight goroutines at once was the cause of the high p99.
