# An independent check of founding, restores, the Redis port, recovery and upgrades

The check went by the documents and the programs, at about `bf0686bf`, and read no source until it had ended. Nodes were processes on four cores of a busy machine.
Each line is one run unless it says otherwise, so a rare fault would have been missed.

## What broke
| What was done | What happened | Mended by |
|---|---|---|
| A node was paused for 2 or 4 s, and sent a value of 400 KB and then a `SET` | The `SET` applied on waking in 6 of 6 tries, also if its client had closed | [Refusing until the input has a break](../bugs/paused-node-runs-an-old-write.md). Then none of 6 |
| All listed nodes, or a first node without a list, were wiped beside a cluster that went on. `init` followed their start at once | It founded a second cluster in 2 of 2 tries. A second later it was refused | [Listening for half a second](../decisions/serving-only-when-whole.md). Then none of 4 |
| The third node of a new cluster died before it had joined | Clients were refused, but `status` said "serving", and `wait` said "Every range serves" | A warning, and `wait` waits. The planner asks its own replica of the first range |
| A growth began just after the load had stopped | 100% of the requests had "moved" before any replica had. Nodes lacked none, since there were none | Without requests that figure is 0 |
| `restore --dismiss` was killed while it waited for ranges that were down | The other ranges served, but `status` said that clients were refused | `status` says that the restore loads no more |
| A running restore was dismissed | Its command said that it could be resumed | Another message |
| The founder was killed during `init` | `drover: EOF` | Another message, which no test checks |

## What is as documented, but may surprise
- After a pause of 0.4 or 0.7 s, the `SET` behind 400 KB of a closed client applied in 3 of 4 tries, and in 2 of 4 after the fix. Its close waits behind its data, where the node cannot see it. The manual did not say so, and does now.
- A node was killed, an empty range moved off it, 100 keys were written, and its three voters were wiped, all within a second. `recover` rebuilt the span from the first node's replica, "0 B", and needed no `--allow-empty`.
  No survivor had heard of the move. With 8 s before the loss, the span counted as having no copy.
- A zone's name that differs by more than case is a new zone, even if it looks the same, as a Cyrillic `а` does.
- If a founder's disk is lost before the others have their replicas, the cluster needs `recover --allow-empty`, which works. If another node is wiped during `init`, that can go on waiting although the cluster serves. It did in one of three tries, and was ended by hand after 15 s.
- `drover put` of 0.3.0, to nodes of the build `127170b`, fails with "gave no outcome", and does not name the versions. An `init` through a node of 0.2.0, whose first listed node runs 0.3.0, is refused with an error about JSON.

## What held
| Area | Tried | Seen |
|---|---|---|
| `init` | Three at once, four times. Lists in different orders, partial, in a ring and with duplicates. Two of three nodes wiped, with the third up and down. Nodes killed or wiped half way. Mixed versions | One cluster, or a refusal |
| Restore | Twelve writers and four readers, while the restore was killed, resumed twice at once, paused, dismissed in each stage, or met a split, a restart of all nodes, a dead node or `recover` | None of 18,044 confirmed keys was overwritten, in seven runs. No cluster stayed closed |
| | Writes 0 to 52 ms after the command began, 14 times | Either the writes or the restore were refused |
| Pipelines | 16 connections with up to 200 `APPEND`s and `GET`s on three keys, through 70 s of splits, and of kills and pauses of one or two nodes of four | 577,503 replies, 5,433 `TRYAGAIN` and 1,938 `UNKNOWN`. Each key held a prefix, with nothing refused in it, and a later `GET` told it for good |
| `MULTI` | 18 orders, with nesting, wrong arguments, `SELECT`, `HELLO` and values that are too long | Nothing applied, and no reply shifted |
| Pauses | Nine other kinds of connection, such as new, reset, half way through a command, or behind 4,000 `PING`s | No write applied |
| Volumes | Two nodes of five started empty, and got their volumes back together after 20 s | Both were warned of. Nothing was lost, and all replicas agreed |
| `recover` | Three of five lost; a range that had just moved; a copy that was half made | Keys without a copy stayed unavailable until `--allow-empty` |
| Zones | Names that were missing, blank, unprintable or in another case. A zone away for longer than `dead-after` | Refused. `wait` waited for the crowded ranges, and none was left |
| Rates | 1,000 writes and 2,000 reads a second, while 60,000 keys expired | The nodes' figures were within 4% |
| Upgrade from 0.2.0 | Forward, back by kills, and forward again, with 18 splits, 18 moves and backups by both commands. Counters and expiring keys through 0.2.0's Go client, and pipelines through the Redis port | 51,350 calls without an error, and 51,165 replies. None was wrong, and no key expired early. All replicas agreed |
| | Going back on a node that had joined as 0.3.0; `finish` with a node down or old; all nodes down for 20 s | As documented. A time to live was within a second |
| Older builds | `22a6d29` and `127170b`: one node upgraded, a new node joining, and the upgrade of a stopped cluster | The first two were refused, with the way to take. The last kept all keys |
