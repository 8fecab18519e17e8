# Keys expire by their range's own clock

**The problem.** Sessions, caches and locks all need times to live. Replicas must agree on when a key has gone, no wall clock can be trusted, and a node has
thousands of ranges that must stay asleep. Data that 0.1.0 wrote may hold any bytes, and must stay readable without a rewrite. A key with no time to live must cost nothing more.
[Receipts](receipts.md) later let a majority of wall clocks count, and cut the margin to 0.05%. [protocol.md](../../docs/internals/protocol.md#expiry) has the rules. They were first checked in a model, and each trap that the model found is now a kept bug of the simulator (`expiry-*` and `sweep-*`).

## Where the deadline is stored
Only the last of these was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A tag byte on every value | Old values have none, so every range would need a rewrite |
| A second key in the engine for each deadline | A read needs two lookups that agree, and a blind put must also delete a key that is seldom there. Snapshots, both caches and salvage would all change |
| A header behind a constant prefix | A value from 0.1.0 that begins with the prefix would be misread, and anyone who reads the source can write one |
| **A header behind 16 random bytes, drawn for each range when it first needs them** | Chosen. Values stored by then cannot depend on those bytes, and a later one that begins with them is escaped. The engine does not change at all |

The price is 24 bytes for each expiring key, and that a stored value means nothing without its range's state. `Expire` and `Append` rewrite the whole value, so an entry holds at most 32 of those.

## Where the design left the model
- *The sweep deletes blindly.* The model proposed "delete if expired". Every replica would then read each key as it applied the entry, and followers have none of them cached, so the range's writes would wait
  for a thousand reads of the disk. The leader already knows every write in its log, so it leaves those keys out, as it does when it [decides a write](conditional-writes.md).
- *The sweep is not the scan that measures size.* That one reads no values, and a sweep must. It has a queue of its own, and goes in pieces of at most 4 MiB or 1,024 expired keys, so that it delays no split and never holds up the loop.
- *A write to a key with a deadline is never decided.* That is simpler than a decided write that carries a deadline, and such keys are then read as on any busy range.
- *A move's steps carry no time themselves.* An empty entry goes before each, and only in a range with expiring keys, so their format is unchanged. The same is done before a leadership transfer, which the model left out.
  Without that, a rolling restart could lose ten minutes.
- *A bound on the deadlines is not enough to sleep by.* After a split or a delete, a range could go on committing entries until a key that it no longer has was due. It therefore also keeps a lower bound on the number of
  expiring keys. If that is zero, a sweep takes the place of the next ten-minute entry.

## What the checks missed at first
The simulator's first check modelled an expiry as a blind delete that could happen up to the end of the next write. So it could also explain the loss of that write, and passed a sweep that deleted a rewritten key.
The kept bug `sweep-deletes-rewritten-key` showed that. An expiry now deletes only the value that it belongs to.

## What other keys pay
The store's benchmarks, run alternately on a busy machine, in ns of CPU. Each figure is a median. No version allocates more often than before.

| | Before (5 runs) | First version (5) | Before (4) | Now (4) |
|---|---|---|---|---|
| A write among 8,750 ranges | 39,350 | 39,671 | 40,837 | 41,338 |
| A write to one busy range | 4,009 | 4,228 | 3,860 | 4,004 |
| A read among 8,750 ranges, without the engine | 207 | 236 (4 runs) | 242 | 235 |
| A read of one busy range, without the engine | 52 | 54 (4 runs) | 51 | 60 |

We had guessed that a test for a missing marker would be free. But the first version grew a lease past 256 bytes, a call from 40 to 48, and a value past what Go keeps in registers. All three are back to their old sizes.
Three more pairs of runs then gave 3,685 against 3,709 for a write to a busy range, and 51 against 55 for a read. So a cost of about 1% of a write is left, or up to 4% on a busy range, and a few ns of a read. The runs' ranges overlap in every row.

## What expiring keys pay
Three nodes on one machine took 20,000 puts a second of new keys with 200 bytes, in 17 ranges, for 35 s. There were two runs each way.

| | No time to live | 5 s to live |
|---|---|---|
| Write p99, ms | 5.4, 3.9 | 5.7, 6.6 |
| CPU of all nodes, s | 50, 50 | 63, 67 |
| Size when the load ended, MB | 150, 151 | 25, 25 |
| Size 10 s later, with no reads, MB | 153, 153 | 0, 0 |

Meanwhile 32 keys with 2 s to live were 22 to 31 ms late. In the simulator, a day's key on a quiet range whose leader crashed every hour was swept between 13 and 16 minutes late, and its range committed 190 entries.

**Not measured:** a sweep of full-size ranges that are not in memory. It reads every value, so a few expiring keys among many others make a range read all of itself, as often as once a minute.
