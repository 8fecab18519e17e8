# The journal

Why Drover is built as it is. Each entry gives a problem, what was tried, the figures, and what failed. Entries describe the
commit that they name, and are not kept up to date: for how things stand, read [the manual](../README.md#the-manual).
Many use names that have since changed: see [Old words](#old-words).

| Folder | An entry is |
|---|---|
| [decisions](INDEX.md#decisions) | One design decision, with every option that was tried |
| [measurements](INDEX.md#measurements) | A run or a check, with its figures. The reports of earlier releases' runs are in [results](measurements/results) |
| [bugs](INDEX.md#open-bugs) | One bug: how it showed, its cause, its fix and its test. While it is open, the line under its title is `Status: open.` |

[INDEX.md](INDEX.md) lists them all. After adding an entry or closing a bug, run `go run ./tools/journal`.

## Start here
1. [main-job](decisions/main-job.md): what Drover is for, and how that is measured.
2. [liveness](decisions/liveness.md): how 70,000 Raft groups do without heartbeats, and what a lease rests on.
3. [exactly-once](decisions/exactly-once.md): why a client may retry freely. [sessions-and-splits](decisions/sessions-and-splits.md) supersedes its
   sessions that follow a split, and its way of forgetting safely. [stamps](decisions/stamps.md) takes the clocks out of that.
4. [pacing](decisions/pacing.md): how moves keep out of the way of traffic.
5. [simulator](decisions/simulator.md), and then [bugs](bugs/early-bugs.md): how it is tested, and what that found.
6. [full-size](measurements/full-size.md): what happened on real machines.

## The key decisions of 0.6.0
Independent tests of 0.5.0 found lost data and wrong answers, most of them at the Redis port.

| Decision | The problem |
|---|---|
| [One check guards collections](decisions/guarding-collections.md) | Ordinary calls destroyed them, in seven ways |
| [One order for a connection](decisions/one-order-for-a-connection.md) | Ordinary pipelines lost updates |
| [Messages commit with their transaction](decisions/messages-commit-with-their-transaction.md) | Confirmed messages vanished |
| [Programs that lose a race take turns](decisions/turns-for-programs.md) | Job queues stopped with no fault |
| [Relief spares its heirs](decisions/relief.md), and [its runs at full size](measurements/full-on-six-cores.md) | A growth with CPU to spare failed 2.6 million requests |
| [A lease on grants](decisions/leased-grants.md), and [veiled routes](decisions/veiled-routes.md) | A withdrawn grant still worked, and routes showed other teams' keys |
| [Every visit to a replica is cold](decisions/cold-replicas.md) | The loops took a third of a node, and mostly waited for memory |
| [Led rows stay](decisions/led-rows-stay.md) | Reads missed the cache although their data fitted |
| [What a snapshot waits for](decisions/what-a-snapshot-waits-for.md) | The moves took 3.8 times their limit |
| [Longer beats](decisions/longer-beats.md), and [the run at full size on 4 cores](measurements/full-after-the-work-on-speed.md) | A quarter of a node's CPU went by frames and rounds, whatever the load |
| [Fewer compactions](decisions/fewer-compactions.md), and [Pebble stays the default](decisions/the-default-layout.md) | Storage's writes took 29% of a node's CPU, in bursts of a core |

## The key decisions of 0.5.0
Release 0.4.0 was right under faults, and failed its main job on machines of 4 cores for lack of CPU.

| Decision | The problem |
|---|---|
| [After a write's deadline, any read tells for good](decisions/reads-after-a-deadline.md) | A program that followed the manual after `UNKNOWN` counted twice, 18 times of 18 |
| [One rule for a range's age](decisions/one-rule-for-age.md) | A dozen rules overruled each other, and a key could still be early |
| [Reads leave the loop](decisions/reads-leave-the-loop.md) | Confirming reads took a request from 35 µs to 60 |
| [A check of cost](decisions/check-of-cost.md), in [a shorter gate](decisions/gate-of-14-minutes.md) | No test noticed that |
| [Compactions are paced by their keys](decisions/compactions-by-keys.md) | They took a busy node's cores in bursts |
| [The load generator](decisions/the-load-generator.md) | Its own collections were the worst seconds of a run |
| [Shelves](decisions/shelves.md) | A replica's write cost 24.5 µs in Pebble, and a moved GB 13 s. The store that is to replace it is [in the node](decisions/shelves-in-a-node.md), behind a switch |
| [A beat where peers are slow to answer](decisions/the-beat.md) | A node sent five times the floor's packets. But where CPU is plentiful, every way to send fewer costs write p99 |
| [A cluster that is short of CPU sits still](decisions/sitting-still.md) | It was hurt most by its own reactions, and stopped the moves that would have relieved it |
| [Feedback for small moves](decisions/haste.md) | A constant set the time until even |
| [Collections](decisions/collections.md) | Every job queue for Redis needs them. The tree and the commands are built, and no port offers them yet |
| [A refused connection ends support](decisions/a-refusal-ends-support.md) | A killed node's ranges were silent for 1.3 s, for a promise on which no read rests any more |

## The key decisions of 0.3.0
Release 0.2.0 tipped over on machines of 4 cores, and had three kinds of wrong answer that we had called impossible to mend. [quarter](measurements/quarter.md) follows the first through every run, and is the best entry to read first.

| Decision | The problem |
|---|---|
| [One sync for a batch](decisions/one-sync.md) | A batch took two syncs, and the log's disk was 47% of the median write during moves |
| [A steady path around the Raft library](decisions/steady-path.md) | A write to a cold range made 164 allocations, most of them the library's |
| [Several whole loops](decisions/several-loops.md) | 82% of slow writes came while a node's one loop was behind and a quarter of the machine idle |
| [One ledger on each node](decisions/ledger.md), and [credit from followers](decisions/followers-grant-credit.md) | About 25 things held back or refused work, and none limited a follower's |
| [Weights in place of verdicts](decisions/weights.md), and [one state for each link](decisions/link-states.md) | A slow node shed all its leaders, which made the next one slow: 75 verdicts in a run with no fault |
| [Cheaper reads that miss the cache](decisions/cheap-misses.md) | They took 27% of all CPU, and tipped new leaders over |
| [Cheaper snapshots](decisions/cheap-snapshots.md), and [base files](decisions/base-files.md), which won their trial but are not shipped | A moved GB cost about 20 CPU seconds, where sending files costs 1 |
| [Every start is in doubt](decisions/every-start-is-in-doubt.md) | A disk from a snapshot could vote, and lose a confirmed write |
| [The asker's clock vouches for the lease](decisions/vouched-reads.md) | A leader that was frozen with its clock gave stale reads |
| [Keys age by a majority of clocks](decisions/receipts.md) | A lock with 8 s to live outlasted an outage of 12 s |
| [A voter that has only a log](decisions/log-only-voter.md) | A range whose majority needed a snapshot was down for the whole copy |
| [Transactions](decisions/transactions.md), and so [backups of one instant](decisions/backup-of-one-instant.md) | An application could not take stock and record the order together |

## Earlier decisions, by subject
| Subject | Entries |
|---|---|
| Consensus | [raft-library](decisions/raft-library.md), [reads](decisions/reads.md), [conditional-writes](decisions/conditional-writes.md), [expiry](decisions/expiry.md), [health](decisions/health.md), [slow-nodes](decisions/slow-nodes.md), [lapses](decisions/lapses.md), [shunning-on-suspicion](decisions/shunning-on-suspicion.md), [restarts](decisions/restarts.md), [upgrades](decisions/upgrades.md), [old-disks](decisions/old-disks.md), [waiting-replicas](decisions/waiting-replicas.md), [recover](decisions/recover.md) |
| The disk | [raft-log](decisions/raft-log.md), [log-sync](decisions/log-sync.md), [damage](decisions/damage.md), [log-damage](decisions/log-damage.md), [spaces](decisions/spaces.md), [values](decisions/values.md), [records](decisions/records.md), [disk-use](decisions/disk-use.md), [full-disk](decisions/full-disk.md), [failed-io](decisions/failed-io.md), [deep](decisions/deep.md), [backup](decisions/backup.md) |
| Moves | [planner](decisions/planner.md), [even-requests](decisions/even-requests.md), [relief-first](decisions/relief-first.md), [load-splits](decisions/load-splits.md), [placement](decisions/placement.md), [control-plane](decisions/control-plane.md), [relays](decisions/relays.md), [incidents](decisions/incidents.md), [moving-data](decisions/moving-data.md), [learned-pace](decisions/learned-pace.md), [snapshot-senders](decisions/snapshot-senders.md), [cost-of-moves](measurements/cost-of-moves.md), [dead-streams](decisions/dead-streams.md), [repair](decisions/repair.md) |
| Clients and the network | [client](decisions/client.md), [sending](decisions/sending.md), [many-connections](decisions/many-connections.md), [paused-links](decisions/paused-links.md), [redis-door](decisions/redis-door.md), [redis-clients](decisions/redis-clients.md), [pipelining](decisions/pipelining.md), [metronome](decisions/metronome.md), [client-sending](decisions/client-sending.md), [overload](decisions/overload.md), [admission](decisions/admission.md), [many-clients](decisions/many-clients.md), [security](decisions/security.md), [node-bounds](decisions/node-bounds.md) |
| The hunt for the tail, in order | [baseline](measurements/baseline.md), [cpu](measurements/cpu.md), [disk-tail](decisions/disk-tail.md), [wake-ups](measurements/wake-ups.md), [cores](decisions/cores.md), [rounds](decisions/rounds.md), [after-rounds](measurements/after-rounds.md), [thin-path](decisions/thin-path.md), [read-and-apply-cost](decisions/read-and-apply-cost.md), [group-commit](decisions/group-commit.md), [cpu-budget](measurements/cpu-budget.md), [tail-trials](measurements/tail-trials.md), [redis-and-idle](measurements/redis-and-idle.md); also [heap](decisions/heap.md), [first-touches](decisions/first-touches.md), [huge-pages](decisions/huge-pages.md) |
| Runs | [measuring](decisions/measuring.md), [cost-of-the-fixes](measurements/cost-of-the-fixes.md), [flood](measurements/flood.md), [rehearsal](measurements/rehearsal.md), [real-machines](measurements/real-machines.md), [etcd](measurements/etcd.md); [beyond](measurements/beyond.md), on 18 TB and 1,000 nodes |
| Testing | [chaos](decisions/chaos.md), [simulating-the-control-plane](decisions/simulating-the-control-plane.md), [long-histories](decisions/long-histories.md), [independent-check](measurements/independent-check.md), [independent-check-of-promises](measurements/independent-check-of-promises.md), [test-changes](measurements/test-changes.md), [flaky-tests](bugs/flaky-tests.md) |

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

Salvage and archives have since left `disk/engine` for `disk/salvage`, where `engine.Salvage` is `Run`. The scrub is in `disk/engine/scrub`.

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
| | in doubt (of a write, a chain or a key queue); the read that ends a doubt | undecided; the deciding read. Doubt is now only of a disk. Tests and scripts were renamed to match: `TestAWriteInDoubt…` is `TestAnUndecidedWrite…`, `pipeline_in_doubt` is `pipeline_undecided`, and `moved_ends_doubt` is `moved_decides_a_write` |
| | witness (of a slow or dead node) | observer. A witness is now only of an old disk |
| | `frozen_node_outlives_its_witnesses`; `frozen_node_leads_without_witnesses`; `lagging_leader_awaits_a_witness` | `frozen_node_sleeps_through_restarts`; `frozen_node_leads_after_restarts`; `lagging_leader_takes_a_retry` |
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
| | in doubt (of a restore) | uncertain |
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
| | window (of pending moves or transfers) | docket |
| Nodes and clients | door | frontend |
| | life (of a node) | incarnation |
| | worker (the part of a node with a store) | `storeHost` |
| | prove (a disk); testimony | verify; sighting report |
| | lane (of the router) | key queue. A lane is now only a kind of connection |
| | patience | timeout; in the router, `refusalTimeout` |
| | setback | `lastErr` |
| | courier | `ReplyBatcher` |
| | gate (of admission); share (of credit); generation (of calls); census (of connections) | turnstile; portion; cohort; headcount |
| Testing | tether; post | fault injection; fault proxy |
| | order (of an operator); cure (of a fault); founder | admin op; heal; initial voter |
| | sweep; world; doubt (in lincheck) | breadth-first search; key state; indeterminate write |

Some words name mechanisms that have been removed. The pacer, spacer and metronome were forms of write coalescing, which
`transport.Rotation` and the loop's rounds now do. The window (a concurrency limit), the brake (a retry budget), and the lobby and
its usher (an admission queue) gave way to the credits of [admission](decisions/admission.md). The witnesses of clocks went with the ages of writes, which [stamps](decisions/stamps.md) replaced.
