# How much garbage a node keeps

Go's default collects whenever the heap has doubled. A node's live heap is small beside what passes through it, so under
load that is many times a second, and each collection takes cores from requests. A fixed, large GOGC would instead keep
that memory when the node is idle, and idle memory per replica is a target too.

So the node sets GOGC from its own allocation rate, four times a second: room for 20 s of garbage, up to half of
`--memory` or [1 GiB](first-touches.md), under a GOMEMLIMIT. After 5 s without work it collects once, returns the memory, and runs at GOGC=25.

Three nodes with `--memory 1GiB` and 4,002 ranges; 15 s of 1 KB `SET`s through one node, which is the one measured:

| | Writes/s | Collections during the load | RSS under load | RSS 25 s later |
|---|---|---|---|---|
| GOGC=100 | 27,800 | 136 | 216 MB | 207 MB |
| Paced | 29,100 | 8 | 660 MB | 215 MB |

One run each, on a machine that was busy with other work, so the counts are telling and the rates are not. The effect on
p99 has not been measured.

A wrong first try: any quarter second that allocated more than 256 KB ended the idle state. A scrape of `/metrics` does,
so a monitored idle node forced a full collection after every scrape. Bursts of up to 4 MB no longer count.
