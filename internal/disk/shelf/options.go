package shelf

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options may differ from one start to the next. Only Dir is required.
type Options struct {
	FS  vfs.FS
	Dir string // Others may keep files there, unless IsFile is true of their names.

	// MemoryBytes bounds buffers, runs, indexes and one fold. Each long scan takes up to a tenth more.
	// All of it is on Go's heap. It should be a hundredth of the data.
	MemoryBytes int64
	// OpenFiles bounds the files that are open for reading.
	OpenFiles int

	// ShelfBytes is the usual size of a base, and SpillBytes that at which a buffer spills.
	ShelfBytes, SpillBytes int64
	// Columns is how many trays are being filled. Each shelf spills to one of them.
	Columns int
	// TrayShare is how large the trays may be, beside the bases. A byte is written about 1 + 1/(2×TrayShare) times.
	TrayShare float64
	// BusyTrayBytes is how much more they may take, unless the store is Quiet. It spares a small store most of its folds.
	BusyTrayBytes int64

	// Frozen holds the data that Adopt has made part of the store.
	Frozen Frozen
	// Remove deletes a file. It may do so gradually, unless files are piling up, which hurry says.
	Remove func(path string, hurry bool) error
	// Spare returns how much of the disk folds may still take. Unless set, there is plenty. It must not wait, and nor must the functions below.
	Spare func() int64
	// AwaitsFrozen reports that the disk cannot afford to copy more out of Frozen, until that has freed what was copied before.
	// It is told whether some of that may be yet to be released.
	AwaitsFrozen func(unreleased bool) bool
	// OnTrouble is told each error of Run's work, which goes on, and each read of an index or a list that the disk refuses, though its twin may make up for it.
	OnTrouble func(error)
	// TroublePause is how long Run then waits.
	TroublePause time.Duration
	// SurveyGap is how long Run waits between two rounds of looking for what later writes have freed.
	SurveyGap time.Duration
	// OnCheckpointWanted is called after each change for as long as Stats wants one.
	OnCheckpointWanted func()
}

func (o Options) withDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 256<<20)
	o.OpenFiles = cmp.Or(o.OpenFiles, 4096)
	o.ShelfBytes = cmp.Or(o.ShelfBytes, 32<<20)
	o.SpillBytes = cmp.Or(o.SpillBytes, 64<<10)
	o.TroublePause = cmp.Or(o.TroublePause, troublePause)
	o.SurveyGap = cmp.Or(o.SurveyGap, surveyGap)
	o.Columns = cmp.Or(o.Columns, 16)
	o.TrayShare = cmp.Or(o.TrayShare, 0.45)
	if o.Remove == nil {
		o.Remove = func(path string, _ bool) error { return o.FS.Remove(path) }
	}
	if o.Spare == nil {
		o.Spare = func() int64 { return mostSize }
	}
	if o.OnCheckpointWanted == nil {
		o.OnCheckpointWanted = func() {}
	}
	if o.AwaitsFrozen == nil {
		o.AwaitsFrozen = func(bool) bool { return false }
	}
	if o.OnTrouble == nil {
		o.OnTrouble = func(error) {}
	}
	return o
}

// The shares of MemoryBytes.

func (o *Options) residentBytes() int64 { return o.MemoryBytes / 4 * 3 }
func (o *Options) bufferBytes() int64   { return o.MemoryBytes / 8 }
func (o *Options) unsavedBytes() int64  { return o.MemoryBytes / 16 }
func (o *Options) windowBytes() int64   { return min(o.MemoryBytes/16, o.ShelfBytes/2) }

// shelfListBytes is how much the keys of one shelf's later writes may take before it is due. Whoever saves, loads or
// folds them has several copies, which no pool counts. The floor bounds the wear of a store with next to no memory.
func (o *Options) shelfListBytes() int64 { return max(o.MemoryBytes/16, o.ShelfBytes/8, 1) }

// smallBaseBytes is the size under which bases share a file.
func (o *Options) smallBaseBytes() int64 { return o.ShelfBytes / 32 }

// leastTrayBytes keeps a small store from folding all the time.
func (o *Options) leastTrayBytes() int64 { return 4 * o.ShelfBytes }

// trayBytesFor returns the usual room of trays, beside so many bytes of bases.
func (o *Options) trayBytesFor(baseBytes int64) int64 {
	return max(int64(o.TrayShare*float64(baseBytes)), o.leastTrayBytes())
}
