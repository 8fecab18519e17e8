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
)

// Many replicas depend on the manifest, and on each table of the journal or of records. So each of those files has a
// copy beside it, which a salvage puts in its place if it is damaged. A copy has its original's
// number, so one that an older version leaves behind is never taken for another's.
const (
	copySuffix   = ".copy"
	copyingName  = "COPYING"  // A table's copy, until it is whole.
	renewingName = "RENEWING" // The manifest's, likewise.
)

func copyName(original string) string { return strings.TrimSuffix(original, ".sst") + copySuffix }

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
		if err == nil && needsCopy(interval{string(table.Smallest.UserKey), string(table.Largest.UserKey) + "\x00"}) {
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
func needsCopy(bounds interval) bool {
	space, s := splitPrefix(padded([]byte(bounds.start)))
	if s == recordSection {
		return bounds.end <= string(appendPrefix(nil, space, recordSection+1))+"\x00"
	}
	return space == 0 && s == metaSection
}

func (f liveFile) needsCopy() bool { return isTable(f.name) && !f.virtual && needsCopy(f.users[0]) }

// findCopies takes stock of what earlier runs have left.
func (db *DB) findCopies() error {
	files, err := db.liveFiles()
	if err != nil {
		return err
	}
	for _, f := range files {
		if f.needsCopy() {
			db.copier.want(f.number, true)
		}
	}
	names, err := db.fs.List(db.dir)
	for _, name := range names {
		original, isCopy := strings.CutSuffix(name, copySuffix)
		if number, err := strconv.ParseUint(original, 10, 64); isCopy && err == nil {
			db.copier.made[number] = true
		} else if isCopy && !slices.Contains(names, original) {
			// The listing may have missed a manifest that Pebble has just begun.
			if _, err := db.fs.Stat(db.fs.PathJoin(db.dir, original)); isMissing(err) {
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
		if _, err := fs.Stat(copyName(path(table))); err == nil {
			c.made[table] = true
			continue
		}
		switch err := db.copyTable(path(table)); {
		case err == nil:
			c.made[table] = true
		case isMissing(err):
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
		if err := fs.Remove(copyName(path(table))); err == nil || isMissing(err) {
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
	table, err := retryRead(func() (vfs.File, error) { return fs.Open(path) })
	if err == nil {
		defer table.Close() // After the report, since a failing disk may hold this up.
		content, err = readWhole(table)
	}
	if isUnreadable(err) {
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
	return renameDurably(fs, temporary, copyName(path))
}

// readWhole takes a table that has shrunk for one that is being deleted.
func readWhole(file vfs.File) ([]byte, error) {
	info, err := retryRead(file.Stat)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	n, err := retryRead(func() (int, error) { return file.ReadAt(content, 0) })
	if errors.Is(err, io.EOF) && n < len(content) {
		return nil, os.ErrNotExist
	} else if errors.Is(err, io.EOF) {
		return content, nil
	}
	return content, err
}

// inspectCopy is inspect for the copy of a table.
func (db *DB) inspectCopy(f liveFile, pace func(bytes int) error) (sound bool, err error) {
	f.name = copyName(f.name)
	faults, err := db.inspect(f, pace)
	return err == nil && len(faults) == 0, err
}

// scrubCopy has the copy of a sound table made again if it is damaged.
func (db *DB) scrubCopy(f liveFile) error {
	if sound, err := db.inspectCopy(f, db.paceRead); sound || err != nil {
		return err
	}
	defer db.copier.due.Raise()
	if err := db.opts.FS.Remove(db.fs.PathJoin(db.dir, copyName(f.name))); !isMissing(err) {
		return err
	}
	return nil
}

// restore puts a file's copy in its place, unless the fault may be an outage's.
func (s *salvager) restore(name string) error {
	if outage := s.outage.Load(); outage != nil {
		return *outage
	}
	path := s.fs.PathJoin(s.dir, name)
	s.opts.Logger.Warn("replacing a damaged file with its copy", "file", path)
	s.restored = append(s.restored, name)
	return renameDurably(s.fs, copyName(path), path)
}

// restoreManifest replaces a damaged manifest, if its copy has all that is known to have been synced.
func (o *original) restoreManifest() error {
	path, err := o.db.currentManifest()
	if err == nil && path == "" {
		path, err = o.restoreMarker()
	}
	if err != nil || path == "" {
		return err
	}
	synced, err := (&carefulFS{o.fs, o.db}).syncedBytes(path)
	if err != nil {
		return err
	}
	var good [2]int64
	var faults [2]error
	for i, path := range []string{path, copyName(path)} {
		content, fault, err := o.db.readManifest(path, nil)
		if err != nil {
			return err
		}
		good[i], faults[i] = goodManifestBytes(content), cmp.Or(fault, vetManifest(content, synced))
	}
	name := o.fs.PathBase(path)
	switch {
	case faults[1] == nil && (good[1] > good[0] || (good[1] == good[0] && faults[0] != nil)):
		return o.restore(name)
	case faults[0] != nil || o.outage.Load() != nil:
		return nil
	case o.finding.File == copyName(name):
		o.restored = append(o.restored, o.finding.File) // The next Open writes both afresh.
	}
	if isUnreadable(faults[1]) {
		return o.fs.Remove(copyName(path))
	}
	return nil
}

// restoreMarker puts back the empty file that names the manifest, and returns the manifest's path. That must be the newest,
// and the extent file must show that it was synced. Otherwise the path is empty, since an older one would lack durable writes.
func (o *original) restoreMarker() (string, error) {
	names, err := o.db.fs.List(o.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !isManifest(o.fs, name) })
	if err != nil || len(names) == 0 {
		return "", err
	}
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, copySuffix)
	}
	newest := slices.MaxFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	path := o.fs.PathJoin(o.dir, newest)
	if synced, err := (&carefulFS{o.fs, o.db}).syncedBytes(path); err != nil || synced == 0 {
		return "", err
	}
	if err := putMarker(o.fs, o.dir, "manifest", newest); err != nil {
		return "", err
	}
	o.restored = append(o.restored, "marker.manifest")
	return path, nil
}

// restoreTables replaces the tables that are damaged, and have a sound copy.
func (o *original) restoreTables() (changed bool, err error) {
	for _, f := range o.files {
		if !f.needsCopy() {
			continue
		}
		faults, err := o.db.inspect(f, nil)
		if err != nil {
			return false, err
		} else if len(faults) == 0 {
			continue
		}
		if sound, err := o.db.inspectCopy(f, nil); err != nil {
			return false, err
		} else if !sound {
			continue
		}
		if err := o.restore(f.name); err != nil {
			return false, err
		}
		changed = true
	}
	return changed, nil
}
