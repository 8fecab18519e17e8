# Index of the journal

Written by `go run ./tools/journal`.

## Decisions
- [A lost zone is waited for, and a growth goes on beside it](decisions/a-lost-zone.md)
- [A planner for a million ranges, and moves that follow the CPU](decisions/a-planner-for-a-million.md)
- [A planner that is short of CPU, and a million real ranges](decisions/a-planner-that-is-short-of-cpu.md)
- [A refused connection ends support](decisions/a-refusal-ends-support.md)
- [A watch outlives its leader, by the log](decisions/a-watch-outlives-its-leader.md)
- [Admission control: credits](decisions/admission.md)
- [A backup is one instant](decisions/backup-of-one-instant.md)
- [Backup and restore](decisions/backup.md)
- [Base files, and other ways to write a moved byte once](decisions/base-files.md)
- [Telling a follower that is behind from one that is stuck](decisions/behind-or-stuck.md)
- [Guarded buckets, and a way in from Redis](decisions/buckets-and-imports.md)
- [A rolling restart waits for the node that catches up](decisions/catching-up.md)
- [Faults on real processes](decisions/chaos.md)
- [Reads that miss the row cache](decisions/cheap-misses.md)
- [What a moved byte costs](decisions/cheap-snapshots.md)
- [A check of cost, by counts](decisions/check-of-cost.md)
- [How the simulator checks a write that is logged after its deadline](decisions/checking-late-writes.md)
- [One rule for when a client sends](decisions/client-sending.md)
- [The client and the transport](decisions/client.md)
- [Every visit to a replica is cold](decisions/cold-replicas.md)
- [Redis collections as counted trees of ordinary keys](decisions/collections.md)
- [Flushes and compactions are paced by their keys too](decisions/compactions-by-keys.md)
- [Conditional writes are decided by the leader](decisions/conditional-writes.md)
- [The control plane](decisions/control-plane.md)
- [One loop, several cores](decisions/cores.md)
- [Damage to the data](decisions/damage.md)
- [Noticing a dead snapshot stream](decisions/dead-streams.md)
- [A node that is short of CPU bears more dead values](decisions/dead-values-while-busy.md)
- [Data far larger than memory](decisions/deep.md)
- [Deleting a file stalls the log](decisions/disk-tail.md)
- [Getting dead data off the disk](decisions/disk-use.md)
- [`recover` takes a leftover without a span's keys for no copy](decisions/empty-leftovers.md)
- [Even includes requests](decisions/even-requests.md)
- [Every start is in doubt, unless a token shows that only the process restarted](decisions/every-start-is-in-doubt.md)
- [A write applies exactly once](decisions/exactly-once.md)
- [Keys expire by their range's own clock](decisions/expiry.md)
- [When a read or a write fails](decisions/failed-io.md)
- [Fewer compactions, at an even pace](decisions/fewer-compactions.md)
- [The rough first half minute of load](decisions/first-touches.md)
- [Five replicas](decisions/five-replicas.md)
- [Followers grant credit](decisions/followers-grant-credit.md)
- [The formats of 0.3.0, agreed once](decisions/formats-of-0.3.md)
- [A former peer is dialed only when there is something to send](decisions/former-peers-are-not-redialed.md)
- [A full disk](decisions/full-disk.md)
- [Back to a gate of 14 minutes](decisions/gate-of-14-minutes.md)
- [A gate of 15 minutes](decisions/gate.md)
- [Where the tail of a write comes from, and a gap between syncs](decisions/group-commit.md)
- [One check guards the pages and heads of collections](decisions/guarding-collections.md)
- [Feedback for small moves](decisions/haste.md)
- [Health is what peers see](decisions/health.md)
- [How much garbage a node keeps](decisions/heap.md)
- [Huge pages for Go's heap](decisions/huge-pages.md)
- [What an operator sees in an incident, and when a node is forgotten](decisions/incidents.md)
- [Kept bugs are named points in the code](decisions/kept-bugs-as-points.md)
- ["Even" rides out a node's lapse](decisions/lapses.md)
- [A node tells a client all that it leads](decisions/leads.md)
- [Pacing snapshots by a learned baseline](decisions/learned-pace.md)
- [A node holds a lease on its grants](decisions/leased-grants.md)
- [The rows that a node leads stay in memory](decisions/led-rows-stay.md)
- [Reads get a share of the CPU, and only the ledger refuses](decisions/ledger-second-pass.md)
- [One ledger on each node](decisions/ledger.md)
- [One state for each link](decisions/link-states.md)
- [Copysets are listed, and a range that is on none is mended](decisions/listed-copysets.md)
- [Liveness and leases without per-range traffic](decisions/liveness.md)
- [Splitting for load only where that divides it](decisions/load-splits.md)
- [Damage to the Raft log, and moving a large one](decisions/log-damage.md)
- [A voter that has only a log](decisions/log-only-voter.md)
- [How the Raft log reaches the disk](decisions/log-sync.md)
- [Deciding long histories](decisions/long-histories.md)
- [Longer beats and longer turns](decisions/longer-beats.md)
- [The loops have a core first](decisions/loops-go-first.md)
- [The main job, and how it is measured](decisions/main-job.md)
- [Thousands of clients on starved nodes](decisions/many-clients.md)
- [A client with many busy connections](decisions/many-connections.md)
- [Figures that can be trusted](decisions/measuring.md)
- [Small ranges merge](decisions/merges.md)
- [Messages commit with their transaction](decisions/messages-commit-with-their-transaction.md)
- [Sending in rounds when CPU is short](decisions/metronome.md)
- [Moving data: tables, batches, or files](decisions/moving-data.md)
- [Names, containers and typed input](decisions/names-and-containers.md)
- [Taking reads of the log off the loop](decisions/no-reads-on-the-loop.md)
- [Bounds for the whole node](decisions/node-bounds.md)
- [Old disks](decisions/old-disks.md)
- [A node has one budget for trouble, and its calls share lasting connections](decisions/one-budget-for-trouble.md)
- [The Redis port gives all libraries one final error](decisions/one-final-error.md)
- [One order for a connection](decisions/one-order-for-a-connection.md)
- [Run beside one release, and refuse every other build](decisions/one-release-back.md)
- [A new leader ages its range by the greatest of three bounds](decisions/one-rule-for-age.md)
- [One sync for a batch](decisions/one-sync.md)
- [Pipelined RANGEs run together, and are compared afterwards](decisions/overlapping-ranges.md)
- [Overload](decisions/overload.md)
- [The pace of moves](decisions/pacing.md)
- [Links that pause](decisions/paused-links.md)
- [Pipelining one key](decisions/pipelining.md)
- [Placement: any three nodes, or few peers](decisions/placement.md)
- [The planner](decisions/planner.md)
- [A store that comes up empty in another's place is provisional](decisions/provisional-stores.md)
- [Using etcd's Raft for 70,000 groups](decisions/raft-library.md)
- [The Raft log](decisions/raft-log.md)
- [A new range's ID is a hash](decisions/range-ids.md)
- [What reads and applied writes cost in storage](decisions/read-and-apply-cost.md)
- [After a write's deadline, any read tells for good](decisions/reads-after-a-deadline.md)
- [Reads leave the loop, and assume nothing of clocks](decisions/reads-leave-the-loop.md)
- [Reads: lease or quorum](decisions/reads.md)
- [Keys age by one boot clock, or by a majority of wall clocks](decisions/receipts.md)
- [Records, and other costs of the memtable](decisions/records.md)
- [Recovering from a lost majority](decisions/recover.md)
- [Today's Redis clients, and a cursor for SCAN](decisions/redis-clients.md)
- [The Redis door: its cost, large requests, and bulk loads](decisions/redis-door.md)
- [The Redis port's hop, and the keys that its own node leads](decisions/redis-hop.md)
- [Relays, and what else a thousand nodes need](decisions/relays.md)
- [Which range moves first](decisions/relief-first.md)
- [Relief spares its heirs](decisions/relief.md)
- [Repair that finishes, and moves that give way](decisions/repair.md)
- [Restarts that are not felt](decisions/restarts.md)
- [Restoring a prefix into a cluster that serves](decisions/restoring-a-prefix.md)
- [A page in reverse names the greatest key that its span could hold](decisions/reverse-scans.md)
- [Fewer packets between busy clients and nodes](decisions/riding.md)
- [Rights by prefix](decisions/rights-by-prefix.md)
- [A node that works in rounds](decisions/rounds.md)
- [Salvage and the scrub, apart from the engine](decisions/salvage-apart.md)
- [MULTI and Lua, on one kind of transaction](decisions/scripts.md)
- [Security](decisions/security.md)
- [Sending: at once, or spaced by the round trip](decisions/sending.md)
- [A cluster serves only when it is whole](decisions/serving-only-when-whole.md)
- [A split copies no sessions](decisions/sessions-and-splits.md)
- [Several whole loops](decisions/several-loops.md)
- [Shelves in a node](decisions/shelves-in-a-node.md)
- [Shelves: users' data without compaction](decisions/shelves.md)
- [Short rounds, with a budget](decisions/short-rounds.md)
- [Shunning on suspicion](decisions/shunning-on-suspicion.md)
- [Simulating the control plane, and a script for every kept bug](decisions/simulating-the-control-plane.md)
- [The simulator](decisions/simulator.md)
- [A cluster that is short of CPU sits still, and grows](decisions/sitting-still.md)
- [A slow node stops mattering](decisions/slow-nodes.md)
- [What a small move costs](decisions/small-moves.md)
- [Who sends a move's snapshot](decisions/snapshot-senders.md)
- [Spaces, and writing behind](decisions/spaces.md)
- [Spare processors while the loops go first](decisions/spare-processors.md)
- [Splitting the replica by its state](decisions/splitting-the-replica.md)
- [A write carries a time on its range's clock](decisions/stamps.md)
- [The cost of being awake](decisions/staying-awake.md)
- [A steady path around the Raft library](decisions/steady-path.md)
- [No loop waits for another's step to tend the store](decisions/tending-without-waiting.md)
- [A beat where peers are slow to answer](decisions/the-beat.md)
- [Pebble stays the default layout](decisions/the-default-layout.md)
- [The load generator makes no garbage, and says when it is the limit](decisions/the-load-generator.md)
- [What a write costs the event loop](decisions/thin-path.md)
- [Naming a hot key](decisions/top.md)
- [One conditional transaction, coordinated by its first key's leader](decisions/transactions.md)
- [The status shows what was counted, and what has arrived](decisions/true-figures.md)
- [Programs that lose a race take turns](decisions/turns-for-programs.md)
- [Shares follow room](decisions/unequal-disks.md)
- [A new follower's snapshot passes by the caches](decisions/unread-snapshots.md)
- [Rolling upgrades](decisions/upgrades.md)
- [Values: beside their keys, or separated](decisions/values.md)
- [A limited client's routes are cut to its grant](decisions/veiled-routes.md)
- [The asker's clock vouches for the lease](decisions/vouched-reads.md)
- [A replica that has lost its data waits](decisions/waiting-replicas.md)
- [Weights in place of verdicts](decisions/weights.md)
- [What a new or quiet client costs](decisions/what-a-quiet-client-costs.md)
- [What a snapshot of 2.6 MB waits for](decisions/what-a-snapshot-waits-for.md)
- [What a request costs after the steady path](decisions/write-path-cpu.md)
- [Crowded ranges count against health, and zones' names are checked](decisions/zones-in-the-status.md)

## Measurements
- [A quarter of `full`, with its data](measurements/a-quarter-of-full.md)
- [A stall of the machine's disk fails the gate](measurements/a-stalled-disk-fails-the-gate.md)
- [The other runs, once nodes work in rounds](measurements/after-rounds.md)
- [What atomicity costs](measurements/atomicity.md)
- [The baseline](measurements/baseline.md)
- [Beats on real machines](measurements/beats-on-real-machines.md)
- [18 TB on 80 nodes, and 1,000 nodes](measurements/beyond.md)
- [Tests of storage, the cluster and the benchmarks that could fail by chance](measurements/chance-failures-in-storage-and-cluster-tests.md)
- [Tests of the client, router, transport and Redis port that failed by chance](measurements/chance-failures-of-clients-and-ports.md)
- [The record of `chaos` before 0.3.0](measurements/chaos-before-0.3.0.md)
- [An independent check of the reads of 0.5.0](measurements/check-of-0.5-reads.md)
- [An independent check of the right answers of 0.5.0](measurements/check-of-right-answers.md)
- [The size of the code, before and after clearing the ground](measurements/clearing-the-ground.md)
- [What all fixes of 0.4.0 cost a growth](measurements/cost-of-all-fixes-of-0.4.0.md)
- [What moves add to write latency](measurements/cost-of-moves.md)
- [What the fixes for 0.3.0 cost](measurements/cost-of-right-answers.md)
- [What the first fixes of 0.4.0 cost a growth](measurements/cost-of-the-first-fixes-of-0.4.0.md)
- [What the fixes cost](measurements/cost-of-the-fixes.md)
- [Winning back the CPU](measurements/cpu-budget.md)
- [Where the CPU went](measurements/cpu.md)
- [Which end-to-end tests fail by chance](measurements/end-to-end-tests-by-chance.md)
- [Comparing with etcd](measurements/etcd.md)
- [Every scenario of the check from outside, on 0.3.0](measurements/final-check-of-0.3.0.md)
- [The first runs of `crowd` and `zones`](measurements/first-crowd-and-zones.md)
- [Flood: ranges of 256 MB on capped disks and links](measurements/flood.md)
- [The reference case on 4 cores, after the work on speed](measurements/full-after-the-work-on-speed.md)
- [The reference case on 80 cloud VMs of 4 cores](measurements/full-on-four-cores.md)
- [The reference case on 80 cloud VMs of 6 cores](measurements/full-on-six-cores.md)
- [`full` at full size](measurements/full-size.md)
- [Growth on one disk, beside release 0.2.0](measurements/grow-beside-0.2.0.md)
- [The promises of 0.3.0, checked from outside](measurements/independent-check-of-0.3.0.md)
- [An independent check of collections, prefixes, grants and margins](measurements/independent-check-of-collections.md)
- [An independent check of old disks, frozen clocks and expiry](measurements/independent-check-of-disks-and-clocks.md)
- [An independent check of everyday use](measurements/independent-check-of-everyday-use.md)
- [An independent check of founding, restores, the Redis port, recovery and upgrades](measurements/independent-check-of-founding-restores-and-upgrades.md)
- [An independent check of revocation, copies from Redis, names and typed input](measurements/independent-check-of-operators-tools.md)
- [Each promise, before and after the fixes](measurements/independent-check-of-promises.md)
- [Transactions and the new write path, checked from outside](measurements/independent-check-of-transactions.md)
- [An independent check](measurements/independent-check.md)
- [The long runs of 0.3.0](measurements/long-runs-of-0.3.0.md)
- [Several loops, one sync and the steady path, beside release 0.2.0](measurements/loops-beside-0.2.0.md)
- [Loops on real machines](measurements/loops-on-real-machines.md)
- [Release 0.3.0 on one machine](measurements/one-machine-0.3.0.md)
- [The work on speed, on one machine](measurements/one-machine-after-the-work-on-speed.md)
- [The figures of 0.1.0 and 0.2.0](measurements/performance-before-0.3.0.md)
- [The figures of 0.3.0](measurements/performance-of-0.3.0.md)
- [An independent attack on the proofs of limits](measurements/proofs-of-limits.md)
- [`quarter` with 45 GB, before and after the work on speed](measurements/quarter-in-both-layouts.md)
- [`quarter` with cheap reads](measurements/quarter-with-cheap-reads.md)
- [`quarter` with fewer rules](measurements/quarter-with-fewer-rules.md)
- [`quarter` with loops that go first](measurements/quarter-with-precedence.md)
- [The main job on 20 cloud VMs of 4 cores](measurements/quarter.md)
- [Faults on real machines](measurements/real-machines.md)
- [A second look at the Redis port's cost, and at an idle node's](measurements/redis-and-idle.md)
- [`full` at five sixteenths of its size](measurements/rehearsal.md)
- [Other requests than the main job's, beside durable Valkey](measurements/shapes.md)
- [A soak for two old sightings](measurements/soak-of-0.3.0.md)
- [Many small changes against the tail, tried all at once](measurements/tail-trials.md)
- [Changes to fault tests since 0.2.0, checked](measurements/test-changes-0.3.md)
- [Verdicts on changed tests, and old limits put back](measurements/test-changes-and-old-limits.md)
- [An independent check of the tests that changed for a steady gate](measurements/test-changes-for-a-steady-gate.md)
- [An independent review of the tests that changed after `a6d7991e`](measurements/test-changes-of-0.3.md)
- [An independent review of the tests that changed for 0.5.0](measurements/test-changes-of-0.5.md)
- [Are the tests as strict after the first fixes to 0.3.0?](measurements/test-changes-of-the-first-fixes.md)
- [An independent check of the tests that changed with the mechanisms of 0.3.0](measurements/test-changes-with-loops-and-ledger.md)
- [An independent review of the tests that changed with the beat, refusals and shelves](measurements/test-changes-with-the-beat.md)
- [Changes to fault tests, checked](measurements/test-changes.md)
- [Why writes are slow during the moves of `grow`](measurements/the-disk-of-grow.md)
- [Valkey beside Drover, as durably as it can run](measurements/valkey.md)
- [Where the slowest writes were](measurements/wake-ups.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)

## Open bugs
- [`bench crowd` fails requests when its thousand clients restart](bugs/a-crowd-outruns-its-cores.md)
- [A busy node whose host takes a third of its cores fails requests until it is relieved](bugs/a-host-takes-cores-and-requests-fail.md)
- [A queue that a split has parted stays 26 times slower](bugs/a-parted-queue-stays-slow.md)
- [A library that times out in a failover applies a write twice, or loses its `WATCH`](bugs/a-resend-after-a-timeout.md)
- [A tray that is cut short is salvaged again and again](bugs/a-short-tray-is-salvaged-for-ever.md)
- [A growth from 600 to 1,000 nodes collapses](bugs/a-thousand-nodes-collapse.md)
- [A bad block costs the replica next to it, at some long bounds](bugs/bad-block-costs-a-neighbour-at-a-long-bound.md)
- [Damage that a read meets restarts the whole node](bugs/damage-restarts-nodes-together.md)
- [A flood can fail a client that has logged in](bugs/flood-fails-a-logged-in-client.md)
- [On a full disk, nothing can be taken out of a collection](bugs/full-disk-takes-no-pop.md)
- [A node that is full while the others are not can stay full](bugs/full-follower-stays-full.md)
- [At full size, nodes of 4 cores are overloaded before the growth begins](bugs/full-overloads-its-old-nodes.md)
- [Its own garbage gets a small collection cut among its pages](bugs/garbage-cuts-a-small-collection.md)
- [Garbage outruns its collector, which also never rests](bugs/garbage-outruns-its-collector.md)
- [A full disk gets no room from its log until a recovery has ended](bugs/history-keeps-a-full-disks-log.md)
- [Deleting large values that lie among small keys frees nothing](bugs/large-deletes-among-small-keys-free-nothing.md)
- [Large reads hold up the other clients of a Redis port](bugs/large-reads-hold-up-a-redis-port.md)
- [An MSET or DEL with 16 MiB of keys can fail, where 0.2.0 took it](bugs/largest-commands-run-out-of-time.md)
- [An election that needs a very late voter takes over 5 s](bugs/late-voter-needs-over-five-seconds.md)
- [A write that is past its deadline can overwrite a later one, as a frozen leader wakes](bugs/late-write-follows-a-later-one.md)
- [A leader whose connections keep being reset can stay for over 5 s](bugs/leader-stays-behind-breaking-connections.md)
- [On cores that are shared, writers of large values still hold up a light client](bugs/light-client-waits-among-large-writers.md)
- [A nearly full node fills its disk with log, and stays full](bugs/log-retention-fills-a-nearly-full-disk.md)
- [A range's only replica waits for ever if it is damaged between a merge and its end](bugs/lone-frozen-replica-waits-for-ever.md)
- [Transactions that write, and return megabytes, end as `UNKNOWN` in a crowd](bugs/long-replies-end-transactions-unknown.md)
- [A range whose majority needs a snapshot is down for the whole copy](bugs/majority-waits-for-a-snapshot.md)
- [A nearly full voter refuses the only copy, which takes it for a learner](bugs/only-copy-takes-a-voter-for-a-learner.md)
- [An overload can end a few Redis writes as `UNKNOWN`](bugs/overload-ends-redis-writes-unknown.md)
- [phpredis returns `false` for a failed command that answers with an array](bugs/phpredis-returns-false-for-a-failed-array.md)
- [The simulator has found silences that were never traced](bugs/rare-silences.md)
- [`recover` leaves out the surviving log of a range that was never sealed](bugs/recover-omits-an-unsealed-part.md)
- [A restore with `--add` can still bring back a deleted key](bugs/restore-with-add-revives-keys.md)
- [A restore with `--add` shows parts of transactions](bugs/restore-with-add-shows-parts.md)
- [A damaged node without room for its salvage does not start](bugs/salvage-waits-for-room.md)
- [Nodes that are starved of CPU fail requests, although every range has a majority](bugs/starved-nodes-fail-requests.md)
- [A sudden load on a weak leader makes its requests wait for seconds](bugs/sudden-load-on-a-weak-leader.md)
- [`bench surge` stops at its first step](bugs/surge-meets-its-preloads-compactions.md)
- [Four stalls and refusals were seen, and never explained](bugs/unexplained-stalls.md)
- [A running client keeps its veiled routes once it is given true ones](bugs/veiled-routes-outlast-their-role.md)
- [Celery's and RQ's workers exit when their node cannot serve](bugs/workers-exit-at-tryagain.md)

## Closed bugs
- [One burst leaves publishing 40 times slower](bugs/a-burst-slows-publishing-for-good.md)
- [A count of subscribers waited 2 s behind an answer that was exactly full](bugs/a-census-waits-after-a-full-answer.md)
- [A blocked pop ran for a client whose close was stuck behind its commands](bugs/a-close-behind-a-full-socket.md)
- [A node that gets its leaders back fails reads for minutes](bugs/a-cold-node-fails-reads.md)
- [`--convert` filled a nearly full disk](bugs/a-conversion-fills-the-disk.md)
- [While one client's watch kept failing, nobody could write another key](bugs/a-failing-watch-bars-writes.md)
- [A hot range stays on a node that is too weak for it](bugs/a-hot-range-stays-on-a-weak-node.md)
- [A key that a frozen leader logs as it wakes can expire early, if all machines then lose power](bugs/a-key-logged-on-waking-can-expire-early.md)
- [A limit of Drover's own failed one command of a transaction, and the rest committed](bugs/a-limit-tears-a-transaction.md)
- [A long read of a collection that lay in two ranges never succeeded](bugs/a-long-read-across-ranges-never-ends.md)
- [One MULTI of EXPIREs takes all nodes to twice their memory, and again at each start](bugs/a-multi-of-expires-keeps-a-cluster-down.md)
- [A new connection's pipeline of writes and reads of long values runs out of time](bugs/a-new-pipeline-of-long-reads-runs-out-of-time.md)
- [A read missed a transaction that had been answered, after a transfer failed](bugs/a-read-passes-the-lock-that-it-met.md)
- [A script was refused for as long as others kept its key busy](bugs/a-script-starves-on-a-busy-key.md)
- [The scrub of a tray did not end when its node stopped](bugs/a-scrub-of-a-tray-outlasts-its-node.md)
- [A transaction whose commit took over 3 s could lose some of its writes](bugs/a-slow-commit-tears-a-transaction.md)
- [A stall of 25 ms failed the test of held offers](bugs/a-stall-failed-the-test-of-held-offers.md)
- [A suspended node's subscribers skip messages](bugs/a-suspended-node-skips-messages.md)
- [A test of full shelves starves in the gate](bugs/a-test-of-full-shelves-starves-in-the-gate.md)
- [A transaction's inner steps counted as writes](bugs/a-transactions-steps-count-as-writes.md)
- [A script that writes to a range without a majority stops all commands on its first key](bugs/a-write-to-a-lost-range-holds-a-queue.md)
- [A client that left amid a `MULTI` kept its share of the node's memory for good](bugs/abandoned-multi-keeps-its-memory.md)
- [A client that used each session once could take a node past its memory](bugs/abandoned-sessions-exhaust-memory.md)
- [With one node down, one wrong date of three won the median](bugs/absent-peer-shares-lost-time.md)
- [An absurd age is read as a stamp](bugs/absurd-age-is-read-as-a-stamp.md)
- [A slow leader made way each second, just before it would have turned to its full follower](bugs/accused-leader-spares-a-needed-follower.md)
- [A key that a read had found expired came back](bugs/an-expired-key-comes-back.md)
- [Answers waited for the beat of a loop that had ended](bugs/answers-wait-for-a-beat-that-has-ended.md)
- [A `SET` ended as `UNKNOWN` although a later command of its key had been answered](bugs/applied-write-ends-unknown.md)
- [A backup or a restore could go by the command's clock alone](bugs/backup-goes-by-one-clock.md)
- [A backup fails for good when its credentials are away for a moment](bugs/backup-goes-on-unsigned.md)
- [The command could neither take nor check a backup with nodes of 0.2.0](bugs/backup-waits-for-dates-of-old-nodes.md)
- [A backup does not give up on storage that hangs](bugs/backup-waits-for-hung-storage.md)
- [One bad block of records costs every replica that has records in it](bugs/bad-block-of-records.md)
- [A bad block still stops its neighbour in an old table, or at a long bound](bugs/bad-block-without-bounds.md)
- [A bad sector among the records of the Raft log costs the store at a start](bugs/bad-log-record-costs-the-store.md)
- [Bad sectors in the Raft log keep a node restarting for ever](bugs/bad-log-sector-restarts-for-ever.md)
- [A bad line in `passwords` kept a node from starting again](bugs/bad-password-line-stops-a-start.md)
- [One bad sector in a small file makes a node exit at every start](bugs/bad-sector-in-a-small-file.md)
- [A blocked command answered nil, although its element had been confirmed long before](bugs/blocked-command-guesses-nil.md)
- [Thousands of blocking pops collapsed a queue](bugs/blocked-pops-collapse-a-queue.md)
- [A node whose port was blocked passed `/readyz`](bugs/blocked-port-is-ready.md)
- [A fork went unnoticed if the boots that show it were told, or saved, too late](bugs/boots-are-told-too-late.md)
- [With one node down, a brief stall of a follower's disk deposed every leader](bugs/brief-stall-deposes-a-needed-leader.md)
- [Brief stalls restarted a voter's snapshot again and again](bugs/brief-stalls-restart-a-snapshot.md)
- [One broken link to the planner had a sound node declared dead](bugs/broken-link-kills-a-sound-node.md)
- [A web page could write through the plain Redis port, with a TLS hello](bugs/browser-writes-by-a-tls-hello.md)
- [A bulk load stopped all of a node's writes](bugs/bulk-load-stops-a-node.md)
- [A busy Redis client starved the others](bugs/busy-pipelines-starve-others.md)
- [One busy range made thousands of quiet ones need snapshots](bugs/busy-range-costs-quiet-ones-their-log.md)
- [A range whose log turned over during a copy was never repaired or drained](bugs/busy-range-is-never-copied.md)
- [On shelves, an interrupted `verify` ended twelve nodes at once](bugs/cancelled-verify-ends-nodes.md)
- [A healthy node exited because the kernel had cancelled a write of its log](bugs/cancelled-write-ends-a-node.md)
- [A leader was deposed again and again while the voter that it needed caught up](bugs/catching-up-deposes-the-leader.md)
- [`/readyz` did not name the full disk of a node that was catching up](bugs/catching-up-hides-a-full-disk.md)
- [After pcall caught an error, a script's functions had their own copies of its variables](bugs/caught-error-detaches-closures.md)
- [A certificate cannot be revoked](bugs/certificates-cannot-be-revoked.md)
- [`drover certs` replaced a node's certificate with a client's, and the reverse](bugs/certs-replace-a-namesake.md)
- [While the planner kept changing, a node's return did not end its countdown](bugs/changing-planners-miss-a-return.md)
- [A dead node is replaced late if the planner changes every second](bugs/changing-planners-repair-late.md)
- [The simulator demanded a timely expiry where none is promised](bugs/check-forgets-a-late-expiry.md)
- [The simulator took a retry's shared outcome for a second leader](bugs/checker-takes-a-shared-outcome-for-two-leaders.md)
- [Four seeds failed by mistakes of the simulator](bugs/checks-misjudge-four-seeds.md)
- [A cache library's `clear` deleted every key of the cluster](bugs/clear-of-a-cache-empties-the-cluster.md)
- [A Go client ignored a renewed certificate with a lower role](bugs/client-ignores-a-lower-role.md)
- [The Go client kept a connection that was acknowledged but never answered](bugs/client-keeps-a-stuck-connection.md)
- [An idle Go client lost the cluster with the nodes that it knew](bugs/client-knows-only-its-seed.md)
- [A client with one stale address wrote to another cluster](bugs/client-picks-a-stranger.md)
- [A hostile client can close the connections of one with its credential, and slow all others](bugs/clients-are-not-kept-apart.md)
- [A wrong clock still moves deadlines while the other nodes cannot show that it is wrong](bugs/clocks-that-cannot-be-told-apart.md)
- [At a change of leader, redis-rb counted each `INCR` twice](bugs/closed-clients-write-is-carried-on.md)
- [A connection that its node had closed still popped jobs](bugs/closed-connection-pops-jobs.md)
- [`wait` and `ranges --unavailable` ignored ranges that a restore had closed](bugs/closed-ranges-pass-for-available.md)
- [A node closed a connection that watched many keys, and its `EXEC` then overwrote them](bugs/closing-a-watcher-loses-its-watch.md)
- [A command waits for as long as a node is paused](bugs/command-waits-for-a-paused-node.md)
- [Commands exited with 0 although their output could not be written](bugs/commands-succeed-without-their-output.md)
- [A refused write of a manifest is repeated without its condition](bugs/conditional-put-loses-its-condition.md)
- [Confirmed messages vanish, and subscribers stay open](bugs/confirmed-messages-vanish.md)
- [A connection outlived an expired intermediate certificate](bugs/connection-outlives-an-intermediate.md)
- [A client's connection outlived its certificate](bugs/connection-outlives-its-certificate.md)
- [A restored or cloned directory helps to elect a leader that lacks a write](bugs/copied-directory-votes.md)
- [A part that was born from a restored leftover helped to elect a leader that lacked a write](bugs/copied-leftover-votes.md)
- [A crash can still cost both copies of the manifest, or have a missing copy taken for damage](bugs/copies-and-crashes.md)
- [Copied directories can wait for the operator during an upgrade](bugs/copies-wait-during-an-upgrade.md)
- [Copied directories wait for a rotten entry of which there is a sound copy](bugs/copies-wait-for-an-entry-that-they-have.md)
- [A sound copy waits for ever for a voter that has been removed](bugs/copy-asks-only-voters-that-are-gone.md)
- [A copy of collections made Redis evict keys, and could hide that](bugs/copy-evicts-collections-source.md)
- [A copy from Redis made its source evict keys, lacked them, and succeeded](bugs/copy-evicts-its-source.md)
- [A copy from Redis exited with 0, and collections were wrong](bugs/copy-exits-with-0-and-is-wrong.md)
- [A copy from Redis exited with 0 after a failover, from a stale replica, or without some keys](bugs/copy-from-redis-ignores-a-failover.md)
- [A copy from a Redis that restarted lacked keys, and exited with 0](bugs/copy-from-redis-skips-keys.md)
- [A copy of a directory that 0.1.0 last ran votes](bugs/copy-from-the-first-version-votes.md)
- [A copy from when a node was alone serves old values](bugs/copy-of-a-lone-node-serves.md)
- [A copy of a directory that 0.3.0 had last run left no trace](bugs/copy-of-an-old-directory-leaves-no-trace.md)
- [A disk restored from a copy of its blocks votes, if no witness can be reached](bugs/copy-of-blocks-votes.md)
- [A copy that 0.1.0 left votes if it is written over the directory](bugs/copy-over-an-unsealed-directory-votes.md)
- [A copied directory gave a range the ID of another, whose keys were then gone](bugs/copy-reuses-range-ids.md)
- [A copied directory votes with a replica that it gained after the copy](bugs/copy-votes-with-a-later-replica.md)
- [A copied directory waits for the operator if another voter's last entry has rotted](bugs/copy-waits-for-a-rotten-entry.md)
- [A copied directory can wait for a voter that runs 0.1.0](bugs/copy-waits-for-an-old-voter.md)
- [`KEYS` with a costly pattern keeps other clients out](bugs/costly-patterns.md)
- [`PUBLISH` and `PUBSUB` count one node](bugs/counts-are-of-one-node.md)
- [After a salvage on a full disk, deletes free nothing](bugs/cramped-salvage-frees-nothing.md)
- [Two nodes that dialed each other at once could stay apart for good](bugs/crossed-dials-never-connect.md)
- [A `SCRIPT FLUSH` that had removed some scripts got `TRYAGAIN`](bugs/cut-flush-says-nothing-applied.md)
- [With one link cut, each call across it took half a second](bugs/cut-link-costs-half-a-second.md)
- [Asked through a node that is cut off, `drover ranges` listed ranges that serve as unavailable](bugs/cut-off-node-lists-sound-ranges.md)
- [A drain called a node empty whose damaged files held the last copy of a range](bugs/damaged-node-is-called-empty.md)
- [A range whose only copy is damaged is not listed, or is blamed on a recovery](bugs/damaged-only-copy-is-listed-wrongly.md)
- [One bad byte in `trusted.json` made `status` say that confirmed writes may be lost](bugs/damaged-record-of-trust-raises-a-false-alarm.md)
- [`DBSIZE` counts expired keys until their range is swept](bugs/dbsize-counts-expired-keys.md)
- [`DBSIZE` of a small database gave a partial count when a node died](bugs/dbsize-counts-in-part.md)
- [`DBSIZE` of a small database was only an estimate if it was slow to count](bugs/dbsize-estimates-a-slow-count.md)
- [`DBSIZE` guesses while a range has no leader](bugs/dbsize-guesses.md)
- [`DBSIZE` stays too high after deletions](bugs/dbsize-ignores-deletions.md)
- [`DBSIZE` said 25,180 for 180 keys](bugs/dbsize-overestimates.md)
- [`DBSIZE` passed a guess for a count](bugs/dbsize-passes-a-guess-for-a-count.md)
- [`DBSIZE` is refused if under 10,000 keys hold too much to read](bugs/dbsize-refuses-a-slow-count.md)
- [One dead node still ended a slow restore, once the others had restarted](bugs/dead-node-ends-a-restore-after-restarts.md)
- [One dead node ended a slow restore](bugs/dead-node-ends-a-slow-restore.md)
- [A dead node came back while its peers still could not reach it](bugs/dead-node-revives-unwell.md)
- [A dead node that came back stayed dead while other nodes were down](bugs/dead-node-waits-for-the-down.md)
- [A restore of a prefix failed for good on a dead page](bugs/dead-page-stops-a-prefix-restore.md)
- [News of a dead range deleted its last copy during a recovery](bugs/dead-range-vouches-for-a-leftover.md)
- [A full leader that heard too little kept its range, and refused every write](bugs/deaf-full-leader-keeps-its-range.md)
- [A leader that was heard, but could not hear, kept its range silent](bugs/deaf-leader-holds-its-followers.md)
- [A new leader that heard no ages kept its range silent for ever](bugs/deaf-leader-polls-for-ever.md)
- [A script that passed the limit on calls kept half of its writes](bugs/deep-script-keeps-its-writes.md)
- [The error of `DeleteRange` was not `ErrClosed` after `Close`](bugs/deleterange-drops-its-cause.md)
- [Deletes of long keys can wedge a full disk of shelves](bugs/deletes-wedge-a-full-disk-of-shelves.md)
- [Deleting small values from a full disk wedges it for good](bugs/deletes-wedge-a-full-disk.md)
- [`FLUSHDB` and `DELRANGE` deleted what their client wrote after it had left](bugs/deletion-outlives-its-client.md)
- [A running `DELRANGE` or `FLUSHDB` outlived its grant, password or certificate](bugs/deletion-outlives-its-right.md)
- [Several `FLUSHDB`s or `DELRANGE`s at once crawled](bugs/deletions-of-one-span-crawl.md)
- [`DELRANGE "" ""` emptied a cluster that refused `FLUSHDB`](bugs/delrange-of-everything.md)
- [The simulator called a stated case of a late key a broken promise](bugs/destroyed-voter-passes-for-a-late-key.md)
- [A sound cluster warned of an unfinished restore for ever](bugs/doubt-about-a-restore-never-ends.md)
- [Voters in doubt wait for good for a leader that has restarted](bugs/doubters-wait-for-a-former-leader.md)
- [A drain of several nodes put two voters of a range in one zone](bugs/drain-crowds-zones.md)
- [A drain called a node empty that kept the only spare copy of a rebuilt range](bugs/drain-ends-before-rebuilt-ranges-heal.md)
- [Just after a recovery, a drain called the node empty on which it had rebuilt a range](bugs/drain-ends-just-after-a-recovery.md)
- [A drain called a node empty that kept the last copy from before a recovery](bugs/drain-ignores-a-fenced-copy.md)
- [A new planner ended a damaged node's drain before it had heard of the damage](bugs/drain-is-judged-before-vitals.md)
- [A drain that leaves two nodes is accepted, and never ends](bugs/drain-leaves-two-nodes.md)
- [A drain called a machine empty whose dead successor kept the only spare copy](bugs/drain-passes-over-a-dead-successor.md)
- [`drain ADDRESS --wait` said "can be switched off" of a machine that held replicas](bugs/drain-picks-a-removed-store.md)
- [The drain of one of two nodes was refused for room that it did not need](bugs/drain-to-one-wants-room.md)
- [`drain --wait` never ends if a later store at that address is dead](bugs/drain-waits-for-a-dead-successor.md)
- [A drain that cannot fit is begun, and never ends](bugs/drain-without-room.md)
- [`drain --wait` says "can be switched off" of a machine that fills up again](bugs/drained-machine-fills-again.md)
- [`status` hid the warning of lost writes, if its node had been drained](bugs/drained-witness-is-not-heard.md)
- [Bugs, and what found them](bugs/early-bugs.md)
- [Credentials that were edited by hand were misread](bugs/edited-credentials-are-misread.md)
- [A storm of elections ended slowly on nodes that were short of CPU](bugs/election-storms-end-slowly.md)
- [A range that was emptied under a new leader never merged](bugs/emptied-range-never-merges.md)
- [A node that got no heartbeats was called live again once it held nothing](bugs/empty-node-has-no-witnesses.md)
- [A node that was down and held nothing stayed suspect while planners kept changing](bugs/empty-node-stays-suspect.md)
- [Quotes, comments and blanks in an environment file became part of a setting](bugs/environment-files-keep-quotes.md)
- [After an overload, phpredis 6 returned other keys' values](bugs/error-in-place-of-queued-shifts-replies.md)
- [A container's limits were missed if its group's name had an escape](bugs/escaped-name-hides-a-containers-limits.md)
- ["Even" allowed up to 5% more than one range of bytes](bugs/even-allows-more-than-one-range.md)
- [`wait --even` returned just before a dead node came back empty](bugs/even-before-a-dead-node-returns.md)
- [`EXEC` was null although nothing had changed](bugs/exec-is-null-for-no-known-reason.md)
- [Across a cut link, each `EXEC` with a long reply took half a second](bugs/exec-is-slow-across-a-cut-link.md)
- [`EXEC` succeeded although its watched key had been written, after a change of leader](bugs/exec-misses-a-write-after-a-change-of-leader.md)
- [Pipelines of `EXPIRE` on long values left a range unwritable for half a minute](bugs/expire-backlog.md)
- [A full disk refused `EXPIRE key 0`, which is a delete](bugs/expire-now-needs-room.md)
- [One expired key made `recover` leave out a part's surviving writes](bugs/expired-key-defeats-a-baseline.md)
- [A node whose certificate had expired was ready](bugs/expired-node-is-ready.md)
- [A small transaction is refused as too large, for values that are gone](bugs/expired-values-still-weigh.md)
- [A failed `drover grant` or `set` applied later, over a newer one](bugs/failed-grant-applies-later.md)
- [A leader that was moving away handed its range to the same failed successor again and again](bugs/failed-successor-is-chosen-again.md)
- [A sync of the log failed, and its writes were acknowledged](bugs/failed-sync-is-acknowledged.md)
- [A disk that fails most reads holds up the node's loop](bugs/failing-reads-stop-the-loop.md)
- [During an upgrade, a failover made the event loop read from every log at once](bugs/failover-reads-every-log-at-once.md)
- [Failures that were seen once beside other work, and two lenient tests](bugs/failures-beside-other-work.md)
- [`status` took a change of load for requests that had moved](bugs/falling-load-counts-as-moved.md)
- [A Go client with a round trip of 700 ms never found a route](bugs/far-client-finds-no-route.md)
- [With round trips over 150 ms, a range that took writes could not transfer its leadership](bugs/far-leader-cannot-transfer.md)
- [On slow links, some nodes never found a new planner](bugs/far-nodes-never-find-a-new-planner.md)
- [A write in doubt ended as unknown because its stamp was far ahead](bugs/far-stamp-ends-a-write-unknown.md)
- [One fast clock aged keys while a backup or a restore ran](bugs/fast-clock-ages-keys-in-a-backup.md)
- [One clock that gained more than 0.05% expired keys early](bugs/fast-clock-expires-keys-early.md)
- [A full follower stayed full if the deleted keys were few but large](bugs/few-large-deletes-free-nothing.md)
- [A node passed `/readyz` behind a firewall that spares open connections](bugs/firewalled-port-is-ready.md)
- [A key can be late by a whole outage, if one voter lacks its range's first deadline and another's date is wrong](bugs/first-deadline-misses-an-outage.md)
- [The scrub took padding for rot that 0.1.0 had left torn](bugs/first-version-leaves-torn-padding.md)
- [Tests that failed now and then](bugs/flaky-tests.md)
- [A large flood fails new clients on its own host, or if it overflows the kernel's queue](bugs/flood-from-a-shared-host.md)
- [A flood on many connections holds up another client's new sessions](bugs/flood-takes-the-turns.md)
- [Two floods took a small node past its memory](bugs/floods-take-uncounted-memory.md)
- [`SCRIPT FLUSH` left the scripts that were waiting to be stored](bugs/flush-leaves-unstored-scripts.md)
- [A follower never supported a leader that had just restarted](bugs/follower-never-supports-a-restarted-leader.md)
- [Followers did not learn that their leader had stepped down, while its connections were reset](bugs/followers-miss-a-step-down.md)
- [A range is down if its leader and a replaced replica are lost just as a move commits](bugs/followers-miss-the-end-of-a-move.md)
- [A client with a password keeps all slots for handshakes](bugs/forged-retry-keeps-the-handshake-slots.md)
- [A range forgets all its old sessions in one step](bugs/forgetting-sessions-stops-the-loop.md)
- [A fork goes unnoticed if what would show it is gone](bugs/fork-beyond-comparison.md)
- [A witness can follow the other side of a fork](bugs/fork-goes-unnoticed.md)
- [A cluster whose history has forked is called healthy](bugs/fork-is-called-healthy.md)
- [Without a suspect, a snapshot or a removal took a forked log unseen](bugs/fork-is-replaced-unseen.md)
- [Logs were compared only beside a suspect](bugs/fork-needs-a-suspect.md)
- [A fork went unnoticed once its entries, or its boots, were too old](bugs/fork-outlasts-its-evidence.md)
- [The only log with the lost writes is overwritten, and nobody is told](bugs/forked-log-is-overwritten.md)
- [A former leader's slow snapshot holds up the one that the range needs](bugs/former-leader-holds-up-a-rescue.md)
- [A forwarded write that died with its connection waited out a second](bugs/forward-outlives-its-connection.md)
- [A forwarded `RENAME` never applied, and broke the link between two nodes](bugs/forwarded-rename-drops-a-link.md)
- [A key expired early after its leader was frozen, and all machines had rebooted](bugs/frozen-leader-and-a-reboot-expire-early.md)
- [A write applied after a read had ruled it out, if its leader was frozen](bugs/frozen-leader-applies-late.md)
- [A write applied twice if a frozen node's peers had been replaced](bugs/frozen-node-outlives-its-peers.md)
- [A write applied twice if a frozen node's witnesses had restarted](bugs/frozen-node-outlives-its-witnesses.md)
- [A write applied twice if a node's clock stood still while it held an attempt](bugs/frozen-node-repeats-a-write.md)
- [A range that was frozen for a merge waited for a range that was no longer its neighbour](bugs/frozen-range-needs-a-former-neighbour.md)
- [One full disk and one sick node left a range silent](bugs/full-disk-beside-a-sick-node.md)
- [A full follower got neither a copy nor the entries of an emptied range](bugs/full-follower-gets-neither-copy-nor-entries.md)
- [A full leader waited for ever for a successor that was gone](bugs/full-leader-awaits-a-lost-successor.md)
- [A full leader waited for ever for a successor whose disk had stalled](bugs/full-leader-awaits-a-stalled-successor.md)
- [A range whose leader had a full disk was called healthy](bugs/full-leader-is-called-healthy.md)
- [A leader with a full disk kept its range if its successor was slow](bugs/full-leader-keeps-its-range.md)
- [A log that filled during a recovery lost a write that had survived](bugs/full-log-loses-a-write-during-recovery.md)
- [An overload that overflows the queues between nodes deposes leaders](bugs/full-queues-depose-leaders.md)
- [`GETSET` could be refused because sessions took too much memory](bugs/full-sessions-refuse-getset.md)
- [`FuzzMessage` fuzzed nothing](bugs/fuzz-message-fuzzes-nothing.md)
- [A healthy cluster deleted a value for `GETDEL`, and threw the reply away](bugs/getdel-drops-its-value.md)
- [A `GETDEL` that ends as `UNKNOWN` may have removed a value that nobody got](bugs/getdel-in-doubt-loses-its-value.md)
- [Many `GETDEL`s of long values at once still lost some](bugs/getdel-tries-crowd-each-other.md)
- [A burst of `GETDEL`s of long values ended as `UNKNOWN` with no fault](bugs/getdels-take-no-credit-for-their-values.md)
- [Reads that had been given up held up others for minutes](bugs/given-up-reads-hold-up-others.md)
- [A Go client went on using a revoked node](bugs/go-client-keeps-a-revoked-node.md)
- [go-redis with `FullDuplex` sends a refused command again behind later ones of its key](bugs/go-redis-reorders-a-stream.md)
- [go-redis still repeated a pipeline whose refused command ended with a read](bugs/go-redis-repeats-a-cut-pipeline.md)
- [go-redis repeated a whole pipeline whose first command was refused](bugs/go-redis-repeats-a-pipeline.md)
- [A growth under a silent name server makes voters that their peers cannot reach](bugs/growth-needs-a-name-server.md)
- [A growth on nodes that are short of CPU refused a range's writes for up to 10 s](bugs/growth-refuses-a-range.md)
- [A half-copied `ca.crt` closed a node's links](bugs/half-copied-authorities-close-links.md)
- [A healthy node was called dead](bugs/healthy-node-is-called-dead.md)
- [`/api/heat` keeps other clients out](bugs/heat-keeps-clients-out.md)
- [A held-up command applied again if its planner had gone and come back](bugs/held-up-call-outlasts-a-planner.md)
- [A command that had returned was carried out again, and undid the next one](bugs/held-up-call-undoes-a-later-one.md)
- [With hiredis, a failed `SCAN` has no reason, and the gate failed](bugs/hiredis-loses-a-scans-reason.md)
- [A stranger's hoarded handshakes stop a node](bugs/hoarded-handshakes.md)
- [The hot range goes to a weak node, and stays](bugs/hot-range-goes-to-a-weak-node.md)
- [An idle Go client lost its cluster when its nodes were drained quickly](bugs/idle-client-is-lost-by-a-quick-drain.md)
- [After crashes of nodes, an idle Go client could miss the replacement of all nodes](bugs/idle-client-misses-new-nodes.md)
- [Idle Go clients beyond the nodes' limits evicted other connections without end](bugs/idle-clients-evict-each-other.md)
- [An idle Redis connection kept its last command in memory](bugs/idle-connection-keeps-its-command.md)
- [An idle range could keep a session for a whole retention after it was due](bugs/idle-range-keeps-a-session-twice-over.md)
- [`INFO` said that no key has a time to live](bugs/info-says-no-key-expires.md)
- [`init` forgot that a cluster had dialed](bugs/init-forgets-a-dial.md)
- [A repeated `init` can found a second cluster](bugs/init-founds-a-second-cluster.md)
- [An `init` that the first node never heard of allowed a second](bugs/init-is-unknown-to-the-first-node.md)
- [`init` founds a new cluster over a node's own store](bugs/init-over-a-store.md)
- [A node exited once its quota of inodes was used up](bugs/inode-quota-ends-the-process.md)
- [A needed link that begins to lose large packets both ways silenced its ranges for 5 to 6 s](bugs/jammed-link-times-out-twice.md)
- [A new node joins another cluster, and serves its data](bugs/join-list-names-two-clusters.md)
- [A node could not join while its link to the planner was broken](bugs/join-needs-a-link-to-the-planner.md)
- [A node that joined through one of 0.3.0 learned no revocations](bugs/join-through-an-old-node-misses-revocations.md)
- [A range in the middle of a move elected both its faulty voters in turn](bugs/joint-range-elects-faulty-voters.md)
- [A kept bug was caught for the wrong reason](bugs/kept-bug-trips-an-invariant.md)
- [A node deleted the last good copy of a range, on an old view of its voters](bugs/kept-files-go-on-an-old-view.md)
- [`recover` from a kept member list bars the survivors of a later recovery](bugs/kept-list-forgets-survivors.md)
- [`recover` from an old kept member list bars sound nodes that it has seen](bugs/kept-list-hides-newer-nodes.md)
- [A key did not age while its range's nodes were down](bugs/keys-do-not-age-while-down.md)
- [A key expired up to ten minutes late after a restart](bugs/keys-expire-late-after-a-restart.md)
- [A key lost time if its next leader had lagged, or had crashed just after an election](bugs/keys-lose-time-that-was-measured.md)
- [Keys that `recover` left unavailable were shown nowhere](bugs/keys-without-a-range-are-not-shown.md)
- [Kubernetes refused the manifest of 0.5.0 over that of 0.4.0](bugs/kubernetes-refuses-the-manifest.md)
- [Keys were late by an outage if one voter lagged and another stayed away](bugs/lagging-voter-cannot-time-an-outage.md)
- [A password that lapsed amid a pipeline made redis-py send all of it again](bugs/lapsed-password-makes-redis-py-resend.md)
- [After a password's lapse, a connection with only large commands stayed refused](bugs/large-commands-stay-refused-after-a-lapse.md)
- [A large `Commit` to nodes of 0.2.0 ended as `ErrUnknown`](bugs/large-commit-to-old-nodes-is-unknown.md)
- [A report that was too large for its link was sent again for ever](bugs/large-report-is-sent-for-ever.md)
- [A hundred writers of large values get nothing served, and exhaust a small node](bugs/large-values-collapse.md)
- [Writers of large values starved a client with small ones](bugs/large-writers-starve-a-light-client.md)
- [Large writes outran a follower, and small ones ended as `UNKNOWN` behind them](bugs/large-writes-outrun-a-follower.md)
- [One bad byte after a power cut loses a confirmed write](bugs/last-batch-rots.md)
- [The simulator took a late answer for a late write](bugs/late-answer-passes-for-a-late-write.md)
- [Late answers for other ranges kept a leader whose appends were lost](bugs/late-answers-excuse-lost-appends.md)
- [A leader that restarted without its data held its followers](bugs/late-append-outlives-its-boot.md)
- [A call that is held up revives a restore that has ended](bugs/late-claim-revives-a-restore.md)
- [A client on a slow link threw away the answer to its question for the clock](bugs/late-clock-reading-is-dropped.md)
- [A Redis command that is long on its way passes a failed write of its key](bugs/late-command-passes-a-refusal.md)
- [A write on a connection that was opened late in a pause was applied](bugs/late-connection-misses-a-pause.md)
- [A voter that took its range's first deadline late made keys late after an outage](bugs/late-first-receipt-shortens-an-outage.md)
- [A late manifest destroys the next backup in that place](bugs/late-manifest.md)
- [A node that is late gets each write many times](bugs/late-node-gets-each-write-many-times.md)
- [With one node dead and one late, a light client is refused as overload](bugs/late-peer-taken-for-overload.md)
- [One follower that took a write late made keys late after an outage](bugs/late-receipt-shortens-an-outage.md)
- [A late successor cost an evicted leader's range an election](bugs/late-successor-costs-an-election.md)
- [A key can expire early if its leader and a follower are frozen together, and all machines then reboot](bugs/leader-frozen-with-its-witness-expires-a-key-early.md)
- [A leader that stepped down for a better majority won again at once](bugs/leader-of-a-stalled-majority-wins-again.md)
- [A leader that could reach no spare node tried the same repair for ever](bugs/leader-reaches-no-target.md)
- [A leader that could not apply its entries gave out a stamp that was too old, and a write ended as unknown](bugs/leader-that-cannot-apply-tells-an-old-clock.md)
- [A leader that could not commit gave out a stamp that was too old, and a write ended as unknown](bugs/leader-that-cannot-commit-tells-an-old-clock.md)
- [In an overload, one answer that was less late than the others deposed leaders](bugs/less-late-answer-deposes-leaders.md)
- [A Redis library's own resend can apply a write twice](bugs/library-resends-a-write.md)
- [A transaction with exactly 3 MiB on one key is refused](bugs/limit-on-one-key-counts-the-encoding.md)
- [A node missed some limits of CPU and memory, and took more memory than there was](bugs/limits-of-control-groups-missed.md)
- [A link outlived its certificate, and any connection its authority](bugs/link-outlives-its-certificate.md)
- [A loaded script was forgotten, and half of a `MULTI` applied](bugs/loaded-script-is-forgotten.md)
- [A node made redis-py send a whole pipeline again](bugs/loading-makes-redis-py-resend.md)
- [Nodes that had been deep in their reserves refused writes for good](bugs/loan-keeps-a-disk-full.md)
- [A log that relocates to make room fills the disk](bugs/log-copies-fill-the-disk.md)
- [The scrub of the Raft log checks memory, and not the disk](bugs/log-scrub-reads-memory.md)
- [The log's spare file took a full disk's last room](bugs/log-spare-takes-the-last-room.md)
- [A limited and a read-only password together could write any key](bugs/login-widens-a-transaction.md)
- [A copy from when a node was alone votes for a replica that it has never heard of](bugs/lone-copy-votes-for-a-stranger.md)
- [A cluster's only node had its token, and yet waited for `drover trust`](bugs/lone-node-waits-after-a-backup.md)
- [A range with one replica waits for the operator if it loses an unflushed entry](bugs/lone-replica-loses-an-entry.md)
- [With TLS, two nodes that had each started thousands of times could not connect](bugs/long-history-is-refused-with-tls.md)
- [A node that had started a hundred times, and lost its large packets, could not reach a restarted peer](bugs/long-history-needs-large-packets.md)
- [Long keys with small values took a node on shelves to twice its memory](bugs/long-keys-take-shelves-past-their-memory.md)
- [A power cut just after a missed split lost what the leftover had not flushed](bugs/long-log-goes-before-its-flush.md)
- [A member list of over 1 MiB pins the system range](bugs/long-member-list.md)
- [A pop of a long job was lost with its leader, although the worker's node was up](bugs/long-reply-is-lost-with-its-leader.md)
- [Routes with long keys take a node past its memory](bugs/long-routes-exhaust-memory.md)
- [A flood of lookups starved a node that was short of CPU](bugs/lookups-starve-the-loop.md)
- [One missing, empty file made a node exit at every start](bugs/lost-format-marker-stops-a-node.md)
- [One missing, empty file cost a node all of its data](bugs/lost-manifest-marker-costs-all-data.md)
- [Transactions that wait for a lost range take all the turns of heavy ones](bugs/lost-range-takes-the-turns.md)
- [A transaction of reads failed if its answer was lost](bugs/lost-read-is-not-repeated.md)
- [Two stores that were named as lost go on serving](bugs/lost-stores-go-on-serving.md)
- [Ordinary Lua was compiled wrongly](bugs/lua-library-miscompiles.md)
- [A Lua table with a far integer key passed for a long list](bugs/lua-tables-with-far-keys.md)
- [A clean stop lost a range's quiet time, if it came just after an election or a verify](bugs/lull-is-lost-at-a-stop.md)
- [A range whose majority needs a voter that is far behind in the log is down until that has caught up](bugs/majority-waits-for-a-backlog.md)
- [`backup` exits with 0 although its manifest went to another disk](bugs/manifest-on-another-disk.md)
- [One transaction of many APPENDs to a long value stops all nodes](bugs/many-appends-stop-all-nodes.md)
- [Thousands of clients, or a flood of lookups, collapse a cluster](bugs/many-clients-collapse.md)
- [On slow links, merges kept ranges frozen for over a minute](bugs/merges-freeze-ranges-on-slow-links.md)
- [A voter that missed a split deleted the only copy of the other part](bugs/missed-split-deletes-the-other-part.md)
- [An ignored leader won again, since its only rival had missed a term](bugs/missed-term-costs-a-second-backoff.md)
- [A missing subcommand or function let the rest of a transaction commit](bugs/missing-parts-tear-a-transaction.md)
- [`status` showed a missing voter of a range that had merged](bugs/missing-voter-outlasts-its-range.md)
- [A move never ended if its target stayed a megabyte behind](bugs/move-never-catches-up.md)
- [`drover move` said "Moved" for another command's move](bugs/move-takes-another-for-its-own.md)
- [Moves did not slow for shelves that were behind](bugs/moves-ignore-the-pressure-of-shelves.md)
- [A move's target took the term from a voter whose election was slow, and was faulty too](bugs/moves-target-takes-a-voters-term.md)
- [A `MULTI` that got `NOAUTH` let the commands behind it through](bugs/multi-without-a-password.md)
- [A `MultiPut` of large values took 48 s to be refused](bugs/multiput-fails-slowly.md)
- [`MultiPut` does not always wrap its context's error](bugs/multiput-hides-its-deadline.md)
- [One `MultiPut` of large values gets itself refused](bugs/multiput-overloads-by-itself.md)
- [A node whose appends are lost is made leader again and again](bugs/mute-node-is-made-leader-again.md)
- [A node that loses large packets is elected while another is down, and its ranges stay down](bugs/mute-node-keeps-the-longer-log.md)
- [A node that held a needed voter was called removed, and forgotten](bugs/needed-node-is-forgotten.md)
- [A snapshot that a range needed for its majority stayed paced](bugs/needed-snapshot-is-paced.md)
- [A sound replica is given up with its neighbour's bad block](bugs/neighbours-block-costs-a-replica.md)
- [A node without room for one snapshot never became ready](bugs/never-ready-without-room-for-a-snapshot.md)
- [A new node could miss old revocations](bugs/new-node-misses-old-revocations.md)
- [New nodes form an island](bugs/new-nodes-form-an-island.md)
- [A new planner called the cluster healthy while a voter waited for a snapshot](bugs/new-planner-vouches-for-a-voter.md)
- [A flood of new sessions took a small node past its memory](bugs/new-sessions-pass-the-memory.md)
- [Nothing was repaired while the planner kept changing](bugs/no-repair-while-planners-change.md)
- [A node dies of its own log line](bugs/node-dies-of-its-log.md)
- [Once, a restarted node's reports never reached a planner again](bugs/node-never-heard-again.md)
- [An old disk wears away the evidence by restarting](bugs/old-disk-outboots-its-witness.md)
- [After a refused `TxPipeline`, older go-redis returns the values of other keys](bugs/old-go-redis-shifts-replies.md)
- [A heartbeat of an earlier boot made writes seem old](bugs/old-heartbeat-ages-writes.md)
- [A split that 0.1.0 leads forgets what was written to an empty range](bugs/old-leaders-split-forgets-size.md)
- [A flood of new sessions at a node of 0.1.0 takes a small follower past its memory](bugs/old-node-paces-no-sessions.md)
- [`GETDEL` destroyed a value that was far longer than its node expected, or whose leader died](bugs/old-value-finds-no-room.md)
- [One bit of the manifest or the journal costs all of a node's data](bugs/one-bit-costs-all-data.md)
- [One bit in a record of the Raft log costs the store at a restart](bugs/one-bit-of-the-log-costs-the-store.md)
- [`GETSET`s of one byte got past the limit on sessions' memory](bugs/one-byte-opens-a-session.md)
- [After one zone had grown, one crowded range made the planner crowd nearly all](bugs/one-crowded-range-crowds-all.md)
- [One link lost its large packets, and the ranges that needed it stayed down](bugs/one-link-loses-large-packets.md)
- [One long sync kept an ignored leader in office for 4 s](bugs/one-long-sync-keeps-an-ignored-leader.md)
- [One call of a Lua function outran the time limit](bugs/one-lua-call-outruns-the-time-limit.md)
- [A cluster of one node cannot move to another machine](bugs/one-node-cannot-move.md)
- [A few of a dozen `FLUSHDB`s at once ended as `UNKNOWN`](bugs/one-of-many-deletions-ends-unknown.md)
- [One wrong date deleted other clients' keys, and absolute times drifted](bugs/one-wrong-date-deletes-keys.md)
- [The only voter that could lead stepped down while another caught up](bugs/only-leader-steps-down-for-its-own-queue.md)
- [Ordinary calls destroyed collections, and keys that looked like pages were deleted](bugs/ordinary-calls-destroy-collections.md)
- [A directory votes although its copy has run on another machine](bugs/original-votes-after-its-copy-ran.md)
- [A few seconds of failed reads make a salvage give up all of a node's data](bugs/outage-gives-up-all-data.md)
- [A few seconds of failed reads retire sound stores](bugs/outage-retires-sound-stores.md)
- [A node stopped as if its log had forked, when a follower passed on an outdated entry](bugs/outdated-tail-passes-for-a-fork.md)
- [An overload of all nodes cost every idle range its leader](bugs/overload-shuns-every-node.md)
- [Calls that were overtaken in a leader's queue were never refused](bugs/overtaken-calls-wait-for-ever.md)
- [A `PUBLISH` that was pipelined with a write took effect after later commands](bugs/packed-publish-is-relayed-late.md)
- [A flood of unread Redis gets took a small node past its memory again](bugs/packs-are-read-to-be-dropped.md)
- [The padded `QUEUED` made three libraries apply a transaction twice](bugs/padded-queued-breaks-old-libraries.md)
- [The log's parity drops writes that version 0.1.0 has confirmed](bugs/parity-drops-writes-of-the-first-version.md)
- [Two `drover certs password` at once undid each other](bugs/password-changes-undo-each-other.md)
- [A clock that had gained, and was right again, expired keys early at the next election](bugs/past-gain-comes-back-at-an-election.md)
- [One client's patterns freeze or close other subscribers](bugs/patterns-freeze-other-subscribers.md)
- [A pause of the node gave a quick script the error for running too long](bugs/pause-is-charged-to-a-script.md)
- [A pause of a node made valid passwords fail](bugs/pause-lapses-passwords.md)
- [A pause of two seconds lost a confirmed Sidekiq job](bugs/pause-loses-a-job.md)
- [A paused backup lengthens times to live](bugs/paused-backup-lengthens-times-to-live.md)
- [A pause of the backup command lengthened times to live](bugs/paused-backup-lengthens-ttls.md)
- [Keys expired late by as long as both followers had been paused](bugs/paused-followers-make-keys-late.md)
- [A node that woke from a pause lost the values of `GETDEL`s that had been answered](bugs/paused-node-drops-an-answer.md)
- [A node that was paused during `backup --per-key` lengthened times to live](bugs/paused-node-lengthens-a-backups-times-to-live.md)
- [A node that was paused during a restore gave keys more time than they had left](bugs/paused-node-lengthens-restored-keys.md)
- [A node that woke from a pause ran Redis writes whose clients had given up](bugs/paused-node-runs-an-old-write.md)
- [A voter that paused in every interval supported a dead leader for ever](bugs/pausing-voter-supports-a-dead-leader.md)
- [A backup per key tore collections, and its check called it sound](bugs/per-key-backup-tears-collections.md)
- [phpredis returns an empty array for an unknown `EXEC` within a pipeline](bugs/phpredis-hides-an-exec-amid-a-pipeline.md)
- [phpredis took an unknown `EXEC` for a failed `WATCH`](bugs/phpredis-hides-an-unknown-exec.md)
- [After `hScan`, `sScan` or `zScan`, phpredis returned the values of other keys](bugs/phpredis-hscan-shifts-replies.md)
- [Outside `pipeline()`, phpredis misread an unknown `EXEC`](bugs/phpredis-misreads-a-lone-unknown-exec.md)
- [The usual `WATCH` loop of phpredis applied an unknown `EXEC` twice](bugs/phpredis-repeats-an-unknown-exec.md)
- [After an error of `SCAN`, phpredis returned the values of other keys](bugs/phpredis-scan-shifts-replies.md)
- [After a `scan` in another database, phpredis returned the values of other keys](bugs/phpredis-shifts-after-select.md)
- [After a `scan` in another database, phpredis took a `PONG` for a value or an `OK`](bugs/phpredis-takes-a-pong-for-a-value.md)
- [phpredis waited for a minute after an `EXEC` that had failed, or took it for a failed `WATCH`](bugs/phpredis-waits-after-a-failed-exec.md)
- [Another client's `MGET` hung a Redis pipeline, which was then closed](bugs/pipeline-misses-its-wake-up.md)
- [A pipeline of reads took a node to four times its memory](bugs/pipeline-of-reads-exhausts-memory.md)
- [A pipeline's commands passed each other, and updates were lost](bugs/pipelines-pass-each-other.md)
- [Pipelines of small commands ran every replica out of memory, again at each start](bugs/pipelines-poison-the-log.md)
- [After a failed `WATCH`, an unrelated `EXEC` is null](bugs/plain-exec-is-null-after-a-failed-watch.md)
- [The plan of `recover` showed a leftover like a replica](bugs/plan-hides-a-leftover.md)
- [The plan of `recover` did not warn of a replica that an earlier recovery had set aside](bugs/plan-hides-the-age-of-a-fenced-copy.md)
- [The plan of `recover` did not warn that kept files may be old](bugs/plan-hides-the-age-of-kept-files.md)
- [The planner stayed uneven for good when one range was unlike the rest](bugs/planner-stays-uneven.md)
- [A few programs that poll `status` keep a large cluster's planner from its reports](bugs/polling-status-starves-the-planner.md)
- [A salvage that awaited its turn kept all dead values](bugs/postponed-salvage-frees-nothing.md)
- [After a power cut keys were late by the whole outage, though every node came back](bugs/power-cut-makes-keys-late.md)
- [A restore split ranges within small collections](bugs/prefix-restore-cuts-collections.md)
- [After a recovery, a restore of a prefix exited with 0 and left torn collections](bugs/prefix-restore-keeps-torn-collections.md)
- [A restore of a prefix brought back keys that were deleted while it ran](bugs/prefix-restore-revives-keys.md)
- [A restore of a prefix showed parts of transactions, and brought deleted keys back](bugs/prefix-restore-shows-parts.md)
- [After one late vote, all of a range's transactions failed for as long as clients sent them](bugs/probes-keep-transactions-failing.md)
- [Transactions that rename long values take a small node past its memory](bugs/programs-read-before-they-pay.md)
- [Programs starve each other, and job queues stop with no fault](bugs/programs-starve-and-queues-stop.md)
- [A range without a leader waited 2 s more for a snapshot that had given way to its part's](bugs/put-off-snapshot-waits-to-be-asked.md)
- [A quota that ran out at Pebble's manifest ended the process](bugs/quota-at-a-manifest-ends-the-process.md)
- [After an unknown `EXEC`, redis-py 4 read that it had not applied, and then it applied](bugs/read-passes-an-unknown-exec.md)
- [A kill at 70% of the peak failed thousands of reads as overload](bugs/reads-fail-in-a-failover.md)
- [Reads of keys that nobody locked waited for the locks of other keys](bugs/reads-wait-for-other-keys-locks.md)
- [`/readyz` passed on a node that was far behind](bugs/ready-before-catching-up.md)
- [On a copied directory, a range that splits from a rebuilt one never serves](bugs/rebuilt-range-splits-on-a-copy.md)
- [Once, a rebuilt span lacked more writes than the check allows](bugs/rebuilt-span-lacked-two-seconds.md)
- [After an interrupted `recover --allow-empty`, the record said that nothing became empty](bugs/record-hides-an-emptied-span.md)
- [`drover recover` cannot read a replica whose records are damaged](bugs/records-without-a-copy.md)
- [After an interrupted recovery, the same command left the empty ranges down](bugs/recover-again-finds-no-copy.md)
- [`recover` blamed a sound network if a wiped node joined during its census](bugs/recover-blames-the-network-for-a-join.md)
- [`recover` brings back a write whose client was told that it had not applied](bugs/recover-brings-back-a-refused-write.md)
- [`recover` called a node silent that was in the middle of joining](bugs/recover-calls-a-joining-node-silent.md)
- [`recover` cannot find a survivor of which nobody tells it, and brings back old data](bugs/recover-cannot-find-an-unknown-survivor.md)
- [A recovery had no note for nearly all of the transactions that it tore](bugs/recover-cannot-name-every-torn-transaction.md)
- [`drover recover` uses nothing of a log with one bad sector](bugs/recover-drops-a-damaged-log.md)
- [`recover --allow-empty` tore a transaction that had survived](bugs/recover-drops-an-empty-leftovers-transactions.md)
- [`recover` takes working ranges for dead if nodes join while it runs](bugs/recover-empties-a-range-that-has-moved.md)
- [`recover` follows a split or a merge of 0.3.0 that never committed](bugs/recover-follows-a-dead-split.md)
- [After an interrupted recovery, writes were gone from keys that it did not name](bugs/recover-forgets-the-keys-it-named.md)
- [`drover recover` waited for ever on a full disk](bugs/recover-hangs-on-a-full-disk.md)
- [A recovery tore transactions of one range, if a bad block lay between their keys](bugs/recover-hides-keys-from-transactions.md)
- [`drover recover` was slow after repeated damage](bugs/recover-is-slow-after-repeated-damage.md)
- [`recover` loses the sound keys before a bad block](bugs/recover-loses-the-block-before.md)
- [A recovery dropped the transactions that it replayed, and later writes of their keys](bugs/recover-misreplays-transactions.md)
- [`recover` named no collection that it had torn](bugs/recover-names-no-torn-collection.md)
- [`recover` through a node that has been away bars the live survivors, and brings back old data](bugs/recover-on-a-partial-view.md)
- [`recover` puts new ranges on a removed node](bugs/recover-onto-a-removed-node.md)
- [`recover` overlooks newer nodes that have retired their stores, and brings back old data](bugs/recover-overlooks-retired-survivors.md)
- [`recover` passed over a silent address of a removed node, and brought back old data](bugs/recover-passes-over-a-removed-address.md)
- [`recover` passes over a silent address in `--addr`, and brings back old data](bugs/recover-passes-over-a-silent-address.md)
- [`recover` seemed to set aside a range that had a majority](bugs/recover-sets-aside-a-range-with-a-majority.md)
- [A recovery leaves out a part's log if its parent has dropped the split](bugs/recover-stops-at-a-dropped-split.md)
- [A recovery left out the surviving log of a merged range](bugs/recover-stops-at-a-merge.md)
- [`recover` was slow if a merge was frozen](bugs/recover-waits-for-a-frozen-merge.md)
- [`recover` took 12 minutes while working ranges split](bugs/recover-waits-for-splits.md)
- [A node that had recovered kept a slower one from losing its leaders](bugs/recovered-node-hides-a-slower-one.md)
- [A recovery from a copy that had moved away passed for lost writes](bugs/recovery-from-an-old-copy-passes-for-a-loss.md)
- [`recover` could never finish if the dead ranges had many long bounds](bugs/recovery-job-is-too-large.md)
- [The number of an interrupted recovery is used again, and its keys then stay unavailable](bugs/recovery-number-is-used-again.md)
- [A recovery brought back a restore that had ended, which then overwrote clients' writes](bugs/recovery-revives-a-restore.md)
- [`redis-cli --bigkeys` failed, `--stat` showed no keys, and `--pipe` read some lines differently](bugs/redis-cli-modes-fail.md)
- [The `incr` of django-redis lost concurrent increments](bugs/redis-libraries-miscount.md)
- [One `TRYAGAIN` had a busy Redis connection refuse its `MSET`s for ever](bugs/refusals-keep-each-other-alive.md)
- [Commands that were refused behind a failure took all of a node's cores](bugs/refusals-take-all-cores.md)
- [phpredis 6 returned other keys' values after a transaction with a command that Drover lacks](bugs/refused-member-shifts-replies.md)
- [After a refused `MULTI`, phpredis's writes returned true and were lost](bugs/refused-multi-swallows-writes.md)
- [A refused `SCAN` is a protocol error for `redis-cli` and redis-py 4](bugs/refused-scan-is-no-reply.md)
- [After a refused `SELECT 1`, commands for that database went to database 0](bugs/refused-select-uses-database-0.md)
- [`EXEC` committed behind a `WATCH` that had been refused unread](bugs/refused-watch-leaves-exec-unguarded.md)
- [A write that could not apply can end as unknown, and not as refused](bugs/refused-write-ends-unknown.md)
- [A growth throws leaders from node to node](bugs/relief-cascades.md)
- [A remembered place gave another key's value](bugs/remembered-place-gives-another-value.md)
- [A removed witness took an answer that showed nothing, and deleted its forked log](bugs/removal-takes-an-empty-answer.md)
- [A removed password works long after its two seconds](bugs/removed-password-lingers.md)
- [Renames add to a key's time while no process sees the key twice](bugs/renames-by-strangers-add-up.md)
- [Each `RENAME` makes a key's time to live a little longer](bugs/renames-lengthen-a-time-to-live.md)
- [The scrub's renewal of old tables went past the disk's margin](bugs/renewal-passes-the-margin.md)
- [A repair stamped a bad sector as sound, and the next start lost the whole log](bugs/repair-stamps-a-bad-sector-as-sound.md)
- [A control call that arrives twice makes `verify` accuse sound replicas](bugs/repeated-control-calls.md)
- [A repeated `recover` lost a write that one run keeps](bugs/repeated-recovery-loses-a-write.md)
- [A range waits for a replaced leader's word, which has become rare](bugs/replaced-leader-tells-too-rarely.md)
- [A replaced planner changed the member list, and the next never learned of it](bugs/replaced-planner-changes-the-member-list.md)
- [The simulator's check forgot some keys of transactions, and reported a wrong answer](bugs/replay-forgets-a-transactions-keys.md)
- [A split that never committed was taken for one that did, and lost writes](bugs/replicas-differ-in-their-records.md)
- [An `MGET` within a script or `MULTI` took a node far past its memory](bugs/reply-within-a-script-passes-the-memory.md)
- [A report on which the planner panicked would have been sent for ever](bugs/report-that-panics-is-repeated.md)
- [Reports that had shrunk never grew again if every answer was slow](bugs/reports-stay-small.md)
- [After a pause of its own node, redis-rb applied writes twice](bugs/resend-slips-through-a-pause.md)
- [A blocking pop that was sent again lost a job in silence, also on the same node](bugs/resent-blocking-pop-loses-a-job.md)
- [A planned restart dropped a `WATCH`, and `EXEC` overwrote a confirmed write](bugs/restart-drops-a-watch.md)
- [A node that restarts on a needed link that loses large packets can silence its ranges for over 5 s, if it has much to catch up on](bugs/restart-forgets-a-jammed-link.md)
- [A restore that was run again after a recovery exited with 0, and lacked keys](bugs/restore-ends-well-after-a-recovery.md)
- [A restore that met a merge closed the cluster for good](bugs/restore-meets-a-merge.md)
- [A restore succeeded without keys that a recovery had lost](bugs/restore-trusts-lost-parts.md)
- [A sound backup cannot be restored if its ranges' first keys are long](bugs/restore-with-long-bounds.md)
- [A store that is copied back over its own files is not noticed](bugs/restored-store-keeps-its-seal.md)
- [A resumed restore with `--add` brought back keys that clients had deleted](bugs/resumed-add-revives-keys.md)
- [A resumed restore of a prefix exited with 0, and most keys were missing](bugs/resumed-prefix-restore-forgets-deletes.md)
- [A retired store rejoins only through `--join`](bugs/retired-store-needs-join-list.md)
- [A retired store whose `roster.json` is damaged cannot be recovered](bugs/retired-store-without-a-roster.md)
- [A retired store cannot be recovered if no copy of the member list is left anywhere](bugs/retired-store-without-any-roster.md)
- [A command that had been tried again could still undo the next one](bugs/retried-command-applies-again.md)
- [The retries of a slow transaction took its keys from each other](bugs/retries-of-a-commit-lock-each-other-out.md)
- [An old client's first write in doubt waits at a follower that has restarted](bugs/retry-waits-at-a-restarted-follower.md)
- [A callback of `Client.Start` that tried again could overflow its stack](bugs/retrying-callback-overflows-its-stack.md)
- [A node that was down while its peers were replaced never comes back](bugs/returning-node-finds-nobody.md)
- [A limited client's reverse scan got stuck at a range's start](bugs/reverse-scan-stuck-behind-a-veil.md)
- [A revoked certificate worked again during a change of authority](bugs/revoked-certificate-comes-back.md)
- [Rewrites of long values in many ranges take a node to twice its memory](bugs/rewrites-in-many-ranges-exhaust-a-node.md)
- [A rollout on Kubernetes does not wait for a pod that is down](bugs/rollout-with-a-pod-down.md)
- [One bad bit in `roster.json` stops a node for good, or spreads to all nodes](bugs/roster-bit.md)
- [Rot between the log's frames is never found, and spoils the rebuilding of a page](bugs/rot-between-frames-spoils-the-parity.md)
- [A limited Go client learned other teams' keys from routes](bugs/routes-show-foreign-keys.md)
- [rueidis and valkey-go served stale reads from their caches](bugs/rueidis-caches-a-read.md)
- [Saving a revocation made every password fail for a moment](bugs/saving-a-revocation-voids-passwords.md)
- [A pipelined scan passes a write that got `TRYAGAIN`](bugs/scan-passes-a-refusal.md)
- [Scouting failed scripts that would have succeeded without it](bugs/scouting-fails-sound-scripts.md)
- [A script whose outcome was unknown was sent again, and counted twice](bugs/script-in-doubt-counts-twice.md)
- [A script whose load was in doubt could survive `SCRIPT FLUSH`](bugs/script-load-survives-a-flush.md)
- [A script that changes two busy keys can fail, and holds up others](bugs/script-on-two-busy-keys-fails.md)
- [Scripts on a sound key waited for another script's dead range](bugs/script-waits-for-anothers-range.md)
- [A pipelined script that declared no key overtook its neighbours](bugs/script-without-keys-overtakes.md)
- [A script without keys passed a failed write of its pipeline](bugs/script-without-keys-passes-a-failed-write.md)
- [redis-py's scripts and locks failed on a sound range while the system range was down](bugs/scripts-of-redis-py-need-the-system-range.md)
- [Scripts failed for a minute on a range that had a new leader](bugs/scripts-stay-with-a-deposed-leader.md)
- [Many scripts that share a key, but not their first, starve each other](bugs/scripts-that-share-a-later-key-starve.md)
- [A stranger's second ClientHello gets round the bound on handshakes](bugs/second-client-hello-needs-no-slot.md)
- [A second missed split of one range lost the last good copy of its part](bugs/second-leftover-has-no-tail.md)
- [A second `restore` deletes the record of the first](bugs/second-restore-deletes-the-record.md)
- [During an upgrade, only a replica's first offer of a snapshot waited for a comparison](bugs/second-snapshot-does-not-wait.md)
- [An old disk was not judged if its node had been trusted before](bugs/second-trust-is-not-judged.md)
- [Shelves kept values that smaller ones had replaced, and large values that were deleted among small keys](bugs/shelves-keep-replaced-values.md)
- [Off ext4, shelves waited for whole syncs under their lock](bugs/shelves-sync-under-their-lock.md)
- [Leaders that change very often make a sound voter missing](bugs/short-leaders-blame-a-voter.md)
- [Leaders that keep changing hide a voter that does not keep up](bugs/short-leaders-hide-a-voter.md)
- [A node that lacks its last acknowledged entry panics at every start](bugs/short-log-panics.md)
- [A write in doubt could end as unknown before its 5 s were over](bugs/short-retention-lacks-a-margin.md)
- [A shortage ended the process while it opened its directory](bugs/shortage-at-the-directory-ends-the-process.md)
- [A lack of descriptors or a quota still ended the process, at the files beside a manifest](bugs/shortage-beside-a-manifest-ends-the-process.md)
- [A lack of file descriptors or inodes ended the process](bugs/shortage-ends-the-process.md)
- [A silent flood from one host keeps other hosts out](bugs/silent-flood.md)
- [A drained node was called empty while it led a range](bugs/silent-node-is-called-empty.md)
- [A range that had long been silent was still sent a whole credit of writes](bugs/silent-range-is-sent-a-whole-credit.md)
- [A very busy range that falls silent holds up its neighbours for a second](bugs/silent-range-takes-the-credit.md)
- [The simulator counted on a node whose messages it still held for 4 s](bugs/simulator-keeps-an-old-queue.md)
- [The simulator took away the only proof of where a log ends, and blamed the log](bugs/simulator-withholds-the-proof-of-a-logs-end.md)
- [Skipping a backlog can make a busy range's outage longer than in 0.3.0](bugs/skip-lengthens-an-outage.md)
- [`scan --skip-unavailable` left out a working range from its first locked key on](bugs/skip-unavailable-stops-at-a-lock.md)
- [A starved node's longer waits outlasted their reasons](bugs/slack-outlasts-its-reason.md)
- [Small transactions that read one long value many times stall other ranges](bugs/slices-of-a-value-stall-other-ranges.md)
- [Slices of short values passed the weighing](bugs/slices-pass-the-weighing.md)
- [A slow backup gave up although no range was down](bugs/slow-backup-gives-up.md)
- [A slow backup took far over a minute to give up on a range that was down](bugs/slow-backup-is-slow-to-give-up.md)
- [A leader with a slow clock noticed its own troubles too late](bugs/slow-clock-hides-a-leaders-trouble.md)
- [The second sync made slow disks count as stalled](bugs/slow-disk-counts-as-stalled.md)
- [With one node dead and slow disks, a light client was refused as overload](bugs/slow-disk-taken-for-overload.md)
- [A follower on a slow link filled its leaders' disks](bugs/slow-follower-fills-its-leaders-disk.md)
- [A cluster of busy, small machines does not stay even](bugs/slow-machines-never-stay-even.md)
- [A slow node keeps its leaders while its peers are busy](bugs/slow-node-among-busy-ones.md)
- [On a slow disk, writes that waited for a receipt were refused again and again](bugs/slow-receipt-refuses-writes.md)
- [Storage that is slow to answer is taken for hung, and no backup to it succeeds](bugs/slow-storage-taken-for-hung.md)
- [A range with slow voters never elected a leader](bugs/slow-voters-elect-nobody.md)
- [A cluster of one node briefly counts moves that are impossible](bugs/small-cluster-counts-impossible-moves.md)
- [During an upgrade a snapshot took a forked log, although a member could prove the fork](bugs/snapshot-asks-only-its-sender.md)
- [A snapshot that arrived just as a log entry was found damaged crashed the node](bugs/snapshot-over-a-lost-entry-panics.md)
- [A replica that was receiving a snapshot was elected, and served nothing](bugs/snapshot-receiver-is-elected.md)
- [A snapshot of the left part replaced the last good copy of the right part](bugs/snapshot-replaces-last-copy-of-a-part.md)
- [A range with a majority stayed down, and `recover` set it aside](bugs/sound-replica-never-meets-a-damaged-voter.md)
- [A sound store can be set aside behind a leader that runs 0.1.0](bugs/sound-store-behind-an-old-leader.md)
- [A sound store was set aside if a snapshot or its removal came first](bugs/sound-store-is-replaced.md)
- [A log that spares quiet ranges grows far past its limit](bugs/spared-log-passes-its-limit.md)
- [A read-only client can make every later backup unrestorable](bugs/split-at-a-scan-bound.md)
- [A split forgot what had been written to an empty range](bugs/split-forgets-size.md)
- [`split` can stay with a node that is cut off, and fail after a minute](bugs/split-stays-with-a-cut-off-node.md)
- [`split` waits 4 s for a new planner](bugs/split-waits-for-the-planner.md)
- [A witness that has crashed does not guard the log with the lost writes](bugs/stale-descriptor-leaves-a-log-unguarded.md)
- [A token vouched for a disk from before a run that it had not seen](bugs/stale-token-vouches.md)
- [With two stalled disks, writes ended as unknown long after the majority was lost](bugs/stalled-majority-holds-a-write.md)
- [With two stalled disks, writes ended as unknown in place of being refused](bugs/stalled-majority-takes-writes.md)
- [A node's start could stand still for a minute or two](bugs/start-stands-still.md)
- [A starved node refused some of a bulk load](bugs/starved-node-refuses-a-bulk-load.md)
- [A small node that was short of CPU passed its limit on memory](bugs/starved-small-node-passes-its-memory.md)
- [Without a planner, the status called nodes with stalled disks live, and hid their ranges](bugs/status-hides-stalled-disks.md)
- [Without the system range, `status` can omit an unfinished restore](bugs/status-omits-a-restore.md)
- [An orderly restart applied part of a pipeline twice](bugs/stop-doubles-a-pipeline.md)
- [SIGTERM dropped the replies to commands that it had applied](bugs/stop-drops-replies.md)
- [A node that stops gave go-redis refusals that it does not retry](bugs/stop-is-taken-for-a-stream.md)
- [A planned stop gave `TRYAGAIN` to every worker whose last pop had brought a job](bugs/stop-refuses-a-busy-worker.md)
- [A leader whose clock stands still gives stale reads](bugs/stopped-clock-breaks-a-lease.md)
- [An increment applied twice after its client's clock had stood still](bugs/stopped-clock-repeats-a-write.md)
- [A write applied twice if its client's clock stood still, and no other node showed that](bugs/stopped-clock-without-witness.md)
- [A node that reached only one peer kept its ranges from repair](bugs/stranded-leader-blocks-repair.md)
- [A replayed TLS handshake stops a cluster](bugs/strangers-certificates.md)
- [A node that led nothing lost its pool of credit to stray calls](bugs/stray-calls-empty-the-pool.md)
- [The locks of a range that has lost its majority stop transactions on other keys](bugs/stuck-locks-stop-other-transactions.md)
- [Subscribers stay deaf after their node's restart](bugs/subscribers-stay-deaf.md)
- [Subscriptions hold all of a node's memory for clients](bugs/subscriptions-hold-a-nodes-memory.md)
- [A leader's clock that began to gain expired keys early until heartbeats showed that](bugs/sudden-gain-expires-keys-early.md)
- [Another node's start deleted the token that proved a lone node's disk old](bugs/sweep-takes-a-lone-nodes-token.md)
- [A candidate could get a whole move, and know none of it to have committed](bugs/tail-hides-the-commit.md)
- [A limited credential could make a node drop lines of its audit](bugs/tenant-drops-audit-lines.md)
- [The check of a tray began again after each lost value](bugs/the-check-of-a-tray-begins-again.md)
- [The test of the folds' pace counted a survey's reads](bugs/the-test-of-folds-counted-a-survey.md)
- [Three flipped bits of the Raft log pass for one, and are served](bugs/three-bits-pass-for-one.md)
- [Under TLS, a pipelined write passes one that got `TRYAGAIN`](bugs/tls-backlog-passes-a-refusal.md)
- [Under TLS, a blocked pop outlived its client's close](bugs/tls-close-goes-unseen.md)
- [Under TLS, a write passed a large `SET` that was refused for lack of memory](bugs/tls-write-passes-a-large-set.md)
- [`drover top` missed a transaction's hot key, unless that came first](bugs/top-misses-a-second-key.md)
- [`drover top` showed the passwords in use to any read-only user](bugs/top-shows-passwords.md)
- [A power cut could leave padding that the scrub took for rot](bugs/torn-padding-passes-for-rot.md)
- [A power cut tears the log's parity, and a bad page then costs the store](bugs/torn-parity-mends-nothing.md)
- [Transactions with a time to live kept their range's queue of writes shut](bugs/transactions-with-a-ttl-shut-the-queue.md)
- [A trial append cut a node off from the leader that needed it](bugs/trial-silences-a-needed-follower.md)
- [A leader whose appends only trickle through keeps its range](bugs/trickling-leader-keeps-its-range.md)
- [`drover trust` called a node stopped that had just started](bugs/trust-refuses-a-node-that-has-just-started.md)
- [A trusted old disk cost a write, and `status` did not warn](bugs/trusted-old-disk-raises-no-warning.md)
- [Of two `restore --dismiss` at once, one blamed another restore](bugs/two-dismissals-blame-a-restore.md)
- [Two full disks kept a leader whose appends were lost](bugs/two-full-disks-keep-a-mute-leader.md)
- [Two histories failed the check of linearizability, and were lost](bugs/two-histories-were-not-cleared.md)
- [Two late nodes make every leader confirm its own reads](bugs/two-late-nodes-burden-every-leader.md)
- [A read was stale when one host paused two machines](bugs/two-paused-machines-give-a-stale-read.md)
- [Two senders each had a snapshot stopped](bugs/two-senders-stop-two-snapshots.md)
- [Two voters skipped at once, after one had gone back to an old disk](bugs/two-voters-skip-after-an-old-disk.md)
- [A log from before large frames were balanced passed for damaged](bugs/unbalanced-frames-passed-for-damage.md)
- [Unfinished TLS messages take a node past its memory](bugs/unfinished-tls-messages.md)
- [A store that was set aside did not count as damage, if its identity could not be read](bugs/unidentified-store-is-no-damage.md)
- [Copies of a directory that never joined wait for ever](bugs/unjoined-clones-wait.md)
- [The Redis port could say `UNKNOWN` before the write's deadline](bugs/unknown-comes-before-the-deadline.md)
- [A node that had just started took its cluster for one of 0.2.0](bugs/unknown-version-taken-for-old.md)
- [One failed read at a start ended the warning of lost writes](bugs/unread-fork-is-forgotten.md)
- [A flood of large Redis gets had other clients' small commands refused](bugs/unread-gets-take-the-redis-credit.md)
- [`bench failover` failed requests once all traffic passed through its proxy](bugs/untraced-failures-of-the-last-check.md)
- [A bad sector in one payload costs the store if it cannot be written again](bugs/unwritable-payload-costs-the-store.md)
- [Until an upgrade was finished, a load could remove a script that 0.3.0 had loaded](bugs/upgrade-forgets-a-script.md)
- [Valid Lua gave other results than on Redis](bugs/valid-lua-gives-other-results.md)
- [With a flag in the environment, `restore --check` wrote keys](bugs/variables-skip-the-checks-of-flags.md)
- [`verify` said that all replicas agree, without having read the last keys](bugs/verify-misses-keys-that-split-off.md)
- [`drover verify` or the scrub restarts two damaged nodes together, and sound ranges go down](bugs/verify-restarts-nodes-together.md)
- [`verify` never ends if a node restarts while ranges keep splitting](bugs/verify-waits-for-splits.md)
- [Tests in virtual time crashed the race detector now and then](bugs/virtual-time-crashes-the-race-detector.md)
- [A range refuses everything while a voter that it needs is a lease late](bugs/voter-a-lease-late-is-taken-for-dead.md)
- [A voter skips its backlog although it has no room for the snapshot](bugs/voter-skips-without-room.md)
- [A voter took the term from the candidate that it had just voted for](bugs/voter-takes-the-term.md)
- [Voters whose votes were slow took each other's terms for ever](bugs/voters-outwait-each-other.md)
- [Voters waited for a candidate that did not hear their votes](bugs/voters-wait-for-a-deaf-candidate.md)
- [`wait` returned at once after `set replicas 5`](bugs/wait-misses-a-new-number-of-replicas.md)
- [`Warm` kept stale routes, and a reader then needed 35 ms for each range](bugs/warm-keeps-stale-routes.md)
- [Warming the cache restarted two damaged nodes together](bugs/warming-restarts-damaged-nodes-together.md)
- [`WATCH` counted a key again each time](bugs/watch-counts-repeats.md)
- [WATCH missed a key that one script created and deleted](bugs/watch-misses-a-key-that-came-and-went.md)
- [A script that reads five values starves behind other scripts on its first key](bugs/weighing-starves-a-script.md)
- [A node went by a withdrawn grant after `drover grant` had returned](bugs/withdrawn-grant-still-works.md)
- [An old disk serves although a peer that saw it is up](bugs/witness-is-not-asked.md)
- [A node that woke from a pause ran a `SCRIPT FLUSH` whose client had left](bugs/woken-node-flushes-scripts.md)
- [A node that wakes from a pause can run the tail of a long pipeline, over later writes](bugs/woken-node-runs-a-pipelines-tail.md)
- [A planner that woke from a pause called a sick cluster healthy](bugs/woken-planner-calls-healthy.md)
- [A Redis write behind a doubt could take 5 s](bugs/write-behind-a-doubt-gets-more-time.md)
- [A Redis write behind an unknown one ended as unknown too, long after the majority was lost](bugs/write-behind-a-doubt-is-unknown.md)
- [A write that waited in the socket behind a full pipeline passed one that got `TRYAGAIN`](bugs/write-behind-a-full-pipeline-passes.md)
- [A Redis write behind a read of its key was refused for a stamp that was too high](bugs/write-behind-a-read-keeps-an-old-guess.md)
- [A pipelined write passed a `GETSET` that had waited for room, and got `TRYAGAIN`](bugs/write-passes-a-getset-without-room.md)
- [A Redis write passes a refusal that its node is held up in sending](bugs/write-passes-a-held-up-refusal.md)
- [After a second, a Redis write passes a later refusal of its key whose reply has not left](bugs/write-passes-a-later-refusal.md)
- [A pipelined write passes a `DEL` of several keys that gets `TRYAGAIN`](bugs/write-passes-a-refused-del.md)
- [A write that arrived while its node was paused passed one that then got `TRYAGAIN`](bugs/write-passes-after-a-pause.md)
- [A Redis write passed a refused `MSET` whose reply had not left](bugs/write-passes-an-untold-mset.md)
- [A write waits 3 s twice, and gets no answer within 5](bugs/write-waits-twice.md)
- [Writes of a Redis pipeline passed earlier ones of their key that got `TRYAGAIN`](bugs/writes-pass-a-refused-one.md)
- [An address that was heard while there was no planner is kept for ever](bugs/wrong-address-is-kept.md)
- [The boundaries of `drover split` merged away at once](bugs/wrong-date-undoes-splits.md)
- [The handler of `xpcall` got a string where Redis gives it a table](bugs/xpcall-gets-a-string.md)
- [With a late voter, a tie still split the vote](bugs/yield-ends-before-the-answer.md)
- [Of several waiters, the youngest was mostly served first](bugs/youngest-waiter-is-served-first.md)
