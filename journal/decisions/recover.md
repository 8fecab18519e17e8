# Recovering from a lost majority

## The problem
An independent check took two disks from a cluster. 41 of 197 ranges were then unavailable for good, although each had an intact third copy. They could not even be given up, and without the
system range no node could join. In a cluster of one node, a single bad bit did the same to a range, while all but one block of it lay readable in `data.damaged-1`.

## The design
[docs/recovering.md](../../docs/recovering.md) says what an operator does, and the comment of package `cluster/recovery` lists the steps. The choices were first tried in a small model on the same Raft library.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Which ranges are dead? | Those that cannot commit an empty entry | Counting the live voters in a descriptor | The survivor's descriptor may be old, and name a replica that has been removed since |
| What is rebuilt? | Each key, from its best copy | Promoting each range's best replica | The survivors of a range and of a part that split from it overlap |
| Which copy is best? | The highest generation, and then applied index | The log that Raft's vote would prefer | That log may end in an entry that never committed, while another replica has applied an acknowledged write |
| Which entries are replayed? | All, from any survivor's log, following splits | Only those known to have committed, or only the copy's own | The lost leader may have acknowledged them. Skipping a split applies writes that the range refused |
| What runs afterwards? | A new range with one voter | The old one, with its dead voters demoted | Nobody knows which replica IDs and generations the lost stores issued. Nor can an unapplied change in the old log then surprise anyone |
| When is the copy chosen? | After every survivor has stopped the range | From the running replicas | A slow range that is taken for dead then loses nothing |
| Online, or at a restart? | Online | Restarting each survivor, as a salvage does | After two losses most working ranges have no voter to spare, so each restart would stop them |

The rest was decided while building it, by argument. Only the chosen way was built.

**Range maps store no fences.** A rebuilt range starts at generation `recovery << 32`, so its own descriptor proves that every older range which begins within it is gone (`Descriptor.Replaces`).
Nodes and clients apply that rule when they merge routes, in any order. The plan was to hand the fences to every map, but tens of thousands of spans do not fit the member list, and clients have no way to get them.
The rule changes no format, so version 0.1.0 has it, and its clients follow a recovery too.

**The bar and the fences are in `identity.json`.** In a file of their own, losing that file would start the replaced replicas again. A store that loses this one retires.

**The bar lists the survivors,** and not the lost. A store that no survivor has heard of is barred too. If the system range is rebuilt, node IDs jump by 10,000, since the lost planner may have admitted nodes that nobody else saw.
That is the one margin here that is not proved: it fails if the newest surviving member list has missed 10,000 joins.

**The system range keeps its ID,** which everything finds it by. Its replica IDs start at `recovery << 20`, and its term at its generation, so that its leader is believed over the old one.
Its old replicas must make way for the new, so they are the only ones deleted early. All that matters in them is the member list, of which every node has a copy.

**A node without a store cannot rebuild,** and a node that has retired its store cannot get another without the system range. So if such a node has kept files, the system range is recovered alone first, the node joins, and a second recovery
does the rest. If no store is left at all, one such node takes a new ID by itself.

**Keys that cannot be read stay unavailable** until the operator says `--allow-empty`, also when they are only a hole in a damaged copy. Answering "not found" for them unasked would be a wrong answer.

**A recovery finishes an upgrade.** `drover upgrade finish` needs the system range and every node, so a cluster that loses them halfway could otherwise never be recovered. An older binary ignores fences, so going back cannot stay possible.
The bar marks each survivor's directory, as a finish does, and all other stores are barred. So the condition for raising the version holds, and the plan says that it will be raised.

**Times to live** are deadlines on a range's own clock. A stretch comes from one copy and inherits that copy's clock, as replayed. Where the replay meets a split, each part becomes a range of its own, since each has its own clock from there on.

## What it takes
Five node processes on one busy machine, with two cores' worth of threads each. Two of the system range's three nodes were killed, wiped and started again, while 40 Redis connections
incremented counters through the other three. These are all the runs.

| Ranges | Data | Ranges rebuilt | `scan --skip-unavailable`, s | The plan, s | `--yes`, s | Then until three voters, s | Longest pause of a working range, s | Keys or increments lost |
|---|---|---|---|---|---|---|---|---|
| 197 | 200 MB | 58 | 6.3 | 5.6 | 13.8 | 2.2 | 0.24 | 0 |
| 5,000 | 20 MB | 1,516 | 25.1 | 5.8 | 15.9 | 4.3 | 0.14 | 0 |
| 16 | 600 MB | 5 | 9.1 | 5.6 | 14.6 | 6.2 | 0.86 | 0 |

About 13 s of `--yes` is waiting: 5.5 s for each of two rounds of probes, the plan's and its own, and 2 s for support to lapse. No store larger than these was tried.
With one bad bit in the only copy of a range of 60 keys, 19 could not be read if it lay in a table, and 2 if in a blob file.

## How it is checked
**The choices** have table tests, in `recovery/plan`. **Real processes** run the cases of the guide, in `e2e/recover_test.go`.
`TestAnArchiveGivesWhatIsSoundAndNothingElse` damages files at random, and requires that all that is not called unreadable reads as it was written. 600 seeds passed.

**The simulator** runs the shipped recovery (`TestDisasters`). It destroys up to three nodes, most often within a millisecond of a split or of a step of a move, damages replicas on the others, and sets stores aside.
It then recovers under load, with crashes, interruptions, and working ranges that are held up until they are taken for dead. Each write of its workload has a decimal digit of its own in a counter,
so the result shows how often each applied. From its own record of the disks it works out which writes a recovery has no excuse to lose. It does not make nodes join, so it has no node that waits with a retired store.

10,000 seeds passed. In them 2,876 surviving replicas were joint, 209 had missed a split, and 6,106 recoveries had to be repeated. They lost 24,191 acknowledged writes, all within the listed spans, and kept 12,791 that had no answer.

| Deliberate bug | Caught by |
|---|---|
| Only the copy's own log is replayed | Seed 4 |
| The replay skips splits | Seed 17 |
| The copy is chosen by its applied index alone | Seed 49 |
| A rebuilt range does not inherit its clock and marker | Seed 4 |
| A restart forgets the fences | Seed 30 |
| What was set aside is deleted at once | Seed 1 |
| The planner keeps replaced ranges | Seed 3 |
| A probe overlooks the fences of an interrupted recovery | No seed of 600, until interruptions could come between two survivors' fences. Then seed 284 |
| A probe does not wait for its entry | No seed of 600. `TestAProbeWaitsForAMajority` was written for it |
| A part that is born among fenced keys runs | No seed of 600. `TestAPartThatIsBornAmongFencedKeysNeverRuns` was written for it |

## What went wrong on the way
- Seed 1525 killed the command between its record and its output. The next run then had nothing to do, and nobody was told which spans had lost writes. The plan now lists the spans of earlier recoveries too.
- Seed 7041 lost a write that the check said had survived. The only copy was from before a split, and the only log that led from it to the split was a working range's, which was truncated between two attempts.
  A fence does not stop that, since a working range must go on truncating. So the check was wrong. It now excuses such a write only if the recovery was repeated and the entries were really gone:
  see [the independent check](../measurements/test-changes.md#what-a-repeated-recovery-may-lose). [The system was fixed later](../bugs/repeated-recovery-loses-a-write.md), and the excuse removed.
- A retired store that had kept only its log took no part while it could not join, so the writes that only that log held were lost.
- Any failure to read kept files, even a wrong permission, was taken for damage, so `--allow-empty` could give up sound keys. Such a failure now ends the recovery.
- A retired store whose own copy of `identity.json` did not read was left out in silence, also under `--allow-empty`. Damage to that file now gives a note, and any other failure a refusal.
  The test for this also found that a recovery with no store and no kept files divided by zero. It now refuses.
- The other failures of the first runs, 23 in 2,100 seeds, were faults of the new checks and stand-ins.

## What is left
- A copy whose records, journal or manifest cannot be read, nor [their copies](../bugs/one-bit-costs-all-data.md), is not used, although most of its keys could be. Nothing says which range they belonged to, or how much of the log they reflect.
- A retired store whose own copy of `identity.json` cannot be read is not used, since it may be another cluster's. The plan names it.
- A disk that fails every read of kept data for longer than the engine's retries is taken for damage.
- What the logs change in one stretch is held in memory until the stretch is installed. A node rebuilds one stretch at a time, unpaced, and the command shows no progress.
- While a span stays unavailable, the ranges may not tile the keys, and the planner then repairs but does not balance.
