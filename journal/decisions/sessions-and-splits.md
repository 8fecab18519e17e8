# A split copies no sessions

This supersedes two parts of [exactly-once](exactly-once.md): that sessions follow a split, and how a range forgets safely.
Chains longer than one came later: see [pipelining](pipelining.md).

## The problem
A range remembers the last write of each session, so that a retry applies once. A client opens a session for each write that
it has in flight to a range, so a bulk load leaves thousands. The client used to route a retry by its key, and so a split gave
every session to every new range, on the node's loop. Loading data and then splitting it, which is what a new user does first,
took a healthy cluster down: 2,000 sessions and 9,999 cuts are 20 million records on each node.

Two more faults had the same root. A range's clock moved only with its writes, so an idle range kept its sessions for ever.
And the only limit was a million sessions for each range, on a node that holds thousands of ranges.

## The options
None but the last was built. The last was first checked in a small model, by exhaustive search.

| Option | Why not |
|---|---|
| Give each session only to the new range that holds its last key | Unsafe. A late duplicate of the session's *earlier* write goes to another of the new ranges, finds no session there, and applies again |
| Let the new ranges share one read-only copy | The copy must outlive the old range's sessions and travel with each new range's snapshots, so the cost comes back at the first move |
| Have new ranges refuse every write that was first sent before the split | Safe, but every split turns the writes that are in doubt into "unknown" |
| **Keep the sessions where they are, and retry at the range that the write was sent to** | Chosen. It costs one more round trip for a write in doubt, which also needs the old range to be up |

## The design
Every attempt names a range, and no node passes it to another. While any attempt may have applied, the router sends the next to
the same range, even if it knows that the key has left. That range either repeats the result or answers `Moved`, which is the
only refusal that speaks for all attempts. Then the client starts afresh, in a session of the new range.

The state machine judges an attempt in this order (`judge` in `internal/machine/session.go`):

1. Its number is at most the session's last: repeat the result.
2. The session is unknown, and the attempt is old enough that the range may have forgotten it: `Forgotten`.
3. The key is outside the range: `Moved`.
4. It is the head of its chain, or follows the session's last write: apply it.
5. Otherwise `OutOfOrder`.

A chain is the unanswered writes of one session. Today's clients send chains of one. The state machine already applies longer
ones in order and keeps their results, so that the Redis port can later pipeline one key without another change of format.
No write returns a value yet. One that does may keep it only up to 256 bytes.

**Forgetting.** The old argument was that no attempt can enter the log after 60 s, and that a range remembers for 120 s. It rules
out forgetting any sooner, whatever the shortage of memory. Now each attempt carries its age, counted from the oldest attempt
that was not refused, and the range keeps one number: the latest use of any session that it has dropped. The range's clock never
gains on real time, and the age is never too low. So the clock less the age is no later than the moment at which the write could
have applied, and comparing it with that number is safe whenever the range chooses to forget. A new write is too young to be
refused. If it was held up on its way, its one attempt is refused and the router sends another.

So how long to remember is only a policy. The leader writes it into each batch: 68 s, or 6 s while any replica's node says in
its heartbeats that its sessions take over 1/32 of `--memory`. A replica never evicts on its own, since it would then differ from
the others. An idle range commits one empty batch, which forgets everything, and sleeps.

**The range's clock** now survives a change of leader: the new leader counts from when it applied the last batch or split.
Otherwise a range whose leader changes every minute would never forget. Changes of membership carry no time yet. That loses none
on the replicas that stay, but a replica that restarts or arrives by snapshot counts from then.

**What we gave up.** The old rule had a margin of 100% for clocks, and the new one has 3% at each hop. So the simulator makes memory
short only in runs whose clocks keep within the 1% that Drover assumes. Doubling every age would restore the margin, but a write that
never arrived could then end as unknown after 2.5 s, which is too close to the time that an election takes.

## What it did
Three nodes and the load shared four cores of a machine that was busy with other work. The command is
`go test ./internal/e2e -run SplittingAfterABulkLoad -long-splits -v`. "Before" is 054a3ef, and each figure is one run.

| Load, then split | | Before | After |
|---|---|---|---|
| 20,000 puts from 2,000 goroutines, 9,999 cuts | All ranges ready | not in 90 s, twice | 4.9, 4.5 and 4.6 s |
| | Slowest write to another range | refused, twice | 83, 68 and 72 ms |
| 40,000 puts at once, 256 cuts | All ranges ready | 22 and 29 s | 67, 69 and 64 ms |
| | Slowest write to another range | refused after 11 s; 14 s | 8, 12 and 10 ms |

With `--memory 128MiB`, the budget is 4.2 MB. One load left 2.6 MB of sessions, and they were gone 72 s later. Another left
6.4 MB, and they were gone in 6.4 s. Over those two runs, load included, the slowest writes to another range took 127 and 171 ms.
A session takes 68 to 100 bytes of heap, by how full its map is, and is counted as 80.

**The cost to a write** is still one lookup and one record, and the same allocations. We expected the two new numbers to be free, and
they are not. Encoding and applying an entry of one put (`BenchmarkApplyAPut`, the median of 40 short runs) took 343 ns before and
408 ns after. Packing the struct and saving a division changed nothing. Writing the random session ID as eight bytes in place of a
varint brought that to 387 ns against 347, and saves about as many bytes as the entry's two numbers take. We did not try to find
the remaining 40 ns in a cluster's throughput.

**Left open, and [since fixed](../bugs/forgetting-sessions-stops-the-loop.md).** A range forgets on the loop, at 0.6 to 0.9 µs a session: 25 ms for 40,000, and 0.9 s for a million. A million in one
range takes over thirty clients, each at its limit of writes in flight. The old sweep ran on the loop too.

## How it is checked
Each mistake below is a kept bug in the simulator, and its script catches it.

| The mistake | What happens | Script |
|---|---|---|
| Checking the span before the session, as the old code did | An applied write is told `Moved`, and applies again | `retry_across_split` |
| Checking the span before the age | The same, once the session is forgotten | `forgotten_then_split` |
| A node routes a write by its key | A late duplicate applies at the new range | `duplicate_across_split` |
| Forgetting without noting the last use | A late retry applies again | `retry_after_forgetting` |
| A forwarding node restarts the age | The same | `forgotten_retry_is_forwarded` |
| A new leader counts time that was counted already | The clock jumps, and an old retry looks new | `new_leader_keeps_clock` |
| An idle range does not forget | Its sessions stay for ever | `idle_range_forgets` |
| A leader ignores a follower's budget | That node stays over it | `follower_over_session_budget` |

At first the random runs met a forgotten retry once in 1,000 seeds, because their clients retry too promptly. Clients in doubt now
sometimes pause for 4 to 10 s, and that happens about 300 times in 1,000 seeds. 11,000 seeds and two `chaos` runs of 90 s passed.
The simulator has clients of its own, so the router's part is checked in `internal/router/split_test.go`, and by `chaos`.
Chains longer than one are checked only in the state machine, by 2,000 random walks with splits, restarts and forgetting.
