# Long keys with small values took a node on shelves to twice its memory

Status: fixed.

**How it showed.** An independent test of storage wrote keys of 200 bytes with values of 10, in the order of time, through four connections. With `--memory 256MiB` the node reached 493 to 515 MiB, and 737 with keys of 4,000 bytes. Random keys gave 406.

**Cause.** A shelf was due at 64 MiB of later writes, and writers were slowed only some hundred MiB later, even if all of that was keys. Keys are kept in memory, and the pool counts one copy.
A fold holds the tier that it began with and what has spilled since, each save merges the tier into a new one, and the builder keeps another. The store's whole share was 80 MiB.

**Fix.** A shelf is also due when its later keys pass 1/16 of the store's memory, and writers are slowed by that excess. The copies stay, and are small.

**What was tried.** One node of 256 MiB took 200 MiB of such pairs. These are single runs on a crowded machine, so trust the memory and the bytes more than the CPU.

| | Peak MiB, in order; random | MiB that folds wrote | CPU seconds |
|---|---|---|---|
| Before | 359; 356 | 290; 391 | 38; 52 |
| The bound alone (`37f33a9c`) | 256; 256 | 1,324; 1,254 | 24; 26 |
| And a fold of such a shelf cuts bases to that bound, or a quarter of their usual size | 262; 259 | 438; 560 | 21; 24 |

The bound alone rewrote a base of 32 MiB for each 5 MiB of keys. The CPU probably fell because the collector had been running all the time.
Not tried: leaving a large tier unmerged at a save, which would have each next get load it again, and smaller shelves for all data on a small node, which would cost large values too.

**Cost.** Folds write half as much again for such data on a node of 256 MiB. With keys of 20 bytes and values of 1,000 nothing changed: 876 and 867 MiB folded, in 26.6 and 25.1 s of CPU.
A node of 1 GiB that took 300 MiB of the long keys folded 419 MiB before and 507 after, in 31.7 and 18.4 s of CPU, the second on a machine that was less crowded.
From about 3 GiB of memory on, the old rule makes a shelf due first.

**Test.** `TestTheKeysOfOneShelfTakeLittleOfTheMemory`.
