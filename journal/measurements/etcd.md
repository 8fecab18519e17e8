# Comparing with etcd

**Problem.** A ratio against another store is easy to inflate: a different driver, too few clients, a quota that trips.
And etcd's server and client bring gRPC and dozens of modules that Drover must not depend on.

**One loop, compiled twice.** `internal/bench/peak` is the closed loop and its checks, behind a two-method interface.
`drover bench peak` runs it on Drover's public client. `tools/etcd`, a module of its own, runs it on `clientv3` against
three processes of etcd's own `etcdmain`. The stores run one after the other, on the same cores and disk. A proxy that
let one process drive both was rejected without being built: its hop would be charged to etcd.

| | Both stores |
|---|---|
| Data | 100,000 keys, chosen uniformly; 256 incompressible bytes. Drover cuts them into 1,000 ranges |
| Connections | 24, spread over the three nodes |
| Callers | 256, 1,024, 4,096, 16,384 and 32,768, until a step falls 10% below the best. Each store's own best step counts |
| Cores | All, shared with the driver. Each server has the same `GOMAXPROCS` |
| CPU per operation | `process_cpu_seconds_total` of the three servers, over the answers. The driver's is given apart |
| Failures | Reported, and not counted as answers. They do not fail the run, since refusing is right at saturation |

etcd keeps its fsync and its default timeouts. It gets an 8 GiB quota, `GOGC=400`, no warnings about slow requests, and
compaction of revisions older than a minute, so a `--short` run ends before it pays for any. `--etcd-flag` tries others.
Where both need a library, etcd is built with the newer of its version and Drover's.

**Checks.** Every value names its key and version, and a key has one write open at most. A read may not return less than
was acknowledged or read before it was sent. Reads are measured with no writes running, where even a follower's answer
would pass, so an untimed second races reads against writes on 32 keys. Then all keys are read back.

**What the ratio does not say.** The data fits in memory. etcd is one Raft group and keeps a history of revisions, with
watches and transactions; Drover has many groups and none of those. Latency in a closed loop at saturation is queueing.
