# An independent check of the reads of 0.5.0

Someone who wrote none of the code listed what the manual promises of reads, unknown outcomes, memory and upgrades, and checked records of real processes against that.
**No read was stale, no confirmed write was lost, and no transaction was torn.** One promise fails when a clock is frozen, which the manual now says.

Most runs were of the code of `ec970c6d`, before seven other commits were put under it. Those marked † were of `f6a18d00`.
Each node had its own network namespace and boot clock. Up to four clusters shared four cores of a busy machine, so trust the counts and not the times.

## The promises
| Promise | Where | Result |
|---|---|---|
| Each key is linearizable, in a get, `MultiGet` or a scan either way, through either frontend | Guarantees | Held |
| No read depends on a clock | Guarantees, protocol | Held, with leaders frozen and cut off while clients still reached them |
| Transactions are whole, and apply once. A refused write never applies | Guarantees | Held |
| A key never expires early, and never comes back | Guarantees | Held. Keys were late only in runs with frozen clocks, which the manual allows |
| After a write's deadline, or `UNKNOWN`, any read tells for good | Guarantees, Go, Redis | Held for 2,274 writes that a read had ruled out. **Not with a frozen clock** |
| An old disk confirms nothing | Protocol | No wrong answer in 18 returns of an old copy of the files |
| No client takes a node past `--memory` + 25%, or starves a modest one | Guarantees | Held |
| 0.4.0 and 0.5.0 work together and a node can go back, also beside `--reads lease`. Clients of 0.3.0 and later work | Upgrading, protocol | Held |

## Faults under load
The load had gets, `MultiGet`, scans both ways, times to live, counters, transactions, scripts and `WATCH`, with values of a few bytes to 1 MiB.
A fifth of the simple calls went to any node's Redis port, so to leaders, followers and nodes without the replica. Puts had deadlines of 0.3 to 5 s, so that many ended as unknown.
Replicas moved and ranges split meanwhile, and in the longer runs some merged.
The faults were kills, stops, pauses, cuts in one or both directions that clients did not share, old disks, and a client stopped for a second. With five replicas, some hit two nodes at once.

| Cluster | Runs | Faults | Calls | Wrong |
|---|---|---|---|---|
| Three replicas, on 3 to 5 nodes | 5, one † | 95 | 616,376 | 0 |
| Five replicas, on 6 nodes | 2 | 47 | 350,402 | 0 |
| Frozen clocks, with pauses or cuts. Two runs did not check deadlines | 3, one † | 47 | 423,205 | 0 |
| 0.4.0 beside 0.5.0, rolled both ways amid faults and then finished, with clients of both. Two runs had `--reads lease`. Deadlines were not checked | 3, one † | 69 | 845,633 | 0 |
| A Go client of 0.3.0 | 1 † | 10 | 76,484 | 0 |
| The manual's upgrade: up, growth while mixed, back, up, finish, drain | 1 | 0 | 409,367 | 0, and no Go call failed |
| **Frozen clocks, and deadlines shorter than the freeze, of 0.3 or 0.8 s** | 3 | | 258,342 | **3,197 reads.** See find 1 |

**Can the check fail?** A client that believes every tentative answer gave 35 stale reads and 7 torn transactions in five faults. A node that answers uncached reads unconfirmed gave one stale read.
A node that does not check its own epoch gave none, so this record says little of that line.

**Again at `9d23d3ad`,** after two more changes to reads and transactions: two runs with 29 faults, one of them with frozen clocks, had 204,727 calls and no stale read.
One key was late by over a second, a second into a freeze and so before another replica could take over. The manual allows that.

**Again at `5cabe2b7`,** after a range's clock went back to heartbeats, by a third checker with the same recorder and new seeds. All clusters had four nodes and three replicas.
No read was stale, no write lost, no transaction torn and no key early. The search of one key's history ran out of time.

| Cluster | Runs | Faults | Calls | Wrong |
|---|---|---|---|---|
| Any fault. Only this run checked deadlines, for 191 writes that a read had ruled out | 1 | 13 | 110,765 | 0 |
| A restart, and 2 s later another node paused and cut off for 4 s | 2 | 23 | 161,747 | 0 |
| Frozen clocks | 2 | 23 | 198,546 | **90 reads of late keys** |
| 0.4.0 beside 0.5.0, with 14 rolls either way and clients of both. One run had `--reads lease` | 3 | 39 | 417,140 | 0 |

- **88 of the late reads were in one run,** and the recorder printed only five. Those were late by 2.1 to 2.8 s, after a freeze of 2.9 s in which calls waited throughout, so it seems that no replica took over. The manual allows that.
- **The other two were of one key, and are not traced.** It had 26 s to live, and was over 2 s late. Three of the four nodes were frozen in turn during its life, for 2.9 s each. We cannot say which row of the manual covers it, if any.
- **With up to four clusters and two test suites on four cores,** calls waited out the whole pause after 3 of 5 restarts, as they did with 0.4.0 beside it. One mixed run had thousands of refusals and calls of 10 s, and then recovered.
  With only two clusters, no Go call took over 1.5 s in six such pauses, or in a mixed run. That fits the known limit of a node that is still catching up, but was not traced.

## Memory, and a client that falls behind
Nodes had `--memory 256MiB`, so the limit is 320. A modest client sent 200 calls a second, and none of them failed.

| Load | Runs | Highest peak, MiB | Modest client's put p99 |
|---|---|---|---|
| 4,096 gets in flight, of tiny values and of 1 MB in turns, by eight clients or one | 5, one † | 246. A study of 0.4.0 had 335 to 637 | 47 to 691 ms, against 1.7 to 6.0 s |
| 512 gets of 1 MB | 1 | 203 | 97 ms |
| 32 Redis pipelines of gets of 1 MB, or of 30 KB. Then nodes were paused, which only the peak covers | 2 | 201 | 26 and 67 ms |

A client with 58,000 calls a second was stopped for a second, five times. Each time it had caught up within 2 s, and no call failed.
At 87,000, on cores that another cluster shared, it failed none either, but after four of five stops it was still 0.15 to 1 s behind 6 s later.

## The studies' scripts, three times each
| Fault of 0.4.0 | Now |
|---|---|
| A write applies after `UNKNOWN` and a read | 0 of 108 |
| A library that times out after 1 s counts twice | **45 of 360, in 10 of 18 faults.** See find 2 |
| A restart drops a `WATCH` | 0 of 5,039 updates overwritten, in 18 restarts |
| A leader is frozen with its witness | Its script and `TestNoKeyIsEarlyWhateverWasFrozen` pass |
| phpredis misreads an unknown `EXEC` | 5.3 threw `UNKNOWN` for 24 lone ones and 24 in pipelines. None applied twice. Version 6 was not tried |
| A damaged only copy is not listed | Its two tests pass |
| Nodes die when their log's reader has gone | None died, and no range was down |
| A rollout takes every range down | The script stops at seeing `OnDelete` in the manifest, so it starts no node |
| `verify` calls sound replicas different | 0 of 24 |
| A new node joins another cluster | 0 of 72 |
| The only possible leader steps down | **In 1 round of 3,** and in 0 of 3 with `047db5c9`, on a quieter machine. Some keys were still silent for 5 to 10 s |

## Finds
1. **A freeze puts off a write's deadline.** A node was paused for 0.9 s with its clock stopped, and puts had 300 ms. Some applied after a read that began after their deadline had not seen them.
   The same pauses with a running clock gave none. With 5 s deadlines and freezes of 6 s, no write ended as unknown. Only the journal had this assumption, and the guarantees now have it.
2. **A library's resend still counts twice,** as the README now says. redis-rb 5 could not be installed, so this was 4.8 with its timeout of 1 s and one resend.
3. **That promise also needs a leader of 0.5.0,** which the manual of `f6a18d00` does not say. This is by reading.
4. **Two planted stale reads pass the tests:** see [the review](test-changes-of-0.5.md). Since `5b60feed` each fails one.
5. `TestWhoConfirmsARead` always failed, for want of an address. `f6a18d00` mends it.

**Not traced.** One run with five replicas had 6,911 refusals and a call of 13 s, while the machine's load was about 150. The other's slowest Go call took 1.8 s. A client of 0.4.0 had one of 6.1 s in a mixed run.

## Our own mistakes
- The first recorder missed the client that believes every answer. All its clients also wrote, and a write that hangs drives a client from the old leader. Half of them now only read. One run of each of the first two rows, and one of the last, came before that.
- One run reported scans with missing keys. The recorder had given up filling those at a short deadline. Staged again, each missing key had never been confirmed, and with that mended no scan lacked one.
- One mixed run was lost to a panic of the recorder, and is not counted.

**Not checked:** TLS, power cuts, an old image of a disk's blocks, links with delay, `RANGE` and `SCAN` of the Redis port, and more than six nodes.
