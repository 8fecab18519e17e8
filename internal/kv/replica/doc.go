// Package replica runs one copy of one range: a Raft group, and what Raft leaves
// to its host.
//
// Raft is never ticked. A replica does nothing until a message, a request, the
// disk or a change in some node's liveness gives it work, and it sets an alarm only
// while something is owed. So an idle range costs memory and nothing else.
//
// Methods record what happened and schedule the replica; Advance then does all
// that is due, in a batch. One loop owns all of a node's replicas. Only TryGet,
// TryScan and TryRead may be called from elsewhere.
//
// Each concern has a file. A good order to read them in:
//
//	replica.go    a replica's life, and Advance
//	timer.go      when it advances
//	env.go       what it needs of its node; event.go is what it tells
//	raft.go       Raft's view of the log and the membership
//	ready.go      appending and sending, and what must wait for the disk
//	message.go    receiving
//	support.go    why a follower will not vote, which is what a lease rests on
//	election.go   finding a leader
//	leader.go     being one; followers.go keeps the others up to date
//	health.go     which voters keep up, and when a leader should make way
//	slow.go       giving up the leadership of a slow node
//	call.go       requests that wait, for read.go or write.go
//	apply.go      from committed entries to data
//	recall.go     the range's clock, and how long it remembers writes
//	move.go       the steps of a move, with snapshot.go and transfer.go
//	warm.go       how a successor fills its cache before it leads
//	split.go      splits; size.go and meter.go say when one is due
//	truncate.go   how much of the log is still needed
//
// The rest can wait: backlog.go and lookahead.go keep reads of the disk off the
// loop, prefetch.go hides cache misses, room.go copes with full disks, and checksum.go
// and status.go serve checks.
package replica
