package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	heapInterval = 250 * time.Millisecond

	// collectEvery is the gap between collections to aim for. Each one slows
	// requests while it marks, and that should be well under 1% of the time.
	collectEvery = 20 * time.Second

	// A node is idle when it has allocated next to nothing for idleAfter. A
	// burst, such as a scrape of its metrics, does not count as work.
	idleBytesPerS = 1 << 20
	idleBurst     = 4 << 20
	idleAfter     = 5 * time.Second
	idlePercent   = 25

	// coldHeadroom is all the garbage that may go into pages nobody has touched.
	coldHeadroom = 256 << 20

	// A reserve is in pieces that fit the gaps between live objects, since those
	// are what the runtime hands out first.
	pieceBytes = 64 << 10
	touchFor   = heapInterval / 4
)

// A heapPacer decides how much garbage to allow: plenty under load, because
// collections show in p99, and little when idle, when memory is all a node costs.
type heapPacer struct {
	bytesPerS float64       // Rises at once, and falls slowly.
	burst     float64       // Recent bytes beyond the idle rate.
	quiet     time.Duration // How long it has been idle.
}

// step takes what one interval allocated. It returns the room for garbage that
// the node should have, unless it is idle.
func (p *heapPacer) step(allocated int64) (headroom int64, idle bool) {
	rate := float64(allocated) / heapInterval.Seconds()
	p.bytesPerS = max(rate, p.bytesPerS*0.99)
	p.burst = max(0, p.burst+(rate-idleBytesPerS)*heapInterval.Seconds())
	if p.quiet += heapInterval; p.burst > idleBurst {
		p.quiet, p.burst = 0, idleBurst
	}
	if p.quiet >= idleAfter {
		p.bytesPerS = 0
		return 0, true
	}
	return int64(p.bytesPerS * collectEvery.Seconds()), false
}

// A heap gives garbage only pages that have been touched already. On a VM a first
// touch can take 15 µs, and at a busy node's rate that is most of a core, much of it
// the loop's. So room is first reserved, and then touched and let go by and by,
// on a goroutine that nothing waits for. See journal/first-touches.md.
type heap struct {
	percent int      // As GOGC.
	warm    int64    // Headroom that has been touched.
	reserve [][]byte // What has not, in the order of addresses.
	base    int64    // What else was live when the reserve was taken.
}

func readHeap() (allocated, live int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), max(int64(samples[1].Value.Uint64()), 4<<20)
}

// allow takes one interval's step towards a headroom of want, with a heap of at
// most limit. It returns the bytes that it allocated itself.
func (h *heap) allow(want, limit int64) (allocated int64) {
	_, live := readHeap()
	if h.reserve == nil {
		h.base = live
	}
	want = min(want, limit-h.base)
	h.warm = min(want, max(h.warm, coldHeadroom))
	// Taking a reserve costs three collections, so a small gain is let go.
	if h.reserve == nil && want > 2*max(h.warm, h.base) {
		allocated = h.takeReserve(want)
	}
	if h.reserve != nil {
		h.touch(want)
	}
	_, live = readHeap()
	headroom := max(h.warm, h.base)
	if h.reserve != nil {
		// Pieces count as live, and are of no use, until a collection has freed them.
		headroom = max(h.base+h.warm+int64(len(h.reserve))*pieceBytes-live, coldHeadroom, h.base)
	}
	// Changing it stops the world, so small differences are let be.
	if percent := int(max(100*headroom/live, 1)); percent > h.percent*5/4 || percent < h.percent*3/4 {
		h.setPercent(percent)
	}
	return allocated
}

// takeReserve relies on the runtime to hand out its lowest free pages first, and
// not to clear those that it has from the kernel. Were that to change, it would
// only cost time.
func (h *heap) takeReserve(headroom int64) (allocated int64) {
	h.setPercent(-1)
	runtime.GC()
	h.reserve = make([][]byte, headroom/pieceBytes)
	for i := range h.reserve {
		h.reserve[i] = make([]byte, pieceBytes)
	}
	allocated = int64(len(h.reserve)) * pieceBytes
	warm := h.warm / pieceBytes
	clear(h.reserve[:warm])
	h.reserve = h.reserve[warm:]
	runtime.GC()
	return allocated
}

func (h *heap) touch(want int64) {
	for began := time.Now(); len(h.reserve) > 0 && h.warm < want; h.warm += pieceBytes {
		if time.Since(began) > touchFor {
			return
		}
		for i := 0; i < pieceBytes; i += os.Getpagesize() {
			h.reserve[0][i] = 1
		}
		h.reserve[0], h.reserve = nil, h.reserve[1:]
	}
	h.reserve = nil
	runtime.GC()
}

// release gives the memory back, once.
func (h *heap) release() {
	if h.warm > 0 {
		h.warm, h.reserve = 0, nil
		h.setPercent(idlePercent)
		debug.FreeOSMemory()
	}
}

func (h *heap) setPercent(percent int) {
	h.percent = percent
	debug.SetGCPercent(percent)
}

// governHeap keeps the process within b until ctx ends. It leaves alone what an
// operator has set through Go's own variables.
func governHeap(ctx context.Context, b budget) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.goLimit())
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	// A reserve counts as live, and close to its limit the runtime collects without pause.
	limit := debug.SetMemoryLimit(-1) / 8 * 7
	var pacer heapPacer
	var seen int64
	h := heap{percent: 100}
	every(ctx, heapInterval, func() {
		allocated, _ := readHeap()
		want, idle := pacer.step(allocated - seen)
		if seen = allocated; idle {
			h.release()
		} else {
			seen += h.allow(min(want, b.total/2), limit)
		}
	})
}
