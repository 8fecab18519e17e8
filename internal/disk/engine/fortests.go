package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

// This file is only for the tests that other packages, such as salvage and scrub, run on a DB. No program calls it.

var realWaits = [...]time.Duration{surveyGap, leavingFor, blobRewriteAge, roomCheckGap}

// ShortenWaits makes the background work of every DB begin sooner, or as in a program again.
func ShortenWaits(short bool) {
	surveyGap, leavingFor, blobRewriteAge, roomCheckGap = realWaits[0], realWaits[1], realWaits[2], realWaits[3]
	if short {
		surveyGap, leavingFor, blobRewriteAge, roomCheckGap = 50*time.Millisecond, 200*time.Millisecond, 0, 200*time.Millisecond
	}
}

// WithoutTimedFlushes returns what open does, but no drop makes that DB flush, however slowly the test runs.
func WithoutTimedFlushes(open func() *DB) *DB {
	defer func(usual time.Duration) { dropFlushDelay = usual }(dropFlushDelay)
	dropFlushDelay = 0
	return open()
}

// ShortenRetries has failed reads and flushes tried again at once.
func ShortenRetries() {
	dbfiles.ReadPauses, retryPause = make([]time.Duration, len(dbfiles.ReadPauses)), time.Millisecond
}

// FlushNow flushes without the pause that Flush keeps, and waits for it. A flush that it gives
// up on may still use Pebble, so it counts as a caller, for which Close waits.
func (db *DB) FlushNow() error {
	db.callers.Add(1)
	return db.unlessWedged(func() error {
		defer db.leave()
		return db.flush()
	})
}

// CompactNow moves everything to the lowest level, and folds all shelves.
func (db *DB) CompactNow() error {
	if s := db.shelves; s != nil {
		if err := s.insist(func() error { return s.store.Rewrite(ranges.Span{}) }); err != nil {
			s.troubled(err)
			return cmp.Or(db.Err(), err)
		}
		if err := cmp.Or(db.FlushNow(), s.insist(s.store.Sweep)); err != nil {
			s.troubled(err)
			return err
		}
	}
	return db.unlessWedged(func() error { return db.pebble.Compact(context.Background(), []byte{0}, []byte{0xff}, false) })
}

// DeadValueBytes returns what rewrites of blob files have yet to free.
func (db *DB) DeadValueBytes() int64 { return summarize(db.pebble.Metrics()).deadValueBytes }

// RewritesValues reports whether background work may read blob files.
func (db *DB) RewritesValues() bool { return db.blobsSound.Load() }

// ScrubNow checks every file at full speed.
func (db *DB) ScrubNow() error {
	return db.unlessWedged(db.scrubber.Pass)
}

// AddTable writes pairs to a closed DB, as one table. Those of version 0.1.0 have no bounds of blocks.
func AddTable(dir string, opts Options, space Space, pairs map[string]string, withBounds bool) error {
	return editClosed(dir, opts, withBounds, func(p *pebble.DB) (err error) {
		b := p.NewBatch() // Single writes could be spread over several memtables.
		for key, value := range pairs {
			err = errors.Join(err, b.Set(appendDataKey(nil, space, key), []byte(value), nil))
		}
		return errors.Join(err, b.Commit(pebble.NoSync), p.Flush())
	})
}

// CompactWithoutBounds moves everything in a closed DB to the lowest level, as version 0.1.0 would.
func CompactWithoutBounds(dir string, opts Options) error {
	return editClosed(dir, opts, false, func(p *pebble.DB) error {
		return p.Compact(context.Background(), appendPrefix(nil, 1, metaSection), []byte{0xff}, false)
	})
}

// FoldJournal folds the journal of a closed DB as its next run would, but lets no compaction remove the table of the old pages.
func FoldJournal(dir string, opts Options) error {
	db := newDB(dir, opts.WithDefaults())
	defer db.cache.Unref()
	options := db.pebbleOptions()
	options.DisableAutomaticCompactions = true
	if err := db.open(options); err != nil {
		return err
	}
	db.fold()
	err := db.pebble.Flush()
	db.workers.Go(db.commitLayers) // Close waits for it.
	return errors.Join(err, db.Close())
}

func editClosed(dir string, opts Options, withBounds bool, edit func(*pebble.DB) error) error {
	db := newDB(dir, opts.WithDefaults())
	defer db.cache.Unref()
	options := db.pebbleOptions()
	options.FS, options.EventListener, options.Experimental.SpanPolicyFunc = opts.FS, nil, nil
	options.DisableAutomaticCompactions = true
	if !withBounds {
		options.BlockPropertyCollectors = nil
	}
	p, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	return errors.Join(edit(p), p.Close())
}

// SetUsualLayout gives every new directory that layout, unless its Options ask for shelves.
func SetUsualLayout(l Layout) { usualLayout = l }
