// Package store holds all the replicas of one node. It routes messages and requests to them,
// schedules their work, shares one Raft log and one storage engine among them, and creates
// and removes them.
//
// # How it is driven
//
// Receive, Submit and Post only queue work. A Loop's Turn does it as a batch: it advances the replicas, starts at most
// one sync of the log for all of them (group commit), and hands over their messages. The replicas are divided into
// shards by range ID, and several loops may take turns at once, each at other shards. Whatever reaches beyond
// one shard runs alone, while no shard does: births, removals, heartbeats, the log's upkeep and all that is posted.
//
// A Store starts no goroutine, and it waits for the disk only to read back log entries that
// have left memory. The clock, the network and the disk reach it through Env, so the simulator
// runs the code that ships.
//
// # What it promises
//
//   - A node has at most one replica of a range, and a removed replica never returns. The
//     tombstone is durable before the replica's data is deleted.
//   - No data is deleted until each of its keys has a later replica here, or its range has gone on
//     without this node. Only a disk without room settles for later copies on a majority of the other voters.
//   - No Raft message creates a replica. A replica always starts from applied state, so it
//     never votes without data.
//   - Submit answers each request exactly once.
//
// # What callers must do
//
//   - Call every method through Post, or while no loop is in a step, unless it says that any goroutine may.
//   - Call Turn after any other calls, and again no later than the time that it returns.
//   - Follow each successful Admit of a snapshot with exactly one Install or Release.
//
// # Where things are
//
//	loop.go, shard.go  scheduling of the replicas
//	tend.go            what runs alone
//	route.go, early.go incoming messages and requests
//	readable.go        reads off the loop; valuereads.go bounds those on it
//	create.go          bootstrap, restart, splits and snapshots
//	removal.go         tombstones, and deletion of data
//	leftover.go        data from before a split that this node missed
//	tail.go            the entries that follow such data, and the parts that they give
//	waiting.go         replicas whose data was damaged
//	fence.go           replicas that a recovery has set aside, and those that it has rebuilt
//	history.go         the entries of working ranges that a recovery may need
//	sync.go            group commit
//	disk.go            log truncation, detection of a stalled disk
//	slow.go            leader shedding, and the probes that find slow nodes
package store
