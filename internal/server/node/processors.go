package node

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/strain"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

const (
	// diskWaitInterval is the time between two looks at how many reads are in flight, while there are any.
	diskWaitInterval = 100 * time.Millisecond

	// keepSpareFor is how long spare processors outlast their need, and spareStep is how many
	// come at a time. Each change stops the world.
	keepSpareFor = 10 * time.Second
	spareStep    = 8

	// maxSpare bounds their cost: the more there are, the longer each collection stops the world.
	maxSpare = readWorkers / 2
)

// spareProcessors decides how many more processors (GOMAXPROCS) Go needs than there are cores.
//
// Go knows no precedence. A goroutine keeps its processor for 10 to 20 ms, whether it computes, waits in a system call, or has lost its core.
// So without processors to spare, no more reads are in flight than there are cores, and meanwhile nothing else runs. And a
// collection, a compaction and a snapshot together keep the loops and clients' connections waiting, even while cores are idle.
//
// With spare ones it is the kernel that chooses, by short slices. But the loops are then two threads among many, so they go first meanwhile.
// They cost CPU, so a node whose loops have time to spare, and whose data is in memory, is better without. See journal/decisions/spare-processors.md.
type spareProcessors struct {
	count   int
	keepFor time.Duration
}

// step takes how long all reads of the disk took together in an interval, and how many spare processors other work needs. It returns
// how many to have. Reads need twice as many as they held on average, once that is a whole one.
func (s *spareProcessors) step(reading, interval time.Duration, others int) int {
	held := int(reading / interval)
	wanted := min(max((2*held+spareStep-1)/spareStep*spareStep, others), maxSpare)
	s.keepFor -= interval
	if wanted >= s.count || s.keepFor <= 0 {
		s.count, s.keepFor = wanted, keepSpareFor
	}
	return s.count
}

// governProcessors keeps spare processors while they are needed. It also gives up
// the processors of cores that are taken from the process. The collector fills every idle processor,
// and its threads would otherwise leave the loop only a fraction of the cores that remain.
func (h *storeHost) governProcessors(ctx context.Context) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	var spare spareProcessors
	before := h.db.DiskWaitTime()
	for interval := diskWaitInterval; clock.Sleep(ctx, clock.Aligned(interval)); {
		now := h.db.DiskWaitTime()
		processors := min(usual, cores.Usable()+1)
		h.loop.spares.room.Store(int32(loopsFor(processors)))
		others, wentFirst := 0, h.loop.wentFirst.Swap(false)
		if wentFirst && h.loop.Strain().Busy > strain.AmpleBusy {
			others = min(processors-1, spareStep)
		}
		more := spare.step(now-before, interval, others)
		h.loop.outnumbered.Store(more > 0)
		runtime.GOMAXPROCS(processors + more) // This does nothing unless the number changes.
		interval = diskWaitInterval
		if now == before {
			interval = lookInterval
		}
		before = now
	}
}

// watchCrowd tells the store how long its work waits for a core, and the operator when that is long.
func (h *storeHost) watchCrowd(ctx context.Context) {
	var crowd cores.Crowd
	warnings := rate.Sometimes{Interval: time.Minute}
	every(ctx, cores.CrowdInterval, func() {
		wait := crowd.Step(cores.ReadTimes())
		h.anyLoop.SetCrowding(wait, crowd.Gone())
		if starvation := h.anyLoop.Starvation(); starvation > time.Second {
			warnings.Do(func() {
				h.cfg.Log.Warn("this node is short of CPU, and waits longer for other nodes", "by", starvation.Round(time.Millisecond))
			})
		}
	})
}

// machine returns what tells the pace of moves about this node. It must be called before there are spare processors.
func (h *storeHost) machine() func() pace.Window {
	usual := runtime.GOMAXPROCS(0) - 1 // Run has added one.
	return func() pace.Window {
		return pace.Window{Health: h.db.Health(), Cores: min(usual, cores.Usable()), Lag: h.loop.Strain().Lag}
	}
}
