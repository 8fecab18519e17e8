package engine

import (
	"bytes"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// separatedBytes is the size from which a value is kept in a file of values, and not beside its key.
const separatedBytes = 256

// maxValueFiles returns how many files of values a table may refer to. A compaction that would
// pass it copies the values into new files, which is most of what a large store writes. But
// each of those files needs a buffer in every compaction that reads the table, and a read in each window of a snapshot.
func (o Options) maxValueFiles() int {
	if o.readaheadBytes() < 64<<20 {
		return 100
	}
	return 400
}

// stagedCompactions counts the running compactions that should separate a snapshot's values.
//
// Pebble can only ingest tables that have their values inside. It would leave them there,
// and copy them at every compaction, until the table came to refer to maxValueFiles. So a node
// that was filled by snapshots would write several times as much as an old one, for a long while.
//
// Pebble's policy is not told which compaction asks. Another one that starts meanwhile
// therefore copies its values too, which is only early.
type stagedCompactions struct{ running atomic.Int32 }

func (s *stagedCompactions) began(info pebble.CompactionInfo) {
	if mostlyStaged(info) {
		s.running.Add(1)
	}
}

func (s *stagedCompactions) ended(info pebble.CompactionInfo) {
	if mostlyStaged(info) {
		s.running.Add(-1)
	}
}

// mostlyStaged reports whether most of the tables that a compaction merges into came from snapshots.
func mostlyStaged(info pebble.CompactionInfo) bool {
	if len(info.Input) == 0 {
		return false
	}
	staged, lowest := 0, info.Input[len(info.Input)-1].Tables
	for _, table := range lowest {
		// The keys of an ingested table share one sequence number. Those of other tables have one
		// each, or else none. A table of one key, which the journal's often is, shows nothing.
		shared := table.SmallestSeqNum == table.LargestSeqNum && table.LargestSeqNum != 0
		if shared && !bytes.Equal(table.Smallest.UserKey, table.Largest.UserKey) && len(table.GetBlobReferenceFiles()) == 0 {
			staged++
		}
	}
	return 2*staged > len(lowest)
}

// rewriteAge returns how long a file of values is spared. One value that an open view needs holds a whole young file, and so
// all that is flushed meanwhile must fit between nearly full and full. Pebble asks only when it opens, so the free space cannot count.
func rewriteAge(room ranges.Room) time.Duration {
	const flushedBytesPerS = 256 << 20
	if slack := room.Margin - room.Reserve; slack > 0 {
		return time.Duration(min(blobRewriteAge.Seconds(), float64(slack)/flushedBytesPerS) * float64(time.Second))
	}
	return blobRewriteAge
}

// valueSeparationPolicy is asked at the start of each flush and compaction.
func (db *DB) valueSeparationPolicy() pebble.ValueSeparationPolicy {
	room := db.opts.Room()
	policy := pebble.ValueSeparationPolicy{
		Enabled:               true,
		MinimumSize:           separatedBytes,
		MaxBlobReferenceDepth: db.opts.maxValueFiles(),
		RewriteMinimumAge:     rewriteAge(room),
		TargetGarbageRatio:    math.Float64frombits(db.reclaimer.deadShare.Load()),
	}
	switch {
	case !db.blobsSound.Load():
		// Pebble panics if a compaction or a rewrite reads a blob file that is missing.
		policy.MaxBlobReferenceDepth, policy.TargetGarbageRatio = math.MaxInt32, 1
	case db.converting.Load():
		// These values are all about to go. To put them in order, one compaction would copy hundreds of MB before it freed any.
		policy.MaxBlobReferenceDepth = math.MaxInt32
	case db.stagedCompactions.running.Load() > 0 && room.Free > room.Margin: // Copies need room.
		policy.MaxBlobReferenceDepth = 0
	}
	return policy
}
