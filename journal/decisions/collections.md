# Redis collections as counted trees of ordinary keys

**State: begun.** The stored format, the tree and 89 commands exist as pure code, in `internal/server/collection`. **No port offers them,** and none may until types are checked and garbage is collected. [What is left](#what-is-left) is the list.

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
- Only values in memory, of up to 16 KiB, are guessed, so a slow disk is met by a read too.

Scripts a second that each read ten undeclared keys of 10,000 and increment one, on three local nodes. The machine was crowded, so a round trip was dear, and an idle one will gain less. The runs alternated.

| | Before | After |
|---|---|---|
| 50 connections | 155, 185, 190 (the count after 20 s) | 5,487, 5,874, 5,935 |
| One | 118, 129, 139 | 723, 702, 766 |

`chaos` passed with it for 30 s of killed coordinators, and 50 s of kills, pauses and partitions, with 10,061 transactions through Redis. BullMQ was not run again, since it needs collections.

One queue for each range in `Runner` gained nothing for BullMQ, and 1.4 times where producers and consumers had different first keys. A slow script would hold up its range, so it is not to be built.

## What is left
In this order. Steps 1 to 4 must all be there before any command that stores a collection is turned on.

1. **A gate** for the new cluster version, over all of the following.
2. **Checks of type.** The Redis port refuses keys for which `tree.OwnerOf` holds, and strings for which `tree.IsHead` does, also where `APPEND` would build one. `GET`, `MGET`, `STRLEN`, `GETRANGE` and `TYPE` look at the value that they have, and within `MULTI` `TYPE` takes a slice. `TYPE` needs the names of the kinds.
   `APPEND`, `GETSET`, `GETDEL`, `GETEX` and `SET GET` get a flag that fails them on a head, in `evaluateExpiring`. After a failed `INCR` or `INCRBYFLOAT` the port chooses its error by the value.
3. **The collector.** `DEL`, `SET`, expiry and the `STORE` commands act on the head alone, and leave its pages. The size scan counts page keys, and a leader that has some walks their heads once a minute, paced.
   In this order: it sees a page; reads that no restore is unfinished; finds the head missing or of another ID; deletes. It needs aimed tests with restore, `recover`, `RENAME` and `DeleteRange`.
4. **All that walks or moves keys.** `SCAN`, `KEYS`, `DBSIZE`, `RANGE`, `drover scan` and `get` skip a head's pages with one seek, and `RANGE` gives nil for a head. `DELRANGE`, `FLUSHDB` and `DeleteRange` skip pages, or they could take those of a collection that is newer than their pass over its head.
   `RENAME` copies a tree with pages under a new ID. `Forest.Replace` and `Tree.Range` can do that, and the note must go along.
5. **The port.** A `tree.Store` over `program.Keys`, whose `Put` has `KeepTTL`. A verb for each of `collection.Commands`, which do not yet say which arguments are keys. `Env.Matches` from `pattern`, metered. A command's work told to the `Meter`, and the memory of its reply reserved: the tree reserves only its own.
   After `tree.ErrDamaged` the program commits only its conditions: if they fail it runs again, and otherwise it answers `ERR`. A run may free more pages than a transaction has items, which `Keys.Check` refuses.
   A read outside `MULTI` runs over plain gets, and after two `ErrDamaged` as a program. `maxLoggedReply` rises to 64 KiB for programs that write, or a long pop can end as `UNKNOWN` and lose its element.
6. **Packing.** A connection sends as one program those that it has read together, and that share a key. If one passes a limit, those before it run again without it.
7. **Blocking** pops and moves, and `XREAD BLOCK`, by polling at the port: one poller for each node and key, after 1 ms at first and every 20 ms at last, and at most 5,000 polls a second. A local push wakes it. It wakes the oldest waiter, which runs the plain command only if its client is still connected.
   In the trial an idle `BRPOP` on another node woke in 11 ms at the median and 24 at worst. Keep that under 15 and 40.
8. **Pub/sub,** as one hidden stream that is trimmed to 10 s or 16 MiB, and that a node with subscribers polls every 5 ms. A script's messages are appended after its commit, since within it they would lock one key for the whole cluster. A node that falls behind closes its subscribers. `CLIENT LIST` then needs its counts of subscriptions, and BullMQ's list of workers would need all nodes' connections.
9. **Splits** cut before a head, unless that collection is over half a range. That is only for speed. The manual must name `keep-whole` for a queue of several keys.
10. **`restore --from redis://`** for these types; queues in `chaos`, with a count of the garbage; BullMQ, Sidekiq and Celery through a growth and kills; the table above measured again, with ten million elements too, and a small `HGETALL` at 0.8 of `GET`; the manual.

Not planned: consumer groups, expiry of fields, `SORT`, geo, bitmaps and keyspace events. To reach the aims, try the end leaves of a list in its head, and a script's name in place of its source.
