# `DBSIZE` counts expired keys until their range is swept (open)

**How it showed.** An independent tester of the clients gave one range 50,000 keys of 4 KB that lived for 30 s, and one that lived for 20 s. From 3 s after the last deadline `KEYS *` found one key, and `DBSIZE` said 50,002 for 32 s more.
[redis.md](../docs/redis.md) promises measurements that are some seconds old, and an error of a quarter. With `DEL` in place of expiry, it was right within 4 s.

**Cause.** `Size.EstimateKeys` falls only when keys are swept, and after a sweep a range rests for a second for each 4 MiB that it kept. That is over a minute for a full one. An estimate of 10,000 or more also keeps `countKeys` from counting.

**What was tried.** Nothing has been built. A range knows only a lower bound on its deadlines, and so not how many keys have expired.
- Counting whenever a range is overdue would mend only databases with under 10,000 live keys. Most that use times to live are always overdue, and their counts read values, so [more would be refused](bug-dbsize-refuses-a-slow-count.md).
- A shorter rest would have a few expiring keys make a range read all of itself more often.
- A leader could keep a histogram of deadlines, which each sweep would renew. It would have to allow for keys that are overwritten unread, and a new leader would have none.

**Test.** `TestDBSizeLeavesOutExpiredKeysWhileTheirRangeRests`, which is expected to fail.
