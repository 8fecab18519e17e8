# A cluster serves only when it is whole

## The problem
An independent check got three wrong results from `292dc0cd`, on three real nodes with default settings:
1. `init` on a wiped first node, with the others down, exited with 0. The cluster's keys were then "missing".
2. After `init` on one node of a list of three, `/readyz` passed, and writes were confirmed from one copy.
3. During a restore `GET` gave nil and `SET` gave `OK`. Afterwards the key had the backup's value, and the command had exited with 0.

Two more concern advice. With one DNS name in `--join`, 4 of 5 first starts stayed at one node, since a waiting node kept its connection to whichever address it had reached first, even its own.
And in 2 of 24 disasters that took all the listed nodes, their replacements logged "run `drover init`" beside survivors that served.

The first had been [called impossible](../bugs/init-founds-a-second-cluster.md). That proof assumed that one node must be able to begin alone with a list of three. The assumption was the fault.

## `init`
| Who must answer | Second cluster if |
|---|---|
| The first on the list, as before | That node is wiped while the others are down |
| A majority | Two of three are wiped |
| **All** | All are wiped |

Each try looks up every name, and greets all its addresses. A name such as `localhost` has an IPv6 address at which nobody listens, so a family in which no address answers is ignored if the other has one that does.

**A wrong guess:** that "advise `init` only if all the others answer and wait" would end the bad advice. It does nothing for the disasters, where all the others do answer and wait. But members already greet the addresses of silent members every second.
The greeting now names their cluster, and a waiting node that has had one in the last 10 s refuses `init`, says who called, and tells its peers. The advice waits 5 s for such a call. At first `init` itself did not, and an independent check founded a second cluster with it, twice in two tries, by running it right after the start.
To wait the 5 s would slow every new cluster. But a cluster's links redial a missing peer every 250 ms, so `init` waits until the node has listened for 500 ms, and only if it was dialed, for the greeting. That costs a new cluster at most 500 ms.
A cluster that is down, or that has no link to the node that is asked and has yet to greet any, is still not seen.
The node does not join the caller by itself: a cluster with a mistyped list would then capture strangers.

## The first voters
| Option | Why not |
|---|---|
| Only `init` waits | It did already. Clients do not wait for `init` |
| Each node refuses clients until it has seen a healthy status | After a restart it must know that again without the system range, so it needs a record on each disk |
| Three nodes each write the first replica | No window at all. But "create an empty voter" becomes something that a node does on request, which is how wiped disks get to vote |
| **The range is born with the number of voters that it needs** | It clears the number when it applies a descriptor with that many. No message, no timer, and a split's parts inherit it |

A range knows only its own voters. So the planner lets the system range gain each voter first, and once clients are in, no node has the only member list. A range that `recover` rebuilds drops the number, since the operator has accepted one copy.

## The bar during a restore
| Option | Why not |
|---|---|
| A field of the member list | A node may hear of it late, and the restore cannot wait for nodes that are down |
| Each request asks the system range | Every request pays, for ever |
| Load with "put if absent" | Clients still read nil, a confirmed delete is undone, and a counter starts from 0 |
| An on/off entry in each range's log | A call that the network has held up closes a cluster for good, or opens it during the next restore |
| **A number in each range's log, closed if odd, that only rises** | The record in the system range gives the numbers out, so late calls do nothing, and no clock matters |

A write is judged when it is applied, since it may have entered the log behind the gate before the leader applied that. The same test refuses a restore's write to an open range.
Requests are also refused on arrival, so that retries do not fill the log, and reads when they are served. The path of a leased read gains one test of a byte in the lease. That was not timed.

Two moments needed a state of their own in the record. Between the search for keys and the closing, a client can write, so the search is repeated behind the gate, and until then the record says that keys are clients'.
And once one range is open nothing may be loaded again, so the opening is recorded before it begins. A recovery puts its number in the gate's high bits, in case the record was lost, and gives a rebuilt range the member list's gate if that is higher than its copy's.

**What failed.** At first the question for a range's clock, which precedes a write, passed the gate. Writes were refused as they should be, but with "n2 does not lead r2": the retry asked a follower for the clock, and that was the last error. The question is now refused too.

## Costs
- A cluster cannot be founded while a listed node is down.
- An interrupted restore keeps all clients out until it is resumed or dismissed.
- A restore is refused until the upgrade is finished, and the command of 0.2.0 from then on. Two tests restored in the middle of an upgrade. To allow that would keep the third wrong result.
- Each range gets two more entries for a restore.
- `/readyz` passes during a restore, since a load balancer that dropped every node would also shut out the command.

## Left as it is
`--backup-urls` still allows any place by default. Only an admin can make a backup, an admin can already read every key, and a node touches only files that are named like a backup's. An empty default would stop every scheduled backup at the upgrade.
