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
)

// manifest returns the path of the current one. Its copy has the suffix ".copy".
func (s *site) manifest() string {
	return strings.TrimSuffix(slices.Max(s.files("/MANIFEST")), ".copy")
}

// copied returns each file that has a copy, followed by that copy.
func (s *site) copied() (paths []string) {
	for _, path := range s.files(".copy") {
		original := strings.TrimSuffix(path, ".copy")
		if !strings.Contains(path, "MANIFEST") {
			original += ".sst"
		}
		paths = append(paths, original, path)
	}
	return paths
}

func TestLostMarkersCostNothing(t *testing.T) {
	for _, more := range []func(*site, *engine.DB){nil, compacted, layered} {
		sound := newSite(t, inlineBytes, more)
		for _, kind := range []string{"/marker.manifest.", "/marker."} {
			s := sound.fork()
			for _, path := range s.files(kind) {
				s.remove(path)
			}
			s.heals()
		}
	}
}

// Version 0.1.0 may have gone on in a newer manifest, and a power cut may have left the extent file behind.
func TestALostMarkerDoesNotBringBackAnOlderManifest(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
	old, extent := s.manifest(), s.files("/SYNCED")[0]
	content, vouching := s.read(old), s.read(extent)
	db, err := s.open()
	must(t, err)
	s.overwrite(db, 1, siteKeys)
	must(t, db.Close())
	s.replace(old, content)
	s.replace(extent, vouching)
	for _, path := range s.files("/marker.manifest.") {
		s.remove(path)
	}
	got, err := s.run()
	if engine.IsDamaged(err) {
		got, err = s.run()
	}
	must(t, err)
	expect(t, "replicas", len(got), 0)
}

func TestDamageToTheManifestOrJournalOfAStoppedStoreCostsNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, more := range []func(*site, *engine.DB){nil, compacted, layered} {
		sound := newSite(t, inlineBytes, more)
		journal, _ := sound.find("batches")
		if files := sound.copied(); !slices.Contains(files, sound.manifest()) || !slices.Contains(files, journal) {
			t.Fatalf("only %v have copies", files)
		}
		for _, path := range sound.copied() {
			if !slices.Contains(sound.files(""), path) {
				continue // Pebble has deleted it as it closed.
			}
			content := sound.read(path)
			for _, harm := range []func(*site){
				func(s *site) { s.flip(path, rng.IntN(len(content))) },
				func(s *site) { s.flip(path, len(content)-1) },
				func(s *site) { s.replace(path, content[:len(content)/2]) },
				func(s *site) { s.remove(path) },
			} {
				s := sound.fork()
				harm(s)
				s.heals()
			}
		}
	}
}

// After a power cut the extent file may be old, and a bad last record then looks like a torn one.
func TestTheCopyTellsARottenEndOfTheManifestFromATornOne(t *testing.T) {
	s := newSite(t, inlineBytes, func(s *site, db *engine.DB) { s.overwrite(db, 1, 1) })
	s.remove(siteDir + "/SYNCED")
	s.flip(s.manifest(), len(s.read(s.manifest()))-1)
	s.heals()
	found := engine.Findings(siteDir, s.options())
	expect(t, "finding", fmt.Sprint(len(found), found[0].Restored, found[0].FalseAlarm), "1 true false")
}

func TestABadSectorInTheManifestOrItsCopyCostsNothing(t *testing.T) {
	for _, suffix := range []string{"", ".copy"} {
		s := newSite(t, inlineBytes, nil)
		bad, file := s.manifest()+suffix, s.manifest()+".copy"
		// Once the copy has been renamed or removed, the name no longer leads to that sector.
		s.hook = failReads(bad, func() bool { _, err := s.mem.Stat(file); return err == nil })
		s.heals()
	}
}

func TestAnArchiveIsReadThroughItsCopies(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
	s.flip(s.manifest(), 20)
	s.flip(s.find("progress 0 of 7."))
	a, err := engine.OpenArchive(siteDir, s.options())
	must(t, err)
	defer a.Close()
	records, err := a.Load()
	must(t, err)
	expect(t, "replicas", len(records), siteRanges)
}

// A store of an older version has no copies, and a crash may leave one out.
func TestCopiesAreMadeAgainAndDoNotPileUp(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
	for _, path := range s.files(".copy") {
		s.remove(path)
	}
	s.replace(siteDir+"/000001.copy", nil)
	s.replace(siteDir+"/MANIFEST-000000.copy", nil)
	db, err := s.open()
	must(t, err)
	must(t, db.Close())
	expect(t, "a copy without its table", len(s.files("/000001.copy"))+len(s.files("/MANIFEST-000000")), 0)
	s.flip(s.find("progress 0 of 7."))
	s.heals()
}

func TestACrashWhileAFindingInTheManifestIsHeldBackCostsNothing(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
	var crashed *site
	options := s.options()
	options.Postpone = func() bool { crashed = s.fork(); return false }
	db, err := engine.Open(siteDir, options)
	must(t, err)
	defer db.Close()
	db.AwaitIdle()
	s.flip(s.manifest(), 20)
	s.flip(s.manifest()+".copy", 20)
	expect(t, "damage", engine.IsDamaged(db.ScrubNow()), true)
	crashed.heals()
}

// The copy is behind the manifest for a moment, and the extent file for longer.
func TestTheCopyOfTheManifestHasAllThatIsDurableAfterAPowerCutAtAnyStep(t *testing.T) {
	s := newSite(t, inlineBytes, nil)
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
	options := s.options()
	options.FS = hooked(linksUnder{s.mem, &mu}, func(op errorfs.Op) error {
		if isSync(op) {
			mu.Lock()
			defer mu.Unlock()
			version := durable.Load()
			cuts = append(cuts, cut{s.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(2) * 50, RNG: luck}), version})
		}
		return nil
	})
	for version := 1; version <= 2; version++ {
		db, err := engine.Open(siteDir, options)
		must(t, err)
		s.overwrite(db, version, siteKeys)
		durable.Store(int64(version))
		compacted(s, db)
		must(t, db.Close())
	}
	spoilManifest := func() {
		marker := slices.Max(s.files("/marker.manifest."))
		s.flip(siteDir+"/"+marker[strings.LastIndex(marker, ".")+1:], 20)
	}
	for _, cut := range cuts {
		s.mem = cut.mem
		later := s.fork()
		spoilManifest()
		got, err := s.run()
		if engine.IsDamaged(err) {
			got, err = s.run()
		}
		must(t, err)
		for r := range siteRanges {
			older := func(version int) bool { return strings.Contains(got[ranges.RangeID(r)], siteValue(r, 0, version)) }
			if len(got) != siteRanges || slices.ContainsFunc([]int{0, 1}[:cut.version], older) {
				t.Fatalf("version %d was durable, but r%d of %d replicas has %.400q", cut.version, r, len(got), got[ranges.RangeID(r)])
			}
		}

		// Whatever a start has found is durable from then on.
		*s = *later
		s.runAndCrash()
		spoilManifest()
		s.heals()
	}
}

// runAndCrash opens the site, takes what it finds for durable, and leaves it before any edit of its own.
func (s *site) runAndCrash() {
	db, err := s.open()
	must(s.t, err)
	defer db.Close()
	s.want, err = dump(db)
	must(s.t, err)
	db.AwaitIdle()
	*s = *s.fork()
}
