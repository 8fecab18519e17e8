# The journal

Why Drover is built as it is. Each entry gives a problem, what was tried, the figures, and what failed. Entries describe the
commit that they name, and are not kept up to date: for how things stand, read [docs/](../docs/architecture.md).
Many use names that have since changed: see [Old words](#old-words).

## Start here
1. [main-job](main-job.md): what Drover is for, and how that is measured.
2. [liveness](liveness.md): how 70,000 Raft groups do without heartbeats, and what a lease rests on.
3. [exactly-once](exactly-once.md): why a client may retry freely. [sessions-and-splits](sessions-and-splits.md) supersedes its
   sessions that follow a split, and its way of forgetting safely.
4. [pacing](pacing.md): how moves keep out of the way of traffic.
5. [simulator](simulator.md), and then [bugs](bugs.md): how it is tested, and what that found.
6. [full-size](full-size.md): what happened on real machines.

## By subject
| Subject | Entries |
|---|---|
| Consensus | [raft-library](raft-library.md), [reads](reads.md), [conditional-writes](conditional-writes.md), [expiry](expiry.md), [health](health.md), [slow-nodes](slow-nodes.md), [lapses](lapses.md), [shunning-on-suspicion](shunning-on-suspicion.md), [restarts](restarts.md), [upgrades](upgrades.md), [old-disks](old-disks.md), [waiting-replicas](waiting-replicas.md), [recover](recover.md) |
| The disk | [raft-log](raft-log.md), [log-sync](log-sync.md), [damage](damage.md), [log-damage](log-damage.md), [spaces](spaces.md), [values](values.md), [records](records.md), [disk-use](disk-use.md), [full-disk](full-disk.md), [failed-io](failed-io.md), [deep](deep.md), [backup](backup.md) |
| Moves | [planner](planner.md), [even-requests](even-requests.md), [relief-first](relief-first.md), [load-splits](load-splits.md), [placement](placement.md), [control-plane](control-plane.md), [relays](relays.md), [incidents](incidents.md), [moving-data](moving-data.md), [learned-pace](learned-pace.md), [snapshot-senders](snapshot-senders.md), [cost-of-moves](cost-of-moves.md), [dead-streams](dead-streams.md), [repair](repair.md) |
| Clients and the network | [client](client.md), [sending](sending.md), [many-connections](many-connections.md), [paused-links](paused-links.md), [redis-door](redis-door.md), [redis-clients](redis-clients.md), [pipelining](pipelining.md), [metronome](metronome.md), [client-sending](client-sending.md), [overload](overload.md), [admission](admission.md), [many-clients](many-clients.md), [security](security.md), [node-bounds](node-bounds.md) |
| The hunt for the tail, in order | [baseline](baseline.md), [cpu](cpu.md), [disk-tail](disk-tail.md), [wake-ups](wake-ups.md), [cores](cores.md), [rounds](rounds.md), [after-rounds](after-rounds.md), [thin-path](thin-path.md), [read-and-apply-cost](read-and-apply-cost.md), [group-commit](group-commit.md), [cpu-budget](cpu-budget.md), [tail-trials](tail-trials.md), [redis-and-idle](redis-and-idle.md); also [heap](heap.md), [first-touches](first-touches.md), [huge-pages](huge-pages.md) |
| Runs | [measuring](measuring.md), [flood](flood.md), [rehearsal](rehearsal.md), [real-machines](real-machines.md), [etcd](etcd.md); [beyond](beyond.md), on 18 TB and 1,000 nodes |
| Testing | [chaos](chaos.md), [simulating-the-control-plane](simulating-the-control-plane.md), [long-histories](long-histories.md), [independent-check](independent-check.md), [test-changes](test-changes.md), [flaky-tests](flaky-tests.md) |

## Old words
Entries keep the words of their day. These tables give the names that the code and the docs use now.

### Packages
All packages were once directly in `internal/`. Each is now in one of eight folders, and nine have new names.

| Folder | Packages that kept their names | Renamed |
|---|---|---|
| `base` | clock, codec, health, ranges, wire | |
| `disk` | identity, raftlog, uring | storage → engine; erode → throttleddelete |
| `net` | admission, certs, poll, quota, rawio, transport | |
| `kv` | liveness, loadsplit, replica, store | machine → statemachine; transfer → snapshot |
| `cluster` | api, control, placement, and coordinator, latency, report, reporter and rpc, which were within control | atlas → rangemap; roster → membership |
| `routing` | chain, router | |
| `server` | admin, dashboard, node, resp | |
| `testing` | bench, chaos, demo, sim, workload | history → lincheck; local → localcluster; tether → faultinject |

`drover bench` and `drover chaos` are now `drover-lab bench` and `drover-lab chaos`.

### Terms
| Where | Old | New |
|---|---|---|
| Consensus | beat | heartbeat |
| | promise; backer | lease support; supporter |
| | handover | leadership transfer |
| | take office; abdicate | become leader; step down |
| | `majorityBehind` | `hasQuorum` |
| | cut (a range); cutter | split; `splitKeyFinder` |
| | seek (the message); wish | `KindNotLeading`; preferred leader |
| | `replica.Node` | `replica.Env` |
| | recall (how long sessions are kept); tick (an entry) | retention; clock entry |
| The store | turn (of the loop) | round. A turn is now only the store's part of one |
| | mail; letter; strays | inbox; envelope; unrouted messages |
| | orphans | early messages |
| | bury | write a tombstone |
| | transfer (of data) | snapshot stream |
| The disk | chore | segment maintenance |
| | erode | throttled delete |
| | cure | salvage |
| | move (of a range's entries within the Raft log) | relocation |
| | lane (of the spreader) | limiter |
| | sweeper | reclaimer |
| | shard (of the row cache) | stripe |
| | life (of a disk) | boot record |
| The control plane | atlas | range map |
| | roster | member list |
| | seat | coordinator leadership |
| | found (a cluster) | bootstrap |
| | `Control` | `control.Agent` and `control.Operator` |
| | roll; survey (in a recovery) | `nodeInfo`; diagnosis |
| The planner | order; obey | operation; execute |
| | flight | pending operation |
| | shard | `rangeInfo` |
| | giver; taker | source; target |
| | promised move, onward move | follow-up move |
| | exchange, barter, trade | swap |
| | company; lonely | copyset; of low scatter width |
| | refuge | replacement target |
| | flee | evict a leader |
| | campaign | balancing run |
| | swamped | overloaded |
| Nodes and clients | door | frontend |
| | life (of a node) | incarnation |
| | worker (the part of a node with a store) | `storeHost` |
| | prove (a disk); testimony | verify; sighting report |
| | lane (of the router) | key queue. A lane is now only a kind of connection |
| | patience | timeout; in the router, `refusalTimeout` |
| | setback | `lastErr` |
| | courier | `ReplyBatcher` |
| Testing | tether; post | fault injection; fault proxy |
| | order (of an operator); cure (of a fault); founder | admin op; heal; initial voter |
| | sweep; world; doubt (in lincheck) | breadth-first search; key state; indeterminate write |

Some words name mechanisms that have been removed. The pacer, spacer and metronome were forms of write coalescing, which
`transport.Rotation` and the loop's rounds now do. The window (a concurrency limit), the brake (a retry budget), and the lobby and
its usher (an admission queue) gave way to the credits of [admission](admission.md).
