package storage_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage"
)

var cureSeeds = flag.Int("cure-seeds", 40, "how many stores TestCureOfRandomDamage harms")

const (
	siteDir       = "node/data"
	siteRanges    = 20
	siteKeys      = 100
	inlineBytes   = 100  // Values of this size stay in their table,
	separateBytes = 1000 // and these go to a blob file.
)

// A site is a closed storage whose ranges lie side by side, as splits leave them.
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

func spanOf(home storage.Home, _ []storage.Record) (ranges.Span, error) {
	return siteSpan(int(home.Range)), nil
}

// newSite writes version 0 of every key, and lets more go on from there.
func newSite(t *testing.T, valueBytes int, more func(*site, *storage.DB)) *site {
	s := &site{t: t, mem: vfs.NewCrashableMem(), valueBytes: valueBytes}
	db, err := storage.Open(siteDir, storage.Options{FS: s.mem, MemoryBytes: 64 << 20})
	must(t, err)
	for r := range siteRanges {
		b := &storage.Batch{}
		b.Add(storage.PutRecord, storage.Home{Space: 1, Range: ranges.RangeID(r)}, []byte("born"), bytes.Repeat([]byte{'b'}, 200))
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
func (s *site) overwrite(db *storage.DB, version, step int) {
	for r := range siteRanges {
		home, b := storage.Home{Space: 1, Range: ranges.RangeID(r)}, &storage.Batch{}
		for k := 0; k < siteKeys; k += step {
			b.Add(storage.PutData, home, fmt.Appendf(nil, "r%02d/%03d", r, k), fmt.Appendf(nil, "%-*s", s.valueBytes, siteValue(r, k, version)))
		}
		b.Add(storage.PutRecord, home, []byte("progress"), fmt.Appendf(nil, "progress %d of %d.", version, r))
		db.Write(b)
	}
	must(s.t, db.FlushNow())
}

func compacted(s *site, db *storage.DB) { must(s.t, db.CompactNow()) }

// layered leaves overwrites, deletions, a drop and a snapshot above the bottom level.
func layered(s *site, db *storage.DB) {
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
		write(db, storage.Home{Space: 1}, fmt.Sprintf("r%02d/%03d", r, r))
	}
	drop(db, storage.Home{Space: 1, Range: 13}, siteSpan(13))
}

// fork returns a copy of the site, as a new process would find it.
func (s *site) fork() *site {
	copied := *s
	copied.mem = s.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	return &copied
}

func (s *site) options() storage.Options {
	opts := storage.Options{FS: s.mem, MemoryBytes: 8 << 20, MustExist: true, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil))}
	if s.hook != nil {
		opts.FS = hooked(s.mem, s.hook)
	}
	return opts
}

func (s *site) open() (*storage.DB, error) { return storage.Open(siteDir, s.options()) }

func dump(db *storage.DB) (map[ranges.RangeID]string, error) {
	replicas := map[ranges.RangeID]string{}
	return replicas, db.Load(func(home storage.Home, records []storage.Record) error {
		text := fmt.Appendf(nil, "%v %q", home, records)
		err := db.Scan(home.Space, siteSpan(int(home.Range)), func(key, value []byte) bool {
			text = append(append(text, key...), value...)
			return true
		})
		replicas[home.Range] = string(text)
		return err
	})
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

// run is one life of a node: it cures, opens and reads everything. Any damage is noted.
func (s *site) run() (replicas map[ranges.RangeID]string, err error) {
	defer func() {
		*s = *s.fork() // A DB that has stopped may keep its lock.
		if storage.IsDamaged(err) {
			must(s.t, storage.NoteDamage(siteDir, storage.Options{FS: s.mem}, err))
		}
	}()
	if _, err := storage.Cure(siteDir, s.options(), spanOf); err != nil {
		return nil, err
	}
	db, err := s.open()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	if replicas, err = dump(db); err != nil {
		return nil, err
	}
	return replicas, db.ScrubNow()
}

// heal restarts until a run is clean, checks that each replica is whole or gone without a
// trace, and returns those that are gone.
func (s *site) heal(mostRestarts int) (lost []int) {
	s.t.Helper()
	got, err := s.run()
	for restarts := 0; storage.IsDamaged(err) && restarts < mostRestarts; restarts++ {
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
		for name, more := range map[string]func(*site, *storage.DB){"flushed": nil, "compacted": compacted} {
			t.Run(fmt.Sprint(name, valueBytes), func(t *testing.T) { test(newSite(t, valueBytes, more)) })
		}
	}
}

func TestABadBlockCostsOneReplica(t *testing.T) {
	eachLayout(t, func(s *site) {
		s.rot(7)
		path, _ := s.find(siteValue(8, 0, 0))
		damaged := s.read(path)
		expect(s.t, "lost", fmt.Sprint(s.heal(1)), "[7]")

		kept, err := storage.KeptDirs(siteDir, s.options())
		must(s.t, err)
		expect(s.t, "the original is kept", bytes.Equal(s.read(kept[0]+"/"+s.mem.PathBase(path)), damaged), true)
		found := storage.Findings(siteDir, s.options())
		expect(s.t, "finding", fmt.Sprint(len(found), found[0].File, found[0].Damaged, found[0].Kept),
			fmt.Sprint(1, s.mem.PathBase(path), []string{s.mem.PathBase(path)}, siteRanges-1))
	})
}

// One cut around all three would take the sound ranges between them.
func TestBadBlocksFarApartSpareTheReplicasBetween(t *testing.T) {
	eachLayout(t, func(s *site) {
		s.rot(1, 9, 18)
		s.heals(1, 9, 18)
	})
}

// Pebble's excise seeks to each edge of its cut, and takes a failed seek for the table's end.
func TestABadBlockAcrossTwoRanges(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
	s.flip(s.find(siteValue(8, 0, 0)))
	s.heals(7, 8)
}

// The cut for one file ends in a bad block of another, which nothing has met yet.
func TestDamageAtTheEdgeOfACut(t *testing.T) {
	sound := newSite(t, inlineBytes, func(s *site, db *storage.DB) {
		compacted(s, db)
		s.overwrite(db, 1, 1)
	})
	for k := 0; k < siteKeys; k += 9 {
		s := sound.fork()
		s.flip(s.find(siteValue(7, siteKeys/2, 1)))
		s.flip(s.find(siteValue(7, k, 0)))
		if lost := s.heal(2); !slices.Contains(lost, 7) || len(lost) > 2 {
			t.Errorf("with key %d damaged too, lost %v", k, lost)
		}
	}
}

// No read needs these blocks, but a compaction or a rewrite would never get past them.
func TestDamageToDeadDataCostsNothing(t *testing.T) {
	s := newSite(t, separateBytes, func(s *site, db *storage.DB) { s.overwrite(db, 1, 1) })
	s.rot(7)
	s.heals()
	expect(t, "findings", len(storage.Findings(siteDir, s.options())), 1)
}

// The cut takes the whole table, and each of its replicas may be the last copy of its range.
func TestReadableReplicasOutlastTheLossOfTheirFile(t *testing.T) {
	s := newSite(t, inlineBytes, compacted)
	path, _ := s.find(siteValue(7, 0, 0))
	s.flip(path, bytes.LastIndex(s.read(path), []byte("<99 of 19"))+6000) // In the filter, which no scan reads.
	s.heals()
	expect(t, "damaged", fmt.Sprint(storage.Findings(siteDir, s.options())[0].Damaged), "["+s.mem.PathBase(path)+"]")
}

func TestABadManifestOrJournalCostsAllTheData(t *testing.T) {
	for name, harm := range map[string]func(*site){
		"manifest":     func(s *site) { s.flip(slices.Max(s.files("/MANIFEST")), 20) },
		"no manifest":  func(s *site) { s.remove(slices.Max(s.files("/MANIFEST"))) },
		"no directory": func(s *site) { s.remove(siteDir) },
		"journal":      func(s *site) { s.flip(s.find("progress 0 of 7.")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, inlineBytes, nil)
			harm(s)
			expect(t, "lost", len(s.heal(1)), siteRanges)
			kept, err := storage.KeptDirs(siteDir, s.options())
			must(t, err)
			expect(t, "originals", len(kept), 1)
		})
	}
}

// badSector fails every read of a file that reaches an offset. Pebble reads whole blocks,
// so the test must see the length, which errorfs does not show.
type badSector struct {
	vfs.FS
	name   string
	offset int64
}

func (fs badSector) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err == nil && fs.PathBase(name) == fs.name {
		file = badSectorFile{file, fs.offset}
	}
	return file, err
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (f badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestAnUnreadableSectorCostsOneReplica(t *testing.T) {
	eachLayout(t, func(s *site) {
		path, offset := s.find(siteValue(7, siteKeys/2, 0))
		opts := s.options()
		opts.FS = badSector{s.mem, s.mem.PathBase(path), int64(offset)}
		db, err := storage.Open(siteDir, opts)
		must(s.t, err)
		cause := db.ScrubNow()
		db.Close()
		must(s.t, storage.NoteDamage(siteDir, opts, cause))
		_, err = storage.Cure(siteDir, opts, spanOf)
		must(s.t, err)
		s.heals(7)
	})
}

// failReads fails the reads of tables, or of all files, for as long as outage says.
func failReads(suffix string, outage func() bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) && strings.HasSuffix(op.Path, suffix) && outage() {
			return syscall.EIO
		}
		return nil
	}
}

func TestASoundStoreIsNotTakenForADamagedOne(t *testing.T) {
	s := newSite(t, separateBytes, nil)
	for round, wantKept := range []int{0, 1} { // The second time, the file is replaced.
		s.hook = failReads(s.mem.PathBase(s.files(".blob")[0]), func() bool { return true })
		_, err := s.run()
		expect(t, "the outage looks like damage", storage.IsDamaged(err), true)

		s.hook = failReads("", func() bool { return true })
		_, err = s.run()
		expect(t, "while no file reads, the cure waits", errors.Is(err, storage.ErrCureMustWait), true)

		s.hook = nil
		s.heals()
		kept, err := storage.KeptDirs(siteDir, s.options())
		must(t, err)
		expect(t, "originals", len(kept), wantKept)
		expect(t, "false alarm", storage.Findings(siteDir, s.options())[round].FalseAlarm, round == 0)
	}
}

// noted returns a site with damage in two files, of which the note names one.
func noted(t *testing.T) *site {
	s := newSite(t, separateBytes, layered)
	s.flip(s.find(siteValue(4, 51, 0)))
	s.flip(s.find(siteValue(siteRanges, 50, 0)))
	_, err := s.run()
	expect(t, "damage", storage.IsDamaged(err), true)
	return s
}

func TestCureSurvivesAPowerCutAtAnyStep(t *testing.T) {
	s := noted(t)
	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
		luck    = rand.New(rand.NewPCG(1, 1))
	)
	opts := s.options()
	opts.FS = hooked(linksUnder{s.mem, &mu}, func(op errorfs.Op) error {
		if isSync(op) || op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, s.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(2) * 50, RNG: luck}))
		}
		return nil
	})
	_, err := storage.Cure(siteDir, opts, spanOf)
	must(t, err)
	t.Log(len(crashes), "power cuts")
	for _, s.mem = range append(crashes, s.mem.CrashClone(vfs.CrashCloneCfg{})) {
		s.heals(4, siteRanges)
	}
}

func TestCureSurvivesAnyFailedOperation(t *testing.T) {
	damaged := noted(t)
	step := max(1, 1000 / *cureSeeds)
	for victim, reached := int64(1), true; reached; victim += int64(step) {
		var ops atomic.Int64
		s := damaged.fork()
		s.hook = func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt && ops.Add(1) == victim {
				return []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE}[victim%3]
			}
			return nil
		}
		_, err := storage.Cure(siteDir, s.options(), spanOf)
		expect(t, "the cure's error is damage", storage.IsDamaged(err), false)
		reached, s.hook = ops.Load() >= victim, nil
		s.fork().heals(4, siteRanges)
	}
}

// A cure that keeps killing its process is followed by one that shows Pebble no bad file.
func TestCuresThatNeverReturnLeadToACopyOfEverything(t *testing.T) {
	s := noted(t)
	for range 3 {
		var died *site
		_, _ = storage.Cure(siteDir, s.options(), func(storage.Home, []storage.Record) (ranges.Span, error) {
			died = s.fork()
			return ranges.Span{}, io.EOF
		})
		s = died
	}
	before := s.files(".sst")
	s.hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			t.Errorf("the draft shares %s, of %v", op.Path, before)
		}
		return nil
	}
	s.heals(4, siteRanges)
}

// reads reports whether an ordinary DB can read one replica of a site.
func (s *site) reads(r int) bool {
	db, err := s.fork().open()
	if err != nil {
		return false
	}
	defer db.Close()
	return db.Load(func(home storage.Home, _ []storage.Record) error {
		if int(home.Range) != r {
			return nil
		}
		return db.Scan(home.Space, siteSpan(r), func(_, _ []byte) bool { return true })
	}) == nil
}

func TestCureOfRandomDamage(t *testing.T) {
	var sound []*site
	for _, valueBytes := range []int{inlineBytes, separateBytes} {
		sound = append(sound, newSite(t, valueBytes, nil), newSite(t, valueBytes, compacted), newSite(t, valueBytes, layered), newSite(t, valueBytes, layered))
	}
	costs := map[string]int{}
	for seed := range *cureSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := sound[seed%len(sound)].fork(), rand.New(rand.NewPCG(uint64(seed), 0))
			s.t = t
			for range 1 + rng.IntN(3)*rng.IntN(2) {
				s.harm(rng)
			}
			damaged := s.fork()
			lost := s.heal(3)
			for _, r := range lost {
				if damaged.reads(r) {
					t.Fatalf("r%d could be read, and was given up with %v", r, lost)
				}
			}
			costs[[]string{"none", "1 to 5", "6 to 19", "all"}[min(len(lost), 1)+min(len(lost)/6, 1)+len(lost)/len(s.want)]]++
		})
	}
	t.Log("replicas lost:", costs)
}

func (s *site) harm(rng *rand.Rand) {
	files := append(s.files(".sst"), s.files(".blob")...)
	if len(files) == 0 {
		return
	}
	path := files[rng.IntN(len(files))]
	switch content, roll := s.read(path), rng.IntN(16); {
	case roll == 0 || len(content) < 400:
		s.remove(path)
	case roll == 1:
		s.replace(path, content[:rng.IntN(len(content))])
	case roll < 5:
		s.flip(path, len(content)-1-rng.IntN(400)) // Among the metadata.
	default:
		s.flip(path, rng.IntN(len(content)))
	}
}
