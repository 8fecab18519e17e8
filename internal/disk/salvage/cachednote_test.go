package salvage_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// coldReadsFail is a disk that fails every read, under a page cache that holds the files for
// which cached is true. Only a plain Read is answered from that cache: ReadAt is how the engine reads past it.
func coldReadsFail(cached func(path string) bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt || (op.Kind == errorfs.OpFileRead && !cached(op.Path)) {
			return syscall.EIO
		}
		return nil
	}
}

// A salvage tells an outage from bad sectors by reading its note. It has just written that
// note, so on a real system the page cache answers, whatever the disk does.
func TestAnOutageCostsNoReplicaAlthoughTheNoteIsCached(t *testing.T) {
	for name, cached := range map[string]func(string) bool{
		"only the note":           func(path string) bool { return strings.HasSuffix(path, "/DAMAGED") },
		"the manifest and others": func(string) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			s := NewSite(t, SeparateBytes, nil)
			s.Hook = coldReadsFail(cached)
			_, err := s.Run()
			Expect(t, "the outage looks like damage", engine.IsDamaged(err), true)
			if _, err = s.Run(); !errors.Is(err, salvage.ErrMustWait) {
				t.Errorf("while the disk reads nothing, the salvage should wait; the start ended with: %v", err)
			}
			s.Hook = nil
			s.Heals()
		})
	}
}

// The same outage, while the page cache still has the old tables but the salvage's check reads past it.
// The node exits at any error of a salvage but ErrSalvageMustWait.
func TestASalvageWaitsIfItCannotReadBackItsOwnFiles(t *testing.T) {
	s := noted(t)
	s.Hook = func(op errorfs.Op) error {
		if _, err := s.Mem.Stat(SiteDir + "/" + s.Mem.PathBase(op.Path)); err != nil && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") {
			return syscall.EIO // Only new files are missing from the original.
		}
		return nil
	}
	if _, err := salvage.Run(SiteDir, s.Options(), SpanOf); !errors.Is(err, salvage.ErrMustWait) {
		t.Errorf("got %v", err)
	}
}

// The probe of the disk succeeds if the outage has just ended, and that says nothing of the reads before it.
func TestAnOutageOfAnyLengthDuringASalvageCostsNoReplica(t *testing.T) {
	outage := NewSite(t, SeparateBytes, nil)
	outage.Hook = FailReads("", func() bool { return true })
	_, err := outage.Run()
	Expect(t, "the outage looks like damage", engine.IsDamaged(err), true)
	for length := int64(1); length < 80; length += 3 {
		var reads atomic.Int64
		s := outage.Fork()
		s.Hook = func(op errorfs.Op) error {
			cached := op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, "/DAMAGED")
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && !cached && reads.Add(1) <= length {
				return syscall.EIO
			}
			return nil
		}
		if _, err := salvage.Run(SiteDir, s.Options(), SpanOf); err != nil && !errors.Is(err, salvage.ErrMustWait) {
			t.Fatal(err)
		}
		s.Hook = nil
		s.Fork().Heals()
	}
}
