package enginetest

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
	"github.com/drover-kv/drover/internal/disk/salvage"
)

const (
	SiteDir       = "node/data"
	SiteRanges    = 20
	SiteKeys      = 100
	InlineBytes   = 100  // Values of this size stay in their table,
	SeparateBytes = 1000 // and these go to a blob file.
)

// A Site is a closed DB whose ranges lie side by side, as splits leave them.
type Site struct {
	T                 *testing.T
	Mem               *vfs.MemFS
	Hook              func(errorfs.Op) error
	Room, SalvageRoom func() ranges.Room // Of the DB and of a salvage. Unless set, there is plenty.
	ValueBytes        int
	Want              map[ranges.RangeID]string // Each replica's records and data.
}

func SiteSpan(r int) ranges.Span {
	return ranges.Span{Start: fmt.Sprintf("r%02d/", r), End: fmt.Sprintf("r%02d/", r+1)}
}

func SiteValue(r, k, version int) string { return fmt.Sprintf("<%d of %d, version %d>", k, r, version) }

func SpanOf(home engine.Home, _ []engine.Record) (ranges.Span, error) {
	return SiteSpan(int(home.Range)), nil
}

// NewSite writes version 0 of every key, and lets more go on from there.
func NewSite(t *testing.T, valueBytes int, more func(*Site, *engine.DB)) *Site {
	s := &Site{T: t, Mem: vfs.NewCrashableMem(), ValueBytes: valueBytes}
	db, err := engine.Open(SiteDir, engine.Options{FS: s.Mem, MemoryBytes: 64 << 20})
	Must(t, err)
	if db.Layout() == engine.OnShelves {
		db.NewSpace() // There a snapshot replaces all of its space, so it must not get this one.
	}
	for r := range SiteRanges {
		b := &engine.Batch{}
		b.Add(engine.PutRecord, engine.Home{Space: 1, Range: ranges.RangeID(r)}, []byte("born"), bytes.Repeat([]byte{'b'}, 200))
		db.Write(b)
	}
	Load(t, db) // This folds the journal.
	s.Overwrite(db, 0, 1)
	if more != nil {
		more(s, db)
	}
	Must(t, db.Close())
	db, err = s.Fork().Open()
	Must(t, err)
	s.Want, err = Dump(db)
	Must(t, errors.Join(err, db.Close()))
	return s
}

// Overwrite writes one key in every step, and a record for each range.
func (s *Site) Overwrite(db *engine.DB, version, step int) {
	for r := range SiteRanges {
		home, b := engine.Home{Space: 1, Range: ranges.RangeID(r)}, &engine.Batch{}
		for k := 0; k < SiteKeys; k += step {
			b.Add(engine.PutData, home, fmt.Appendf(nil, "r%02d/%03d", r, k), fmt.Appendf(nil, "%-*s", s.ValueBytes, SiteValue(r, k, version)))
		}
		b.Add(engine.PutRecord, home, []byte("progress"), fmt.Appendf(nil, "progress %d of %d.", version, r))
		db.Write(b)
	}
	Must(s.T, db.FlushNow())
}

func Compacted(s *Site, db *engine.DB) { Must(s.T, db.CompactNow()) }

// Layered leaves overwrites, deletions, a drop and a snapshot above the bottom level.
func Layered(s *Site, db *engine.DB) {
	Compacted(s, db)
	s.Overwrite(db, 1, 2)
	Load(s.T, db)
	var pairs []string
	for k := range SiteKeys {
		pairs = append(pairs, fmt.Sprintf("r%02d/%03d=%-*s", SiteRanges, k, s.ValueBytes, SiteValue(SiteRanges, k, 0)))
	}
	CommitStage(s.T, db, SiteRanges, pairs...)
	s.Overwrite(db, 2, 7)
	for r := range SiteRanges {
		Write(db, engine.Home{Space: 1}, fmt.Sprintf("r%02d/%03d", r, r))
	}
	Drop(db, engine.Home{Space: 1, Range: 13}, SiteSpan(13))
}

// Fork returns a copy of the site, as a new process would find it.
func (s *Site) Fork() *Site {
	copied := *s
	copied.Mem = s.Mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	return &copied
}

func (s *Site) Options() engine.Options {
	opts := engine.Options{FS: s.Mem, MemoryBytes: 8 << 20, MustExist: true, Room: s.Room, Logger: slog.New(slog.NewTextHandler(s.T.Output(), nil))}
	if s.Hook != nil {
		opts.FS = Hooked(s.Mem, s.Hook)
	}
	return opts
}

func (s *Site) Open() (*engine.DB, error) { return engine.Open(SiteDir, s.Options()) }

func Dump(db *engine.DB) (map[ranges.RangeID]string, error) {
	replicas := map[ranges.RangeID]string{}
	return replicas, db.Load(func(home engine.Home, records []engine.Record) error {
		text := fmt.Appendf(nil, "%v %q", home, records)
		err := db.Scan(home.Space, SiteSpan(int(home.Range)), func(key, value []byte) bool {
			text = append(append(text, key...), value...)
			return true
		})
		replicas[home.Range] = string(text)
		return err
	})
}

func (s *Site) layoutOf(path string) *sstable.Layout {
	table, err := sstable.NewMemReader(s.Read(path), sstable.ReaderOptions{})
	Must(s.T, err)
	defer table.Close()
	layout, err := table.Layout()
	Must(s.T, err)
	return layout
}

// MiddleOfFilter returns an offset within a table's Bloom filter.
func (s *Site) MiddleOfFilter(path string) int {
	filter := s.layoutOf(path).Filter[0]
	return int(filter.Offset + filter.Length/2)
}

// BlockAt returns the block of keys that holds an offset of a table.
func (s *Site) BlockAt(path string, offset int) string {
	for _, block := range s.layoutOf(path).Data {
		if end := block.Offset + block.Length; uint64(offset) < end {
			return string(s.Read(path)[block.Offset:end])
		}
	}
	s.T.Fatalf("%s has no block at %d", path, offset)
	return ""
}

func (s *Site) Files(part string) (paths []string) {
	names, err := s.Mem.List(SiteDir)
	Must(s.T, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains("/"+name, part) {
			paths = append(paths, SiteDir+"/"+name)
		}
	}
	return paths
}

func (s *Site) Read(path string) []byte {
	file, err := s.Mem.Open(path)
	Must(s.T, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	Must(s.T, err)
	return content
}

func (s *Site) Replace(path string, content []byte) {
	file, err := s.Mem.Create(path, vfs.WriteCategoryUnspecified)
	Must(s.T, err)
	_, err = file.Write(content)
	Must(s.T, errors.Join(err, file.Sync(), file.Close()))
	s.syncDirOf(path)
}

func (s *Site) Remove(path string) {
	Must(s.T, s.Mem.RemoveAll(path))
	s.syncDirOf(path)
}

func (s *Site) syncDirOf(path string) {
	dir, err := s.Mem.OpenDir(s.Mem.PathDir(path))
	Must(s.T, err)
	Must(s.T, errors.Join(dir.Sync(), dir.Close()))
}

// Find returns where text is among the tables, the blob files and the files of shelves.
func (s *Site) Find(text string) (path string, offset int) {
	for _, path := range slices.Backward(slices.Concat(s.Files(".sst"), s.Files(".blob"), s.Files(".tray"), s.Files(".base"))) {
		if offset := bytes.Index(s.Read(path), []byte(text)); offset >= 0 {
			return path, offset
		}
	}
	s.T.Fatalf("no file holds %q", text)
	return "", 0
}

func (s *Site) Flip(path string, offset int) {
	content := s.Read(path)
	content[offset] ^= 4
	s.Replace(path, content)
}

// Rot damages the middle of each of the ranges.
func (s *Site) Rot(rs ...int) {
	for _, r := range rs {
		s.Flip(s.Find(SiteValue(r, SiteKeys/2, 0)))
	}
}

// Run is one boot of a node: it salvages, opens and reads everything. Any damage is noted.
func (s *Site) Run() (replicas map[ranges.RangeID]string, err error) {
	defer func() {
		*s = *s.Fork() // A DB that has stopped may keep its lock.
		if engine.IsDamaged(err) {
			Must(s.T, salvage.NoteDamage(SiteDir, engine.Options{FS: s.Mem}, err))
		}
	}()
	opts := s.Options()
	opts.Room = s.SalvageRoom
	if _, err := salvage.Run(SiteDir, opts, SpanOf); err != nil {
		return nil, err
	}
	db, err := s.Open()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	replicas, err = Dump(db)
	if err != nil {
		return nil, err
	}
	return replicas, db.ScrubNow()
}

// Heal restarts until a run is clean, checks that each replica is whole or gone without a
// trace, and returns those that are gone.
func (s *Site) Heal(mostRestarts int) (lost []int) {
	s.T.Helper()
	got, err := s.Run()
	for restarts := 0; engine.IsDamaged(err) && restarts < mostRestarts; restarts++ {
		got, err = s.Run()
	}
	Must(s.T, err)
	db, err := s.Fork().Open()
	Must(s.T, err)
	defer db.Close()
	for _, id := range slices.Sorted(maps.Keys(s.Want)) {
		if _, kept := got[id]; !kept {
			lost = append(lost, int(id))
			Expect(s.T, "data of a lost replica", Scan(s.T, db, 1, SiteSpan(int(id))), "")
		} else if got[id] != s.Want[id] {
			s.T.Fatalf("%v was kept, but has changed:\n got %.300q\nwant %.300q", id, got[id], s.Want[id])
		}
	}
	Expect(s.T, "replicas", len(got), len(s.Want)-len(lost))
	Must(s.T, db.CompactNow()) // A bad block that stayed would stop this.
	return lost
}

func (s *Site) Heals(wantLost ...int) {
	s.T.Helper()
	Expect(s.T, "lost", fmt.Sprint(s.Heal(2)), fmt.Sprint(wantLost))
}

// EachLayout runs a test on small and large values, in one new table and at the bottom.
func EachLayout(t *testing.T, test func(*Site)) {
	for _, valueBytes := range []int{InlineBytes, SeparateBytes} {
		for name, more := range map[string]func(*Site, *engine.DB){"flushed": nil, "compacted": Compacted} {
			t.Run(fmt.Sprint(name, valueBytes), func(t *testing.T) { test(NewSite(t, valueBytes, more)) })
		}
	}
}

// Manifest returns the path of the current one. Its copy has the suffix ".copy".
func (s *Site) Manifest() string {
	return strings.TrimSuffix(slices.Max(s.Files("/MANIFEST")), ".copy")
}
