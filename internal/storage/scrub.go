package storage

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// leastPassBytes is what a pass over a smaller storage is paced as. It keeps an idle node
	// from reading the same few files all the time.
	leastPassBytes = 256 << 20

	// cursorName is the file that holds the number of the last file that was scrubbed. It
	// is not synced or checked: a wrong one only changes where the first pass begins.
	cursorName = "SCRUBBED"
)

// A scrubber reads every file from the disk, slowly and in order, so that rot is found
// while the other replicas of a range are still sound. It reads files and not keys, since a
// scan is answered from the caches and skips the blocks that only compactions need.
type scrubber struct {
	bytesPerS   atomic.Int64
	rateChanged signal

	bytes, passes atomic.Int64
}

// SetScrubRate sets how fast the files are scrubbed. At zero, as after Open, they are not.
func (db *DB) SetScrubRate(bytesPerS int64) {
	if db.scrubber.bytesPerS.Swap(bytesPerS) != bytesPerS {
		db.scrubber.rateChanged.raise()
	}
}

func (db *DB) scrub() {
	if db.paceScrub(1) != nil {
		return
	}
	for after := db.readCursor(); db.Err() == nil; after = 0 {
		before := db.scrubber.bytes.Load()
		if err := db.scrubPass(after); err == nil {
			db.scrubber.passes.Add(1)
		} else if db.Err() == nil {
			db.opts.Logger.Warn("the scrub could not check every file, and will try again", "err", err)
		}
		if after == 0 {
			_ = db.paceScrub(leastPassBytes - (db.scrubber.bytes.Load() - before)) // The loop sees the error.
		}
	}
}

// scrubPass checks the manifest, and the files whose numbers follow after. Files that are
// written meanwhile wait for the next pass.
func (db *DB) scrubPass(after uint64) error {
	files, err := db.liveFiles()
	if err != nil {
		return err
	}
	trouble := db.scrubManifest()
	for _, f := range files {
		if f.number <= after || db.Err() != nil {
			continue
		}
		if err := db.scrubFile(f); err != nil {
			trouble = err
		} else {
			db.writeCursor(f.number)
		}
	}
	if db.Err() != nil {
		return db.Err()
	}
	db.writeCursor(0)
	return trouble
}

func (db *DB) scrubFile(f liveFile) error {
	faults, err := db.inspect(f, db.paceRead)
	// The scrub holds no file back, so this one may have been deleted while it was read.
	if len(faults) > 0 && db.isLive(f) {
		return db.reportDamage(db.fs.PathJoin(db.dir, f.name), faults[0].Err)
	}
	return err
}

// scrubManifest checks as much of the current manifest as has been synced.
func (db *DB) scrubManifest() error {
	names, err := db.fs.List(db.dir)
	if err != nil {
		return err
	}
	fs := &carefulFS{db.opts.FS, db}
	for _, name := range names {
		path := fs.PathJoin(db.dir, name)
		if !isManifest(fs, name) {
			continue
		}
		synced, err := fs.syncedBytes(path)
		if err != nil || synced == 0 {
			continue
		}
		r, err := db.openDirect(path, db.paceRead)
		if err != nil {
			return err
		}
		content, err := io.ReadAll(io.NewSectionReader(r, 0, synced))
		_ = r.file.Close()
		if err == nil {
			err = vetManifest(bytes.NewReader(content), synced)
		}
		if still, _ := fs.syncedBytes(path); r.err != nil {
			return r.err
		} else if err != nil && still > 0 {
			return db.reportDamage(path, err)
		}
	}
	return nil
}

func (db *DB) paceRead(bytes int) error {
	db.scrubber.bytes.Add(int64(bytes))
	return db.paceScrub(int64(bytes))
}

// paceScrub waits for as long as bytes take at the scrub's rate, and fails if the DB stops.
func (db *DB) paceScrub(bytes int64) error {
	for began := time.Now(); ; {
		var due <-chan time.Time
		if rate := db.scrubber.bytesPerS.Load(); rate > 0 {
			due = time.After(time.Duration(float64(bytes)/float64(rate)*float64(time.Second)) - time.Since(began))
		}
		select {
		case <-due:
			return nil
		case <-db.stopped:
			return db.Err()
		case <-db.scrubber.rateChanged:
		}
	}
}

func (db *DB) readCursor() uint64 {
	var cursor [8]byte
	if file, err := db.opts.FS.Open(db.fs.PathJoin(db.dir, cursorName)); err == nil {
		defer file.Close()
		_, _ = io.ReadFull(file, cursor[:])
	}
	return binary.LittleEndian.Uint64(cursor[:])
}

func (db *DB) writeCursor(number uint64) {
	if file, err := db.opts.FS.OpenReadWrite(db.fs.PathJoin(db.dir, cursorName), vfs.WriteCategoryUnspecified); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(binary.LittleEndian.AppendUint64(nil, number), 0)
	}
}
