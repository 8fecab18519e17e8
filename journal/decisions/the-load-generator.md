# The load generator makes no garbage, and says when it is the limit

## The problem
A study of 0.4.0 found the load generator in the figures that it was meant to measure.

- **Its collections were the worst seconds of `grow`.** In one run both seconds with a collection had a write p99 of about 20 ms. With 2 cores and less ballast, every second
  over 20 ms had a lag of over 4, and the pooled p99 was 38. It allocated 9 times for a request, with its client.
- **Once 10 s behind, it never recovered.** A request that was 10 s overdue failed unsent, which is cheap. So the writer gained ground just until requests had a moment left, and sent those.
  They timed out, which costs more than an answer, and it stayed at that edge.
- **Nothing judged it.** A note was printed from 0.5 ms of lag on, which is the tick itself. So every run had it, and no run failed by it.

## Garbage
| Option | |
|---|---|
| More ballast | It was already an eighth of the machine's memory, which is all touched |
| Turn the collector off | The client's garbage alone is 140 MB a second at full size |
| A buffer in each operation, which grows | Values have a tail to 512 KB, and in time every operation would pin a large one |
| **Pools of operations and calls, and of values by powers of two** | Kept. Keys and numbers lie within the operation. A call binds its callbacks and its timer once |

The Go client promises not to read a request after its callback has begun. If it did, it would now send another request's bytes, and the checker would report that.

Each figure is from one run of `grow --short --scale 0.05 --nodes 3 --to 4 --before 40s`, with seed 5, on 3 cores of a crowded machine. They count the whole process.

| For a request | Before | After |
|---|--:|--:|
| Allocations | 10.6 | 3.4 |
| Bytes | 2,180 | 1,100 |
| Collections in the run | 2 | 1 |

The workload by itself now takes under 0.05 allocations for an operation, which a test holds it to. A profile shows what is left:

- **The client: about 1.2 allocations and 600 bytes for a request.** Nearly all is the router's call.
- **Work by the second,** which a small run overstates twenty times: the histograms, with 3 MB a second, and reading `/proc`.

The ballast is as large as it was. By those figures a full run then collects every 80 s or so, and not every 25. That was not measured.

*Wrong guess:* that the process's count would fall to the client's. At a twentieth of the rate, watching the machine allocates as often as the client does.

## Falling behind
| Option | |
|---|---|
| Drop from 1 s on | A pause of 3 s now fails nothing, and a test that a stalled client catches up needs that |
| Drop only what is over 5 s late | The writer would stay at that edge, as it did at 10 s |
| Move the schedule | It hides the delay, which an open loop is there to show |
| **At 5 s, drop all that is overdue** | Kept. A drop draws only the request's class, and counts as failed and as 10 s |

The load's process was stopped for 12 s in a run as above. It dropped 142,632 requests, and 123 that were open failed. The next line of progress, 7 s on, had a write p99 of 66 ms, where it had been 46.
No answer was wrong, and the run said that its generator had been the limit. The old build was not run so.

Retries after a refusal are as they were, but for their timer. They are part of the load that is offered.

## When it was the limit
If it dropped a request. Or if its lag's p99, before or during the change, is over half of the write p99, since that figure then says more of the generator than of the nodes.
A lag of up to 2 ms, four ticks, never counts. One of over 100 ms always does: the load then comes in bursts.
The lag includes the time that the client takes to accept a request, so a client that is too slow is reported this way too.

Only `bench` judges this. The demo and the tests do not.

*Wrong guess:* that this rule failed `TestGrowThroughRedisWithTheMix` under the race detector on a crowded machine. Its generator dropped nothing, and 15 writes ran out of a Redis command's 2.5 s.
Its nodes then need over two cores, as those of 0.4.0 do: about 4 ms of CPU for a request in both. On four cores it failed 4 of 9 runs, all before other work on the machine had eased. Three of those had delays injected into `fsync`, which later runs showed to leave the median write at 4 ms. Nodes of 0.4.0 passed 5 of 5, but not at the same moments.
After that its write p99 was 52 and 134 ms, and 75 to 247 with nodes of 0.4.0. The bench's tests now keep their data in memory, which takes a busy disk out of it, but those four failures were in memory too.
So under the race detector the test needs cores of its own, as the gate gives it. Without the detector it passed on two.

## The last line
Scripts take the last line of standard output for the JSON. So the summary follows it on standard error.
