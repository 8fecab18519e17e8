// Package hoststat records what the machine did in each second of a benchmark, so that
// a slow second can be put down to the disk, the cores or the program under test.
//
// Its main instrument is a bare sync: a write of one page and an fdatasync, on the nodes'
// disk, with nothing of Drover's in the way. The other figures come from /proc, and are
// zero where the system does not have them.
package hoststat

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeGap is the pause between bare syncs. A stall of the disk that is longer than
// this cannot be missed, and the probe adds about 2% to the syncs of `bench grow`.
const probeGap = 10 * time.Millisecond

// A Second is what the whole machine did in one second.
type Second struct {
	Sync Sync `json:"bare_sync"` // The longest that ran in this second.

	DirtyMB float64 `json:"dirty_mb"` // The most that was waiting in the page cache to be written.
	DiskMB  float64 `json:"disk_mb"`  // Written and discarded.

	// A bare sync that lasts into later seconds brings their share of these into its first.
	PageFaults  float64 `json:"page_faults"`
	MajorFaults float64 `json:"major_faults"`
	CoreWaitMs  float64 `json:"core_wait_ms"` // For how long some thread was waiting for a core.
	StolenMs    float64 `json:"stolen_ms"`    // For how long the hypervisor withheld the average core.
}

// A Sync is one bare sync, and what the disk did from its start until the next one's.
type Sync struct {
	Ms          float64 `json:"ms"`
	WrittenMB   float64 `json:"written_mb"`
	DiscardedMB float64 `json:"discarded_mb"`
	CleanedMB   float64 `json:"cleaned_mb"` // How far the dirty data fell.
}

// A Series is seconds by their Unix time.
type Series map[int64]*Second

// At returns a second, which is all zeros if it was not recorded.
func (s Series) At(unix int64) Second {
	if second := s[unix]; second != nil {
		return *second
	}
	return Second{}
}

// A Probe records a Series until it is stopped.
type Probe struct {
	stopped atomic.Bool
	done    sync.WaitGroup
	series  Series
	err     error
}

// Start starts probing the disk that holds dir.
func Start(dir string) (*Probe, error) {
	path := filepath.Join(dir, "bare-sync")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	p := &Probe{series: Series{}}
	p.done.Go(func() {
		p.err = errors.Join(p.run(file, newReader(dir)), file.Close(), os.Remove(path))
	})
	return p, nil
}

// Stop returns what was recorded. It may be called again.
func (p *Probe) Stop() (Series, error) {
	p.stopped.Store(true)
	p.done.Wait()
	if p.err != nil {
		return p.series, fmt.Errorf("the bare sync probe: %w", p.err)
	}
	return p.series, nil
}

func (p *Probe) run(file vfs.File, system reader) error {
	page := make([]byte, 4096)
	unix, disk, cores := time.Now().Unix(), system.disk(), system.cores()
	for {
		began := time.Now()
		if _, err := file.WriteAt(page, 0); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
		took := time.Since(began)
		time.Sleep(probeGap)

		diskNow := system.disk()
		p.series.addSync(began, took, disk, diskNow)
		disk = diskNow
		if now := time.Now().Unix(); now != unix {
			coresNow := system.cores()
			p.series.at(unix).setCores(cores, coresNow)
			unix, cores = now, coresNow
		}
		if p.stopped.Load() {
			return nil
		}
	}
}

func (s Series) at(unix int64) *Second {
	if s[unix] == nil {
		s[unix] = new(Second)
	}
	return s[unix]
}

func (s Series) addSync(began time.Time, took time.Duration, before, after diskCounters) {
	sync := Sync{
		Ms:          float64(took.Microseconds()) / 1000,
		WrittenMB:   (after.written - before.written) / 1e6,
		DiscardedMB: (after.discarded - before.discarded) / 1e6,
		CleanedMB:   max(0, before.dirty-after.dirty) / 1e6,
	}
	s.at(began.Unix()).DiskMB += sync.WrittenMB + sync.DiscardedMB
	for unix := began.Unix(); unix <= began.Add(took).Unix(); unix++ {
		second := s.at(unix)
		second.DirtyMB = max(second.DirtyMB, before.dirty/1e6)
		if sync.Ms > second.Sync.Ms {
			second.Sync = sync
		}
	}
}

func (s *Second) setCores(before, after coreCounters) {
	s.PageFaults, s.MajorFaults = after.faults-before.faults, after.majorFaults-before.majorFaults
	s.CoreWaitMs, s.StolenMs = after.waitMs-before.waitMs, after.stolenMs-before.stolenMs
}
