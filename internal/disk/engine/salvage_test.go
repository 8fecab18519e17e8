package engine_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

var salvageSeeds = flag.Int("salvage-seeds", 40, "how many stores TestSalvageOfRandomDamage harms; the test of archives harms half as many")

func TestABadBlockCostsOneReplica(t *testing.T) {
	eachLayout(t, func(s *site) {
		s.rot(7)
		path, _ := s.find(siteValue(8, 0, 0))
		damaged := s.read(path)
		expect(s.t, "lost", fmt.Sprint(s.heal(1)), "[7]")

		kept, err := engine.KeptDirs(siteDir, s.options())
		must(s.t, err)
		expect(s.t, "the original is kept", bytes.Equal(s.read(kept[0]+"/"+s.mem.PathBase(path)), damaged), true)
		found := engine.Findings(siteDir, s.options())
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

// The cut for one file may end in a bad block of another, which nothing has met yet.
func TestDamageAtTheEdgeOfACut(t *testing.T) {
	sound := newSite(t, inlineBytes, func(s *site, db *engine.DB) {
		compacted(s, db)
		s.overwrite(db, 1, 2)
	})
	for k := 6 * siteKeys; k < 9*siteKeys; k += 20 {
		s := sound.fork()
		path, offset := s.find(siteValue(7, 0, 1))
		s.flip(path, offset)
		s.flip(s.find(siteValue(k/siteKeys, k%siteKeys, 0)))
		must(t, engine.NoteDamage(siteDir, s.options(), engine.Blame(path, true)))
		if lost := s.heal(1); !slices.Contains(lost, 7) || lost[0] < 5 || lost[len(lost)-1] > 9 {
			t.Errorf("with key %d damaged too, lost %v", k, lost)
		}
	}
}

// Only the excise meets the failure here. Pebble drops the rest of that table without an
// error, and with it every second key of the sound ranges.
func TestAFailedReadDuringACutLosesNoKey(t *testing.T) {
	s := newSite(t, inlineBytes, func(s *site, db *engine.DB) {
		compacted(s, db)
		s.overwrite(db, 1, 2)
	})
	bottom, lastBlock := s.find(siteValue(siteRanges-2, 0, 0))
	s.flip(s.find(siteValue(7, siteKeys/2, 1)))
	s.hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == siteDir+".draft-1/"+s.mem.PathBase(bottom) && op.Offset < int64(lastBlock) {
			return syscall.EIO
		}
		return nil
	}
	if lost := s.heal(1); !slices.Contains(lost, 7) || len(lost) > 2 {
		t.Errorf("lost %v", lost)
	}
}

// No read needs these blocks, but a compaction or a rewrite would never get past them.
func TestDamageToDeadDataCostsNothing(t *testing.T) {
	s := newSite(t, separateBytes, func(s *site, db *engine.DB) { s.overwrite(db, 1, 1) })
	s.rot(7)
	s.heals()
	expect(t, "findings", len(engine.Findings(siteDir, s.options())), 1)
}

// The cut takes the whole table, and each of its replicas may be the last copy of its range.
func TestReadableReplicasOutlastTheLossOfTheirFile(t *testing.T) {
	s := newSite(t, inlineBytes, compacted)
	path, _ := s.find(siteValue(7, 0, 0))
	s.flip(path, s.middleOfFilter(path)) // No scan reads the filter.
	s.heals()
	expect(t, "damaged", fmt.Sprint(engine.Findings(siteDir, s.options())[0].Damaged), "["+s.mem.PathBase(path)+"]")
}

func TestABadManifestOrJournalWithoutACopyCostsAllTheData(t *testing.T) {
	for name, harm := range map[string]func(*site){
		"manifest":     func(s *site) { s.flip(slices.Max(s.files("/MANIFEST")), 20) },
		"no manifest":  func(s *site) { s.remove(slices.Max(s.files("/MANIFEST"))) },
		"no directory": func(s *site) { s.remove(siteDir) },
		"journal":      func(s *site) { s.flip(s.find("progress 0 of 7.")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, inlineBytes, nil)
			for _, path := range s.files(".copy") {
				s.remove(path)
			}
			harm(s)
			expect(t, "lost", len(s.heal(1)), siteRanges)
			kept, err := engine.KeptDirs(siteDir, s.options())
			must(t, err)
			expect(t, "originals", len(kept), 1)
		})
	}
}

func TestABadBlockOfRecordsCostsNoReplica(t *testing.T) {
	s := newSite(t, inlineBytes, compacted)
	s.flip(s.find(strings.Repeat("b", 200)))
	if lost := s.heal(2); len(lost) > 0 {
		t.Errorf("%d replicas whose keys are sound are lost", len(lost))
	}
}

func TestAnArchiveHasAReplicaWhoseRecordsAreDamaged(t *testing.T) {
	var home engine.Home
	sound := newSite(t, inlineBytes, func(s *site, db *engine.DB) {
		stage := db.Stage(siteRanges)
		must(t, stage.Add([]byte("r20/000"), []byte("value")))
		var err error
		home, err = stage.Commit([]engine.Record{{Name: []byte("born"), Value: []byte("by a snapshot")}})
		must(t, err)
	})
	// The replica's own block is among them, whichever others hold the record too.
	harmed := 0
	for _, path := range sound.files(".sst") {
		offset := bytes.Index(sound.read(path), []byte("by a snapshot"))
		if offset < 0 {
			continue
		}
		harmed++
		s := sound.fork()
		s.flip(path, offset)
		a, err := engine.OpenArchive(siteDir, s.options())
		must(t, err)
		if records, err := a.Load(); err != nil || fmt.Sprintf("%s", records[home]) != "[{born by a snapshot}]" {
			t.Errorf("with %s damaged, the replica is not found: %s, %v", path, records[home], err)
		}
		a.Close()
	}
	if harmed == 0 {
		t.Error("no table holds the record")
	}
}

func TestSoundReplicasServeOnAfterAReadHasMetDamage(t *testing.T) {
	if knownbug.Expect(t, "damage-restarts-nodes-together", "a sound replica cannot be read") {
		return
	}
	s := newSite(t, inlineBytes, compacted)
	s.rot(7)
	db, err := s.open()
	must(t, err)
	defer db.Close()
	visit := func(_, _ []byte) bool { return true }
	expect(t, "damage", engine.IsDamaged(db.Scan(1, siteSpan(7), visit)), true)
	if err := db.Scan(1, siteSpan(15), visit); err != nil {
		t.Errorf("a sound replica cannot be read: %v", err)
	}
}

// With values of this size, a block of the table begins with the first key of some range.
func TestABadBlockSparesTheReplicaThatEndsBeforeIt(t *testing.T) {
	sound := newSite(t, inlineBytes, compacted)
	for r := 1; r < siteRanges; r++ {
		s := sound.fork()
		s.flip(s.find(siteValue(r, 0, 0)))
		db, err := s.fork().open()
		must(t, err)
		for k := 0; k < siteKeys && err == nil; k++ {
			_, _, err = db.Get(1, fmt.Appendf(nil, "r%02d/%03d", r-1, k), nil)
		}
		db.Close()
		if err == nil && slices.Contains(s.heal(2), r-1) {
			t.Fatalf("r%d was given up, although each of its keys can be read", r-1)
		}
	}
}

// The index has "r08" between the keys "r07/099" and "r08/000", so a seek for that lands in the earlier block.
func TestABadBlockSparesTheKeysThatBeginAfterIt(t *testing.T) {
	sound := newSite(t, inlineBytes, compacted)
	spared := 0
	for r := 1; r < siteRanges; r++ {
		s := sound.fork()
		s.flip(s.find(siteValue(r-1, siteKeys-1, 0)))
		a, err := engine.OpenArchive(siteDir, s.options())
		must(t, err)
		if _, _, err := a.Get(1, fmt.Appendf(nil, "r%02d/000", r), nil); err == nil {
			spared++
			bad, err := a.Unreadable(1, ranges.Span{Start: fmt.Sprintf("r%02d", r)})
			must(t, err)
			expect(t, "unreadable spans", len(bad), 0)
		}
		a.Close()
	}
	expect(t, "a block ends with a range", spared > 0, true)
}

func TestABadBlockSparesItsNeighbourInAnOldTable(t *testing.T) {
	if knownbug.Expect(t, "bad-block-without-bounds", "although each of its keys can be read") {
		return
	}
	sparesNeighbours(t, layout{key: between("s", ""), old: true})
}

func TestABadBlockSparesItsNeighbourOnceAnOldTableHasBeenScrubbed(t *testing.T) {
	sparesNeighbours(t, layout{key: between("s", ""), old: true, scrubbed: true})
}

func TestABadBlockSparesANeighbourWithALongBound(t *testing.T) {
	for _, n := range []int{123, 1000} {
		long := strings.Repeat("s", n)
		sparesNeighbours(t, layout{key: between(long, "")})
		sparesNeighbours(t, layout{key: between("s", long)})
		sparesNeighbours(t, layout{key: between(long, long), start: func(r int) string { return fmt.Sprintf("%s%02d/", long, r) }})
	}
}

// The bound is no key of the table, and shares far more with the block's first key than the key before does.
func TestABadBlockSparesANeighbourWithABoundCloseToItsKey(t *testing.T) {
	if knownbug.Expect(t, "bad-block-without-bounds", "although each of its keys can be read") {
		return
	}
	key := between("s", strings.Repeat("s", 200))
	sparesNeighbours(t, layout{key: key, start: func(r int) string { return strings.TrimSuffix(key(r, 0), "s") }})
}

// A layout is the keys of a table, and its past.
type layout struct {
	key           func(r, k int) string
	start         func(r int) string // A range's first key, unless set.
	old, scrubbed bool
}

func between(prefix, suffix string) func(r, k int) string {
	return func(r, k int) string { return fmt.Sprintf("%s%02d/%03d%s", prefix, r, k, suffix) }
}

// sparesNeighbours damages the first key of each range of a new table in turn, and looks at the range before.
func sparesNeighbours(t *testing.T, l layout) {
	key, start := l.key, l.start
	if start == nil {
		start = func(r int) string { return key(r, 0) }
	}
	pairs := map[string]string{}
	for i := range siteRanges * siteKeys {
		r, k := i/siteKeys, i%siteKeys
		pairs[key(r, k)] = fmt.Sprintf("%-*s", inlineBytes, siteValue(r, k, 1))
	}
	sound := newSite(t, inlineBytes, compacted)
	must(t, engine.AddTable(siteDir, sound.options(), 1, pairs, !l.old))
	if l.scrubbed {
		db, err := sound.open()
		must(t, err)
		awaitWholeScrub(t, db)
		must(t, db.Close())
	}
	neighbours := 0
	for r := 1; r < siteRanges; r++ {
		s := sound.fork()
		s.flip(s.find(siteValue(r, 0, 1)))
		a, err := engine.OpenArchive(siteDir, s.options())
		must(t, err)
		for k := 0; k < siteKeys && err == nil; k++ {
			_, _, err = a.Get(1, []byte(key(r-1, k)), nil)
		}
		if err == nil {
			neighbours++
			bad, err := a.Unreadable(1, ranges.Span{Start: start(r - 1), End: start(r)})
			must(t, err)
			if len(bad) > 0 {
				t.Errorf("r%d counts as damaged, although each of its keys can be read", r-1)
			}
		}
		a.Close()
	}
	expect(t, "a block begins with a range", neighbours > 0, true)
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
		db, err := engine.Open(siteDir, opts)
		must(s.t, err)
		cause := db.ScrubNow()
		db.Close()
		must(s.t, engine.NoteDamage(siteDir, opts, cause))
		_, err = engine.Salvage(siteDir, opts, spanOf)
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
		expect(t, "the outage looks like damage", engine.IsDamaged(err), true)

		s.hook = failReads("", func() bool { return true })
		_, err = s.run()
		expect(t, "while no file reads, the salvage waits", errors.Is(err, engine.ErrSalvageMustWait), true)

		s.hook = nil
		s.heals()
		kept, err := engine.KeptDirs(siteDir, s.options())
		must(t, err)
		expect(t, "originals", len(kept), wantKept)
		expect(t, "false alarm", engine.Findings(siteDir, s.options())[round].FalseAlarm, round == 0)
	}
}

// Damage under a right checksum would otherwise be reported, and not found, at every start.
func TestAReportThatNoCheckBearsOutDoesNotRecur(t *testing.T) {
	for _, part := range []string{"/MANIFEST", "no file"} {
		s := newSite(t, separateBytes, nil)
		name := cmp.Or(append(s.files(part), "")...)
		before := append(s.files(".sst"), s.files(".blob")...)
		for range 2 {
			must(t, engine.NoteDamage(siteDir, s.options(), engine.Blame(name, name != "")))
			_, err := engine.Salvage(siteDir, s.options(), spanOf)
			must(t, err)
		}
		found := engine.Findings(siteDir, s.options())
		expect(t, "false alarms", fmt.Sprint(found[0].FalseAlarm, found[1].FalseAlarm), "true false")
		if name != "" {
			expect(t, "a new manifest", slices.Max(s.files("/MANIFEST")) > name, true)
			expect(t, "the values stay", slices.Contains(s.files(".blob"), before[len(before)-1]), true)
		}
		s.heals()
	}
}

func TestASalvageWithoutRoomChangesNothing(t *testing.T) {
	s := noted(t)
	opts := s.options()
	opts.Room = func() ranges.Room { return ranges.Room{Free: 0, Reserve: 1 << 20} }
	_, err := engine.Salvage(siteDir, opts, spanOf)
	expect(t, "it waits for room", errors.Is(err, engine.ErrSalvageMustWait) && errors.Is(err, syscall.ENOSPC), true)
	s.fork().heals(4, siteRanges)
}

func TestASalvageOnAFullDiskEnds(t *testing.T) {
	if knownbug.Expect(t, "salvage-waits-for-room", "cannot be salvaged") {
		return
	}
	s := noted(t)
	opts := s.options()
	opts.Room = func() ranges.Room { return ranges.Room{Free: 0, Reserve: 1 << 20} }
	_, err := engine.Salvage(siteDir, opts, spanOf)
	must(t, err)
}

// noted returns a site with damage in two files, of which the note names one.
func noted(t *testing.T) *site {
	s := newSite(t, separateBytes, layered)
	s.flip(s.find(siteValue(4, 51, 0)))
	s.flip(s.find(siteValue(siteRanges, 50, 0)))
	_, err := s.run()
	expect(t, "damage", engine.IsDamaged(err), true)
	return s
}

func TestSalvageSurvivesAPowerCutAtAnyStep(t *testing.T) {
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
	_, err := engine.Salvage(siteDir, opts, spanOf)
	must(t, err)
	t.Log(len(crashes), "power cuts")
	for _, s.mem = range append(crashes, s.mem.CrashClone(vfs.CrashCloneCfg{})) {
		s.heals(4, siteRanges)
	}
}

func TestSalvageSurvivesAnyFailedOperation(t *testing.T) {
	damaged := noted(t)
	step := max(1, 1000 / *salvageSeeds)
	for victim, reached := int64(1), true; reached; victim += int64(step) {
		var ops atomic.Int64
		s := damaged.fork()
		s.hook = func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt && ops.Add(1) == victim {
				return []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE}[victim%3]
			}
			return nil
		}
		_, err := engine.Salvage(siteDir, s.options(), spanOf)
		expect(t, "the salvage's error is damage", engine.IsDamaged(err), false)
		reached, s.hook = ops.Load() >= victim, nil
		s.fork().heals(4, siteRanges)
	}
}

// A salvage that keeps killing its process is followed by one that shows Pebble no bad file.
func TestSalvagesThatNeverReturnLeadToACopyOfEverything(t *testing.T) {
	s := noted(t)
	for range 3 {
		var died *site
		_, _ = engine.Salvage(siteDir, s.options(), func(engine.Home, []engine.Record) (ranges.Span, error) {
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
	return db.Load(func(home engine.Home, _ []engine.Record) error {
		if int(home.Range) != r {
			return nil
		}
		return db.Scan(home.Space, siteSpan(r), func(_, _ []byte) bool { return true })
	}) == nil
}

func TestSalvageOfRandomDamage(t *testing.T) {
	var sound []*site
	for _, valueBytes := range []int{inlineBytes, separateBytes} {
		sound = append(sound, newSite(t, valueBytes, nil), newSite(t, valueBytes, compacted), newSite(t, valueBytes, layered), newSite(t, valueBytes, layered))
	}
	costs := map[string]int{}
	for seed := range *salvageSeeds {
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
