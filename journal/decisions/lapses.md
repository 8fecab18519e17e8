# "Even" rides out a node's lapse

**This was built in `da89014`, and taken out again.** [An independent check](../measurements/independent-check.md) then saw `drover wait --even` return while a healthy node led nothing, and two of its scenarios failed.
A review had already found that the looser hold in `bench` broke the definition of even. Both were right: the load really is uneven in those seconds, so the thing to mend is how often nodes shed, and not what the status calls it.
The causes below still stand.

**The problem.** On cloud VMs some node is slow for 1 to 4 s in every 15 to 25, and [sheds its leaders](slow-nodes.md). So [`flood`](../measurements/flood.md) never stayed even for the minute that `bench` requires, and `drover status` flapped,
although a slow node is excused. We found five causes in the code, and then saw each on real processes by asking for the status ten times a second.

| When | Why even broke |
|---|---|
| The node loses its leaders | The new leaders report at once, but the peers' verdicts come with their vitals, up to a second later. A node that pauses is never found slow at all |
| Just after | The leaders land on the node's peers by chance, and one has 13 where the share is 12. The planner spreads them within a second. Their requests can take a round of swaps |
| The node is well, and waits 8 to 32 s for leaders | The status named it as excused, and yet gave its lack of leaders as the reason to be uneven. This was most of the time. `bench` did not share this fault |
| Its leaders return | It stopped being named once the last transfers were ordered, before they were done |
| It pauses for 2 s | Its last report was too old for a view that is called even |

## The rule
A node that the status names as slow is now left out of leaders and requests while it waits, as it already was in `bench`. That used to have no end, and now ends a minute after the node may lead again.

For the rest, a cluster that is even [rides out a lapse](../../docs/operating.md#what-even-means), for at most 20 s. The planner takes any change of leader that it did not order for a lapse of the old leader's node.
So the node is named by the very report that upsets the counts, and no message had to change. The rule can only keep a cluster even, never make it so, and therefore cannot bring forward the moment at which a growth is first even.
It changes nothing that is planned. `bench` had the same rule for the runs below, but [has its old one again](../measurements/test-changes.md#from-127170b-to-da89014), so a lapse still restarts its minute.

We rejected two other ways on paper. A node could report that it sheds, but a paused node reports nothing. And shares that always allowed for a slow node's leaders would hide an overloaded peer for as long as that node is slow.

## What we saw
Each run grew a cluster from 6 to 7 processes on one machine, with 70 ranges, 2,000 writes and 4,000 reads a second. One node, not the planner, then had a fault every 15 s for 75 s. The builds ran side by side, once each.

| Fault | Cores | Build | Answers that said uneven | Times that even broke | `bench watch` held for 60 s |
|---|---|---|---|---|---|
| Stopped for 2 s | 8 of their own | Before | 70 of 511 | 5 | No |
| | | After | 0 of 505 | 0 | Yes |
| Stopped for 80% of 4 s | 8 of their own | Before | 259 of 473 | 7 | No |
| | | After | 0 of 466 | 0 | Yes |
| Stopped for 2 s | Shared, at a load average of 180 | Before | 173 of 290 | 3 | No |
| | | After | **98 of 292** | **4** | **No** |
| Stopped for 80% of 4 s, which nobody noticed | Shared, at a load average of 180 | Before | 1 of 298 | 1 | No |
| | | After | 0 of 290 | 0 | Yes |

**The rule has not been run on many machines.** Even still breaks in these cases, and the overloaded machine showed the first three:

- A node is silent for 3 s, and so suspect. A pause of 2 s can be enough, if it begins just before a report.
- The cluster counts as overloaded, so a node gets only three quarters of its leaders back, and the 20 s run out.
- A range has no leader for a moment, or a node that is not named falls short of its own share.
- The node that pauses is the planner. Its successor does not know that the cluster was even.
