// Package salvage recovers a node's engine from damage, while the engine is not open. It takes out the damaged
// files, and the replicas that cannot be read without them. It also reads what is sound in the files that
// a salvage or a retired store has left.
//
// It decides what to keep. The formats are the engine's, and it reaches them through engine.Offline.
//
//	findings.go  the note that asks for a salvage, and the list of past ones
//	salvage.go   the attempts, and the step that puts a draft in the original's place
//	copies.go    the replacing of a damaged file by its copy
//	original.go  the reading of the damaged DB
//	walk.go      the walk over its keys, up to the edge of a bad block
//	draft.go     the making of the new one
//	shelves.go   what all of those do for data that is on shelves
//	unfinished.go what a full disk puts off
//	archive.go   the reading of kept files
package salvage
