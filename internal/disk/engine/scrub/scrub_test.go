package scrub_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// Reads are answered from the caches, which are filled before the harm is done.
func TestScrubFindsWhatReadsDoNot(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.blob", "MANIFEST-??????", "MANIFEST-*.copy"} {
		for name, harm := range map[string]func(path string, content []byte) error{
			"flipped":   func(path string, b []byte) error { b[len(b)/2] ^= 1; return os.WriteFile(path, b, 0o600) },
			"truncated": func(path string, b []byte) error { return os.Truncate(path, int64(len(b)/2)) },
			"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		} {
			t.Run(pattern+" "+name, func(t *testing.T) {
				dir, fatal := t.TempDir(), make(chan error, 1)
				db, err := engine.Open(dir, engine.Options{OnFatal: func(err error) { fatal <- err }})
				Must(t, err)
				defer db.Close()
				for i := range 1000 {
					Write(db, engine.Home{Space: 1}, fmt.Sprintf("k%03d=%s", i, SeparatedValue))
				}
				Must(t, db.FlushNow())
				db.SetScrubRate(FullSpeed)
				Eventually(t, "a clean pass", func() bool { return db.Metrics().ScrubPasses > 0 })
				Scan(t, db, 1, Everything)

				paths, _ := filepath.Glob(filepath.Join(dir, pattern))
				path := slices.Max(paths)
				content, err := os.ReadFile(path)
				Must(t, err)
				Must(t, harm(path, content))
				Eventually(t, "the node is told", func() bool { return len(fatal) > 0 })
				if err := <-fatal; !engine.IsDamaged(err) || !strings.Contains(err.Error(), path) {
					t.Errorf("told %v", err)
				}
			})
		}
	}
}

func TestTheScrubHoldsBackAFindingWhileAnotherNodeStarts(t *testing.T) {
	s := NewSite(t, InlineBytes, nil)
	s.Rot(7)
	options, answers, fatal := s.Options(), make(chan bool), make(chan error, 1)
	options.Postpone = func() bool { return <-answers }
	options.OnFatal = func(err error) { fatal <- err }
	db, err := engine.Open(SiteDir, options)
	Must(t, err)
	defer db.Close()
	db.SetScrubRate(FullSpeed)
	for _, postpone := range []bool{true, true, false} {
		select {
		case answers <- postpone:
		case err := <-fatal:
			t.Fatalf("the DB stopped out of turn: %v", err)
		}
	}
	Expect(t, "damage", engine.IsDamaged(<-fatal), true)
}

// Files and manifests come and go under the scrub, and are shortened as they are deleted.
func TestScrubFindsNothingInABusySoundStore(t *testing.T) {
	db, err := engine.Open(t.TempDir(), engine.Options{MemoryBytes: 8 << 20})
	Must(t, err)
	db.SetScrubRate(FullSpeed)
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 40 {
		view := db.View(1, Everything) // Tables then hold several versions of a key.
		for range 2000 {
			Write(db, engine.Home{Space: 1}, fmt.Sprintf("k%04d=%s", rng.IntN(3000), strings.Repeat("v", rng.IntN(2000))))
		}
		home := CommitStage(t, db, 2, "a=1", "b="+SeparatedValue)
		if round%2 == 0 {
			Drop(db, home, Everything)
		}
		Must(t, db.FlushNow())
		Must(t, view.Close())
	}
	Must(t, db.CompactNow())
	Eventually(t, "rewrites end", func() bool { return db.DeadValueBytes() < 2<<20 })
	passes := db.Metrics().ScrubPasses
	Eventually(t, "another pass", func() bool { return db.Metrics().ScrubPasses > passes+1 || db.Err() != nil })
	Must(t, db.Close())
}

func TestScrubGoesOnAfterARestart(t *testing.T) {
	s := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		for range 5 {
			CommitStage(t, db, SiteRanges, "a=1")
		}
	})
	// Each run is stopped at the second file that it reaches, so without a cursor none gets further.
	reached := map[string]bool{}
	for range s.Files(".sst") {
		var (
			mu      sync.Mutex
			cursors int
		)
		stop := make(chan struct{})
		s.Hook = func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, "SCRUBBED") {
				cursors++
				if cursors > 1 {
					return os.ErrPermission
				}
				close(stop)
			}
			return nil
		}
		db, err := s.Open()
		Must(t, err)
		db.SetScrubRate(FullSpeed)
		<-stop
		Must(t, db.Close())
		reached[string(s.Read(SiteDir+"/SCRUBBED"))] = true
	}
	Expect(t, "files reached", len(reached), len(s.Files(".sst")))
}
