# A backup is one instant

## The problem
[A backup](backup.md) read each key by a linearizable scan, at a moment of its own. With transactions that is a wrong answer. A bank of 120 accounts whose total is zero was backed up three times under
eight writers, and the restores held 3,219, 3,592 and 4,913.

## The options
| Option | For | Against |
|---|---|---|
| An epoch that transactions' messages carry | No pause | It does not order a client's plain writes to two ranges, which pass through no message of ours |
| A time, agreed beforehand, at which every node cuts | The pause is the clocks' uncertainty, and not a slow node's delay | It trusts clocks, and needs a pause all the same. Not built |
| Versions of keys, read as of a timestamp | No pause, and a restart loses nothing | Every write and every read would pay, for ever |
| **Hold all nodes, and release them** | No clock, no format, and one comparison for each batch that is applied | Writes wait for a round trip. A restart loses the node's frozen data |

[protocol.md](../../docs/internals/protocol.md#one-instant) has the rules. A node takes one snapshot of its engine for all its ranges. Intents that had committed are written into the parts as plain keys, so the files and the restore are unchanged, and 0.2.0 reads them.

## Whose copy counts
The design that had been checked in a model took a range from its leader, if that still had its lease when it was released. A growing cluster always has some transfer of leadership under way, and a transfer ends the lease. So that design had to
put off transfers and splits first, with a hook in each.

| Tried on paper | What was wrong |
|---|---|
| The replica that has applied most | A follower can be ahead of its leader, which still serves the older value |
| The same, only for ranges without a leader whose voters all held | A leader applies and answers before its own log is durable. After its crash no replica need have applied that write |
| **The last that served, if a majority's terms and votes show that no later one has** | |

The last needs no lease, and accepts a transfer at nearly any point of its course, as well as a part of a split that has had no leader yet. A range with a split in its leader's log has no claim. Its first version claimed the keys that the
leader kept, as the lease does. That tears a transaction within the range: followers may have applied it and then the split, while the leader has applied neither.

## Before the upgrade is finished
A cron job must keep working, and nodes of 0.2.0 cannot hold. There are no transactions yet either. So the backup is per key, and says so. If the upgrade has been finished by its end, it starts again as an instant.
The command of 0.2.0 is still served afterwards: refusing it would leave a cluster without any backup, which is worse than one that is per key. The changelog says to replace it, and a restore says which kind it has.

## Measurements
Four nodes and the load shared four cores of a busy machine, with files in memory. There were 10,000 ranges, so 7,500 replicas on each node, and 32 writers made 3,000 to 4,800 writes a second. The two kinds took turns.

| | The slowest write during each of six backups, ms | Took |
|---|---|---|
| One instant | 104, 57, 33, 39, 18, 16 | 2.2 to 2.4 s |
| Per key | 34, 42, 16, 18, 21, 19 | 2.3 to 2.5 s |

Each instant was taken at the first try. From the first hold until all reports had been read took 39 to 81 ms. A node walks its replicas twice, with its loops stopped.

In the simulator's storms, with faults in force and a twentieth of the nodes not even asked, 1,470 of 3,492 tries gave an instant. Each is judged as a transaction that read all keys within two nanoseconds.

## Costs
- Frozen data stays on the disk until the node has written its share. Nothing drops it if the disk fills.
- A restart starts the backup again, and the third fails it. So a backup and a rolling restart should not overlap.
- One named duration for the hold, and one for how long a node keeps a share that nobody asks for.
