# Short rounds, with a budget

## The problem
A third of the median write was spent in rounds or waiting for one. After a round that started a sync, the loop [waited for the disk alone](rounds.md), for up to 500 µs, and a write meets four such waits.
A round also took every message that had arrived, and all replicas then stood in one queue. So on a starved node a vote or an acknowledgement waited behind new work, for 0.3 to 1.1 s.

## The design
- **No wait for the disk.** A round is followed by a rest of three times its work beyond 20 µs, but the next begins within 200 µs of its start, or when a sync ends. A sync for which one replica waited is followed by no gap.
- **A budget of work for each shard's turn.** It takes all votes and acknowledgements, then 32 appends, and advances at once the replicas that those have woken. It then advances 8 of those that clients or timers have woken.
- Requests join their ranges' queues at once, and only the proposal waits. So a node that is behind puts more writes into each entry.
- Appends beyond the budget wait in their shard, and not in the socket, since acknowledgements lie behind them there.
