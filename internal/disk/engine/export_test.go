package engine

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
)

// Shape says where the bytes are, in MB.
func (db *DB) Shape() (s string) {
	m := db.pebble.Metrics()
	for i, level := range m.Levels {
		if level.TablesCount > 0 {
			s += fmt.Sprintf("L%d %d ", i, (uint64(level.TablesSize)+level.EstimatedReferencesSize)/1e6)
		}
	}
	return s + fmt.Sprintf("dead %d files %d obsolete %d rangedel %d rewrites %d", (m.BlobFiles.ValueSize-m.BlobFiles.ReferencedValueSize)/1e6, m.BlobFiles.LiveCount,
		(m.BlobFiles.ObsoleteSize+m.BlobFiles.ZombieSize+m.Table.ObsoleteSize+m.Table.ZombieSize)/1e6, m.Table.Garbage.RangeDeletionsBytesEstimate/1e6, m.Compact.BlobFileRewriteCount)
}

// TakesDiskForFull reports whether one of the DB's recent looks found the disk full, or close to that.
func (db *DB) TakesDiskForFull() bool { return db.conditions().Full }

// AllAtTheBottom reports whether only the lowest level has tables, apart from the journal's.
func (db *DB) AllAtTheBottom() bool {
	levels, _ := db.pebble.SSTables()
	return !slices.ContainsFunc(slices.Concat(levels[:len(levels)-1]...), func(table pebble.SSTableInfo) bool {
		_, section := splitPrefix(table.Largest.UserKey)
		return section != metaSection
	})
}

// AwaitIdle waits until the DB has nothing left to do, or the DB has stopped.
func (db *DB) AwaitIdle() {
	_ = db.unlessWedged(func() error {
		for idle := 0; idle < 2 && db.Err() == nil; idle++ {
			time.Sleep(200 * time.Microsecond)
			m := db.pebble.Metrics()
			if m.Compact.NumInProgress+m.Flush.NumInProgress+m.Table.PendingStatsCollectionCount > 0 || !m.Table.InitialStatsCollectionComplete ||
				db.rewriting.Load() || db.loadingTableStats() || db.advancingDurable() || db.copying() || db.shelving() {
				idle = -1
			}
		}
		return nil
	})
}

// advancingDurable reports whether the DB has yet to read how far the latest flush reached.
func (db *DB) advancingDurable() bool {
	if len(db.flushed) > 0 || !db.durableMu.TryLock() {
		return true
	}
	db.durableMu.Unlock()
	return false
}

// shelving reports whether shelves have a fold, a deletion or a checkpoint to make.
func (db *DB) shelving() bool {
	s := db.shelves
	if s == nil {
		return false
	} else if s.releasing.Load() || s.store.Busy() || len(s.checkpointDue) > 0 || !s.saving.TryLock() {
		return true
	}
	s.saving.Unlock()
	return s.store.Stats().RetiredBytes > 0
}

// copying reports whether the copies of the journal's tables are behind.
func (db *DB) copying() bool {
	if len(db.copier.due) > 0 || !db.copier.updating.TryLock() {
		return true
	}
	db.copier.updating.Unlock()
	return false
}

// loadingTableStats reports whether Pebble is reading new tables for their statistics. Its
// metrics count only the tables that it has not begun, so this looks at its private state.
func (db *DB) loadingTableStats() bool {
	state := reflect.ValueOf(db.pebble).Elem().FieldByName("mu")
	mu := (*sync.Mutex)(state.FieldByName("Mutex").Addr().UnsafePointer())
	mu.Lock()
	defer mu.Unlock()
	return state.FieldByName("tableStats").FieldByName("loading").Bool()
}

// IngestedAtTheBottom returns how many tables have entered Pebble in its lowest level.
func (db *DB) IngestedAtTheBottom() uint64 {
	levels := db.pebble.Metrics().Levels
	return levels[len(levels)-1].TablesIngested
}

// CachesRows reports whether db has a row cache.
func (db *DB) CachesRows() bool { return db.opts.RowCacheBytes > 0 }

// CatchUp waits until the batches so far have been committed.
func (db *DB) CatchUp() error { return db.catchUp() }

// CompactedBytesNow returns what compactions have written, without waiting for the next sample.
func (db *DB) CompactedBytesNow() int64 { return summarize(db.pebble.Metrics()).CompactedBytes }

// HasCells reports whether the DB has found its disk full, and divided its keys.
func (db *DB) HasCells() bool { return db.cells.Load() != nil }

// MostBeneathOneTable returns the most bytes of the lowest level that a table above it overlaps.
func (db *DB) MostBeneathOneTable() (most uint64) {
	levels, _ := db.pebble.SSTables()
	for _, upper := range slices.Concat(levels[:len(levels)-1]...) {
		var beneath uint64
		for _, t := range levels[len(levels)-1] {
			if string(t.Smallest.UserKey) <= string(upper.Largest.UserKey) && string(upper.Smallest.UserKey) <= string(t.Largest.UserKey) {
				beneath += t.Size
			}
		}
		most = max(most, beneath)
	}
	return most
}

// OldTables returns how many tables of several blocks lack their bounds.
func (db *DB) OldTables() (n int) {
	levels, _ := db.pebble.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		if _, has := table.Properties.UserProperties[blockBoundsName]; !has && table.Properties.NumDataBlocks > 1 {
			n++
		}
	}
	return n
}

// WarmNow warms span without a rest, even if the cache is far too small for the store.
func (db *DB) WarmNow(space Space, span ranges.Span, rows bool) {
	for more := true; more; {
		span.Start, _, more = db.warmStart(space, span, rows)
	}
}

// OpenValueBytes returns the size of the files of values that are open for reads.
func (db *DB) OpenValueBytes() int64 {
	db.values.mu.RLock()
	defer db.values.mu.RUnlock()
	return db.values.bytes
}

// HoldCommitter stops the committer, and so the sealing of layers by their age.
func (db *DB) HoldCommitter() (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	db.queue.then(func() { close(held); <-released })
	<-held
	return func() { close(released) }
}

// Seal ends the open layer, and does not wait for its commit.
func (db *DB) Seal() { db.queue.then(func() {}) }

// Layers returns how many the overlay has.
func (db *DB) Layers() int { return len(*db.queue.overlay.Load()) }

// EnlargeKeyIndex gives an idle DB an empty index that can list all its keys.
func (db *DB) EnlargeKeyIndex() { db.keys = keyindex.New(1 << 30) }

// SpareYoungFiles makes a file of values young for an hour, until ShortenWaits.
func SpareYoungFiles() { blobRewriteAge = time.Hour }

// PebbleHasNoData reports whether all that it has is records.
func (db *DB) PebbleHasNoData() bool {
	none := true
	err := frozenData{db}.Scan(ranges.Span(interval.All), false, func(_, _ []byte) bool { none = false; return false })
	return none && err == nil
}

// CompactionsCopyValues reports whether a compaction that began now could write separated values again.
func (db *DB) CompactionsCopyValues() bool {
	return db.valueSeparationPolicy().MaxBlobReferenceDepth < math.MaxInt32
}

// CompactSpan compacts the tables that overlap span. Their successors end at each of cuts. With copies, the values go to new files.
func (db *DB) CompactSpan(space Space, span ranges.Span, cuts []string, copies bool) error {
	var bounds [][]byte
	for _, cut := range cuts {
		bounds = append(bounds, appendDataKey(nil, space, cut))
	}
	db.cells.Store(&bounds)
	defer db.cells.Store(nil)
	if copies {
		db.stagedCompactions.running.Add(1)
		defer db.stagedCompactions.running.Add(-1)
	}
	lower, upper := dataBounds(space, span)
	return db.pebble.Compact(context.Background(), lower, upper, false)
}

// HideValueFiles makes every place say nothing, as if its file had gone.
func (db *DB) HideValueFiles() {
	v := &db.values
	v.mu.Lock()
	defer v.mu.Unlock()
	v.maxFiles = 0
	for name, id := range v.ids {
		if f := v.files[id]; f != nil {
			delete(v.files, id)
			v.files[^id], v.ids[name] = f, ^id
		}
	}
}
