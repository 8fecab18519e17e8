# Faults on real machines

What one machine cannot show: power loss that drops unsynced writes, real partitions, and wall clocks that disagree.
[docs/internals/many-machines.md](../../docs/internals/many-machines.md) says how to repeat it.

## Growing from 6 to 10 under faults
2 GB in 1,000 ranges, 10,000 writes and 30,000 reads a second with every answer checked, and `move-rate` at 4MB so that
the growth outlasts the faults. The load's machine reached every node throughout. Nodes are numbered as they were started.

| At, s | Fault |
|---|---|
| 12 | Nodes 7 to 10 join. Wall clocks are set from 15 minutes behind to 12 ahead, 3 minutes apart |
| 25, 40 | Node 2 loses power for 6 s; then the new node 7, for 3 s |
| 55 | All ten lose power, for 5 s |
| 80 | Nodes 1, 3 and 8 are cut off from the others, for 15 s |
| 103 | Nobody hears nodes 4 and 9, for 12 s |
| 120 | Nodes 5 and 10 hear nobody, for 12 s |
| 136, 150 | Node 3 is paused for 30 s, and meanwhile node 8 for 8 s |
| 145 | The wall clocks jump again, by up to 20 minutes either way; they end up as much as 56 minutes apart |
| 175 | All ten lose power, for 3 s |
| 195 | `move-rate` goes back to auto |

**At `cc92417`, on 11 cloud VMs** (ten of 2 cores, and one of 4 for the load): no violation, with all data read back and
55,585 operations through Porcupine. Even after 188 s and 1,435 moves, 236 of them abandoned (the least is 1,200). All 3,003
replicas agreed. Every node came back as itself at each of its 3 or 4 boots. 121,135 of about 11 million requests failed.
The longest stall was 12.9 s; the faults left some ranges without a majority for 15 s. This run does not judge the 5 s
promise range by range, as `drover chaos` does.

**Is the power loss real?** The same setup with the log's `fdatasync` taken out of `96557d7`, and one loss of all power:
all six nodes found their logs damaged and retired their stores, and no request was answered again.

**Again at `2f20ede`**, on 11 new VMs of the same sizes and with a new seed for the data: no violation, with 55,756
operations through Porcupine. Even after 189 s and 1,440 moves, 240 abandoned. All replicas agreed, every node kept its
identity, and none logged a warning. 129,559 requests failed, and the longest stall was 10.9 s.

## The simulator
Seeds 1,000,001 to 1,100,000 at `2f20ede`, on 4 cloud VMs of 8 cores: 969 simulated hours in about two minutes. **One failed,**
and has since been fixed: 1036809, see [bugs.md](../bugs/early-bugs.md). The rare states that were reached:

| State | Times | State | Times |
|---|---|---|---|
| Moves done | 1,410,929 | A split racing a snapshot | 4,898 |
| Moves abandoned | 418,891 | A zombie waking | 11,937 |
| Elected while joint | 407,941 | A voter taking a snapshot | 63,415 |
| Commits while joint | 1,971,599 | Two configurations behind | 80,512 |
| Snapshots broken off | 635,175 | A crash in mid-sync | 30,928 |
| Writes answered after "unknown" | 1,024,521 | Nodes destroyed | 17,929 |

## Hours of `drover chaos`
On cloud VMs of 8 cores, one to three runs on each. All are listed;
q marks `--reads=quorum`. [bugs.md](../bugs/early-bugs.md) has the causes.

| Commit | Seeds | Lasted | Moves | Result |
|---|---|---|---|---|
| `b36884d` | 44, 45q | 20 and 21 min | 4,190; 4,414 | Ended by a port that was taken. Seed 44 also left a refusal in doubt |
| `abccb20` | 144, 244, 145, 245q | | | Did not start: ports taken |
| `aad676d` | 44, 144, 244, 45q, 145, 245q | 5 to 31 min | 26,007 in all | Each ended by the crash at start. Seed 145 also left a refusal in doubt |
| `ad83c1d` | 44, 344 | 37 min, as planned | 9,546; 9,519 | Passed: 316 and 309 faults; longest silence 2.4 and 2.5 s |
| `ad83c1d` | 245q | 37 min | not kept | **Failed:** the check of one key's history ran out of time. All else passed |
| `ad83c1d` | 345 | 37 min | not kept | **Failed,** on a key's history, as far as the end of its output shows |
| `ad83c1d` | 245q, 245q, 345 | 37 min | 9,193; 9,082; 9,514 | Passed |
| `ad83c1d` | 345 | 37 min | 9,553 | **Failed:** one key's check ran out of time. The history is [legal](../decisions/long-histories.md) |
| `ad83c1d` | 245q | 6 min | 1,738 | Passed |
| `ad83c1d` | 345 | 6 min | 1,771 | **Failed:** a deposed leader kept its range down to the end |
| `280409d` | 345, 245q, 445 | 1 hour | 13,408; 13,791; 13,476 | Passed; longest silence 4.3, 3.6 and 2.8 s |
| `280409d` | 446q | 1 hour | 13,566 | **Failed:** a range was silent for 5.6 s, waiting for a paced snapshot |
| `5db0990` | 545 | 1 hour | 14,153 | Passed; 3.1 s |
| `5db0990` | 546q | 1 hour | 14,205 | **Failed:** a range was silent for 7.9 s, cut just as it left a joint configuration |
| `599c48e` | 345, 645q | 1 hour | 13,583; 13,108 | Passed; 3.9 and 3.2 s |
| `599c48e` | 245q | 58 min | 13,154 | **Failed:** a damaged file of values crashed its node at every start |
| `599c48e` | 646 | 1 hour | 13,072 | **Failed:** one client did not find a range for 5.3 s |

The ten runs from `280409d` on made over 5 million requests each. Every one of those histories is linearizable, and lost nothing.
The histories of the first two failures at `ad83c1d` were lost with their VMs, so those can never be decided.
