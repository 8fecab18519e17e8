# An independent check of old disks, frozen clocks and expiry

The check did not write the code. It worked from the documents and the source, at `446fc999`, with real node processes on one machine, and with the simulator. Reboots, freezes and wrong dates were faked by `drover-lab`, and old disks
were copies of files. No snapshot of blocks was tried on real nodes. Each scenario ran once, unless it says otherwise.

## What broke
| Find | Outcome |
|---|---|
| A stale read from an old disk beside a token that had missed a run, in three ways | [Fixed, but for an assumption](../bugs/stale-token-vouches.md) |
| A key with five minutes to live was gone after a second | [Fixed, but for an assumption](../bugs/frozen-leader-and-a-reboot-expire-early.md) |
| A backup or a restore counted the command's date beside that of a node on the same machine. With one node of three down, that one clock decided. Found by reading, and shown by a unit test | Fixed: a machine counts once |
| `drover trust` failed on a node that was still starting, and said to start it | Fixed: it waits |
| After `drover recover`, a reboot leaves the ranges that have one voter down until `drover trust`, with all nodes up | As designed. The manual had said that they serve |
| A key outlived an outage with one wrong date, since the third voter lacked the range's first write with a deadline, and so had no receipt | Stated in docs/guarantees.md. The simulator's check does not excuse it |

## What held
| Tried | Seen |
|---|---|
| A leader cut off with its clock stopped, at half speed, or 8% slow. Gets and scans on steady and idle connections, forwarded gets, the Go client, the command of 0.2.0, and `GET`, `MGET` and `GETEX` at its own Redis port | The new value or a refusal. A backup ended, or waited; its contents were not read, nor the pairs of `RANGE` |
| A leader stopped with its clock, and woken with reads in its sockets and its followers paused. Five rounds, and five with followers of 0.2.0 | No answer was stale |
| The original started after its copy had run, and a copy put back after going back to 0.2.0, with all voters up during that run | No stale read |
| An old disk of 0.3.0 between two nodes of 0.2.0 | No stale read, and it healed |
| Ten rounds of rebooting one to five nodes of five amid splits and moves, under load | 12,942 operations were linearizable. All were ready within 3.1 s |
| Six reboots in turn by `/readyz`, with 300 ranges | Every write succeeded |
| A reboot of a node that had missed splits, or whose ranges had gone on without it and another dead node. A reboot after a recovery had healed | Each doubt ended within 3 s |
| A doubt, and then a kill, a reboot, or going back to 0.2.0 | The doubt stayed, and `status` named the missing node |
| `trust` of a node that is down, unknown, or not in doubt, and of one of two that wait | The right answer each time |
| `recover` from survivors in doubt | It rebuilt the ranges. Its plan does not mention that `trust` would do, though `status` does |
| One node: a reboot, an upgrade and going back, and old files beside its token | It served, but on the old files only after `trust`. Its warning does not say that the token has proved them old; its log does |
| Sixteen keys through three generations of splits, a drain, and two reboots of all four nodes with one date stepped by a day each time | Each had aged to within a second |

Range IDs were only read about: they are hashes of the parent, its generation and the keys.

## Seeds
2,000 from 7100000 and 6,000 from 7200000, at `446fc999`, so 8,000 of each kind. None lost a write, read a stale value or expired a key early.

| Kind | Seed | Broke | Why |
|---|---|---|---|
| Copies | 7100442 | Expiry, late | The first deadline, as above |
| Seeds | 7203678 | Availability, for good | All voters were in doubt, and two ignored the pre-votes of the longest log, whose term was lower. It passes at `ed2b5426`, which mends that |
| Copies, Seeds | 7101069; 7200300, 7202205 | Availability | The leader's clock was slowed, in the first and last beside another fault. That is from a glance at the traces |
| Copies, Seeds | 7101559, 7203871; 7205283 | Availability | Not traced. In the first a faulty leader stayed for 5 s |
| Disasters | 7200591 | A range with a majority was set aside | All were in doubt, and the longest log ended in a damaged entry. The manual says that such a range waits for `trust`, but the check counts it as working |

With the fix for early expiry, 4,000 seeds from 7300000 passed.
