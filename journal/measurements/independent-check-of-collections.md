# An independent check of collections, prefixes, grants and margins

By someone who wrote none of them, from the manual and the code, on builds from `c7bc8ec4` to `facd6623`. The nodes were processes on eight cores of a busy machine, with their data in memory.
The checkers were scripts for this one occasion, and are not kept. The finds have tests.

## The main checker
Four writers share fifteen keys of five types, at any of four nodes. Each sends a `MULTI` of random commands and scripts, which also pushes its name on a list. That list is the order.
Afterwards redis-server 7.0.15 is sent the same in that order, and every reply must be equal.

| Beside that | Must |
|---|---|
| Plain reads | Fit some state between their call and their reply |
| A backup, restored with `--prefix --into`. Some restores are killed and resumed | Equal the state at the length of its own list |
| Pipelined pushes, `BLMOVE` and `BRPOP` | Double nothing, and miss no more elements than pops went unanswered |
| A publisher, plain or by script, and two subscribers | Show no gap, repeat or refused message on a connection |
| A split at a random stored key, mostly a page, every 3 s | |
| At the end | Leave no dead page, and pass `drover verify` |

**It can fail.** Five faults were planted in one run, and each was reported: a deleted page of a restored copy, a changed list, a doubled job, a wrong read and a dropped message. A lost job was not planted.

## What was run
| Run | Calls | Faults | Result |
|---|---|---|---|
| That checker, five times, once on shelves | 29,437 transactions, 91,906 reads, 58,516 pushes, 14,159 messages, 69 restored prefixes | 54 kills, 29 kills of all, 45 stops, 36 pauses, 163 splits | No wrong answer. 17 elements were missing, against 89 unanswered pops. With only orderly stops, none was |
| Deep pipelines on one connection, against Redis, with `SCAN`, `RANGE` and `DELRANGE` | 96,360 | Splits among pages | No difference |
| Pipelines on one list, whose writes must apply as a prefix. Lists with times to live, renamed across ranges | 1,621,260 commands; 496 expiries | 48 kills or pauses, of one node of three or two | 231 pipelines met errors, and no write passed one. No key was early, and none over 172 ms late |
| Pops and moves of 100 B, 50 KB and 200 KB, through a node that stays | 52,372 | 29 kills or pauses | Three of 200 KB ended as `UNKNOWN`, as the manual allows |
| `HSCAN`, `SSCAN` and `ZSCAN` while members come or go | 18 scans of 3,000 | | None missed or repeated |
| A whole restore of 122,340 keys, killed twice while the collector runs. Then a prefix in place, with `recover` in its midst | Twice | Two kills, and two of four nodes lost | The second time all was equal. See below for the first |
| A limited credential | About 50 aimed calls, and 40 changes of a grant | Restarts | Nothing foreign was read or changed, but for find 4 |
| One new node among two of 0.4.0, back, and the finish | About 50 aimed calls | | New commands, grants and `--prefix` are refused. An old node refuses the role |
| A copy from Redis; the longest keys, members and elements | 47 keys; 400 commands | | Equal |
| `tools/check`: `expiry`, `upgrade`, `upgrade-new-calls`, `backup`, seed 7, at `84ad8111` | 1,133,746 | Theirs | All passed |

In the first of those two restores, both comparisons failed, and the script did not keep why. Its expected state had been read by `LRANGE` of lists that were cut, while three other runs loaded the cores.
Find 2 would put a `TRYAGAIN` there, which is likely but not shown. The second run compared with what had been sent.

## Finds
All but the second came from reading, and none from the random faults.

| | Find | Outcome |
|---|---|---|
| 1 | [A pop took an element for a client whose close was stuck behind its commands](../bugs/a-close-behind-a-full-socket.md) | Fixed. That client's later commands on other keys may still apply |
| 2 | [A long read of a collection in two ranges never succeeded](../bugs/a-long-read-across-ranges-never-ends.md) | Fixed for passes in order. Thousands of scattered members are still a limit |
| 3 | `backup --per-key` succeeds, and a busy list of 4 MB in one range comes back damaged, twice of two. The manual warned only of several ranges | Not fixed. The manual and the flag's help say so |
| 4 | A node that was down when a grant was taken away served one write by it, within 0.1 s of its start, four times of four. It goes by the member list on its disk | Not fixed. The manual promised only nodes that are up, and now names this case. Peers' greetings have their lists' versions, so a node could wait for the newest |
| 5 | A string of 0.4.0 that begins with a head's 16 bytes turns into a collection, and the collector deletes a key of a page's shape | By design, since no data has those bytes by chance. The manual now says so |
| 6 | For a minute after a message, a whole restore is refused as not empty, and names a hidden key | Left |
| 7 | A pop that waited through a pause of its node can get `TRYAGAIN` when the next element comes. That stays in the list | Left |

## The tests that were changed
Every changed or deleted line of a test or checker from `90f975f2` to `facd6623` was read. None was loosened without cause, and none had to be restored. No fault test's limits, timing, workload or seed changed, nor did `tools/check`, `.ci` or the expected costs.

| Change | Verdict |
|---|---|
| Tests of a missing command use `SETBIT` or `PFADD` in place of `HSET`, and the unfit key of a copy is a stream with a group | The same checks |
| `DBSIZE` must count, where it had to refuse. A page that times out must still give `TRYAGAIN`. An inline line may have 64 KiB | The product changed, and the new checks are exact |
| The test of a container's cores went with its function | Two test what replaced it |
| Anchors and fakes get a margin of zero | That is the old formula. So these tests try no real margin |
| `sudden_gain_makes_no_key_early` is no known bug any more | Stricter |
| The kept bug `silent-peer-seconds-a-fast-clock` also covers the margin | The same mistake in its new place, with the same script |
| The digest of Redis's replies has new forms | It is still compared with a real Redis |
| The costly requests have those of collections at their end | The earlier ones are drawn as before |

## Not checked
Wrong clocks: the margins were only read, and tried with sound ones. The brake on writers was only read. Nor were these tried: partitions, power loss, full disks, merges, a growth, streams and RESP3 under faults,
`WATCH` on a collection, the real queue libraries, the log of who did what, S3, and collections of over 12 MB.
