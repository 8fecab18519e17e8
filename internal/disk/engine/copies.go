package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// Many replicas depend on the manifest, and on each table of the journal or of records. So each of those files has a
// copy beside it, which a salvage puts in its place if it is damaged. A copy has its original's
// number, so one that an older version leaves behind is never taken for another's.
const (
	copyingName  = "COPYING"  // A table's copy, until it is whole.
	renewingName = "RENEWING" // The manifest's, likewise.
)

func tableName(number uint64) string { return fmt.Sprintf("%06d.sst", number) }

// A copier keeps a copy of each of those tables. Only once Pebble has finished a table is it
// known to be one, so a crash may leave the newest without a copy until the next Open.
type copier struct {
	mu     sync.Mutex
	wanted map[uint64]bool // The tables that should have a copy.
	due    wake.Signal

	updating sync.Mutex // Held by updateCopies.
	made     map[uint64]bool
}

func (c *copier) init() {
	c.wanted, c.made, c.due = map[uint64]bool{}, map[uint64]bool{}, wake.NewSignal()
}

// wrote notes the tables of a flush or a compaction.
func (c *copier) wrote(tables []pebble.TableInfo, err error) {
	for _, table := range tables {
		if err == nil && needsCopy(interval.Of(string(table.Smallest.UserKey), string(table.Largest.UserKey)+"\x00")) {
			c.want(uint64(table.FileNum), true)
		}
	}
}

func (c *copier) want(table uint64, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted == c.wanted[table] {
		return
	} else if wanted {
		c.wanted[table] = true
	} else {
		delete(c.wanted, table)
	}
	c.due.Raise()
}

// needsCopy reports whether a table with these bounds is the journal's, or has nothing but the records of one space.
func needsCopy(bounds interval.Interval) bool {
	space, s := splitPrefix(padded([]byte(bounds.Start)))
	if s == recordSection {
		return bounds.End <= string(appendPrefix(nil, space, recordSection+1))+"\x00"
	}
	return space == 0 && s == metaSection
}

// findCopies takes stock of what earlier runs have left.
func (db *DB) findCopies() error {
	files, err := db.liveFiles()
	if err != nil {
		return err
	}
	for _, f := range files {
		if f.Copied {
			db.copier.want(f.Number, true)
		}
	}
	names, err := db.fs.List(db.dir)
	for _, name := range names {
		original, isCopy := strings.CutSuffix(name, dbfiles.CopySuffix)
		if number, err := strconv.ParseUint(original, 10, 64); isCopy && err == nil {
			db.copier.made[number] = true
		} else if isCopy && !slices.Contains(names, original) {
			// The listing may have missed a manifest that Pebble has just begun.
			if _, err := db.fs.Stat(db.fs.PathJoin(db.dir, original)); dbfiles.IsMissing(err) {
				_ = db.opts.FS.Remove(db.fs.PathJoin(db.dir, name)) // It only takes room.
			}
		}
	}
	db.copier.due.Raise()
	return err
}

func (db *DB) keepCopies() {
	for db.next(db.copier.due) {
		db.updateCopies()
	}
}

// updateCopies makes and deletes copies. After a shortage it tries again at the next flush.
func (db *DB) updateCopies() {
	c, fs := &db.copier, db.opts.FS
	c.updating.Lock()
	defer c.updating.Unlock()
	c.mu.Lock()
	wanted := maps.Clone(c.wanted)
	c.mu.Unlock()
	path := func(table uint64) string { return fs.PathJoin(db.dir, tableName(table)) }
	for _, table := range slices.Sorted(maps.Keys(wanted)) {
		if _, err := fs.Stat(dbfiles.CopyName(path(table))); err == nil {
			c.made[table] = true
			continue
		}
		switch err := db.copyTable(path(table)); {
		case err == nil:
			c.made[table] = true
		case dbfiles.IsMissing(err):
			c.want(table, false)
		case !isShortage(err):
			_ = db.fail(fmt.Errorf("copy a table: %w", err))
			return
		}
	}
	for table := range c.made {
		if wanted[table] {
			continue
		}
		if err := fs.Remove(dbfiles.CopyName(path(table))); err == nil || dbfiles.IsMissing(err) {
			delete(c.made, table)
		}
	}
}

// copyTable does not read through db.fs, which would take it for damage if Pebble deleted the table meanwhile.
func (db *DB) copyTable(path string) error {
	if err := db.checkRoom(); err != nil {
		return err
	}
	fs := db.opts.FS
	var content []byte
	table, err := dbfiles.RetryRead(func() (vfs.File, error) { return fs.Open(path) })
	if err == nil {
		defer table.Close() // After the report, since a failing disk may hold this up.
		content, err = readWhole(table)
	}
	if dbfiles.IsUnreadable(err) {
		return db.reportDamage(path, err)
	} else if err != nil {
		return err
	}
	temporary := fs.PathJoin(db.dir, copyingName)
	file, err := fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := cmp.Or(err, file.Sync(), checkedFile{File: file}.Close()); err != nil {
		return err
	}
	return dbfiles.RenameDurably(fs, temporary, dbfiles.CopyName(path))
}

// readWhole takes a table that has shrunk for one that is being deleted.
func readWhole(file vfs.File) ([]byte, error) {
	info, err := dbfiles.RetryRead(file.Stat)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	n, err := dbfiles.RetryRead(func() (int, error) { return file.ReadAt(content, 0) })
	if errors.Is(err, io.EOF) && n < len(content) {
		return nil, os.ErrNotExist
	} else if errors.Is(err, io.EOF) {
		return content, nil
	}
	return content, err
}
