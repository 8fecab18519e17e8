# `DBSIZE` counts expired keys until their range is swept

**How it showed.** An independent tester of the clients gave one range 50,000 keys of 4 KB that lived for 30 s, and one that lived for 20 s. From 3 s after the last deadline `KEYS *` found one key, and `DBSIZE` said 50,002 for 32 s more.
[redis.md](../../docs/redis.md) promises measurements that are some seconds old, and an error of a quarter. With `DEL` in place of expiry, it was right within 4 s.

**Cause.** `Size.EstimateKeys` falls only when keys are swept, and after a sweep a range rests for a second for each 4 MiB that it kept. That is over a minute for a full one. An estimate of 10,000 or more also keeps `countKeys` from counting.

**Fix.** From the start of each sweep, a leader counts the deadlines that fall in each of the next 256 seconds: those that the sweep reads, and those of later writes. The rest ends once an eighth of the range's keys, and 16 at least, may have expired.
It still lasts for an eighth of its time, which is 9 s for a full range. A new leader has no counts, and no rest either. After a sweep that freed many short keys beside long values, the range is also measured at once, where it passed for steady for up to 10 s.

**Cost.** A deadline that a later write has replaced still counts. So a large range whose keys are refreshed often, with times to live of under a minute, is swept up to eight times as often. A node's sweeps keep their limit of an eleventh of one core. No format changes.

**What is left.** A sweep goes at that pace, so with many large ranges that are due, or a slow disk, expired keys count for longer. The counts cannot be taken from the estimate: they include replaced deadlines, so it could fall to nothing while all keys live. To know which are replaced, each write would have to read its key.
Counting whenever a range is overdue would mend only databases with under 10,000 live keys, and [more counts would be refused](dbsize-refuses-a-slow-count.md).

**Test.** `TestARangeRestsLessAfterASweepIfManyKeysExpire`, and on a real node `TestDBSizeLeavesOutExpiredKeysWhileTheirRangeRests`. What is left has `TestTheEstimateLeavesOutExpiredKeysThatWaitForASlowSweep`, which is expected to fail.

**Independent test.** An independent tester reran the case that first showed it, and `DBSIZE` was right at the second look, 4 s after the first. With 500,000 short-lived keys beside 80 MB, amid splits, kills and pauses, no lasting key was lost, the replicas agreed, and the count was exact 4 s after the load.
The unit test fails with the fix undone. The test on a real node passed 46 times of 46, also with seven copies on one core.

**Closed in 0.3.0, as behaviour.** The `DBSIZE` of Redis also includes expired keys that it has yet to remove, and the manual says how long that can take here. The test is now `TestTheEstimateLeavesOutExpiredKeysOnceASlowSweepHasEnded`.
