# Several whole loops

## The problem
On machines of 4 cores, 82% of slow writes came in the few seconds in which a node's one loop could not keep up, while a quarter of the machine was idle. [The shards' threads](cores.md) helped little: four made
1.5 to 1.8 times the writes of one. The loop alone read, decoded, answered, encoded and sent, and it waited at a barrier for the slowest thread. Four separate node processes made 3.2 times the writes of one.

## The options
| | Loops that own ranges and links ([as agreed](formats-of-0.3.md)) | **Loops that claim whatever is free** |
|---|---|---|
| Formats | A lane in the descriptor and the hello, and an entry that changes it | None. It works during an upgrade, and a node may restart with any number |
| A split's parts | Stay in their parent's loop until something moves them | Fall into shards by their IDs |
| A hot range | Fills one loop, with all that it owns | Holds one shard of sixteen, for a step |
| A thread that loses its core | Stops half of the ranges of a node with two loops | Stops the shards of one step |
| A node that keeps up | Makes as many times the rounds, sends and connections as it has loops | Runs one loop |
| Caches | A replica stays on its core | It does only as a rule |
| Locks | None | A mailbox for each shard, a queue for each link, the log's frame and the engine's queue |

Only the second was built, so the first column is reasoning. What decided it is the fifth row: most of a node's CPU is the fixed cost of rounds and sends.

**One log.** A log for each loop needs loops that own ranges. It would also multiply the syncs on a shared disk, and give the proof of a disk's age several positions. It was not built.

## The design
- A loop makes a whole round. It reads each socket that no other is reading, claims each shard that has work and is free, starts a sync if none is under way, and sends on each link that no other is sending on.
- The first loop alone waits for input. A spare one begins a round whenever the first is in one and none has begun for 500 µs. Spares keep watch only for 20 ms after a long round. ([That watch was dear, and is gone](staying-awake.md).)
- Whatever concerns the whole store runs alone, between steps: births, removals, heartbeats, the log's upkeep, and orders. So that code has no locks. What can wait is gathered for 25 ms.
  While some loop has been in one step for over 500 µs, the others put this off, for up to 50 ms.

The shard pool is gone, with its estimate of a visit's cost, its spin and `Env.Spread`.

## Figures
Three nodes with 8 processors each, 8,000 ranges, values of 256 bytes and data in memory, on 32 cores that other work crowded. Each figure is one run of 3 or 4 s, in thousands of writes a second. No build here has the steady path.

| Driver | Before | Four loops |
|---|---|---|
| `bench peak`, 4,096 callers, against `d2d8ada0` | 114 | 115 |
| A plain driver, 4,096 callers, against 0.2.0 | 59, 111 | 156, 192; with the machine fuller, 83, 90, 130 |
| The same, 16,384 callers | 130 | 270 |

**These prove no gain:** the machine had 44 to 122 runnable threads in the runs of 0.2.0, and 8 to 25 in the best of the others. With three nodes and their load all on four cores, where no core is spare,
the loops made 53,000 writes a second and the pool 57,000.

On twelve VMs of 4 cores, a node's two loops were in rounds for about 1.5 s of each second, and on a core for 0.6. So most of a round there is waiting, and `strain.Reading.Busy` is not a share of CPU. Nobody has yet traced what it waits for.

## Wrong guesses
- **That running alone would be too rare to matter.** In the first build every heartbeat and every round of probes stopped the loops, and so did a limit of 10 ms. With four loops on a crowded machine, they waited for each
  other for 0.77 s of every 3.5, and about 0.4 s more to be scheduled afterwards. Hence the last rule above.

## How it is checked
In half of the simulator's seeds a node has two or three loops whose turns overlap. Messages, syncs, pauses and crashes come between their steps. `TestShardsSideBySide` gives four loops a goroutine each, for the race detector.
The simulator does not stop a thread within a step: `TestALoopThatIsHeldUpHoldsUpOnlyItsShard` does.
