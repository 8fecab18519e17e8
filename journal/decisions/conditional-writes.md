# Conditional writes are decided by the leader

**The problem.** Every replica read a key in order to apply a compare-and-set, an increment or the like. Only leaders
serve reads, so on followers that nearly always missed the row cache: a Get in Pebble and two hand-offs between
goroutines, twice for each write. The Gets alone were half of all the time that `grow` spent in `storage.Get`.

**The design** (`replica/lookahead.go`). A leader that has applied its whole log reads the keys first, off the loop, and
proposes each write with its result. No replica reads to apply it. An entry commits only after the same entries that its
leader had before it, so the result holds under any later leader. A range with entries in flight proposes undecided, as
before, and keeps its pipeline.

- *Sessions are still judged at apply time,* so a decided write may turn out to be a retry and change nothing. We first
  meant to predict that. It is simpler that no decision rests on another write: only the first write to a key in a batch
  is decided. The others stay undecided, in the same entry.
- *Writes wait in their queue during the read.* Deadlines, handovers and lost leadership need no new case. The values
  are thrown away if anything at all was proposed meanwhile, such as a split.
- *A slow disk* holds a write back for 200 ms at most. It then goes undecided, rather than being refused at 500 ms.
- *Memory* is bounded as at apply time: one entry's worth of keys, and values cut just past the length that could pass.
- *The format* is a new kind of command. Older logs are read as before; an older build that meets it stops and says so.

**Measured** with `drover bench grow --short --scale 0.2 --before 30s --profile`, alternately with `67ec55f`, on two
8-core VMs, four runs each way on each. CPU is that of the six nodes before the moves. Both VMs drifted in speed.

| | First VM, without | with | Second VM, without | with |
|---|---|---|---|---|
| Fetching for conditional writes, % of the profile | 3.4 to 4.7 | 0.3 to 0.5 | 2.9 to 4.0 | 0.2 to 0.3 |
| CPU in 15 s of profile, mean, s | 60.0 | 57.6 | 54.2 | 50.8 |
| Cores by the benchmark's own count, mean | 4.74 | 4.65 | 4.36 | 4.21 |
| Write p99 before the moves, ms | 5.7 to 14.5 | 6.4 to 13.2 | 2.5 to 4.0 | 2.5 to 3.6 |
| Write p99 during them, ms | 26, 47, 16, 49 | 34, 53, 28, 37 | 10.0, 9.5, 6.3, 6.2 | 9.9, 11.1, 7.8, 5.4 |

The reads are gone, which saves 2 to 6% of the CPU, depending on the count. Latency shows no gain: the mean p99 during
the moves is 7 to 10% higher, well inside the spread of the runs. So little fetching is left that deciding on busy
ranges too, by tracking the keys in flight, was not built.

**Checked.** The simulator's seeds 7,000,001 to 7,100,000 pass at `80b5071`, and all 32 deliberate bugs are caught there.
The new one, deciding behind unapplied entries, is caught by a script and at seed 3.

## Later: deciding behind unapplied entries
With writes that take 8 to 30 ms, a range often has an entry in flight. Followers' reads then took 1.1 to 1.3% of a node on cloud machines, and were [four fifths of a steady node's misses](led-rows-stay.md).

A leader now also decides behind up to 32 unapplied writes, if every unapplied entry is a batch that it has proposed, none is of a transaction or a gate, and none has the key. That is the rule within an entry, extended backwards.
It uses only what is in memory, so a busy range still waits for no disk. No format changes: such an entry means what it did.

In `TestWritesAreDecidedBehindEntriesThatLeaveTheirKeysAlone`, with six entries in flight, applying took at most the 247 reads that it must, where it took 991.
