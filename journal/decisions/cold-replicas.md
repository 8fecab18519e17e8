# Every visit to a replica is cold

## The problem
At full size the loops took 0.73 of a node's 2.1 cores, which is 87 µs for one write on its three replicas. The same code takes 23 µs in `BenchmarkWrite/cold`, with no sockets.
The profiles of six real nodes (`94cf24b6`, 90 s in all, 65 s of it in the loops) showed where the difference lies:

| Seconds | Where | Why |
|---|---|---|
| 4.2 | Two lookups in the map of sessions | Go's map is four misses in a row. One lookup was there to prefetch, but for session zero, and a lookup is too long for the next replica's to overlap with it |
| 3.0 | `Synced`, which only sends an acknowledgement | It was not prefetched |
| 2.2 | The first touches in `Receive` of an acknowledgement | Nor was that |
| 5.2 | A leader's duties, but for proposing | Half a second went to `State.Frozen`, which compares two words |
| 0.9 | Truncating the log | Each segment has entries of nearly every range |
| 0.6 | Filling in lent messages | Each of 16 shards had its own |

*The wrong guess, from [the thin path](thin-path.md):* that a replica which has just sent an entry is still cached when the answer comes. On a shared host, with a beat of 2 ms, it is not, and nor is any scratch space.
A write makes eight visits: the request, the leader's sync, two appends, two syncs and two acknowledgements. Only three were prefetched.

## Method
Three real nodes with 4,375 replicas each, a beat of 2 ms and 25,000 writes a second, on five cores of an AMD EPYC that other work kept busy. **Each node ran a different build,** so all met the same noise and the same writes.
`perf` sampled each for 15 s. Its shares of the loops' time are close to those of the real nodes, which those of the benchmark are not. Two nodes with one build differ by up to 1 µs, and by 6 in a run that was overloaded.

## Each change
Microseconds for a write on three replicas. The two figures of a row are from one run.

| Change | In the loops | Of that, prefetching and the shards' turns |
|---|---|---|
| **Prefetch for every visit,** whole objects, with the processor's instruction for it. Sessions are in a flat table, so that the write's own can be prefetched | 62.8 → 52.0 | 45.5 → 34.1 |
| **Scratch space and the outbox belong to the loop.** Decoding prefetches its next message | 52.0 → 50.1 | 34.1 → 32.8 |
| **A calm leader leaves out its duties.** | 51.8 → 48.7 | 33.4 → 30.1 |
| **Short arrays lie within their owners:** followers, voters, peers, held messages, proposals and cached entries | 48.7 → 47.0 | 30.1 → 28.8 |
| **Truncation and the mailbox prefetch** | 47.1 → 46.0 | |

The second row was measured with messages that were sent at once, and the third with fewer wake-ups by reads. Neither was kept: see below.

### Sessions
A flat table must grow without holding up the loop, and a hot range may have a million sessions. So it takes 2,048, and any more go to Go's map. A range with so many is seldom cold. Nothing on the disk changes.

### Calm
Any `Wake` or deadline ends it, so no duty had to change. Only a request, a plain answer and applied writes do not. Duties that cost a look at one word still run, so ranges with transactions or deadlines can be calm too.
The meters of `fitness` go on being fed, and `AllWell` stands in for their review. It gives way a second before any limit, so no verdict comes later.

With all five changes, 526 of 530 runs of the simulator's scripts have the same trace as before, line for line. The others first differ in when a turn comes, by under 0.1 ms. `TestLoad`'s growth and starved node have the same digests.

## All together
**We aimed to halve the loops' time, and it fell by a quarter.** These are `b746082e` and `ee0b138e`, side by side in one cluster, in µs for a write.

| Writes a second | The loops | Of that, prefetching and the turns | The whole node |
|---|---|---|---|
| 25,000 | 64.2 → 48.3, 48.3 | 44.6 → 29.5, 30.0 | 135 → 116, 116 |
| 25,000, again | 55.3 → 41.2, 43.0 | 40.3 → 26.8, 28.3 | 106 → 94, 97 |
| 15,000 | 83.2 → 61.8, 63.8 | 55.5 → 36.7, 38.0 | 157 → 138, 137 |

On twelve real machines with 45 GB, prefetching and the turns took 35.2 µs in a run without these changes, and 27.2 in one of `8bedc8d5`. That has other changes too, and all else in its loops was 28% dearer, for a reason that was not found.
So its loops fell only from 51.9 to 48.6.

`BenchmarkWrite`, three times each in turns, on a host whose speed varied by a third:

| CPU, µs | Before | After |
|---|---|---|
| `cold` | 26.8, 37.2, 29.1 | 24.1, 32.7, 25.4 |
| `cold-lagging` | 41.1, 51.3, 38.1 | 31.1, 46.4, 31.8 |
| `conditional` | 29.4, 43.9, 29.5 | 36.1, 30.6, 27.8 |
| `hot` | 6.7, 7.5, 7.3 | 6.3, 9.7, 7.5 |
| `alone` | 28.0, 38.3, 27.0 | 29.1, 38.1, 30.8 |

A lone caller may so pay a microsecond or two for prefetches that it does not need. A write runs as many statements as before, since prefetching spends what calm saves.

**With 60% of the writes the loops take 80 to 90% of the CPU,** going by those runs. That is not periodic work for each replica: the functions of meters and of notices of commits take under 1% of the loops, and scans for size 1% of a real node.
A round's system calls cost the same however little it has to do, and its code and tables are cold for fewer writes.

## Why there are no frames
The design was to send each peer one frame in a beat, with one acknowledgement, from a flat table. Most of what that would save was misses, which prefetching has taken.

Commit `8d738618` measures the rest of an acknowledgement. One follower of each range sends none, and its leader takes the other's word for it, which is unsafe.
The node that then sent almost none spent 0.7 µs less on releasing and sending than the one that sent all. With prefetching and the receiver's side, we estimate that frames would save 2 to 3 µs of 45.
The loops' whole time could not show it, since that run and the next differed by a seventh. That is not worth a new format, with a new way to commit.

What is left is flat. In µs: system calls 5.4, prefetching 4.5, allocating 3.8, the log's checksums and sectors 2.2, the engine's layer 1.8, replies 1.3, encoding messages 1.2, and alarms 0.7.

## What failed
| Trial | Result |
|---|---|
| Steps of 32 visits in place of 8, so that more misses overlap | 46.2 → 47.1. What is prefetched no longer fits the first cache |
| Sending each message as it is made, with no outbox | It was not measured apart from the second row. It changes the order of the simulator's draws, and so gives up the comparison of traces. Two tests that pass by their draw then failed: `TestLoad/starved`, and the script `drain_to_a_disk_at_its_limit_ends`, which failed in 4 draws of 40 with it and in 1 without |
| A period's first read wakes no leader whose meter runs | It spares at most 729 Advances a second of about 40,000, which the method cannot see. It redraws the seeds too: `TestLoad/growth` then failed in seeds 1 and 31 of 40, and without it in 31. Seed 1 was not traced, but its symptom is that of [an open bug](../bugs/sudden-load-on-a-weak-leader.md) |
| Payloads in shared chunks of 32 KiB (`976c3661`) | 43.8 → 41.9, and allocating 3.9 → 2.7. But an entry that waits, as for a learner, pins its chunk, and no limit counts that |
| Prefetching the next kilobyte of the log's frame, and of a peer's buffer | The copies took 0.6 less, prefetching 0.3 more, and the sum did not fall |
