# Valkey beside Drover, as durably as it can run

## The question
etcd is no match for Drover's rate, so it hides what a write costs. Valkey can keep three copies and sync each write. It does less: all data is in memory, and a failover can lose reads' order. So it is a bound
that a real program reaches, between etcd and the roofline.

## How it is run
`bench peak` drives it with the same loop and checks as the other two.

| Choice | The other way | Why not |
|---|---|---|
| Three primaries, each with two replicas, and keys dealt by a checksum | Cluster mode | Nothing moves in this run, and the cluster's bus would only cost Valkey |
| `appendfsync always`; a write counts after `WAIT 1` and then `WAITAOF 1 1` | `WAITAOF` alone | It asks the replicas once, before they have synced, and may then wait a second for their next report |
| All waiting writes go as one pipeline of go-redis, with one wait behind them | A wait for each write | `WAITAOF` blocks its connection, so that would measure the number of connections |

## The first run
At `d2d8ada0`, on 8 cores that the driver and other work shared, with 3 s a step and values of 256 bytes. One run. No answer was wrong.

| Writes | Callers | A second | p50, ms | p99, ms | The servers' CPU for each, µs |
|---|---|---|---|---|---|
| Drover | 1 | 495 | 1.79 | 4.86 | 2,647 |
| Valkey 9.1.0 | 1 | 583 | 1.38 | 3.98 | 1,088 |
| Drover | 4,096 | 89,865 | 43.5 | 104 | 60.6 |
| Valkey 9.1.0 | 4,096 | 193,701 | 18.6 | 63.7 | 16.4 |

**We had expected 1.33 times Valkey's CPU, and found 3.7.** The earlier figure had values of 1,000 bytes and few ranges. Here 4,096 callers meet 1,000 ranges, so an entry holds few writes, while Valkey's batch
holds hundreds. That explanation was not tested.
