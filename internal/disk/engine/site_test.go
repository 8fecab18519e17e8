package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

const (
	siteDir       = "node/data"
	siteRanges    = 20
	siteKeys      = 100
	inlineBytes   = 100  // Values of this size stay in their table,
	separateBytes = 1000 // and these go to a blob file.
)

// A site is a closed DB whose ranges lie side by side, as splits leave them.
type site struct {
	t          *testing.T
	mem        *vfs.MemFS
	hook       func(errorfs.Op) error
	valueBytes int
	want       map[ranges.RangeID]string // Each replica's records and data.
}

func siteSpan(r int) ranges.Span {
	return ranges.Span{Start: fmt.Sprintf("r%02d/", r), End: fmt.Sprintf("r%02d/", r+1)}
}

func siteValue(r, k, version int) string { return fmt.Sprintf("<%d of %d, version %d>", k, r, version) }

func spanOf(home engine.Home, _ []engine.Record) (ranges.Span, error) {
	return siteSpan(int(home.Range)), nil
}

// newSite writes version 0 of every key, and lets more go on from there.
func newSite(t *testing.T, valueBytes int, more func(*site, *engine.DB)) *site {
	s := &site{t: t, mem: vfs.NewCrashableMem(), valueBytes: valueBytes}
	db, err := engine.Open(siteDir, engine.Options{FS: s.mem, MemoryBytes: 64 << 20})
	must(t, err)
	for r := range siteRanges {
		b := &engine.Batch{}
		b.Add(engine.PutRecord, engine.Home{Space: 1, Range: ranges.RangeID(r)}, []byte("born"), bytes.Repeat([]byte{'b'}, 200))
		db.Write(b)
	}
	load(t, db) // This folds the journal.
	s.overwrite(db, 0, 1)
	if more != nil {
		more(s, db)
	}
	must(t, db.Close())
	db, err = s.fork().open()
	must(t, err)
	s.want, err = dump(db)
	must(t, errors.Join(err, db.Close()))
	return s
}

// overwrite writes one key in every step, and a record for each range.
func (s *site) overwrite(db *engine.DB, version, step int) {
	for r := range siteRanges {
		home, b := engine.Home{Space: 1, Range: ranges.RangeID(r)}, &engine.Batch{}
		for k := 0; k < siteKeys; k += step {
			b.Add(engine.PutData, home, fmt.Appendf(nil, "r%02d/%03d", r, k), fmt.Appendf(nil, "%-*s", s.valueBytes, siteValue(r, k, version)))
		}
		b.Add(engine.PutRecord, home, []byte("progress"), fmt.Appendf(nil, "progress %d of %d.", version, r))
		db.Write(b)
	}
	must(s.t, db.FlushNow())
}

func compacted(s *site, db *engine.DB) { must(s.t, db.CompactNow()) }

// layered leaves overwrites, deletions, a drop and a snapshot above the bottom level.
func layered(s *site, db *engine.DB) {
	compacted(s, db)
	s.overwrite(db, 1, 2)
	load(s.t, db)
	var pairs []string
	for k := range siteKeys {
		pairs = append(pairs, fmt.Sprintf("r%02d/%03d=%-*s", siteRanges, k, s.valueBytes, siteValue(siteRanges, k, 0)))
	}
	commitStage(s.t, db, siteRanges, pairs...)
	s.overwrite(db, 2, 7)
	for r := range siteRanges {
		write(db, engine.Home{Space: 1}, fmt.Sprintf("r%02d/%03d", r, r))
	}
	drop(db, engine.Home{Space: 1, Range: 13}, siteSpan(13))
}

// fork returns a copy of the site, as a new process would find it.
func (s *site) fork() *site {
	copied := *s
	copied.mem = s.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	return &copied
}

func (s *site) options() engine.Options {
	opts := engine.Options{FS: s.mem, MemoryBytes: 8 << 20, MustExist: true, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil))}
	if s.hook != nil {
		opts.FS = hooked(s.mem, s.hook)
	}
	return opts
}

func (s *site) open() (*engine.DB, error) { return engine.Open(siteDir, s.options()) }

func dump(db *engine.DB) (map[ranges.RangeID]string, error) {
	replicas := map[ranges.RangeID]string{}
	return replicas, db.Load(func(home engine.Home, records []engine.Record) error {
		text := fmt.Appendf(nil, "%v %q", home, records)
		err := db.Scan(home.Space, siteSpan(int(home.Range)), func(key, value []byte) bool {
			text = append(append(text, key...), value...)
			return true
		})
		replicas[home.Range] = string(text)
		return err
	})
}

// middleOfFilter returns an offset within a table's Bloom filter.
func (s *site) middleOfFilter(path string) int {
	table, err := sstable.NewMemReader(s.read(path), sstable.ReaderOptions{})
	must(s.t, err)
	defer table.Close()
	layout, err := table.Layout()
	must(s.t, err)
	return int(layout.Filter[0].Offset + layout.Filter[0].Length/2)
}

func (s *site) files(part string) (paths []string) {
	names, err := s.mem.List(siteDir)
	must(s.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains("/"+name, part) {
			paths = append(paths, siteDir+"/"+name)
		}
	}
	return paths
}

func (s *site) read(path string) []byte {
	file, err := s.mem.Open(path)
	must(s.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	must(s.t, err)
	return content
}

func (s *site) replace(path string, content []byte) {
	file, err := s.mem.Create(path, vfs.WriteCategoryUnspecified)
	must(s.t, err)
	_, err = file.Write(content)
	must(s.t, errors.Join(err, file.Sync(), file.Close()))
	s.syncDirOf(path)
}

func (s *site) remove(path string) {
	must(s.t, s.mem.RemoveAll(path))
	s.syncDirOf(path)
}

func (s *site) syncDirOf(path string) {
	dir, err := s.mem.OpenDir(s.mem.PathDir(path))
	must(s.t, err)
	must(s.t, errors.Join(dir.Sync(), dir.Close()))
}

// find returns where text is among the tables and blob files.
func (s *site) find(text string) (path string, offset int) {
	for _, path := range slices.Backward(append(s.files(".sst"), s.files(".blob")...)) {
		if offset := bytes.Index(s.read(path), []byte(text)); offset >= 0 {
			return path, offset
		}
	}
	s.t.Fatalf("no file holds %q", text)
	return "", 0
}

func (s *site) flip(path string, offset int) {
	content := s.read(path)
	content[offset] ^= 4
	s.replace(path, content)
}

// rot damages the middle of each of the ranges.
func (s *site) rot(rs ...int) {
	for _, r := range rs {
		s.flip(s.find(siteValue(r, siteKeys/2, 0)))
	}
}

// run is one boot of a node: it salvages, opens and reads everything. Any damage is noted.
func (s *site) run() (replicas map[ranges.RangeID]string, err error) {
	defer func() {
		*s = *s.fork() // A DB that has stopped may keep its lock.
		if engine.IsDamaged(err) {
			must(s.t, engine.NoteDamage(siteDir, engine.Options{FS: s.mem}, err))
		}
	}()
	if _, err := engine.Salvage(siteDir, s.options(), spanOf); err != nil {
		return nil, err
	}
	db, err := s.open()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	replicas, err = dump(db)
	if err != nil {
		return nil, err
	}
	return replicas, db.ScrubNow()
}

// heal restarts until a run is clean, checks that each replica is whole or gone without a
// trace, and returns those that are gone.
func (s *site) heal(mostRestarts int) (lost []int) {
	s.t.Helper()
	got, err := s.run()
	for restarts := 0; engine.IsDamaged(err) && restarts < mostRestarts; restarts++ {
		got, err = s.run()
	}
	must(s.t, err)
	db, err := s.fork().open()
	must(s.t, err)
	defer db.Close()
	for _, id := range slices.Sorted(maps.Keys(s.want)) {
		if _, kept := got[id]; !kept {
			lost = append(lost, int(id))
			expect(s.t, "data of a lost replica", scan(s.t, db, 1, siteSpan(int(id))), "")
		} else if got[id] != s.want[id] {
			s.t.Fatalf("%v was kept, but has changed:\n got %.300q\nwant %.300q", id, got[id], s.want[id])
		}
	}
	expect(s.t, "replicas", len(got), len(s.want)-len(lost))
	must(s.t, db.CompactNow()) // A bad block that stayed would stop this.
	return lost
}

func (s *site) heals(wantLost ...int) {
	s.t.Helper()
	expect(s.t, "lost", fmt.Sprint(s.heal(2)), fmt.Sprint(wantLost))
}

// eachLayout runs a test on small and large values, in one new table and at the bottom.
func eachLayout(t *testing.T, test func(*site)) {
	for _, valueBytes := range []int{inlineBytes, separateBytes} {
		for name, more := range map[string]func(*site, *engine.DB){"flushed": nil, "compacted": compacted} {
			t.Run(fmt.Sprint(name, valueBytes), func(t *testing.T) { test(newSite(t, valueBytes, more)) })
		}
	}
}
