# The journal

Why Drover is built as it is. Each entry gives a problem, what was tried, the figures, and what failed. Entries describe the
commit that they name, and are not kept up to date: for how things stand, read [docs/](../docs/architecture.md).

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
| Consensus | [raft-library](raft-library.md), [reads](reads.md), [conditional-writes](conditional-writes.md), [health](health.md), [slow-nodes](slow-nodes.md), [restarts](restarts.md), [old-disks](old-disks.md), [waiting-replicas](waiting-replicas.md) |
| The disk | [raft-log](raft-log.md), [log-sync](log-sync.md), [damage](damage.md), [log-damage](log-damage.md), [spaces](spaces.md), [values](values.md), [records](records.md), [disk-use](disk-use.md), [full-disk](full-disk.md), [failed-io](failed-io.md), [deep](deep.md) |
| Moves | [planner](planner.md), [even-requests](even-requests.md), [relief-first](relief-first.md), [load-splits](load-splits.md), [placement](placement.md), [control-plane](control-plane.md), [moving-data](moving-data.md), [learned-pace](learned-pace.md), [snapshot-senders](snapshot-senders.md), [cost-of-moves](cost-of-moves.md), [dead-streams](dead-streams.md), [repair](repair.md) |
| Clients and the network | [client](client.md), [sending](sending.md), [many-connections](many-connections.md), [paused-links](paused-links.md), [redis-door](redis-door.md), [pipelining](pipelining.md), [metronome](metronome.md), [client-sending](client-sending.md), [overload](overload.md), [admission](admission.md), [security](security.md), [node-bounds](node-bounds.md) |
| The hunt for the tail, in order | [baseline](baseline.md), [cpu](cpu.md), [disk-tail](disk-tail.md), [wake-ups](wake-ups.md), [cores](cores.md), [rounds](rounds.md), [after-rounds](after-rounds.md), [thin-path](thin-path.md), [read-and-apply-cost](read-and-apply-cost.md), [group-commit](group-commit.md); also [heap](heap.md), [first-touches](first-touches.md) |
| Runs | [measuring](measuring.md), [flood](flood.md), [rehearsal](rehearsal.md), [real-machines](real-machines.md), [etcd](etcd.md); [beyond](beyond.md), on 18 TB and 1,000 nodes |
| Testing | [chaos](chaos.md), [simulating-the-control-plane](simulating-the-control-plane.md), [long-histories](long-histories.md), [independent-check](independent-check.md), [test-changes](test-changes.md), [flaky-tests](flaky-tests.md) |
