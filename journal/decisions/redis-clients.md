# Today's Redis clients, and a cursor for SCAN

At `054a3ef`, redis-py 8, node-redis 6, rueidis, valkey-go and go-ycsb could not connect with their default options. We had assumed that a client falls back
to RESP2 when `HELLO 3` gets `NOPROTO`, and had tried only clients that do. Of 19 libraries for sessions, caches and locks, none worked in full, mostly for lack of expiry.
[docs/redis.md](../../docs/redis.md#clients-that-were-tried) lists what works now. All figures here are from one shared machine of 32 cores, with nodes on loopback.

RESP3 was the small part: for strings it changes only nil and two maps. Each command records the protocol in which it was read, since `HELLO` may be pipelined.

## The cursor
A scan goes on from a key of up to 4 KiB, but clients parse the cursor as a 64-bit number, and some JavaScript clients keep it in a float. A pool sends the next call on
another connection, and a load balancer to another node. We built only the last of these options; the others failed on paper.

| The cursor is | Why not |
|---|---|
| The key's first eight bytes | Keys often share more than that, so the scan could not advance |
| A range and an offset in it | The commonest loop deletes what it finds, and would then skip keys. Each call would also read the range from its start |
| A position in the order of the keys' hashes, as in Redis | Each call would read a whole range |
| An entry in a table of the connection, or of the node | It fails behind a pool, or behind a load balancer |
| An entry in the system range | Each call would be a write, from read-only clients too, and reading user keys would depend on the control plane |
| **An entry in a table of the node that the cursor names** | Chosen. Another node asks that one, in one call on the control lane |

The cursor has 12 bits of the node's ID and 41 random ones, so it fits a float. The table takes 8 MiB at most. It forgets used cursors first, or else one fast scan would push out
the cursors of all slow ones. It keeps a quarter of its entries for used ones, so that a call can be retried.

**A cursor dies with its node's process.** Redis allows a scan to repeat keys, so an unknown cursor could silently start again from the first key. We chose an error, because
a scan that keeps losing its cursor would then never end, and nobody would know why. With a full table, a dead cursor matches a live one about once in 50 million tries.

**Under faults,** in one run of two minutes: four nodes held 20,000 lasting keys, and eight clients wrote keys between those that expired within 120 ms. Four scanners sent each call to a random node.
There were 10 kills, 10 pauses of 2 s, 78 splits and 26 moves.

| | Count |
|---|---|
| Scans that ended, each with every lasting key once and in order | 485 |
| Scans that were told that their cursor was lost | 5 |
| Scans that skipped, repeated or misordered a key | 0 |
| Keys that were seen to expire; of those, early or seen again | 9,894; 0 |

`redis-cli --scan` listed 651,004 keys of 3,001 ranges in 22 s, at its ten keys a call. One call crossed 3,000 empty ranges in 0.5 and 0.6 s.
Values travel with the keys, since a scan of keys alone would need a new format.

## DBSIZE
Leaders already count their keys when they measure a range's size. But a range is measured again only after 16 changes, so three keys would count as none. So the node asks all
nodes for their leaders' counts, at most once a second, and reads the keys themselves if the sum is under 10,000. Adding the counts to the reports would have changed a format, and needed the planner.

| Keys | Ranges | At once after the load | 3 s later |
|---|---|---|---|
| 21,002 | 1 | | 21,002 |
| 51,004 | 3,001 | 21,004 | 22,452 |
| 151,004 | 3,001 | 32,476 | 103,208 |
| 651,004 | 3,001 | 557,571 | 653,263 |

The estimate is poor for thousands of nearly empty ranges. Counting each unmeasured change as a key would mend that, but would report thousands of keys in a database that had been emptied.

## MULTI
The refusal of the commands after `MULTI` used to end when the connection fell quiet, to spare a client that never sends `EXEC`. But phpredis waits for each reply and goes on
after the error, so its transactions were applied piecemeal. The refusal now lasts until `EXEC` or `DISCARD`. A node that was short of memory could also refuse `MULTI` without
reading its name, and then carry out what followed. A command of one short word is now never refused for memory.

## Before the upgrade is finished
We first left the version gate to the key's leader. But a refusal there ends the whole chain, so `SETEX` and the `GET` behind it both got `TRYAGAIN`, which clients retry.
The Redis port now checks the cluster's version as it reads the command, and says `ERR`.

## What the metrics cost
Replies that leave together share one reading of the clock and one update of each counter. `BenchmarkPipeline` measures the frontend alone, in ns a command, in turns:

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before `ea27970` | 1,360 | 1,347 | 1,357 | 1,349 | 1,401 |
| With RESP3 and metrics | 1,396 | 1,402 | 1,402 | 1,389 | 1,512 |

A pipelined `GET` costs a real cluster about 8,000 ns, and a `SET` 40,000 ([redis-door](redis-door.md)).

## A flood of the native port
The Redis port reached its own node through the native port, and so queued behind a flood ([node-bounds](node-bounds.md#not-done)). It now makes a private connection on loopback, with no handshake.
While mending that we found worse. Another node's stream of Redis requests was admitted as a guest, on the event loop, and a newcomer waits until the oldest guest has had half a second.
So a flood could stop the loop for that long, or for longer if the port's own newcomers kept winning the free places. Neither kind of connection now needs a place among the guests.

## Short scans behind large gets
The long form of `TestNoClientExhaustsANode/many_unread_Redis_gets` failed, also before this work. While 1,000 connections ask for 1 MiB values and read none, a few small commands
of valid Redis clients were refused for lack of credit. These are the commands that failed in each run of 10 s, on a busy machine:

| Commit | Failed |
|---|---|
| `b5b2671`, before this work | 4, 5, 4 |
| Just before the private connection | 3, 7, 9, 4 |
| With it | 5, 4, 3, 6, 4 |

Each was a `RANGE` of two small rows. The router guessed a scan's size from all the reads of its range, which the flood had raised to 1 MiB a row, so the scan
queued with the large reads. It now guesses from earlier scans alone (`TestLargeGetsDoNotMakeAShortScanBulky`). No command failed in the runs since.
A small `GET` whose value is not in the node's own memory can still wait behind large ones of its range.
