# Backup and restore

**The problem.** Drover could not be given real data, because nothing protected it from a mistaken delete or the loss of several disks. A backup has to run under load, while ranges split and move
and nodes fail, with 70,000 ranges or with ranges of 256 MB. Write p99 may rise by at most 1.4 times. [docs/backup.md](../../docs/backup.md) says how to use the result.

## How a node reads
- **A snapshot of each range,** as for a move. It gives one instant within a range, which no client can use, since clients do not know where ranges end. It needs a step to prove that the replica is current,
  and keeps old versions of the whole store alive while it is paced. A range of 256 MB that loses its node starts again. Not built.
- **Kept: the scans that clients use,** made inside the leader's node, 256 KiB at a time. Each is linearizable, so its replica has applied everything that was committed when the backup began. A page is true whatever happens to its range afterwards, so
  a part may end at any key, and the backup keeps track of spans and not of ranges. Splits, moves, `--reads quorum` and expiry needed no code. The replica's only change is that a scan can return times to live.

Its costs are that leaders do all the reading, and that the first 64 keys of each page pass through the row cache.

## Who drives it
- **The planner's node,** with the job's state in the system range. A backup would then need the system range, just when an operator most wants one, and need code to hand a job over. Not built.
- **Kept: the command.** Nodes remember nothing between calls, so the loss of any node is a retry. A backup dies with its command, and starts over. A restore is resumed from a bitmap in the system range.

## Parts
A file for each range would be 70,000 small objects, or a multipart upload that a dead node leaves behind. A part is therefore up to 16 MiB of any spans, held in memory and stored with one request.

Each byte is paid for twice from the budget of snapshots. Pacing only the reads would send each part at the speed of the link, which at 1 Gbit/s is 130 ms of queue in front of Raft's messages. Pacing only the upload would read
16 MiB flat out. Neither was measured.

## A restore that outlives itself
A restore is ordinary puts, so it works on any size of cluster and adds no way into a replica. Building snapshots from the parts would be faster, and was not tried.

The trap is a node that is paused in the middle of a part. Another loads that part, the restore ends, clients write, and then the first node wakes and overwrites them. Noticing that its caller has hung up is not enough, because a batch is
already in its router. So a node writes only for 3 s after it has read that the restore is under way, every write carries that deadline, and the command waits as long before it returns.
With that permit made endless, `TestPausedNodeCannotOverwriteAfterTheRestore` lost acknowledged writes in two runs of four. It depends on where the pause falls.

## The S3 library
| Library | Adds to the 36.1 MB binary | |
|---|---|---|
| gocloud.dev/blob with the AWS SDK | 21.4 MB | |
| minio-go | 1.6 MB | **Kept** |
| simples3 | 0.2 MB | An upload cannot be cancelled, and is first read whole into a second buffer, so it cannot be paced |

The tests start gofakes3, behind a check of each upload's SHA-256. It verifies no signatures. **Amazon's own S3 has not been tried,** nor credentials from a machine's role.

The endpoint comes from the nodes' environment, and not from the URL. Otherwise an admin of the cluster could have the nodes send signed requests, with their session tokens, to any server.

## Measurements
The nodes were cloud VMs of 4 cores, with links capped at 1 Gbit/s, disks at 300 MiB/s, and `--memory 8GiB`. gofakes3 ran on one more VM. The load was 10,000 writes and 37,500 reads a second, of 1 KB values that do not compress.
The first cluster ran `a43c0df`, and the others `836a737`. "Before" is the 40 s before each backup. No request failed, and no answer was wrong.

| Cluster | Backup, s | MiB/s | Write p99 before, ms | During, ms | Ratio | Notes |
|---|---|---|---|---|---|---|
| 6 nodes, 30 ranges of 256 MB, 7.2 GiB | 75 | 98 | 17.0 | 24.6 | **1.45** | The server took one upload at a time |
| | failed | | 21.4 | 21.5 | 1.00 | The server was killed to mend that. The parts were stored, but it then answered with internal errors, and the command gave up after a minute |
| | 58 | 127 | 11.3 | 15.7 | 1.39 | |
| The same, with a new load | 61 | 121 | 14.7 | 16.0 | 1.09 | |
| | 57 | 128 | 12.3 | 20.1 | **1.63** | |
| | 56 | 131 | 19.1 | 16.9 | 0.88 | |
| 4 nodes, 5,833 ranges, 3.1 GiB | 34 | 94 | 27.4 | 28.7 | 1.05 | |
| | 34 | 93 | 16.4 | 20.6 | 1.26 | |
| | 34 | 93 | 14.1 | 16.0 | 1.13 | |

The first "before" of each load is short, since it began before the load was under way: by 8, 13 and 2 s.

**The median ratio is 1.13, and two runs of nine are over the limit of 1.4.** These machines cannot settle one run. With no backup at all, three windows of 40 s in a row had a p99 of 18.7, 14.2 and 25.5 ms, which is a ratio of 1.8.
The large ranges' four clean runs average 14.4 ms before and 17.2 during, which is 1.2. Longer runs on quieter machines are needed to say more.

A node averaged 22 to 25 MB a second, where the pace allows about 37. Two nodes that were asked in the middle of a run said that the pace was their limit. But the server is near its own, since the idle cluster took 42 s, at 175 MiB/s.
**A faster server may therefore give a faster backup and a higher ratio.** A backup to a shared directory was not measured under load, nor one of data larger than memory.

| Restore, one run each | In all | Checking | Loading |
|---|---|---|---|
| The 7.2 GiB of 6 nodes, 7.8 million keys, into 4 of the VMs | 117 s | 17 s, at 440 MiB/s | 96 s, at 76 MiB/s |
| 70,000 ranges of one key, from 3 processes into 4, on one busy machine | 15 s | | |

Backing up those 70,000 ranges to a directory took 33 s, and made 409 parts. The command used 111 MB of memory. A scan of each cluster gave the same SHA-256.
