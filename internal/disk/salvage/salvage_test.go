package salvage_test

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
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

var salvageSeeds = flag.Int("salvage-seeds", 40, "how many stores TestSalvageOfRandomDamage harms; the test of archives harms half as many")

func TestABadBlockCostsOneReplica(t *testing.T) {
	EachLayout(t, func(s *Site) {
		s.Rot(7)
		path, _ := s.Find(SiteValue(8, 0, 0))
		damaged := s.Read(path)
		Expect(s.T, "lost", fmt.Sprint(s.Heal(1)), "[7]")

		kept, err := salvage.KeptDirs(SiteDir, s.Options())
		Must(s.T, err)
		Expect(s.T, "the original is kept", bytes.Equal(s.Read(kept[0]+"/"+s.Mem.PathBase(path)), damaged), true)
		found := salvage.Findings(SiteDir, s.Options())
		Expect(s.T, "finding", fmt.Sprint(len(found), found[0].File, found[0].Damaged, found[0].Kept),
			fmt.Sprint(1, s.Mem.PathBase(path), []string{s.Mem.PathBase(path)}, SiteRanges-1))
	})
}

// One cut around all three would take the sound ranges between them.
func TestBadBlocksFarApartSpareTheReplicasBetween(t *testing.T) {
	EachLayout(t, func(s *Site) {
		s.Rot(1, 9, 18)
		s.Heals(1, 9, 18)
	})
}

// Pebble's excise seeks to each edge of its cut, and takes a failed seek for the table's end.
func TestABadBlockAcrossTwoRanges(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	s.Flip(s.Find(SiteValue(8, 0, 0)))
	s.Heals(7, 8)
}

// The cut for one file may end in a bad block of another, which nothing has met yet.
func TestDamageAtTheEdgeOfACut(t *testing.T) {
	sound := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		Compacted(s, db)
		s.Overwrite(db, 1, 2)
	})
	for k := 6 * SiteKeys; k < 9*SiteKeys; k += 20 {
		s := sound.Fork()
		path, offset := s.Find(SiteValue(7, 0, 1))
		s.Flip(path, offset)
		s.Flip(s.Find(SiteValue(k/SiteKeys, k%SiteKeys, 0)))
		Must(t, salvage.NoteDamage(SiteDir, s.Options(), Blame(path, true)))
		if lost := s.Heal(1); !slices.Contains(lost, 7) || lost[0] < 5 || lost[len(lost)-1] > 9 {
			t.Errorf("with key %d damaged too, lost %v", k, lost)
		}
	}
}

// Only the excise meets the failure here. Pebble drops the rest of that table without an
// error, and with it every second key of the sound ranges.
func TestAFailedReadDuringACutLosesNoKey(t *testing.T) {
	s := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		Compacted(s, db)
		s.Overwrite(db, 1, 2)
	})
	bottom, lastBlock := s.Find(SiteValue(SiteRanges-2, 0, 0))
	s.Flip(s.Find(SiteValue(7, SiteKeys/2, 1)))
	s.Hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == SiteDir+".draft-1/"+s.Mem.PathBase(bottom) && op.Offset < int64(lastBlock) {
			return syscall.EIO
		}
		return nil
	}
	if lost := s.Heal(1); !slices.Contains(lost, 7) || len(lost) > 2 {
		t.Errorf("lost %v", lost)
	}
}

// No read needs these blocks, but a compaction or a rewrite would never get past them.
func TestDamageToDeadDataCostsNothing(t *testing.T) {
	s := NewSite(t, SeparateBytes, func(s *Site, db *engine.DB) { s.Overwrite(db, 1, 1) })
	s.Rot(7)
	s.Heals()
	Expect(t, "findings", len(salvage.Findings(SiteDir, s.Options())), 1)
}

// The cut takes the whole table, and each of its replicas may be the last copy of its range.
func TestReadableReplicasOutlastTheLossOfTheirFile(t *testing.T) {
	s := NewSite(t, InlineBytes, Compacted)
	path, _ := s.Find(SiteValue(7, 0, 0))
	s.Flip(path, s.MiddleOfFilter(path)) // No scan reads the filter.
	s.Heals()
	Expect(t, "damaged", fmt.Sprint(salvage.Findings(SiteDir, s.Options())[0].Damaged), "["+s.Mem.PathBase(path)+"]")
}

func TestABadManifestOrJournalWithoutACopyCostsAllTheData(t *testing.T) {
	for name, harm := range map[string]func(*Site){
		"manifest":     func(s *Site) { s.Flip(slices.Max(s.Files("/MANIFEST")), 20) },
		"no manifest":  func(s *Site) { s.Remove(slices.Max(s.Files("/MANIFEST"))) },
		"no directory": func(s *Site) { s.Remove(SiteDir) },
		"journal":      func(s *Site) { s.Flip(s.Find("progress 0 of 7.")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := NewSite(t, InlineBytes, nil)
			for _, path := range s.Files(".copy") {
				s.Remove(path)
			}
			harm(s)
			Expect(t, "lost", len(s.Heal(1)), SiteRanges)
			kept, err := salvage.KeptDirs(SiteDir, s.Options())
			Must(t, err)
			Expect(t, "originals", len(kept), 1)
		})
	}
}

func TestABadBlockOfRecordsCostsNoReplica(t *testing.T) {
	s := NewSite(t, InlineBytes, Compacted)
	s.Flip(s.Find(strings.Repeat("b", 200)))
	if lost := s.Heal(2); len(lost) > 0 {
		t.Errorf("%d replicas whose keys are sound are lost", len(lost))
	}
}

func TestAnArchiveHasAReplicaWhoseRecordsAreDamaged(t *testing.T) {
	var home engine.Home
	sound := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		stage := db.Stage(SiteRanges)
		Must(t, stage.Add([]byte("r20/000"), []byte("value")))
		var err error
		home, err = stage.Commit([]engine.Record{{Name: []byte("born"), Value: []byte("by a snapshot")}})
		Must(t, err)
	})
	// The replica's own block is among them, whichever others hold the record too.
	harmed := 0
	for _, path := range sound.Files(".sst") {
		offset := bytes.Index(sound.Read(path), []byte("by a snapshot"))
		if offset < 0 {
			continue
		}
		harmed++
		s := sound.Fork()
		s.Flip(path, offset)
		a, err := salvage.OpenArchive(SiteDir, s.Options())
		Must(t, err)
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
	s := NewSite(t, InlineBytes, Compacted)
	s.Rot(7)
	db, err := s.Open()
	Must(t, err)
	defer db.Close()
	visit := func(_, _ []byte) bool { return true }
	Expect(t, "damage", engine.IsDamaged(db.Scan(1, SiteSpan(7), visit)), true)
	if err := db.Scan(1, SiteSpan(15), visit); err != nil {
		t.Errorf("a sound replica cannot be read: %v", err)
	}
}

// With values of this size, a block of the table begins with the first key of some range.
func TestABadBlockSparesTheReplicaThatEndsBeforeIt(t *testing.T) {
	sound := NewSite(t, InlineBytes, Compacted)
	for r := 1; r < SiteRanges; r++ {
		s := sound.Fork()
		s.Flip(s.Find(SiteValue(r, 0, 0)))
		db, err := s.Fork().Open()
		Must(t, err)
		for k := 0; k < SiteKeys && err == nil; k++ {
			_, _, err = db.Get(1, fmt.Appendf(nil, "r%02d/%03d", r-1, k), nil)
		}
		db.Close()
		if err == nil && slices.Contains(s.Heal(2), r-1) {
			t.Fatalf("r%d was given up, although each of its keys can be read", r-1)
		}
	}
}

// The index has "r08" between the keys "r07/099" and "r08/000", so a seek for that lands in the earlier block.
func TestABadBlockSparesTheKeysThatBeginAfterIt(t *testing.T) {
	sound := NewSite(t, InlineBytes, Compacted)
	spared := 0
	for r := 1; r < SiteRanges; r++ {
		s := sound.Fork()
		s.Flip(s.Find(SiteValue(r-1, SiteKeys-1, 0)))
		a, err := salvage.OpenArchive(SiteDir, s.Options())
		Must(t, err)
		if _, _, err := a.Get(1, fmt.Appendf(nil, "r%02d/000", r), nil); err == nil {
			spared++
			bad, err := a.Unreadable(1, ranges.Span{Start: fmt.Sprintf("r%02d", r)})
			Must(t, err)
			Expect(t, "unreadable spans", len(bad), 0)
		}
		a.Close()
	}
	Expect(t, "a block ends with a range", spared > 0, true)
}

func TestABadBlockInAnOldTableCostsItsNeighbourOnlyAGap(t *testing.T) {
	sparesNeighbours(t, layout{key: between("s", ""), old: true, unbounded: true})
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
func TestABadBlockCostsANeighbourWithABoundCloseToItsKeyOnlyAGap(t *testing.T) {
	key := between("s", strings.Repeat("s", 200))
	sparesNeighbours(t, layout{key: key, unbounded: true, start: func(r int) string { return strings.TrimSuffix(key(r, 0), "s") }})
}

func TestABadBlockSparesANeighbourWithABoundCloseToItsKey(t *testing.T) {
	if knownbug.Expect(t, "bad-block-costs-a-neighbour-at-a-long-bound", "counts as damaged, although each of its keys can be read") {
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
	unbounded     bool // The index cannot show that a block held no key of the range before. See journal/bugs/bad-block-without-bounds.md.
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
	for i := range SiteRanges * SiteKeys {
		r, k := i/SiteKeys, i%SiteKeys
		pairs[key(r, k)] = fmt.Sprintf("%-*s", InlineBytes, SiteValue(r, k, 1))
	}
	sound := NewSite(t, InlineBytes, Compacted)
	Must(t, engine.AddTable(SiteDir, sound.Options(), 1, pairs, !l.old))
	if l.scrubbed {
		db, err := sound.Open()
		Must(t, err)
		AwaitWholeScrub(t, db)
		Must(t, db.Close())
	}
	neighbours, gaps := 0, 0
	for r := 1; r < SiteRanges; r++ {
		s := sound.Fork()
		s.Flip(s.Find(SiteValue(r, 0, 1)))
		a, err := salvage.OpenArchive(SiteDir, s.Options())
		Must(t, err)
		for k := 0; k < SiteKeys && err == nil; k++ {
			_, _, err = a.Get(1, []byte(key(r-1, k)), nil)
		}
		if err == nil {
			neighbours++
			bad, err := a.Unreadable(1, ranges.Span{Start: start(r - 1), End: start(r)})
			Must(t, err)
			if len(bad) > 0 {
				gaps++
				if !l.unbounded {
					t.Errorf("r%d counts as damaged, although each of its keys can be read", r-1)
				} else if len(bad) > 1 || bad[0].Start <= key(r-1, SiteKeys-1) || bad[0].End != start(r) {
					t.Errorf("r%d has lost %v, which is not just the gap after its last key", r-1, bad)
				}
			}
		}
		a.Close()
	}
	Expect(t, "a block begins with a range", neighbours > 0, true)
	Expect(t, "a gap is named", gaps > 0, l.unbounded)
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
	EachLayout(t, func(s *Site) {
		path, offset := s.Find(SiteValue(7, SiteKeys/2, 0))
		opts := s.Options()
		opts.FS = badSector{s.Mem, s.Mem.PathBase(path), int64(offset)}
		db, err := engine.Open(SiteDir, opts)
		Must(s.T, err)
		cause := db.ScrubNow()
		db.Close()
		Must(s.T, salvage.NoteDamage(SiteDir, opts, cause))
		_, err = salvage.Run(SiteDir, opts, SpanOf)
		Must(s.T, err)
		s.Heals(7)
	})
}

func TestASoundStoreIsNotTakenForADamagedOne(t *testing.T) {
	s := NewSite(t, SeparateBytes, nil)
	for round, wantKept := range []int{0, 1} { // The second time, the file is replaced.
		s.Hook = FailReads(s.Mem.PathBase(s.Files(".blob")[0]), func() bool { return true })
		_, err := s.Run()
		Expect(t, "the outage looks like damage", engine.IsDamaged(err), true)

		s.Hook = FailReads("", func() bool { return true })
		_, err = s.Run()
		Expect(t, "while no file reads, the salvage waits", errors.Is(err, salvage.ErrMustWait), true)

		s.Hook = nil
		s.Heals()
		kept, err := salvage.KeptDirs(SiteDir, s.Options())
		Must(t, err)
		Expect(t, "originals", len(kept), wantKept)
		Expect(t, "false alarm", salvage.Findings(SiteDir, s.Options())[round].FalseAlarm, round == 0)
	}
}

// Damage under a right checksum would otherwise be reported, and not found, at every start.
func TestAReportThatNoCheckBearsOutDoesNotRecur(t *testing.T) {
	for _, part := range []string{"/MANIFEST", "no file"} {
		s := NewSite(t, SeparateBytes, nil)
		name := cmp.Or(append(s.Files(part), "")...)
		before := append(s.Files(".sst"), s.Files(".blob")...)
		for range 2 {
			Must(t, salvage.NoteDamage(SiteDir, s.Options(), Blame(name, name != "")))
			_, err := salvage.Run(SiteDir, s.Options(), SpanOf)
			Must(t, err)
		}
		found := salvage.Findings(SiteDir, s.Options())
		Expect(t, "false alarms", fmt.Sprint(found[0].FalseAlarm, found[1].FalseAlarm), "true false")
		if name != "" {
			Expect(t, "a new manifest", slices.Max(s.Files("/MANIFEST")) > name, true)
			Expect(t, "the values stay", slices.Contains(s.Files(".blob"), before[len(before)-1]), true)
		}
		s.Heals()
	}
}

func TestASalvageWithoutRoomChangesNothing(t *testing.T) {
	s := noted(t)
	opts := s.Options()
	opts.Room = func() ranges.Room { return ranges.Room{Free: 0, Reserve: 1 << 20} }
	_, err := salvage.Run(SiteDir, opts, SpanOf)
	Expect(t, "it waits for room", errors.Is(err, salvage.ErrMustWait) && errors.Is(err, syscall.ENOSPC), true)
	s.Fork().Heals(4, SiteRanges)
}

// noted returns a site with damage in two files, of which the note names one.
func noted(t *testing.T) *Site {
	s := NewSite(t, SeparateBytes, Layered)
	s.Flip(s.Find(SiteValue(4, 51, 0)))
	s.Flip(s.Find(SiteValue(SiteRanges, 50, 0)))
	_, err := s.Run()
	Expect(t, "damage", engine.IsDamaged(err), true)
	return s
}

func TestSalvageSurvivesAPowerCutAtAnyStep(t *testing.T) {
	s := noted(t)
	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
		luck    = rand.New(rand.NewPCG(1, 1))
	)
	opts := s.Options()
	opts.FS = Hooked(LinksUnder{FS: s.Mem, Mu: &mu}, func(op errorfs.Op) error {
		if IsSync(op) || op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, s.Mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(2) * 50, RNG: luck}))
		}
		return nil
	})
	_, err := salvage.Run(SiteDir, opts, SpanOf)
	Must(t, err)
	t.Log(len(crashes), "power cuts")
	for _, s.Mem = range append(crashes, s.Mem.CrashClone(vfs.CrashCloneCfg{})) {
		s.Heals(4, SiteRanges)
	}
}

func TestSalvageSurvivesAnyFailedOperation(t *testing.T) {
	damaged := noted(t)
	step := max(1, 1000 / *salvageSeeds)
	for victim, reached := int64(1), true; reached; victim += int64(step) {
		var ops atomic.Int64
		s := damaged.Fork()
		s.Hook = func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt && ops.Add(1) == victim {
				return []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE}[victim%3]
			}
			return nil
		}
		_, err := salvage.Run(SiteDir, s.Options(), SpanOf)
		Expect(t, "the salvage's error is damage", engine.IsDamaged(err), false)
		reached, s.Hook = ops.Load() >= victim, nil
		s.Fork().Heals(4, SiteRanges)
	}
}

// A salvage that keeps killing its process is followed by one that shows Pebble no bad file.
func TestSalvagesThatNeverReturnLeadToACopyOfEverything(t *testing.T) {
	s := noted(t)
	for range 3 {
		var died *Site
		_, _ = salvage.Run(SiteDir, s.Options(), func(engine.Home, []engine.Record) (ranges.Span, error) {
			died = s.Fork()
			return ranges.Span{}, io.EOF
		})
		s = died
	}
	before := s.Files(".sst")
	s.Hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			t.Errorf("the draft shares %s, of %v", op.Path, before)
		}
		return nil
	}
	s.Heals(4, SiteRanges)
}

// reads reports whether an ordinary DB can read one replica of a site.
func reads(s *Site, r int) bool {
	db, err := s.Fork().Open()
	if err != nil {
		return false
	}
	defer db.Close()
	return db.Load(func(home engine.Home, _ []engine.Record) error {
		if int(home.Range) != r {
			return nil
		}
		return db.Scan(home.Space, SiteSpan(r), func(_, _ []byte) bool { return true })
	}) == nil
}

func TestSalvageOfRandomDamage(t *testing.T) {
	var sound []*Site
	for _, valueBytes := range []int{InlineBytes, SeparateBytes} {
		sound = append(sound, NewSite(t, valueBytes, nil), NewSite(t, valueBytes, Compacted), NewSite(t, valueBytes, Layered), NewSite(t, valueBytes, Layered))
	}
	costs := map[string]int{}
	for seed := range *salvageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := sound[seed%len(sound)].Fork(), rand.New(rand.NewPCG(uint64(seed), 0))
			s.T = t
			for range 1 + rng.IntN(3)*rng.IntN(2) {
				harm(s, rng)
			}
			damaged := s.Fork()
			lost := s.Heal(3)
			for _, r := range lost {
				if reads(damaged, r) {
					t.Fatalf("r%d could be read, and was given up with %v", r, lost)
				}
			}
			costs[[]string{"none", "1 to 5", "6 to 19", "all"}[min(len(lost), 1)+min(len(lost)/6, 1)+len(lost)/len(s.Want)]]++
		})
	}
	t.Log("replicas lost:", costs)
}

func harm(s *Site, rng *rand.Rand) {
	files := slices.Concat(s.Files(".sst"), s.Files(".blob"), s.Files(".tray"), s.Files(".base"))
	if len(files) == 0 {
		return
	}
	path := files[rng.IntN(len(files))]
	switch content, roll := s.Read(path), rng.IntN(16); {
	case roll == 0 || len(content) < 400:
		s.Remove(path)
	case roll == 1:
		s.Replace(path, content[:rng.IntN(len(content))])
	case roll < 5:
		s.Flip(path, len(content)-1-rng.IntN(400)) // Among the metadata.
	default:
		s.Flip(path, rng.IntN(len(content)))
	}
}
