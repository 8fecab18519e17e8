# The simulator

    go test ./internal/sim -run Seeds -v -timeout 0 -seeds 100000    # on all cores, with counts of rare states
    go test ./internal/sim -run Replay -v -replay 1234               # one seed's story
    go test ./internal/sim -run Scripts/late_handover -v -story      # one script's
    go test ./internal/sim -run DeliberateBugs -v -timeout 0 -bugs   # the checks can fail

The shipped store, log, liveness and planner run on one goroutine, from one seed. Sockets, Pebble, `transfer` and `control`
do not: stand-ins make the same calls. Old and damaged disks are left to `drover chaos`.

## Decisions
- **Check the cause, not the symptom.** A history shows a stale read only if a client asks at that moment. So a ledger
  looks at each store after each turn: a commit must be on a majority of disks, a vote on its own, and when a new leader
  first commits, every other node, even a paused one, is asked for a key and must decline. Acknowledging before the sync
  is caught 0.07 s into a run, with no crash needed.
- **Aim the faults.** A joint state lasts milliseconds, so each step of a move, election or snapshot may draw a fault and
  a few requests. Each seed turns on about a third of the kinds of fault.
- **Lulls.** No system answers within 5 s under ever new faults. So faults are frozen as they are, and each range is probed.
  It owes an answer if sound nodes that all reach each other make every majority that it needs meanwhile. Nearly all the
  bugs in [bugs.md](../bugs/early-bugs.md) were found this way.
- **Coroutines for reads.** `TryRead` runs off the loop, so some reads are suspended inside the engine while the world goes on.
- **Stand-ins must be as bad as the real thing.** The first transfer gave up on silence after 2 s. The real one waited
  15 s, and making the stand-in do so showed a bug in 5 of 2,000 seeds.

## What failed
- Porcupine timed out on 18 of about 36,000 histories, mostly trying subsets of increments of unknown outcome. The history
  now takes its times from the stores, and the outcome of unanswered writes from a replay of the committed logs, which the
  checker must still explain. None of the next 100,000 timed out.
- Three checks were wrong at first. The client never went back to a node that had once been silent. A majority was owed
  even if a move had taken it away in the middle of the probe. And a node could be destroyed while a range that was growing
  to three replicas still had two voters.
- Two scripts passed with their bug put in: one cut the link that its late message needed, one kept unflushed data.

## Figures
18 seeds a second on a busy core, each about 35 simulated seconds. Seeds 1 to 100,000 at commit 62ffba0 took 8 minutes on
12 cores: 968 simulated hours, 19 million answered requests, 1.4 million finished moves, 406,000 elections while joint,
5,071 splits racing a snapshot and 11,938 zombies waking. Five failed, four through the store's fault; all five are dealt
with. A second run was cut short after some 33,000 seeds, with two failures: the lost replica of bugs.md, and seed 32642.

That one was the stand-in's fault: it lost a receiver's hang-up on a link that was cut only the other way. Nothing
[depends on a hang-up](dead-streams.md) any more.

Seeds 1,000,001 to 1,100,000 at `5ca167f` all pass, in 963 simulated hours. So do 4,000,001 to 4,100,000. Of the 700,000 runs
before them, since `6126481`, three found ranges that answered late, and nine a panic in a change that had not landed.

| In the first 100,000 | Times |
|---|---|
| Requests answered | 19,608,506 |
| Moves finished | 1,398,371 |
| Commits, and elections, while joint | 1,950,920 and 403,116 |
| A snapshot ended by silence | 251,652 |
| A replica two configurations behind | 80,506 |
| A voter takes a snapshot | 64,270 |
| A crash in the middle of a sync | 31,044 |
| A zombie wakes | 12,191 |
| A split races a snapshot | 7,631 |

All 31 deliberate bugs are caught at that commit, 27 by random runs, the slowest at seed 2,404. Four are caught only by
scripts: the two about keeping the log, a write past its deadline, and a whole seeded before its parts. Counting one set
of a joint configuration had been reported as surviving, because its first three failing seeds broke another promise than
the one that it names. It has a script now.

Later, seeds 7,000,001 to 7,100,000 passed at `80b5071`, where all 32 deliberate bugs were caught, and 8,000,001 to 8,100,000 at
`37458bc`. `silent-snapshot-awaited` is now caught only by scripts.

Seeds 21,000,001 to 21,030,000 passed at `57f073c`, and 22,000,001 to 22,100,000 at `19d9853`: 968 simulated hours, 19.6 million
answered requests and 1.4 million finished moves. All 32 deliberate bugs were caught there, 28 by random runs, the slowest at seed 1,896.
