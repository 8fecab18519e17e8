# A bulk load stopped all of a node's writes

**How it showed.** A study loaded twenty times a node's memory. Level 0 reached 64 sublevels in under 30 s, and Pebble then stopped all writes for up to 12 s. The node said that its disk had stalled.

**Cause.** Nothing slowed writers before that limit, and a stop lasts until a whole compaction has ended.

**Fix.** After each layer the committer waits, as it does [on shelves](../decisions/shelves.md). Writers get 1 GiB a second, divided by the square of the sublevels past 12, and no one wait is over a second. Pebble's own limit is now 400.
The study began at 8, which cut its stops to 1.2 s. We begin at 12, since [compactions are only hurried from 8 on](../decisions/compactions-by-keys.md), and moves have been seen to reach 9.

An engine with 32 MiB took random keys with values of 1 KB for 25 s, on two cores that other work shared. Two runs each, in turns:

| | Most sublevels | Loaded | A writer's longest wait |
|---|---|---|---|
| Before | 49; 65 | 1,663 and 1,816 MB | 0.3 and 0.8 s |
| With the brake | 23; 23 | 1,433 and 1,555 MB | 0.5 and 0.5 s |

So the load is 14% slower while it lasts, and leaves a third to a half of the sublevels behind. That store is too small for a long compaction, and the study's load was not run again.
Both had over 200 short stops, with memtables of 4 MiB. The brake does not change those.

**Test.** `TestALongCompactionSlowsWritersAndDoesNotStopThem` holds all compactions up. Writes stopped after 64 flushes before.
