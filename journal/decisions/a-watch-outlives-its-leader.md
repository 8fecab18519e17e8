# A watch outlives its leader, by the log

**The problem.** The random comparison with Redis failed in 2 of 68 runs, with four at once on four cores: `EXEC` was null after a `WATCH` of keys that nobody had touched.
The first guess was the test of writes in flight. A trace of every test of a watch showed none that failed so. In the failing run that was traced, the range had gone from term 2 to term 3 just before, as the planner spread the leaders of a fresh split.
Leaders changed during 14 of the 48 traced runs. A watch lived only in its leader's memory, which the manual said. But leaders move all the time in a growth, and a program that reports a null `EXEC` as a conflict would then report some that never were.

| Option | Verdict |
|---|---|
| Compare the value instead, under a new leader | Not built. It misses a key that was changed back, which `WATCH` must notice |
| Log each `WATCH` | Not built. It is exact and could survive a split, but it doubles the commits of such a transaction, and fails on a full disk |
| Every replica notes its recent writes | Not built. Every plain write would pay, on followers too |
| Hand the watches over with the leadership | Not built. It needs a format, and does nothing after a crash |
| **The new leader reads its log** | The watch's number is the range and its applied index. It costs nothing until a leader is shown one from an earlier term |

The leader first watches the key itself, and then reads up to 1 MiB of the entries before that, off the loop. An intent that was there before the watch would be missed, so such a watch is not carried on.

**What is left.** The log has what was tried, so there a `SETNX` that did nothing counts as a change. A key that a split gives to a new range loses its watch, as does one whose log has been cut since.
So the comparison with Redis pauses balancing, and has no write in vain between `WATCH` and `MULTI`. Another case watches five ranges while two of three nodes restart, and requires `EXEC` to succeed.
