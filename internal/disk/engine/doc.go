// Package engine is a node's storage engine. It keeps the keys and values of all the node's
// replicas, and a few records about each replica, such as its descriptor and its applied index.
// Engine is the interface, DB implements it on Pebble, and package memengine in memory.
//
// Keys live in spaces, which are prefixes. Every snapshot is installed into a fresh space, which the
// ranges of a later split share. So a snapshot never lands on old data, a late delete never hits a
// new owner, and two replicas whose spans overlap can stand side by side while one of them is stale.
//
// # What it promises
//
//   - Write never waits for the disk, and later reads see the batch at once.
//   - A crash keeps a prefix of the batches, each of them whole, that reaches at least to Durable.
//   - A snapshot that a Stage has committed is durable. One that it has not prepared leaves nothing.
//   - Damage that a read or the scrub finds stops the DB, instead of giving a wrong answer.
//
// # What callers must do
//
//   - Keep the Raft log of every batch after Durable, and replay it after a crash. The engine
//     has no write-ahead log of its own.
//   - Stop writing while Backlog is large, since Write never refuses.
//   - Call salvage.Run before each Open. A salvage is the recovery from damage: it takes out the damaged
//     files, and the replicas that cannot be read without them.
//
// # Where things are
//
//	write.go, overlay.go  the write-behind queue in front of Pebble
//	journal.go            the batching of changes to records
//	read.go, cached.go    reads, and the caches that serve them
//	view.go, stage*.go    the reading of a snapshot, and its ingestion
//	spread.go             the rate limit on flushes and compactions
//	reclaimer.go          compactions that free disk space
//	layout.go             the choice between Pebble and shelves for users' data, and walks over either
//	shelves*.go           shelves under the overlay, and their files
//	checkpoint.go         their durability, and their snapshots
//	convert.go            how Pebble's data becomes theirs
//	keys.go               the layout of Pebble's keys
//
// The search for damage is package scrub, and the recovery from it package salvage. They see the engine
// only through scrub.go and offline.go, which a change of the layout or of the journal must keep true.
package engine
