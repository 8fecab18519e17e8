# `GETDEL` destroyed a value that was far longer than its node expected, or whose leader died

**How it showed.** It was found while [an earlier bug](getdel-drops-its-value.md) was fixed. A connection sent 200 `GETDEL` that found nothing, and then 200 on values of 1 MiB, to nodes of 256 MiB.
It read nothing for a while. Over 50 got `UNKNOWN`, and their values were gone. So were 37 of 300 values of 256 KiB when the leader was killed.

**Cause.** The room that such a write was promised went by the connection's earlier values, since the length was not known until the write had applied.
And a retry found no value if later ones had pushed it out of the 1/32 of `--memory` that kept them.

**What was tried first.** The Redis port promised 1 MiB always. A few writes that waited for a silent range then had all others refused (`TestGetDelsThatWaitForASilentRangeStopNoOthers`), so that was undone.

**Fix.** The request and its entry say how long an old value they have room for (`wire.Options.Room`). If it is longer, the range changes nothing, answers `TooLong` with the value, and applies no link behind the write.
The chain then sends them all again under new numbers (`chain/oldvalue.go`):

| Try | The write applies if the value | No change of leader loses it, since |
|---|---|---|
| First | Is at most 256 bytes | The session keeps it, as before |
| Second | Has the digest of the one that came back | The client's node has it already |
| Third, if another write came between | Is at most twice as long as the new one | The session keeps it, on every replica's disk |

The port makes room before the second or third try. If it has none, the command gets `TRYAGAIN`, and the value is still there.
The native port [holds back new tries before it refuses a retry](getdel-tries-crowd-each-other.md).
The second way alone would starve the writers of a busy key. The third alone would leave a long value in every idle session, and soon fill their budget.

**Cost.** A new format of requests, entries and sessions' records, gated on 0.2.0 as these commands are. A value of over 256 bytes takes two or three commits, and a SHA-256 on each replica's loop.
Such commands on one key no longer travel together. These are `GETSET`s a second, from one run on three nodes that shared three cores:

| Load | Before | After |
|---|---|---|
| 20 bytes, pipelined | 83,700 | 91,500 |
| 1 KB, pipelined | 39,600 | 27,000 |
| 1 KB, one at a time | 1,690 | 800 |
| 1 KB, 24 clients on one key | 8,650 | 6,000 |
| 1 KB, one pipeline on one key | 33,000 | 800 |
| 1 MiB, 6 clients on one key | 114 | 64 |

A third try waits, and may get `TRYAGAIN`, while its node's sessions take over 3/64 of `--memory`, or its range's 64 MiB.
As any write, one whose range is silent or overloaded until its time is up still ends as `UNKNOWN`, and may then have removed its value.

**Test.** `TestGetDelDestroysNoLongValueAfterShortOnes`; the scripts `old_value_finds_no_room`, `old_value_keeps_its_place`, `old_value_outlives_its_leader` and `old_value_of_a_busy_key`, and the seeds' pipelines;
`TestGetSetsOfOneLongValueAllSucceed`, `TestSessionsKeepLongValuesOnlyWithinTheirLimit` and `TestARecordMayBeLongerThanAnyValue`.

A tester of the fix checked a million commands, many of them such writes, against a model through kills, pauses, resets and splits, and found no wrong answer. But [many long ones at once still lost values](getdel-tries-crowd-each-other.md).

No test noticed if the Redis port set no `Room`. `TestEachWriteThatDestroysAValueLimitsItsLength` now does.
