# Redis collections as counted trees of ordinary keys

**State: offered,** at the Redis port and from cluster version 0.5: 97 commands, blocking, and pub/sub. [What is left](#what-is-left) is at the end.

**The problem.** Of 26 ordinary uses of Redis software, 17 run. The other nine need collections or pub/sub, and among them is every job queue.

## Where the elements are
| Option | Verdict |
|---|---|
| The whole collection in one value | Not built. It ends at 1 MiB, and each change writes all of it |
| A key for each element, as in Kvrocks | Not built. It needs scans within transactions, and those meet deleted keys: Kvrocks did 763 `ZPOPMIN`s a second, and the trial below 5,410. Ranks would cost n |
| **A counted B-tree whose pages are ordinary keys, and a command on it a [program](scripts.md)** | It needs only point reads and today's transaction. Moves, snapshots and backups need not know of it. Pages are not the main cost: in the trial a hash without any did 11,038, and a list with them 8,246 |

A throwaway trial of 988 lines, without options, checks or a collector, ran all 26 uses. It pushed 89,190 jobs on a list that split over 37 ranges, through a growth and four kills, and lost and doubled none.
Its requests a second, with 50 connections and elements of 200 bytes, are below. Valkey 9.1 and Kvrocks 2.14 were one process each, and synced every write to memory. Drover's three nodes shared the same two cores.
The trial's figure is the slower of two runs, and the peers' the faster, by up to 60%.

| | Valkey | Kvrocks | Trial | Must, ÷ Drover's `SET` | Aim |
|---|---|---|---|---|---|
| `SET`, one key | 107,720 | 77,419 | 31,763 | | |
| `LPUSH`, to 100,000 | 96,246 | 61,013 | 8,246 | 0.25 | 0.5 |
| `RPOP` | 92,593 | 58,651 | 7,883 | 0.24 | 0.5 |
| `LPUSH`, one pipeline | 400,000 | 117,647 | 19,048 | 0.5 | 2 |
| `HSET`, small hashes | 96,154 | 70,922 | 11,038 | 0.3 | 0.6 |
| `ZADD`; `ZPOPMIN` | 90,634; 90,909 | 56,075; 763 | 5,298; 5,410 | 0.15 | 0.3 |
| BullMQ's jobs | 7,874 | Its script fails | 1,760 | A fifth of Valkey's | Half |

A push took about 190 µs of all nodes' CPU and put 4.3 KB on the network, where a `SET` took 40 µs and 0.8 KB. A queue whose keys lay in two ranges did 272 jobs a second, a sixth.

## The tree
`tree/format.go` has the format. Up to 1 KiB a collection is one key. Pages split above that and join below a quarter, and a long element has a leaf to itself.

| Question | Chosen | Instead of |
|---|---|---|
| How is a torn tree noticed? | A parent has the revision at which each child was written, at 1 to 4 bytes a link. So a run sees exactly the tree of its head, or fails, and a read needs no second look at the head | Counts alone, as in the trial. They miss an overwritten field, or a pop with a push. The price is that an overwrite writes the whole path, not just leaf and head. A hash of the child would take 8 bytes, and the engine has checksums already |
| In what order are members? | By 4 bytes of their hash, at 5 bytes a member. A scan's cursor is a hash, so it works in scripts and after restarts, and separators are short. `HGETALL` and `SMEMBERS` sort their reply | By their bytes. Each cursor would be a key that some node must remember, as for `SCAN`. Neighbouring names would share pages, which is lost |
| Does a small leaf join a long one? | It never joins a leaf of one entry, which may be long. A new neighbour of a long entry gets a leaf of its own, so the long one is read but not written | A flag in the link |
| How does a failed read end a command? | It unwinds to `tree.Run`, which saves only at the end. So a command that fails has written nothing | An error from each of some hundred calls |

Keys that one operation reads and writes, with the head, as the mean and the most of 900. Entries have 8 or 16 bytes, and were loaded in order.

| | Reads of 1,000 | Writes | Reads of 1,000,000 | Writes | Bytes written |
|---|---|---|---|---|---|
| Find a key | 2 | 0 | 4 | 0 | |
| Ten from a rank | 2.3, 3 | 0 | 4.3, 6 | 0 | |
| Put | 2 | 2 | 4 | 4 | 1,019; 1,933 |
| Remove a rank | 2.02, 3 | 2.02, 3 | 4 | 4 | 880; 1,932 |
| Push | 2 | 2.02, 3 | 4 | 4.02, 5 | 934; 1,919 |
| Pop | 2.02, 3 | 2.02, 3 | 4.02, 5 | 4.02, 5 | 672; 1,079 |

Removing a span reads no leaf within it. Fuzzing for 45 s each found nothing: 31,828 scripts against a slice with pages of 64 bytes, and 588,106 overwritten pages.

## The commands
The model is Redis 7.0.15 itself: seeded commands, an eighth of them with a mistake, in both protocols, with the texts of errors compared. `go test` runs 60,000, and checks a digest of Redis's replies where that is not installed. `-seeds 100` runs a million.
That longer run found one difference: `HINCRBYFLOAT` refused `1e999`, which a long double holds. `INCRBYFLOAT` had the same fault, and both are fixed.

Known differences:
- `XADD` and `XTRIM` with `~` trim exactly, up to their `LIMIT`. Redis trims whole nodes of its own.
- A score has no negative zero. `ZSCAN` writes a large score as `ZSCORE` does, where Redis has two ways.
- Where scores differ, which Redis leaves undefined, `BYLEX` looks among those of the lowest.
- A key has at most 4,063 bytes, a member or field 256 KiB, and an element, with its field, 256 bytes less than 1 MiB. One command touches at most 16 MiB.

`cmsgpack` rests on tinylib/msgp, which the S3 client had brought in already. `CLIENT LIST` is refused within `MULTI`, since `EXEC` would make thousands of long replies at once.

## Faster scripts
BullMQ's jobs a second in the trial, with two changes to [programs](scripts.md):

| Neither | Only packing | Only local reads | Both | Valkey |
|---|---|---|---|---|
| 183 | 335 | 812 | 1,760 | 7,874 |

**Local reads are built** (`program/guess.go`). A program takes a key from its own node's leader unconfirmed, since even one that only reads answers only once its Commit has tested all that it saw.
Three things differ from the trial:
- A run that ends at a limit of size answers without testing all that it read, so with a stale guess the trial could give an error that was never true. Such a run is repeated with confirmed reads. So is any whose Commit has failed.
- Only the range of the first key is guessed. A guess in another that had just lost its majority would hold up the whole queue in its Commit, where a read is set aside after 0.25 s.
- At first only values in memory were guessed, so that a slow disk is met by a read too. That cost BullMQ most of its rate: see [below](#three-changes-for-speed).

Scripts a second that each read ten undeclared keys of 10,000 and increment one, on three local nodes. The machine was crowded, so a round trip was dear, and an idle one will gain less. The runs alternated.

| | Before | After |
|---|---|---|
| 50 connections | 155, 185, 190 (the count after 20 s) | 5,487, 5,874, 5,935 |
| One | 118, 129, 139 | 723, 702, 766 |

`chaos` passed with it for 30 s of killed coordinators, and 50 s of kills, pauses and partitions, with 10,061 transactions through Redis.

One queue for each range in `Runner` gained nothing for BullMQ, and 1.4 times where producers and consumers had different first keys. A slow script would hold up its range, so it is not to be built.

## Types
| Question | Chosen | Instead of |
|---|---|---|
| How does a write that uses a string refuse a head? | The flag `wire.IfString`, which the port sets only from version 0.5. The answer is No, with the kind in its number, so a retry gets it too. A leader that decides an `INCR` drops the flag | Having replicas know a head by themselves. One of 0.4.0 would apply the same entry otherwise, as soon as a backup with collections was restored during an upgrade. With the flag such a restore is harmless, and is allowed |
| How does `INCR` choose its error? | By the same flag | A read after the failure, as designed. In a pipeline that sees later writes |
| Can `APPEND` build a head? | The flag tests the result too | |
| What does a `GET` or `SET` pay? | It looks for a page's tag in the key, and for the mark in the value. The check of cost gave 1,980 statements for a Redis `GET` where it expected 1,949, and 11,341 for a `SET` where 11,290, with the checks of rights that came at the same time. The native port tests nothing | |

A node does not refuse the flag before the upgrade is finished: no client of ours sends it then, and a node that had yet to hear of the version would refuse its peers.
The marks are reserved by chance alone. Somebody who knows them and can choose a Go program's bytes can forge a head, and the manual says so.

## The collector
`garbage.go` has the order of its steps. The design ended with "finds the head missing; deletes". Between those two a collector can stand still while the pages go and a restore brings them back under their old ID.
So the deletion also has the condition that the first page is untouched since before the look at the restore. A test begins and ends a restore before every step.

| How does a leader know that it has pages? | Verdict |
|---|---|
| A count in `Measured`, as designed | Not built. It is replicated state, so a format of its own, and a large range is scanned only once a quarter has changed |
| Every leader walks all its keys | Not built. Clusters that have only strings would pay for ever |
| An index of collections with pages | Not built. Each would need a transaction across ranges, and a restore of a prefix would lose it |
| **One key in the system range, written by the first node that sees a page** | Until then a node reads that key every 15 s, and does nothing else. At first that was a minute, and a test waited 70 s for a new leader. The price: with one large collection, all ranges of strings are walked, for a quarter of the time at most |

## Blocking
The connection's reader blocks. Each run goes through the pipeline, so it has the usual order, guard and `UNKNOWN`, and only a nil reply is dropped. A poller is a timer and no goroutine, since one `BLPOP` may name 16,000 keys.

Three things were wrong, or would have been:
- The lookout lets a closed client's write be sent again for 0.5 s. A blocking run asks the socket just before, and every millisecond while it is open.
- A close is stuck behind a full socket, so a client that had pipelined 300 KB behind its `BRPOP` and left still got an element. An independent check found it. Such a pop now gets `TRYAGAIN`.
- After a pause of its node a blocked pop failed when its job came, however much later. The rule for pauses now spares a run that was woken.

## Pub/sub
The design had a hidden stream, trimmed to 10 s. The log is plain keys with a time to live instead, and a key for its end: no tree, no trimming, and a scan brings many messages. Its keys have the shape of pages, so all that hides those hides them.
`SUBSCRIBE` and `UNSUBSCRIBE` wait for one round of the node's reader, and so need no position of their own.

**A wrong guess:** that a script's messages could be part of its transaction, which is simpler and publishes exactly once. With 50 connections whose scripts each set a key of their own and published, all raced for the log's end, and the benchmark stopped at an error.
Now they travel back in the reply, and the client's node publishes them: 3,300 scripts a second, or 2,883 over two ranges, beside 15,432 that do not publish. A plain `PUBLISH` did 9,083, and 18,639 in one pipeline.
The price is that those are at most once, and may pass each other.

## Three changes for speed
Three local nodes on eight cores, with data in memory. Others kept the machine's load at about 20, and each figure is one run, so only large ratios mean anything.

| | `LPUSH`, one pipeline | BullMQ, added | Done |
|---|---|---|---|
| Only guesses from memory | 773 | 598 | 340 |
| With packs | 17,295 | 1,125 to 1,326 | 346 to 510 |
| And guesses from the disk | | 1,884 | 1,619 |

1. **Packs.** The reader waits for a pack, which it did anyway for the second of two programs on one key. One that meets a limit answers nil, and its members go one by one. The design had those before the culprit run again together, which needs more protocol for a rare case.
   Letting programs follow each other in a chain was not tried: the coordinator of transactions has only seen heads.
2. **Guesses from the disk.** Packs hardly helped the workers. The first guess was that their commits failed, but 651 of about 680 held. Their scripts look for keys that never existed, which no cache knows, and each took a confirmed read.
   A key that is needed alone may now be fetched, for 10 ms at most and eight at a time. After that an ordinary read sets the program aside as before.
3. **Splits** count a page for its collection, and cut before a head unless that collection fills a part. Their gain was not measured.

A read of one collection needs no program, and no second look at the head. After 24 gets it becomes one.

## Figures
At a load of about 20, with 50 connections and 200 bytes: `SET` 32,823 a second, `LPUSH` 11,705 (0.36 of it), `RPOP` 11,342 (0.35), `HSET` of one large hash 10,642 (0.32), `ZADD` 8,713 (0.27), `ZPOPMIN` 8,987 (0.27).
So those meet their Must, in one run. A later one beside Redis 7.0.15 with `appendfsync always` fell at a load of 37 to 57, where Drover's `SET` did 4,203 and Redis's 43,956. BullMQ did 759 jobs a second there, and 6,258 on Redis: **an eighth, where the Must is a fifth.**
Valkey was not run. Nor was a small `HGETALL` measured soundly: it makes one get, which a test counts.

Milliseconds for one caller at the median, in that later run. The long list lay in one range.

| | `GET` | `SET` | `LLEN` | `LINDEX` | `RPUSH` | `LPOP` | `HGET` | `HSET` |
|---|---|---|---|---|---|---|---|---|
| 1,000 elements and fields | 0.97 | 1.92 | 1.73 | 3.28 | 3.84 | 3.82 | 2.84 | 3.54 |
| 10,000,000 elements, 1,000,000 fields | 1.08 | 2.07 | 1.08 | 18.71 | 11.08 | 7.24 | 7.21 | 4.57 |

An idle `BRPOP` on another node woke in 30 ms at the median and 92 at worst, and a message came in 14 and 147, with a round trip at 1 ms. **The Must of 15 and 40 is shown only in virtual time,** where a wake takes 20 ms at most.

## Checks
20,000 random commands and transactions through a real cluster of six ranges, alone, within `MULTI` and in scripts, with commands on strings among them, got the replies of Redis 7.0.15. That refuses blocking commands in scripts, and Drover does not.

Each queue below ran for 30 s with default options on one node's port, while three nodes grew to five and four were killed in turn.

| | Killed | Confirmed | Not run | Run twice |
|---|---|---|---|---|
| BullMQ 6.9.14 | Its own node among them | 1,000 | 0 | 0 |
| Sidekiq 6.4.1 | The same | 1,890 | 0 | 0 |
| Celery 5.6.3 | The same, two runs | 1,836; 1,936 | **1**; 0 | 0 |
| | Only others | 1,950 | 0 | 0 |
| | Its own, four times | 1,361 | 0 | 0 |

That job's fate was not recorded. Celery takes jobs by `BRPOP`, whose reply dies with its node, and keeps one that it has taken in `unacked` for an hour. Either fits. A test that moves jobs by `BLMOVE` through such kills loses none.

## What is left
- Queues in `chaos`, with a count of the garbage, and an aimed test of the collector with `recover` and with a full disk.
- The table of figures on a quiet machine, beside Valkey.
- A queue whose keys a split has parted stays slower until an operator acts. So does a collection that spans ranges.
- `restore --from redis://` refuses a collection of over 12 MiB, since it writes each as one transaction.
- Only Linux tells a node that a blocked client has left.
- `CLIENT LIST` has one node's connections, so BullMQ's list of workers is partial.

Not planned: consumer groups, expiry of fields, `SORT`, geo, bitmaps and keyspace events. To reach the aims, try the end leaves of a list in its head, and a script's name in place of its source: hashing that took 7% of the CPU of BullMQ's leader.
