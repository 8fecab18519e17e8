# The main job, and how it is measured

**The job:** grow the cluster under peak traffic. Serve linearizable reads and durable writes at a fixed rate while new
nodes join and replicas move onto them, until load is even.

**The number that matters most: p99 write latency during the moves.** Second: the time until even. Latency jumps and
rebalancing that crawls are what operators of such stores complain about, and either is easy to fix at the cost of the
other, so both are always reported together.

## The target
`drover bench grow`: one 32-core machine, 6 to 10 nodes, 8,750 ranges, 5 GB, 50,000 writes and 187,500 reads a second.
It has the replicas and requests per node of the full case (48 to 80 machines, 70,000 ranges, 180 GB, eight times the
rates), but 5 peers instead of 47 and one shared disk. Only the full run supports a claim about that case.

| Figure | Must | Aim |
|---|---|---|
| Write p99, during over before | 1.5 | 1.1 |
| Write p99 during, over the floor's | 6 | 3 |
| Read p99 during, over the floor's | 8 | 3 |
| Write p99 in the worst 10 s, and on the hot range | 20 ms | 8 ms |
| Write p99.9 | 50 ms | 15 ms |
| Longest stall of a range | 500 ms | 50 ms |
| Time until even (10,500 moves) | 5 min | 90 s |
| Moves over the least possible | 1.15 | 1.02 |
| Failed requests, wrong answers | 0 | 0 |

Those were the first limits. `bench` now judges each run against stricter ones, which are in
[the figures before 0.3.0](../measurements/performance-before-0.3.0.md), and fails a run that misses one. Before that it printed "every check passed" however slow the run was.

The floor (`tools/floor/local.sh`) makes the same hops, bytes and syncs with no database. Run it just before, on the
same idle machine. A figure is the median and the worst of three runs with different seeds.

At this scale a range is 0.6 MB, so nothing floods and no learner chases a log. Hence the runs `flood` (256 MB ranges)
and `chase` (one of them at 20,000 writes a second), besides `shrink`, `failover` and `idle`.

## How it is measured
- **Open loop.** A request is timed from when it was due, retries included. One given up on, after 10 s, counts as 10 s
  and as failed. The generator's own lag is inside every latency, and is also reported.
- **A histogram for each second,** by due time. "Before" and "during" are cut out afterwards, and the histograms of many
  machines add up exactly. The worst 10 s window slides a second at a time.
- **During** starts before the new processes do, and ends when the cluster is even, clean-up included.
- **Even** is counted by `bench` from the list of ranges, with no code or sum of the planner's: replicas, bytes and
  leaders within 5% of a fair share or within one range, only voters, no undeleted replica. A node may have too few
  leaders only if its requests are above the mean, and too many only if they are below it, and then no more than the busier nodes gave up.
  (The first rule also accepted *writes* below the mean. The hot range puts every other node there, so 1,417 leaders for a share of 875 passed.) It must then hold for 60 s, and a
  single move starts that again. On one machine a node that calls itself slow is not excused.
- **A stall** is the longest time that a range had a write outstanding and none succeeding. Ranges are those of the
  preload, so a later split could hide a stall of one half; the slowest write, also reported, bounds that.
- **The hot range** takes 20,000 of the writes, on 1,000 keys, and has its own histogram. `bench` has its leader's
  replica moved as soon as the nodes have joined, and the cluster is not even until one has moved.

### Keeping the generator out of the figures
Writers pace themselves with `nanosleep`, since Go's own sleep rounds up to 1 ms. Two mistakes, both found at the full
237,500 requests a second on a machine busy with other work (load average 50 to 80 on 32 cores):
- Each writer was tied to a thread, to ask for exact timers. It fell 6.7 s behind in 25 s; untied, in the next run, its
  lag was 7 ms at p99. A later run untied fell behind too, so starved of CPU it is marginal either way.
- The live heap is about 20 MB and the garbage 800 MB a second, so the collector ran every 110 ms, even at `GOGC=400`.
  A ballast of four seconds' garbage now spaces collections out, at 3.3 GB of memory.

The lag is in every report, with a warning above 0.5 ms. A run with that warning measured the machine, not the store.

## The workload, larchmont
The keys are a row of depots, each with 52 shipment records, 4 stock counters and a queue of time-ordered events.
Values are noise with a mean of 1 KB and a Pareto tail to 512 KB. Of the traffic outside the hot range, 30% goes to 16
narrow stretches of depots that each move once a minute, 2% to 32 single keys, and the rest anywhere. Writes are 80%
overwrites (the hot ones among them), 10% conditional puts and increments, 5% inserts and 5% deletes. Reads are 98% gets
and 2% scans of 10. Events queue in each depot rather than in one table, so that no range grows while another empties.

## How it is checked
- **Every answer, online.** A value is a function of its seed, key and version, so every byte is checked and none is
  stored. For each key, 24 bytes hold the newest acknowledged version and which older writes were still open when it was
  issued. Any other older version is stale. Absent keys, the gaps in scans, the outcomes of conditional puts and the
  bounds of counters are checked against the same record. A write of unknown outcome stays allowed for ever.
- **Porcupine, on 1,024 keys** spread over the ranges, with every kind of operation from every writer. The writers turn to
  the same key at the same moment; spread evenly they would almost never overlap. This catches what the online check
  cannot, such as two overlapping reads that disagree on the order of two writes. A timeout counts as a violation.
- **At the end** everything is read back through the same checks, and all replicas' checksums are compared.
- The checker's tests wrap 21 bugs around a correct store and see each caught, and see no complaint about the correct
  one under reordering, long delays and failures.

### Writes of unknown outcome
The usual way to give Porcupine such a write is to leave it open for ever, which doubles the search with each one.
`internal/history` instead adds it to the state as a doubt, spent only when an answer cannot be explained otherwise.
The first version kept every way to spend them, and ran out of its 60 s on one key with 307 unknown writes among 1,200
operations. Now it follows two ways, and widens only if it finds no order: five such histories take 0.08 s together.
A pass is always a real order, and a violation is reported only from a search that left nothing out. On 5,000 small
random histories, right and wrong, it agrees with the usual way. Behind long queues it needed one more rule: see
[bugs.md](../bugs/early-bugs.md).

## On many machines
Each load machine owns every Nth depot, so each touches all ranges and can check all its own answers.

    drover bench preload --addr A --part I/N --ranges 70000 --bytes 180GB        # on each load machine
    drover bench load --addr A --part I/N --writes 400000 --reads 1500000 --for 20m --out load-I.json
    drover bench watch --addr A --to 80 --out watch.json    # on one; after 2 minutes of load, start the new nodes
    drover bench report load-*.json watch.json

Send SIGINT to the loads once `watch` has ended. Wall clocks decide which seconds were "during", so they must agree to
well within one. Keys are not shared between machines, since Porcupine needs one clock. A stall is what one machine saw.

## Through the Redis door, and with awkward traffic
`bench grow --door redis` sends the same requests as Redis commands, with the same checks, to a node chosen at random.
New nodes get their share once they have joined. Replies on a connection come in order, so reads and writes have
connections of their own, 8 each to every node; a write that waits behind a slower one is charged for that. `TRYAGAIN` is
tried again, and counted among the refusals.

`--mix` adds, each second at full size, 20 puts and 40 gets of 1 MiB, 4 scans of 5,000 keys of 1 KiB, and 2,000 appends
to ever higher keys. They have 13 ranges of their own, are checked, and are timed apart. The question is whether the
workload's figures differ from those of a run without them. Natively the mix shares the workload's client and its
connections. Through the Redis door it has its own, since the protocol itself would make small replies wait.

## Each run behind the published figures
Alternately with the baseline, on 32 cores. Write p99 in ms, before → during; the longest stall during; seconds until even.

| Seed | `grow`, `d87213d` | `grow`, baseline | `shrink`, `899f001` | `shrink`, baseline |
|---|---|---|---|---|
| 601 | 8.57 → 10.6; 43; 93 | 819 → 709; 1,292; 84 | 9.98 → 12.1; 1,339; 40 | 93.2 → 198; 413; 53 |
| 602 | 9.86 → 14.0; 51; 83 | 848 → 328; 727; 94 | 14.9 → 12.5; 91; 57 | 26.8 → 87.6; 1,435; 46 |
| 603 | 8.10 → 9.34; 39; 104 | 967 → 249; 672; 64 | 8.90 → 11.9; 62; 45 | 24.2 → 194; 1,286; 67 |

The host took cores from `grow`'s seed 602. The lost node of `shrink` was replaced in 22 to 40 s, against the baseline's 42 to 53.
