# Backup and restore

**The problem.** Drover could not be given real data, because nothing protected it from a mistaken delete or the loss of several disks. A backup has to run under load, while ranges split and move
and nodes fail, with 70,000 ranges or with ranges of 256 MB. Write p99 may rise by at most 1.4 times. [docs/backup.md](../docs/backup.md) says how to use the result.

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
