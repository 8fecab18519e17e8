# A cluster that is short of CPU sits still, and grows

**The problem.** On cloud machines of 4 cores, the full growth failed millions of requests with a quarter of the CPU idle. Six unequal, stuttering nodes with 0.3 of a core each showed the same on one machine.
They are now `bench stutter`. Three loops fed the collapse:

- **Leaders moved, caches went cold, and the next node was late.** Misses rose from 3% of reads to 17 to 36%.
- **A backlog filled the heap.** A late node spent 45% of its CPU on garbage.
- **Lateness stopped the growth.** A late voter made its range under-replicated, which barred moves and transfers, and windows fell to one move. A node that was over a second late was reported as not late at all.

## The first trial
Each figure is the share of offered writes that was served, mostly in one run, with leases for reads and a fifth of the pace of moves.

| Switched off | Off | On | So |
|---|---|---|---|
| Weights and accusing, beyond the peak | 76% | 36, 71 | They do harm |
| Both, with one node at half speed for good | 90 | 99.5, by a new rule | One rule for weights is needed |
| Credit's feedback | 90 | 91 | Kept: 76 elections without it |
| Turns for reads; spare loops; starvation's waits; admission's order | 55; 64; 38; 53 | 72; 70; 63; 64 | Kept |
| `Ration`, with 30 nodes growing to 50 | Up to 10,091 elections | About 2,500 | Kept |

Its rules deposed only a stuck node, lowered a weight by 25 or 3% a second after 4 s, and added 400 MB to the heap. A growth at 90% of the peak then failed 28,010 requests, and not 596,348.
But at 100% a weak node shed too slowly, and 5,972 failed where none had. And a node at a tenth of its speed stalled writes for 5.3 s, and not 2.6.

## The rules now
[The manual](../../docs/internals/rules.md#slow-nodes) has the thresholds.

1. **Near the limit, only a stuck node is accused or deposed.** A node that is merely late is accused only if the other links are calm, when its leaders cost nothing to move.
2. **One rule for weights.** A weight falls after 4 s at three times the peers' delay, by an eighth a second. One factor, the urgency, speeds both up: for a very long delay, or for peers with ample room.
   The steps, the aftermath, its doublings, the relapses and the three kinds of outlier are gone. A count of nodes has replaced the budget of weight.
3. **Lateness is reported as it is.** A long wait for an answer counts.
4. **Lateness stops no growth.** A range with one late voter may move and change its leader. A window keeps up to 8 moves, unless ranges are tiny. [The pace](haste.md) has a floor.
5. **The row cache lends to a crowded heap,** up to half of itself, so that the limit is twice the live heap.

## What each gains
`bench stutter` at 20,000 requests a second with `--memory 256MiB`, in memory, with 15 or 20 s before the join and about 32 s after it. That is near the first nodes' peak, and at the unscaled pace
the moves alone take much of the CPU. Each row is **one run**, beside other work, and a collapse is partly chance.

| Build | Failed | Refused | Moves of 1,080 | Elections | Write p99 during, s |
|---|---|---|---|---|---|
| None of the five rules | 104,290 | 1,007,156 | 341 | 603 | Over 10 |
| **All** | **0** | 6,902 | 1,080 | 155 | 2.7 |
| Without 1 to 3 | 6,796 | 158,055 | 749 | 653 | Over 10 |
| Without 4, but for the pace | 8,221, of which 3,206 before the join | 209,286 | 166 | 148 | Over 10 |
| Without 5 | 350,278 | 2,861,055 | 207 | 415 | Over 10 |
| All, with an earlier form of 2 | 1,039 | 30,792 | 1,080 | 168 | 9.2 |

Rules 1, 2 and 3 were not run apart on processes. These runs came before [the beat](the-beat.md).
**The run without a failure did not repeat.** One of `1736a285`, with the beat, failed 7,236 requests and made 328 moves and 338 elections. Whether chance, the beat or that commit is the cause was not traced.

## What was tried, and wrong guesses
| Guess | What showed it wrong | Now |
|---|---|---|
| Lateness alone need never depose | `TestNoSeverityIsWorseThanBothHealthyAndDead`. Beside idle peers, a node that was stopped for 95% held a write for 2.5 s, and a dead one for 1.2. With a fifth of its packets lost, writes waited 80 s in all, against 49 | It does while the others are calm |
| Calm links show that the others have room | In the stuttering scene, nodes that were 70% busy often had queues under 8 ms. Two of eight draws deposed a node in its bad spell | The observer must also be under half busy |
| A node whose queue moves is never stuck | Seed 252 of `TestTransactions`. The planner's node was 2 s behind, beside a peer at 23 ms, and kept the system range. A get took over 5 s | A queue of 1.5 s counts as stuck |
| A third, or a half, of the work getting through could be the line | The same test: 2.0 and 1.5 s | An eighth, as before |
| The fall should slow with the square or the cube of the peers' delay | On processes, a node was 3 s late beside peers at 45 ms, and lost 2% a second. In the simulator, busy peers at 8 ms passed for idle, and got all of a node's leaders at once: p99 was 1.3 s | An eighth a second, and more only for a long delay or for idle peers |
| An accused node should lose all its weight at once | The same run of the simulator | It only skips the wait |
| A margin of 7 ms leaves room for nodes that gather their work | Two scripts require relief for an idle node that is stopped for 25% | The margin grows with how busy the node is |
| Calm peers justify a short wait for any late node | Amid noise, 6 to 10 weights fell in five minutes | Only for a sick one, or beside peers with no queue |
| Writes show that there are clients | The planner's own writes count too. After a restart of very slow nodes, one lost its weight for the planner's transfers, and 90 ranges held 144 elections | It takes over four writes in a second. That scene still exceeds its limit in 3 draws of 10, and did in 4 |
| A calm peer is one with little lateness | That counts its syncs, so a stalled disk at one node hid a slow leader at another. A kept bug went unnoticed | Only its queue counts |
| One node in twenty is enough | With two weak nodes of six, the second refused requests for as long as the load lasted | Twice as many, if they are over 100 ms behind |

## What it costs
- **A node that is too weak from the start sheds later.** In `TestVerdictsDoNotCascadeInASaturatedGrowth`, p99 was 488, 392 and 502 ms, and is 823, 463 and 840. No request fails.
  The wait of 4 s is the cause, and is what lets a bad spell pass.
- **A busy node that is stopped for a quarter of the time keeps its leaders.** Its 5 ms cannot be told from gathering.
- **The simulator does not show the gain.** Its stuttering scene has a p99 of 1.3 s and about 3,000 refusals under either set of rules. It has no heap, and admission holds its queues near 130 ms. It guards only against a cascade.
- A node of 0.4.0 still accuses a late peer near the limit, and reports no lateness beyond a second. No message has changed.
