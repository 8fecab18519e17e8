package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// copied returns each file that has a copy, followed by that copy.
func copied(s *Site) (paths []string) {
	for _, path := range s.Files(".copy") {
		original := strings.TrimSuffix(path, ".copy")
		if !strings.Contains(path, "MANIFEST") {
			original += ".sst"
		}
		paths = append(paths, original, path)
	}
	return paths
}

func TestLostMarkersCostNothing(t *testing.T) {
	for _, more := range []func(*Site, *engine.DB){nil, Compacted, Layered} {
		sound := NewSite(t, InlineBytes, more)
		for _, kind := range []string{"/marker.manifest.", "/marker."} {
			s := sound.Fork()
			for _, path := range s.Files(kind) {
				s.Remove(path)
			}
			s.Heals()
		}
	}
}

// Version 0.1.0 may have gone on in a newer manifest, and a power cut may have left the extent file behind.
func TestALostMarkerDoesNotBringBackAnOlderManifest(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	old, extent := s.Manifest(), s.Files("/SYNCED")[0]
	content, vouching := s.Read(old), s.Read(extent)
	db, err := s.Open()
	Must(t, err)
	s.Overwrite(db, 1, SiteKeys)
	Must(t, db.Close())
	s.Replace(old, content)
	s.Replace(extent, vouching)
	for _, path := range s.Files("/marker.manifest.") {
		s.Remove(path)
	}
	got, err := s.Run()
	if engine.IsDamaged(err) {
		got, err = s.Run()
	}
	Must(t, err)
	Expect(t, "replicas", len(got), 0)
}

func TestDamageToTheManifestOrJournalOfAStoppedStoreCostsNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, more := range []func(*Site, *engine.DB){nil, Compacted, Layered} {
		sound := NewSite(t, InlineBytes, more)
		journal, _ := sound.Find("batches")
		if files := copied(sound); !slices.Contains(files, sound.Manifest()) || !slices.Contains(files, journal) {
			t.Fatalf("only %v have copies", files)
		}
		for _, path := range copied(sound) {
			if !slices.Contains(sound.Files(""), path) {
				continue // Pebble has deleted it as it closed.
			}
			content := sound.Read(path)
			for _, harm := range []func(*Site){
				func(s *Site) { s.Flip(path, rng.IntN(len(content))) },
				func(s *Site) { s.Flip(path, len(content)-1) },
				func(s *Site) { s.Replace(path, content[:len(content)/2]) },
				func(s *Site) { s.Remove(path) },
			} {
				s := sound.Fork()
				harm(s)
				s.Heals()
			}
		}
	}
}

// After a power cut the extent file may be old, and a bad last record then looks like a torn one.
func TestTheCopyTellsARottenEndOfTheManifestFromATornOne(t *testing.T) {
	s := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) { s.Overwrite(db, 1, 1) })
	s.Remove(SiteDir + "/SYNCED")
	s.Flip(s.Manifest(), len(s.Read(s.Manifest()))-1)
	s.Heals()
	found := salvage.Findings(SiteDir, s.Options())
	Expect(t, "finding", fmt.Sprint(len(found), found[0].Restored, found[0].FalseAlarm), "1 true false")
}

func TestABadSectorInTheManifestOrItsCopyCostsNothing(t *testing.T) {
	for _, suffix := range []string{"", ".copy"} {
		s := NewSite(t, InlineBytes, nil)
		bad, file := s.Manifest()+suffix, s.Manifest()+".copy"
		// Once the copy has been renamed or removed, the name no longer leads to that sector.
		s.Hook = FailReads(bad, func() bool { _, err := s.Mem.Stat(file); return err == nil })
		s.Heals()
	}
}

func TestAnArchiveIsReadThroughItsCopies(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	s.Flip(s.Manifest(), 20)
	s.Flip(s.Find("progress 0 of 7."))
	a, err := salvage.OpenArchive(SiteDir, s.Options())
	Must(t, err)
	defer a.Close()
	records, err := a.Load()
	Must(t, err)
	Expect(t, "replicas", len(records), SiteRanges)
}

// A store of an older version has no copies, and a crash may leave one out.
func TestCopiesAreMadeAgainAndDoNotPileUp(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	for _, path := range s.Files(".copy") {
		s.Remove(path)
	}
	s.Replace(SiteDir+"/000001.copy", nil)
	s.Replace(SiteDir+"/MANIFEST-000000.copy", nil)
	db, err := s.Open()
	Must(t, err)
	Must(t, db.Close())
	Expect(t, "a copy without its table", len(s.Files("/000001.copy"))+len(s.Files("/MANIFEST-000000")), 0)
	s.Flip(s.Find("progress 0 of 7."))
	s.Heals()
}

func TestACrashWhileAFindingInTheManifestIsHeldBackCostsNothing(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	var crashed *Site
	options := s.Options()
	options.Postpone = func() bool { crashed = s.Fork(); return false }
	db, err := engine.Open(SiteDir, options)
	Must(t, err)
	defer db.Close()
	db.AwaitIdle()
	s.Flip(s.Manifest(), 20)
	s.Flip(s.Manifest()+".copy", 20)
	Expect(t, "damage", engine.IsDamaged(db.ScrubNow()), true)
	crashed.Heals()
}

// The copy is behind the manifest for a moment, and the extent file for longer.
func TestTheCopyOfTheManifestHasAllThatIsDurableAfterAPowerCutAtAnyStep(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	type cut struct {
		mem     *vfs.MemFS
		version int64
	}
	var (
		mu      sync.Mutex
		cuts    []cut
		durable atomic.Int64
		luck    = rand.New(rand.NewPCG(1, 1))
	)
	options := s.Options()
	options.FS = Hooked(LinksUnder{FS: s.Mem, Mu: &mu}, func(op errorfs.Op) error {
		if IsSync(op) {
			mu.Lock()
			defer mu.Unlock()
			version := durable.Load()
			cuts = append(cuts, cut{s.Mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(2) * 50, RNG: luck}), version})
		}
		return nil
	})
	for version := 1; version <= 2; version++ {
		db, err := engine.Open(SiteDir, options)
		Must(t, err)
		s.Overwrite(db, version, SiteKeys)
		durable.Store(int64(version))
		Compacted(s, db)
		Must(t, db.Close())
	}
	spoilManifest := func() {
		marker := slices.Max(s.Files("/marker.manifest."))
		s.Flip(SiteDir+"/"+marker[strings.LastIndex(marker, ".")+1:], 20)
	}
	for _, cut := range cuts {
		s.Mem = cut.mem
		later := s.Fork()
		spoilManifest()
		got, err := s.Run()
		if engine.IsDamaged(err) {
			got, err = s.Run()
		}
		Must(t, err)
		for r := range SiteRanges {
			older := func(version int) bool { return strings.Contains(got[ranges.RangeID(r)], SiteValue(r, 0, version)) }
			if len(got) != SiteRanges || slices.ContainsFunc([]int{0, 1}[:cut.version], older) {
				t.Fatalf("version %d was durable, but r%d of %d replicas has %.400q", cut.version, r, len(got), got[ranges.RangeID(r)])
			}
		}

		// Whatever a start has found is durable from then on.
		*s = *later
		runAndCrash(s)
		spoilManifest()
		s.Heals()
	}
}

// runAndCrash opens the site, takes what it finds for durable, and leaves it before any edit of its own.
func runAndCrash(s *Site) {
	db, err := s.Open()
	Must(s.T, err)
	defer db.Close()
	s.Want, err = Dump(db)
	Must(s.T, err)
	db.AwaitIdle()
	*s = *s.Fork()
}
