# An independent check of the right answers of 0.5.0

Someone who wrote none of the fixes took their promises as a user would read them, and tried to break them on real programs. Every run is below.
Each node had a network namespace of its own. Nodes and load shared four cores, often with other runs, so only counts mean much.

**It found one wrong answer, which is fixed, and one that is only narrowed.** The last commit that it ran is `7fb23761`. Nothing later was checked, and so no later change to the path of reads.

## After a write's deadline, any read tells for good
240 callers wrote keys that nobody had written before, and every call was recorded. Half used Go clients, with deadlines of 0.1 ms to 3 s: `Put`, `Increment`, `Append`, `PutWithTTL`, `Commit`, `Transact` and `Start`.
Half used the Redis port: `SET`, `INCR`, `GETSET`, `MSET`, `EXEC`, `EVAL`, and four `INCR`s of one key, at once or 0.3 s apart.
After an unknown outcome each did as the manual says, and read one of the keys through any client or node, in one of ten ways: gets, scans both ways, transactions and scripts.
At the end a scan had to agree with every such read, confirmation and refusal, and no transaction could be torn. A Redis command without a reply only had to be whole.

Every node had its own ext4. Faults lasted 0.3 to 3.5 s: one, most or all disks or processes frozen, kills, SIGTERM, cuts one way and both, lost requests of clients, and splits.

| Program | Nodes, seed | Faults | Writes | Unknown: Go, Redis | Wrong |
|---|---|---|---|---|---|
| 0.4.0 | 4, 1 | 10 | 61,464 | 19,487, 224 | **954,** of every kind |
| `6134946a` | 4, 1 | 21 | 106,065 | 35,133, 220 | **1** |
| `6134946a` | 4, 2 | 26 | 128,577 | 40,333, 265 | 0 |
| `85f48351` | 4, 1 | 22 | 122,506 | 37,663, 233 | 0 |
| `85f48351` | 3, 3 | 22 | 124,498 | 36,060, 556 | 0 |
| `7fb23761` | 4, 4 | 16 | 67,640 | 22,041, 145 | 0 |

**The one.** Four `INCR`s went down one connection, 0.3 s apart. After the last `UNKNOWN` a read gave 3, and the key ended at 4.
When the first of a key's commands ran out of time, all behind it ended too, although each kept its own later deadline at the leader. Since `72bbc498`, `UNKNOWN` waits for that deadline.

| Aimed at it | Before | After |
|---|---|---|
| The soonest `UNKNOWN` of commands 0.25 s apart, with two nodes paused | 2.0 s | 2.5 s |
| The same for a lone command, also with SIGTERM or a half-close | 2.5 s | 2.5 s |
| A second `INCR` is held in a link's queue until just after the read | Applied in 1 of 6 | Not run |

Seventeen earlier tries at that last row showed the early `UNKNOWN`, mostly, but no late write, probably since TCP had begun to resend and held the second command back. The one that did had TCP wait 3 s for that.

**The promise ends where the reply does.** After a timeout, [a closed connection's write applied later](proofs-of-limits.md) in 6 cases of 6. The manual now says so.

## A client that gives up after a second, closes and resends
A stand-in for redis-rb 5 sent `INCR`, `EXEC`, `EVAL` and short pipelines from 40 connections, and pipelines of 3,000 from three more. Nothing was in flight as the leader failed, and then all wrote together.

| Program | Faults | Of the 40, counted twice |
|---|---|---|
| 0.4.0 | A kill | 40 |
| `70309c64` | 7 kills, 3 pauses, 3 cuts | None in nine, in two of which nobody timed out. **7, 5, 14 and 6** in the others |

Where they were timed, those resends were answered in 0.01 to 0.2 s. So the new leader was back, and the first copy had gone to it just before its client closed. That befalls a write which is sent about 0.1 to 0.2 s after the fault.
The manual allows it, and its settings avoid the resend. But **with default options that library can still count twice.**
The long pipelines did so in five faults of nine. We guessed at a close that is stuck behind input, but pipelines of 500 and of 20,000 showed none in two faults each. That was not traced.

Three earlier runs of the new program and two of the old were faulty, and are not counted: they had writes in flight at the fault, and most also lost counts in a race or used a key twice.
Without a fault, 5,000 of 5,000 writes applied whose clients closed or half-closed at once.

## `WATCH` through rolling restarts
32 loops connected again in silence, as ioredis does, through six restarts by SIGTERM. The new program was `d71979d5` as it stood just before it landed.

| Program | Between `WATCH` and `EXEC` | Watches dropped | Confirmed updates overwritten | A stop took |
|---|---|---|---|---|
| 0.4.0 | Up to 0.1 s | 108 | 95 of 2,006 | 0.2 to 0.4 s |
| New | Up to 0.1 s | 0 | 0 of 1,470 | 0.2 to 0.5 s |
| New | Up to 4 s, which is beyond the manual's 2.5 | 15 | 28 of 152 | 2.8 s |

## The rest
| Promise | Trial | 0.4.0 | New |
|---|---|---|---|
| A log never costs a node its service | Three nodes log at `debug` to a pipe without a reader, a full pipe, `/dev/full` or a closed descriptor, or get SIGHUP. Each is then stopped in turn under load | With the full pipe, no cluster in 25 s | `7d979051`, just before it landed: all five served, with gaps of 1.4 s at most. The full pipe adds a second to a stop |
| `verify` accuses no sound replica | It runs for 35 s under writes, while single links lose all for 0.3 to 1 s | `DIFFERS` in 1 of 29 | `70309c64`: 0 of 33, which proves little at that rate |
| The only possible leader stays | A voter returns on 40 Mbit/s, and another is killed | A study saw it step down in 6 of 6 | `7fb23761`: in 0 of 2, with no unknown write. The silences were 3.8 and 8.1 s |
| No key is early, and no other answer wrong | Two growths and drains amid 14 kills, stops, reboots, pauses, cuts and resets, with many expiring keys | Not run | `653b5cd4`: none wrong in 239,537 calls. A first start failed on our own flags |
| A new node that hears of two clusters joins neither | The script of the study that found it, once | Not run | No verdict: our limit of 50 s ended it |

**Not tried:** real Redis libraries, phpredis's `EXEC`, `ranges --unavailable`, S3, a Kubernetes controller, frozen clocks on real nodes, TLS, and a cluster mixed with 0.4.0.
