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
8-core VMs. The figures are of the six nodes before the moves; the first VM was the slower and noisier.

| | First VM, without | with | Second VM, without | with |
|---|---|---|---|---|
| Fetching for conditional writes, % of the profile | 4.0, 4.2 | 0.3 | 3.3, 4.0 | 0.3, 0.3 |
| All of `storage.Get`, % | 9.3, 8.1 | 5.6 | 6.9, 6.7 | 3.6, 4.2 |
| CPU in 15 s of profile, s | 59.6, 59.4 | 57.9 | 54.1, 54.8 | 51.1, 52.0 |
| Cores, by the benchmark's own count | 4.76, 4.68 | 4.68 | 4.34, 4.36 | 4.32, 4.33 |
| Write p99 before the moves, ms | 7.9, 12.6 | 8.1 | 3.6, 3.5 | 3.6, 3.5 |
| Write p99 during them, ms | 26, 47 | 34 | 10.0, 9.5 | 9.9, 11.1 |

The reads are gone, and the profile is 3 to 5% smaller. The count of cores shows 1% at most, and latency no gain that
these runs could tell. So little fetching is left that deciding on busy ranges too, by tracking the keys in flight, was
not built.
