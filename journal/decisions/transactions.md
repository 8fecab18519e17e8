# One conditional transaction, coordinated by its first key's leader

**The problem.** A trial as a new user could not take stock and record the order together. After ten kills of the application, 23,690 units had left for 23,603 orders. 13% of `MultiGet`s saw half of a `MultiPut`, in one range.
The main job must not pay for the cure. [protocol.md](../../docs/internals/protocol.md#transactions) has the rules. They were first checked in a model, in 14.5 million states and 1.9 million random runs.

## The shape
Only the last of these was built.

| Option | Why not |
|---|---|
| Versions and timestamps, as in TiKV | Every plain put and get pays, every stored value changes, and something must hand out time |
| Atomic within a range | The keys of an order share no prefix, and a split would break what had worked |
| The client coordinates | Its death needs locks that expire, and records of aborts |
| **The first key's leader coordinates, and its term fences late commits** | A home without a majority leaves keys locked elsewhere |

## What building it decided
| Question | Chosen | The other way |
|---|---|---|
| What is a Prepare in the log? | A write in an ordinary batch. Timing, receipts, answers, replay and batching needed no second path | A kind of entry for each step, as [was agreed](formats-of-0.3.md). Kinds 32 and 33 remain, to mark such batches |
| How do ranges talk? | Requests through a router that the node keeps for that | Messages between nodes, which would need their own search for leaders. The Redis port's router would let Commits hold the credit that their Prepares need |
| 16 MiB, as one `MSET` has | Parts of 1 MiB, each prepared by itself, also at home | One entry for each range, sixteen times the longest that queues and the log are sized for |
| Who knows where ranges end? | The coordinator guesses from the range map. A range prepares what it holds, and says where it ends | Refusing a part that is not all there costs a round trip and learns nothing more |
| A write that meets a lock | Waits at the leader, which goes by the locks as of the end of its log. So it can follow the Resolve in the same entry | Refusing at apply alone logs every waiter again for each turn of the lock |
| A read that meets one | Waits for that lock only | Waiting for a free key starves: the next Prepare applies in the same batch as the Resolve |
| The refusal | The code `OutOfOrder`, with a reason | A new code, which a client of 0.2.0 takes for "unknown". `Unavailable` and `Overloaded` would make it avoid the whole range |
| `ReadTogether` | Counts of writes by a hash of the key, which reads under a lease can use | An exact list of recent writes, which would send every such read through the loop |

## When a Resolve is logged
Two commits in a row should cost two puts. A client that commits one transaction after another paid nearly three: its next Prepare arrived while the nodes were syncing its last Resolve.
So a Resolve that nobody waits for is kept for up to 25 ms, and all of a node's go together. The price is that the first read of such a key waits for a commit. A write does not, since it shares the entry.

| Three nodes on four cores, one caller, three runs of each in turn | A put, p50 | Two ranges ÷ a put | Three ranges ÷ a put |
|---|---|---|---|
| Logged at once (the commit before) | 703 to 770 µs | 2.79, 2.82, 2.95 | 2.81, 2.94, 2.93 |
| **Kept** | 680 to 982 µs | 2.44, 2.65, 2.42 | 2.57, 2.75, 2.52 |

Within one range a transaction costs 1.05 to 1.09 puts.

## Locking in strides
After a conflict an attempt locked one range at a time, at a commit each. Two callers' `MSET`s of 2,000 keys in 3,000 ranges then ran out of time, where 0.2.0 had served them.
So it asks for several ranges at once, twice as many each time, up to a share of those that are left. At a lock it frees what lies above, and waits with one. Mean times of an `MSET` of uneven keys, from one run of each:

| Most of a stride | 100 keys in 30 ranges, 8 callers | 100 in 3,000 | 2,000 in 3,000, 2 callers |
|---|---|---|---|
| One range | 111 ms | 375 ms | 2.2 s, and 59% got `TRYAGAIN` |
| A 16th | 101 ms | 311 ms | 472 ms |
| **A quarter** | 89 ms | 187 ms | 334 ms |

The simulator's random transactions are too small for strides. 150 seeds passed with the share set to all.

## How it is checked
`TestTransactions` adds a bank and lists to the simulator's random runs, with faults aimed at the moments "prepared" and "decided". Its stand-in for the router repeats requests, delays them by seconds, and asks stale parents.
`chaos` runs the same workload. 22 scripts show the traps that the model listed, and catch 22 kept bugs.

Three of those bugs survived their first scripts. A deposed leader steps down within 3 ms of hearing any peer, so it must be frozen and cut off to be asked at all. A Resolve names its first key, which hid a stale decided write
until the intent had two. And a Decide in a later term tears nothing unless someone asks in between, so its script counts the Prepares.
