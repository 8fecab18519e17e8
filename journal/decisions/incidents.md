# What an operator sees in an incident, and when a node is forgotten

## The problem
An independent trial of Drover as a new user killed nodes under load and looked at the dashboard. It credited dead nodes with leaders and traffic, counted the
unavailable ranges without naming them, had no chart of errors, and was mostly blank without a planner. Removed nodes stayed listed until there were 256 of them.

## Dead nodes
The planner's view names a range's leader until another is elected, which never happens in a range without a majority. The view is right to do so, since it
only merges reports. So the coordinator corrects it on the way out, for the JSON and not only for the page: a node that is not live has no leaders or rates, and a range
that cannot serve has no leader. One function, `CanServe`, decides that with and without a planner.

## Errors
Nodes already counted refusals for Prometheus. Five counts now travel in each second's report: five bytes while nothing fails. A request that succeeds costs nothing more.

These are attempts, not errors that callers got. With half of 40 ranges down and 1,500 requests a second offered, the chart showed about 1,750 refusals a second for the 750
requests that failed. Only the Redis port knows final outcomes, so it has a line of its own. Having Go clients report theirs would need a new message from every client, and was not built.

## Without a planner
| Option | Why, or why not |
|---|---|
| Every node keeps a copy of the planner's timeline | It would end when the planner does, which is when it is wanted |
| The node that is asked merges the timelines of all | Percentiles do not add up, so it needs 900 histograms from each node at every poll |
| **Every node keeps a timeline of itself** | Chosen. It takes about 130 KB, and the page says whose it is |

The status already asked each node whether it was up. That call now also brings the node's disk, CPU, rates and damage. It takes a second if some node does not answer.

We looked at the page on six processes under load: with two killed, with four down and no planner, and with three dead. Each look found something that made-up data had not.
A new planner has no size for a range that has no leader, and printed "0 B", which reads as lost data. A red stub meant to mark a dead node's bar looked like work.

Still open: the history and the cluster's timeline die with the planner's node, and `drover_cluster_*` is absent without a planner.

## Forgetting
A member that is both removed and dead leaves the list after the setting `forget-after`. Nothing records that it was there: IDs come from a counter that only grows, so an ID
below the counter that is not listed has been forgotten. The list's format did not change.

| Question | Chosen | Instead of |
|---|---|---|
| How is the hour measured? | A countdown in the system range, like that of `dead-after`, saved 16 times | A wall-clock stamp, which compares two machines' clocks; or one planner's timer, which elections would restart |
| What does a forgotten store do when it is started? | It exits, and asks for an empty directory | Joining under a new ID, as it did before. The operator takes that machine to be empty, and may switch it off with replicas on it |
| Is a dead node that was never drained forgotten? | No, the operator drains it first | Forgetting it once it is empty. A machine that is away for repair should be able to return |

The old bound of 256 was hardly ever reached, and had two faults. A forgotten store that registered again was given a second ID, which no process then used. And a new planner takes
a node that it has no news of for suspect, so it would not have treated a replica on an unlisted node as being on a dead one. Each now has a test.
