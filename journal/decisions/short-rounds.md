# Short rounds, with a budget

## The problem
A third of the median write was spent in rounds or waiting for one. After a round that started a sync, the loop [waited for the disk alone](rounds.md), for up to 500 µs, and a write meets four such waits.
A round also took every message that had arrived, and all replicas then stood in one queue. So on a starved node a vote or an acknowledgement waited behind new work, for 0.3 to 1.1 s.

## The design
- **No wait for the disk.** A round is followed by a rest of three times its work beyond 20 µs, but the next begins within 200 µs of its start, or when a sync ends. A sync for which one replica waited is followed by no gap.
- **A budget of work for each shard's turn.** It takes all votes and acknowledgements, then 32 appends, and advances at once the replicas that those have woken. It then advances 8 of those that clients or timers have woken.
- Requests join their ranges' queues at once, and only the proposal waits. So a node that is behind puts more writes into each entry.
- Appends beyond the budget wait in their shard, and not in the socket, since acknowledgements lie behind them there.

## Figures
Three nodes and their load on four cores of a busy machine, with 2,000 ranges and data in memory. One run of each, of a second or two, so the p99 is noise. Times are in ms.

| Build | 15,000 writes a second: p50, p99 | The nodes' cores | One caller: p50 | 16 callers: writes a second |
|---|---|---|---|---|
| Before | 1.75, 6.4 | 2.04 | 0.35 | 11,600 |
| The budget alone | 1.93, 10.8 | 2.13 | 0.37 | 11,500 |
| And a rest until 150 µs after the start | 1.22, 5.6 | 2.00 | 0.32 | 15,400 |
| Until 300 µs | 1.47, 7.8 | 2.03 | 0.37 | 15,100 |
| Until 500 µs | 1.50, 6.1 | 1.99 | 0.39 | 14,700 |

The budget gains nothing on a node that keeps up, and was not measured on a starved one. Nor were the 200 µs that were chosen, or the lone caller's gap. The rule for rests was [later replaced](staying-awake.md).
