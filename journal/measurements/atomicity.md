# What atomicity costs

    go test ./internal/testing/e2e -run xxx -bench 'Commit|Atomicity' -benchtime 700ms

Three nodes of 512 MiB and their callers shared four cores, with data in memory-backed files unless it says disk. Keys are uneven. Release 0.2.0 and `0798bd4c` ran in turn, three times.
**Other work took all of the machine's cores during the second run of this build, the start of the third of 0.2.0, and the end of the last.** Those are shown all the same. In that last stretch, at a load average of 500, every call failed for the half minute that was left. The largest commands and the hot key were run again once it had passed, and nothing failed.

## Commands on several keys
Commands a second. † marks a run in which some ran out of time.

| Shape | Command | 0.2.0, key by key | Atomic |
|---|---|---|---|
| 2 keys, 1 caller, 30 ranges | `MSET` | 740 · 597 · 151 | 688 · 590 · 610 |
|  | `DEL` | 756 · 713 · 203 | 683 · 936 · 522 |
|  | `MGET` | 1,620 · 2,340 · 536 | 1,050 · 1,080 · 811 |
|  | `EXISTS` | 1,150 · 3,630 · 949 | 863 · 1,060 · 761 |
| 2 keys, 48 callers, 30 ranges | `MSET` | 10,800 · 5,600 · 1,030 | 4,890 · 6,860 · 5,820 |
|  | `DEL` | 12,300 · 6,260 · 952 | 5,860 · 6,170 · 5,810 |
|  | `MGET` | 35,100 · 12,100 · 2,840 | 17,000 · 23,800 · 16,900 |
|  | `EXISTS` | 29,300 · 16,400 · 4,010 | 16,000 · 25,100 · 18,500 |
| 10 keys, 48 callers, 3,000 ranges | `MSET` | 2,490 · 2,850 · 2,120 | 646 · 230 · 677 |
|  | `DEL` | 2,650 · 2,800 · 3,210 | 721 · 120 · 660 |
|  | `MGET` | 12,500 · 14,100 · 12,200 | 6,740 · 2,210 · 6,930 |
|  | `EXISTS` | 14,500 · 13,300 · 15,600 | 6,300 · 3,370 · 7,320 |
| 100 keys, 8 callers, 3,000 ranges | `MSET` | 347 · 336 · 397 | 30 · 9.3† · 40 |
|  | `DEL` | 365 · 375 · 376 | 37 · 13† · 39 |
|  | `MGET` | 2,320 · 1,890 · 2,060 | 906 · 392 · 1,210 |
|  | `EXISTS` | 2,650 · 1,640 · 2,020 | 1,010 · 371 · 1,320 |
| 2,000 keys, 2 callers, 3,000 ranges | `MSET` | 27 · 26 · 27 | 4.5 · 1.3 · 5.4 |
|  | `DEL` | 26 · 26 · 26 | 4.4 · 1.5 · 4.8 |
|  | `MGET` | 143 · 117 · 116 | 48 · 15 · 43 |
|  | `EXISTS` | 176 · 145 · 127 | 55 · 19 · 55 |
| 8,191 of 2 KB, 3,000 ranges | `MSET` | 3.7 · 3.2 · 3.3 | 1.0 · 0.4† · 0.9 |
|  | `DEL` | 7.9 · 9.0 · 9.7 | 3.9 · 1.1 · 3.8 |
|  | `MGET` | 6.7 · 5.9 · 7.3 | 1.2 · 3.6† · 1.3 |
|  | `EXISTS` | 18 · 18 · 15 | 9.8 · 3.8 · 9.4 |
| 16 of 1 MiB, 30 ranges | `MSET` | 8.8 · 5.3 · 0.4 | 2.6 · 1.4 · 2.1 |
|  | `DEL` | 493 · 323 · 80 | 277 · 156 · 286 |
|  | `MGET` | 38 · 32 · 3.5 | 37 · 17 · 37 |
|  | `EXISTS` | 105 · 74 · 8.2 | 233 · 66 · 215 |

In the undisturbed runs a read has about half its rate, as two passes must. A write of two keys has half, of ten a quarter, and of a hundred a tenth: nearly all of those share a busy key, and so take turns.
The largest take three to four times as long, so on a starved machine they pass the port's 2.5 s sooner. [Locking in strides](../decisions/transactions.md#locking-in-strides) came from these runs.

### Memory
Every size that 0.2.0 took at `--memory` 128MiB (8 MiB) and 256MiB (16 MiB) also commits. Sent one straight after another, up to 3 of 48 got `TRYAGAIN`, and one ended as `UNKNOWN` in one of five runs at 256MiB; 0.2.0 had neither.
Nodes of 128 MiB peaked at 146 to 152 MiB, against 90 to 102, and at 162 before the engine gave up two buffers that kept the size of the largest intent. An intent is a record, so one that outlasts a fold of the journal is also stored under its own key and in the mirror.
Keeping large values out of records is the next thing to try.

## A commit across two ranges
Median microseconds of each step, for a lone caller. A put took 495 to 557.

| Step | At first | A vote ends the loop's rest | And an idle loop gives way |
|---|---|---|---|
| From the home's round until the other leader has read the Prepare | 246 | 220 | 100 |
| Until its loop takes that | 57 | 53 | 12 |
| From the vote's arrival until it is counted | 110 | 5 | 5 |
| The two commits | 640 | 584 | 566 |
| **All of it ÷ a put; the same on disk** | 2.84; 2.68 | 2.74; 2.43 | **2.15; 2.16** |

The goroutine that reads a peer's requests was next on the loop's own thread, which then blocked. Pushing it out of that place, for another thread to take at once, gave only 2.64 and 2.40. Yielding to it gave the last column.
A yield puts the loop behind all other work, so as built it needs a node with few calls open, and backs off for a hundred times any delay. That gave 2.40, 2.17, 2.21, and 2.20 on disk. While the cores were taken it gave 2.40 to 3.38.
The first form asked for no open call at all, and gave 2.46 and 2.52. Resolves that are kept for later count as open.

## Scripts on one key
48 callers ran a rate limiter's script, which increments its key and asks for its time to live. It made 0.31 to 0.44 times as many calls as `INCR`, since each batch waited for a read of that time.
With it carried from batch to batch, four runs in 30 ranges gave 0.41 to 0.54, and the three above 0.49, 0.46 and 0.49.

## Plain calls
A range without transactions pays a few tests for nil. The store's benchmarks, at the commit that added transactions and the one before, were too noisy here to show whether that is within 3%:
a hot get took 65 to 104 ns against 83 to 91, and a cold write 29 to 40 µs against 29 to 33, in four runs each.

## A pipeline's order across keys
Committing a run of pipelined writes together was to be kept if it cost under a fifth of the rate. `MULTI` around the pipeline is that very transaction, so it stood in for it. Pipelines a second, from 8 callers in 30 ranges:

| `SET`s in each | Ordered by key | Together |
|---|---|---|
| 2 | 3,970 · 1,460 · 3,760 | 1,890 · 712 · 1,910 |
| 16 | 2,220 · 634 · 1,890 | 558 · 204 · 526 |
| 128 | 722 · 179 · 691 | 58 · 23 · 68 |

It costs a half to nine tenths, so it is not done. The Redis page says so at its top, and that `MULTI` gives the order.
