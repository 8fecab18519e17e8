# A rolling restart waits for the node that catches up

## The problem
Three nodes had 4,400 ranges and 766 MiB each, on links of 1 Gbit/s, and one had been away for longer than the log is kept. It passed `/readyz` within a second of its start, with none of its snapshots.
The next node took SIGTERM and exited within 1.2 s. Writes then waited for up to 7.1 s, which grows with the data.

## When a node is ready
Each replica must once have applied all that a leader has said to have committed. A Raft heartbeat says no more than the follower has, so it also carries the leader's applied index, in a field that only answers used.
Waiting replicas count as behind, and so do leftovers, which stand for the ranges that split off meanwhile.

| Option | Why not |
|---|---|
| Ask the planner, as `drover wait` does | No user range may depend on it, and its news is seconds old |
| Have each leader's node say in its heartbeats who lags | It would walk all its replicas on a timer, or keep a count at every acknowledgement |
| Wait without a limit | A range with no majority, no sound copy or no room would keep a node that serves all others out of its load balancer for good |

So the wait ends once nothing has got closer for 3 s: no replica has applied anything, and no byte of a snapshot has come. The node logs that.

## When a node may stop
It notes each range's commit index, gives its leaderships away, and stays as a follower until every voter has that entry, for at most 20 s. Followers know that already, since leaders tell them how much log to keep.
That news can take a second on a quiet range, which is what an ordinary stop now costs more.

It does not wait for a voter that is down, full or stopping too. Nothing says that such a wait would end, and stopping a whole cluster would take 20 s for each node.
Nor does it wait for a range in mid-move, where a follower cannot tell the learner's lag from a voter's. Past the limit, the [voter that has only a log](log-only-voter.md) takes over.

**Test.** `TestARollingRestartWaitsForTheNodeThatCatchesUp`.
