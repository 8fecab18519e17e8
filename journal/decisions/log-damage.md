# Damage to the Raft log, and moving a large one

This entry changes three things in [the log](raft-log.md): what a bad byte costs, how a read that runs beside the loop is judged, and how
the log frees a segment that a large range still needs. All figures are from one VM of 32 cores that other work kept busy, at a load
average of 15 to 55. "Before" is `054a3ef`.

## The problems
1. **One bad byte retired the store,** with all its replicas, even if the byte was in an entry that had been applied long before. A frame
   (what one sync wrote) had one checksum over all of it, so a bad payload could not be told from a bad vote.
2. **A sound log could look damaged.** A leader reads a lagging follower's entries off the loop. Meanwhile the loop may free their segment, and
   reuse or delete its file. The replica forgave a failed read if the entry had been truncated, but a segment is also freed by *moving* a
   range's entries to the head of the log, which truncates nothing. A deleted file ended the node, and a reused one retired its store.
3. **Overwriting one key stopped the node for seconds.** Overwrites never fill the memtable, so storage did not flush, and no entry could be
   truncated. At its limit the log then moved the range's whole log in one record, on the loop.

## A bad payload costs one entry
A frame's checksum now covers its records and entry headers, and leaves out the payloads. Each entry had its own checksum already, so a payload is
now summed once where it was summed twice. An entry whose payload is bad, or stays unreadable, is *lost*. It keeps its index and term, because its replica may
have acknowledged it. The kept bug `rot-cut-as-torn-tail` drops it instead, and two entries then commit at one index.

| The lost entry is | Then |
|---|---|
| Applied, and that is flushed | The replica truncates through it. A follower that lacks it gets a snapshot |
| Applied, but not flushed | The store asks for a flush, and then does the same. A leader goes on leading |
| Not applied | The node restarts under its own identity, and the replica [waits for a snapshot](waiting-replicas.md) |

In the last case the node restarts as soon as it knows of the loss, and does not wait until Raft asks for the entry. A leader that loses an entry
which no follower has can never commit it, so Raft would never ask (`leader_loses_uncommitted_entry`). Closing just that one replica would be
gentler, but it would have to hand its promise to the leader over to the waiting replica. A restart already waits out every promise.

A move writes an empty placeholder for a lost entry, so the loss survives the segment.

### Rot or a torn write?
After a power cut, a last frame with sound records and a bad payload may be either. Both wrong answers are costly:

- **Taking rot for a torn write** shortens a log whose entry may have been acknowledged. That needs a power cut, and rot in just that frame.
- **Taking a torn write for rot** needs only a power cut, since any large value spans sectors. If the cut tears the same entry on every
  replica, or there is only one, all wait for a copy of an entry that nobody has. The range would never come back.

So an entry counts as lost only if there is proof that its sync returned: the mark file, or the header of any later frame. Otherwise the frame is cut off as
torn, as before. The mark is now synced before a frame is acknowledged, so a frame without proof is one that nobody relied on. At first it was not, which
[could lose a write](../bugs/last-batch-rots.md).

Two ways to decide without that second sync were considered and not built. A CRC can locate a single flipped bit, but a torn payload of 1 MB passes for
one about once in 500 times. A payload whose sectors all hold sound headers cannot have been torn, unless an earlier torn write at the same place supplied
them. Each would trade a double fault for a rare outage from a single one.

### Failed reads
A read is tried at least four times, and after `EIO` twelve, 10 ms apart ([damage](damage.md#what-went-wrong-on-the-way) says why). If it keeps failing, `Open` reads the file page by page, and an unreadable page is treated like
rotten bytes, with two exceptions. If no other file can be read either, the disk is failing as a whole, and `Open` returns that error and retires nothing. If the
page lies where the log seems to end, it may hide the next frame, and that is damage. A page of small entries always holds records too, so a bad block at a start
mostly still costs the store. That is what the scrub is for.

## The scrub
While the node runs, its index has every range's state, term and vote, so a bad record on the disk has cost nothing yet. The scrub reads the segments in steps of
256 KiB, [past the page cache](../bugs/log-scrub-reads-memory.md). Any damage, whether the scrub or a read finds it, has one cure: the segment is freed as if it were past the
retention, and its file is deleted. Segments form a chain, so all older ones go too. Nothing that a follower lacks is truncated for this; it is moved. A bad mark file is
written again.

Inverting each of the 22,112 bytes of a small log in turn (`TestEachByteRotsInTurn`) gives:

| The byte costs | Met by `Open` | Met first by the scrub |
|---|---|---|
| Nothing, as it is padding or spare room | 15,303 | The same |
| At most one entry | 5,522 | 6,809 |
| The log | 1,287 | 0 |

## A read beside the loop
The loop now finishes every such read, and the log compares where the read looked with where each entry lies now. Positions are never reused, and a file is
not freed while an entry lies in it. So a failure at an entry's present position is real, and any other means nothing: the leader reads again. The alternative was to
pin a segment while a read is out. That lets a slow read hold up the log's space, and needs a release on every path.

To see it on real processes, each such read was delayed by 400 ms in both builds. Three nodes had 60 ranges and `log-retention 8MiB`, and one was killed and
restarted up to twelve times, with 60 MB written just after each return. Before, another node exited within 20 s, with "file already closed". Now all twelve rounds pass,
and 28 reads that met a deleted file were made again. A first recipe, with a steady load on one key, did not show the bug: the absent follower held that
range's log, and so no segment was freed.

## A large log
The log now asks for a flush once it is halfway to its limit and waits for one, and it never moves a large log that a flush would let it truncate.
Some cannot be truncated, such as a waiting replica's. Those are moved in pieces of at most 2 MiB and 1,024 entries. The pieces change nothing until the last
is written, so a crash or an overwrite in between merely abandons them. The reads stay on the loop, as they were for small logs.

Three nodes with `--memory 512MiB` and two cores each were offered 50 MB/s to one key, in values of 50 kB, for 60 s. Each row is one run.

| Build | Nodes up | Taken, MB/s | p99, ms | Longest call, ms | Failed | Peak resident, MiB | Log on disk at the end, MB |
|---|---|---|---|---|---|---|---|
| Before | 3 | 30 | 15 | 8,405 | 7 | 1,645 | 906 |
| Before | 2 | 36 | 6.4 | 9,133 | 0 | 1,703 | 571 |
| Now | 3 | 49 | 15 | 47 | 0 | 193 | 320 |
| Now | 3 | 49 | 7.8 | 38 | 0 | 194 | 320 |
| Now | 2 | 49 | 21 | 423 | 0 | 201 | 572 |
| Now | 2 | 49 | 7.3 | 40 | 0 | 201 | 585 |

The cause of the 423 ms is not known: that run recorded no histograms, and ran beside builds and tests. In the last run of each kind, no work waited 26 ms for the loop.
An append costs what it did. In three interleaved runs of `BenchmarkSteady`, the loop took 0.99 to 1.09 µs an entry before, and 0.94 to 1.12 now.

## Other failed operations
`TestEachOperationFailsInTurn` fails each of some 800 operations of a short life, once and for good, with `EIO`, `ENOSPC` and `EMFILE`. Each failure must be reported or
harmless, and everything synced must be there after a power cut and a restart. A lack of room or descriptors in segment maintenance is now retried later.
That was not enough for descriptors, since a frame used to name the next file before that was created, and the next write then had to open it. Now a frame names only a file
that is open, and until there is one the segment grows.

## What went wrong on the way
- **Moves first had a fixed allowance for each batch.** With tiny segments the model test then outgrew its bound on disk, in 3 seeds of 240, where the old code had none. A batch
  may now also move as many bytes as callers appended to it.
- **The simulator found an outage in its first 1,500 seeds with rot in the log.** A leader restarted with a lost entry, and a late message from before the restart bound a follower to it
  again. The waiting replica never said that it no longer led, no snapshot reached its lost entry, and so nobody was elected. Its request for a snapshot now ends such
  promises (`waiting_leader_frees_its_followers`).
- **Empty frames did not count towards the retention,** so an idle node's log would have grown by 2.8 MB a day for ever.
- Of 14 deliberate faults in the new code, three passed all its tests at first: pieces kept across an overwrite, a truncation undone by a move, and an unreadable tail taken for the end. Each has a test now.

## Limits
- A range whose only replica loses an entry that it has not flushed, and that the parity cannot rebuild, [waits for `drover recover`](../bugs/lone-replica-loses-an-entry.md). The store's other ranges go on.
- Retries during a move happen on the loop, and take about 150 ms for each unreadable entry.
- The simulator lets only one log rot at a time, and no data meanwhile.

## An outage that ended while the log was being opened
An independent check failed every read of two nodes' segments and tables for 3 s. Both restarted, as they should, and then retired their sound stores, which ended a cluster of
three. `Open` told a bad sector from a failing disk by whether another file could be read, and the mark could. So it noted page after page as a hole, and never went back when the
outage ended. Our own tests had failed all files at once, or a single sector.

`Open` now reads each suspect page again after the rest of its file, and takes more than 64 of them for an outage, after which the node starts again as itself
(`TestAnOutageOfAnyLengthDuringOpenIsNotDamage`). A node with so many truly bad pages in one segment [retires after two minutes](../bugs/bad-log-sector-restarts-for-ever.md).
A segment of under 64 pages that stays unreadable through both passes, while the mark reads, still counts as damaged.

## A finding outlasts a restart
The log heals by deleting the damaged segment, and the node counted that only in memory. So a restart cleared the `Damage` line of the status and silenced the alert, although the disk was as bad as before.
The node now asks the log once a second, and as it stops, and saves the count and the time in `store/log.findings` before it reports them (`TestAFindingInTheLogOutlastsRestarts`, which failed before).
The data's own list of findings was not used, since salvages number their kept directories and pace their restarts by it. Version 0.1.0 ignores the new file.

A kill within a second of a finding can still lose it. Damage that a restart meets again, before it has healed, counts twice. And bad records [in more than one page](../bugs/bad-log-record-costs-the-store.md) can still cost the store if the node crashes between the finding and the healing,
which takes at most a flush and the relocation of what the segment holds.
