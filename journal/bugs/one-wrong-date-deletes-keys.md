# One wrong date deleted other clients' keys, and absolute times drifted

**Found by** an independent test of default settings, with one node of three in a virtual machine whose date was an hour off.

| How it showed | Cause |
|---|---|
| `SET EXAT` and `EXPIREAT` for ten minutes hence deleted the key, with `OK`. So they did for a client of a sound node, in a script or a `MULTI` with `HSET` | The port, or the leader that ran the program, made a duration by its own date |
| With the date behind, keys of 3 s got an hour. `XADD *` stamped an entry an hour back, and `XTRIM MINID` removed it | The same |
| With all dates right, a `PXAT` key that waited out a stall of 1.7 s was served 1.8 s late, in 8 of 8 | The duration was made as the command was read, and counted from the write's entry |
| `EXPIREAT` with `GT` or `LT` gave 1 for the key's own time, in 47 of 200 | Two deadlines for one date differ by a millisecond or two |

## The fix
- **A node goes by the median** of its date and those of the nodes that it shares ranges with, which heartbeats now carry. A peer's errs early by its way, and a tie goes to the earlier. `TIME`, `EXPIRETIME` and `XADD *` use it too.
- **The date travels with the write,** as `Options.Date`, also in a transaction's steps and a program's effects. The leader makes it a time to live as it logs the entry, so no wait counts, and replicas apply a duration as before.
- **The key keeps the date** in the place of a rename's anchor, and `GT` and `LT` compare two dates.

| Option | Why not |
|---|---|
| The port takes the median, and answers `TRYAGAIN` without peers' dates | A node with no replicas exchanges no heartbeats, and would refuse for good. A leader always has its followers' dates |
| Each hop takes its own wait off a duration | Three places, of which the router's and the leader's need a flag anyway. `Request.Since` would not do for one: it errs early, and so would the key |
| Ask other nodes for their dates over the control plane | It needs no new format, but a timer, more connections, and a rule for whom to ask |
| Believe the own date while it is within a round trip of the median | The round trip of a heartbeat is known only to 200 ms, and keys could be early by that |

**Wrong guesses.** Each machine first counted once, as it does for backups. But the finder's two sound nodes shared a machine, so a date that was behind won the tie, and all nodes took it up.
A date's anchor first began with zeros. A test of renames has a node whose ID is zero, and its keys were 10 s late. It now begins with a level that no rename reaches.

**Cost.** A heartbeat has 7 more bytes. A key with an absolute time takes 16 more, and is later by up to the way of a heartbeat and 4 ms. A transaction that has one is encoded again by each leader.
All of it waits for cluster version 0.6.0.

**What is left.** Two nodes cannot tell which is wrong, and take the earlier date. A node that holds no replica answers `TIME` and `EXPIRETIME` by its own date. A rename drops the kept date, so `GT` and `LT` then compare deadlines.

**Tests.** `TestOneWrongDateChangesNoKeysTime`, `TestAnAbsoluteTimeDoesNotDrift` and `TestANodeGoesByTheMedianOfItsPeersDates`.
