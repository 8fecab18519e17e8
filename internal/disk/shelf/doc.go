// Package shelf stores ordered keys and values without compaction, so that a steady write and a moved byte cost
// little. It knows nothing of replicas: to it the engine's spaces are prefixes, and a shelf may span many.
// Package engine keeps users' data in it, if asked to. See journal/decisions/shelves.md.
//
// All keys are divided among shelves of about 32 MB. From its oldest data to its newest, a shelf has
//
//	a base    a sorted file of blocks, with an index
//	tiers     the keys of later writes, and where their values are, saved in trays as chains of lists
//	runs      the same for the writes since the last checkpoint, only in memory
//	a buffer  the latest writes, with their values
//
// A full buffer spills: its values are appended to a tray, which is a file that many shelves share. Indexes and tiers
// are loaded when first used, and kept while memory allows. So a get is one read. A fold merges a shelf into a new
// base, and a tray goes once all its shelves are folded.
//
// # What it promises
//
//   - A read sees all of a call of Apply, Drop or Install, or none of it. A View never changes.
//   - After a crash, Open finds exactly the data of the checkpoint whose description it is given. It loads none of it.
//   - No read gives a wrong answer, or ends early in silence. One that fails returns a ReadError, which has the span
//     of keys that it cannot tell. A fold never replaces what it could not read.
//   - One bad sector costs the blocks or values in it, or bases of under 16 KB. Indexes and lists are stored twice.
//   - A failed write loses nothing, and may be tried again. A failed sync of shared files ends all writing.
//
// # What callers must do
//
//   - Store each checkpoint's changes to the description atomically, together with all else that must agree with the data:
//     the engine's marker and records, and any notes of which keys have changed. Make none of those durable sooner.
//   - Keep whatever can repeat the writes since the last checkpoint. The store has no log.
//   - Call Run. Wait for Delay between batches, and take a checkpoint when Stats wants one.
//   - Drop the span of a ReadError once its data is safe elsewhere. Until then its files stay.
//
// # Where things are
//
//	store.go, contents.go          the shelves, and the accounts that are kept of them
//	write.go, buffer.go, tiers.go  the way of a write: buffers, spills, and the saving of lists
//	read.go, scan.go, weigh.go     gets, views, scans and sizes
//	reshape.go, stage.go           drops, bases from a stream, and frozen data as a base
//	chores.go, trim.go, room.go    what to fold
//	survey.go                      what a fold would free
//	fold.go, pace.go               how, and how fast
//	checkpoint.go, description.go  durability, and the start
//	keptstages.go                  durability for stages alone
//	base.go, basewriter.go         the format of a base
//	file.go, record.go, check.go   the life of files; checksums; the search for damage
//	stats.go, options.go           the measure of pressure; the shares of memory
package shelf
