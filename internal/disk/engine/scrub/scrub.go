// Package scrub reads every file of a running engine from the disk, slowly and in order, so that rot is found
// while the other replicas of a range are still sound. It reads files and not keys, since a
// scan is answered from the caches and skips the blocks that only compactions need.
package scrub

import (
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"log/slog"

	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

const (
	// leastPassBytes is what a pass over a smaller store is paced as. It keeps an idle node
	// from reading the same few files all the time.
	leastPassBytes = 256 << 20

	// A finding is held back for this long at most, and postpone is asked this often.
	longestPostponement = 10 * time.Minute
	postponeGap         = 500 * time.Millisecond

	// cursorName is the file that holds the number of the last file that was scrubbed. It
	// is not synced or checked: a wrong one only changes where the first pass begins.
	cursorName = "SCRUBBED"
)

// A Store is the engine, as its scrub sees it.
type Store interface {
	// Err returns why the store has stopped, or nil while it runs. Stopped is closed then.
	Err() error
	Stopped() <-chan struct{}

	// LiveFiles returns the files of data that are in use, in the order of their numbers.
	LiveFiles() ([]dbfiles.File, error)
	IsLive(dbfiles.File) bool
	// Inspect reads one from the disk, and returns its first fault. An err says nothing about the file. It calls pace before each read.
	Inspect(f dbfiles.File, pace func(bytes int) error) (fault, err error)
	// Deleted returns a quick test of whether one of the files that are in use now has since been deleted.
	Deleted() func(dbfiles.File) bool

	// ReportDamage stops the store, and returns the error that says why.
	ReportDamage(path string, cause error) error

	// ManifestIsOwn reports whether this run began the manifest, which then has a copy.
	ManifestIsOwn() bool
	// RenewManifestCopy writes the copy again from memory, if path is still the manifest.
	RenewManifestCopy(path string) error
	// CopyTables has the missing copies of tables made soon.
	CopyTables()
	// RenewIfOld has a sound table written again if its format is old.
	RenewIfOld(dbfiles.File) error
}

// A Scrubber checks the files of one Store.
type Scrubber struct {
	store    Store
	files    *dbfiles.Inspector
	postpone func() bool
	logger   *slog.Logger

	bytesPerS   atomic.Int64
	rateChanged wake.Signal

	bytes, passes atomic.Int64
}

// New returns a Scrubber that asks postpone, before it stops the store, whether this is a bad moment for that.
func New(store Store, files *dbfiles.Inspector, postpone func() bool, logger *slog.Logger) *Scrubber {
	return &Scrubber{store: store, files: files, postpone: postpone, logger: logger, rateChanged: wake.NewSignal()}
}

// SetRate sets how fast the files are scrubbed. At zero, as after New, they are not.
func (s *Scrubber) SetRate(bytesPerS int64) {
	if s.bytesPerS.Swap(bytesPerS) != bytesPerS {
		s.rateChanged.Raise()
	}
}

// Progress returns how many bytes have been read, and how many passes have ended.
func (s *Scrubber) Progress() (bytes, passes int64) { return s.bytes.Load(), s.passes.Load() }

// Pass checks every file at full speed, for a test. It does not wake Run.
func (s *Scrubber) Pass() error {
	s.bytesPerS.Store(1 << 60)
	return s.scrubPass(0)
}

// Run scrubs until the store stops.
func (s *Scrubber) Run() {
	if s.paceScrub(1) != nil {
		return
	}
	for below := s.readCursor(); s.store.Err() == nil; below = 0 {
		before := s.bytes.Load()
		if err := s.scrubPass(below); err == nil {
			s.passes.Add(1)
		} else if s.store.Err() == nil {
			s.logger.Warn("the scrub could not check every file, and will try again", "err", err)
		}
		if below == 0 {
			_ = s.paceScrub(leastPassBytes - (s.bytes.Load() - before)) // The loop sees the error.
		}
	}
}

// scrubPass checks the manifest, and then the files whose numbers are below the given one,
// or all if that is zero. It goes from the newest to the oldest, so that new files cannot
// keep a pass that is often resumed from ending.
func (s *Scrubber) scrubPass(below uint64) error {
	files, err := s.store.LiveFiles()
	if err != nil {
		return err
	}
	deleted := s.store.Deleted()
	trouble := s.scrubManifest()
	for _, f := range slices.Backward(files) {
		if deleted(f) || (below != 0 && f.Number >= below) || s.store.Err() != nil {
			continue
		}
		if err := s.scrubFile(f); err != nil {
			trouble = err
		} else {
			s.writeCursor(f.Number)
		}
	}
	if s.store.Err() != nil {
		return s.store.Err()
	}
	s.writeCursor(0)
	return trouble
}

func (s *Scrubber) scrubFile(f dbfiles.File) error {
	fault, err := s.store.Inspect(f, s.paceRead)
	if fault != nil && s.store.IsLive(f) {
		s.AwaitTurn()
	}
	// The scrub holds no file back, so this one may have been deleted while it was read.
	if fault != nil && s.store.IsLive(f) {
		return s.store.ReportDamage(s.files.FS.PathJoin(s.files.Dir, f.Name), fault)
	} else if err == nil && f.Copied {
		err = s.scrubCopy(f)
	}
	if err == nil && dbfiles.IsTable(f.Name) {
		return s.store.RenewIfOld(f)
	}
	return err
}

// AwaitTurn holds back a finding while postpone asks for that. No read has met the damage yet.
func (s *Scrubber) AwaitTurn() {
	for began := time.Now(); s.store.Err() == nil && time.Since(began) < longestPostponement && s.postpone(); {
		select {
		case <-time.After(postponeGap):
		case <-s.store.Stopped():
		}
	}
}

// CheckFiles reads the tables and blob files whose numbers are below the given one, newest first and at full speed, for
// about as long as span. It returns the number of the last that it read, or 0 if none is left. It stops
// at one that is damaged, but the store goes on unless report is set.
func (s *Scrubber) CheckFiles(interrupted func() error, below uint64, span time.Duration, report bool) (last uint64, damaged bool, err error) {
	files, err := s.store.LiveFiles()
	files = slices.DeleteFunc(files, func(f dbfiles.File) bool { return f.Number >= below })
	began := time.Now()
	for _, f := range slices.Backward(files) {
		fault, err := s.store.Inspect(f, func(int) error { return interrupted() })
		damaged := fault != nil && s.store.IsLive(f)
		if damaged && report {
			err = s.store.ReportDamage(s.files.FS.PathJoin(s.files.Dir, f.Name), fault)
		}
		if err != nil || damaged || time.Since(began) > span {
			return f.Number, damaged, err
		}
	}
	return 0, false, err
}

// scrubManifest checks as much of the current manifest, and of its copy, as has been synced.
func (s *Scrubber) scrubManifest() error {
	path, err := s.files.CurrentManifest()
	if err != nil || path == "" {
		return err
	}
	synced, err := dbfiles.SyncedBytes(s.files.FS, path)
	if err != nil {
		return err
	}
	files := []string{path, dbfiles.CopyName(path)}
	if !s.store.ManifestIsOwn() {
		// After a crash during a start, Pebble begins no manifest until its first edit. The one that it found may have no copy.
		files = files[:1]
	}
	for _, file := range files {
		content, fault, err := s.files.ReadManifest(file, s.paceRead)
		if err != nil {
			return err
		} else if fault == nil {
			fault = dbfiles.VetManifest(content[:min(synced, int64(len(content)))], synced)
		}
		if fault == nil {
			continue
		}
		// This cannot wait for the node's turn, since a crash meanwhile might find no sound manifest.
		if err := s.store.RenewManifestCopy(path); err != nil {
			s.logger.Warn("cannot write a new copy of the manifest", "err", err)
		}
		s.AwaitTurn()
		// Pebble may have begun another meanwhile, and deleted this one.
		if current, err := s.files.CurrentManifest(); current != path {
			return err
		}
		return s.store.ReportDamage(file, fault)
	}
	return nil
}

// paceRead waits once for each window's worth of bytes, so that small files do not each wake the node.
func (s *Scrubber) paceRead(bytes int) error {
	total := s.bytes.Add(int64(bytes))
	windows := total/dbfiles.WindowBytes - (total-int64(bytes))/dbfiles.WindowBytes
	if windows == 0 && s.bytesPerS.Load() > 0 {
		return s.store.Err()
	}
	return s.paceScrub(windows * dbfiles.WindowBytes)
}

// paceScrub waits for as long as bytes take at the scrub's rate, and fails if the store stops.
func (s *Scrubber) paceScrub(bytes int64) error {
	for began := time.Now(); ; {
		var due <-chan time.Time
		if rate := s.bytesPerS.Load(); rate > 0 {
			due = time.After(time.Duration(float64(bytes)/float64(rate)*float64(time.Second)) - time.Since(began))
		}
		select {
		case <-due:
			return nil
		case <-s.store.Stopped():
			return s.store.Err()
		case <-s.rateChanged:
		}
	}
}

func (s *Scrubber) readCursor() uint64 {
	var cursor [8]byte
	if file, err := s.files.FS.Open(s.files.FS.PathJoin(s.files.Dir, cursorName)); err == nil {
		defer file.Close()
		_, _ = io.ReadFull(file, cursor[:])
	}
	return binary.LittleEndian.Uint64(cursor[:])
}

func (s *Scrubber) writeCursor(number uint64) {
	if file, err := s.files.FS.OpenReadWrite(s.files.FS.PathJoin(s.files.Dir, cursorName), vfs.WriteCategoryUnspecified); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(binary.LittleEndian.AppendUint64(nil, number), 0)
	}
}

// scrubCopy has the copy of a sound table made again if it is damaged.
func (s *Scrubber) scrubCopy(f dbfiles.File) error {
	if sound, err := s.files.InspectCopy(f, s.paceRead); sound || err != nil {
		return err
	}
	defer s.store.CopyTables()
	if err := s.files.FS.Remove(s.files.FS.PathJoin(s.files.Dir, dbfiles.CopyName(f.Name))); !dbfiles.IsMissing(err) {
		return err
	}
	return nil
}
