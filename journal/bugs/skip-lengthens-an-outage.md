# Skipping a backlog can make a busy range's outage longer than in 0.3.0

Status: open.

**Found by** an independent test of replication.

**How it shows.** Three nodes have a range of 240 MB. One returns 45 MB behind over 100 Mbit/s, and another is killed. Clients offer 9 MB/s.
The voter skips, and some 35 s later all writes stop while its snapshot is on the way, mostly as unknown. Reads go on, and `verify` passes.

| Program | Silence at the kill, s | Later, s |
|---|---|---|
| 0.4.0, three runs | 1.8, 1.5, 1.7 | 9.8, none, 11.1 |
| The same with its upgrade unfinished, so without skips | 7.1 | none |
| 0.3.0 | 3.6 | none |

**Likely cause,** from the code and not traced. `logonly.ShouldSkip` ignores the write rate, so the bare log reaches `maxHeld` (64 MiB) before the copy ends.

No fix was tried, and it has no test yet.
