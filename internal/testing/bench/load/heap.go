package load

import (
	"os"
	"runtime"
	"sync"

	"github.com/drover-kv/drover/internal/base/bytesize"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// Garbage is what a process has allocated and collected while its open loop ran.
type Garbage struct {
	Allocations int64 `json:"allocations"`
	Bytes       int64 `json:"bytes"`
	Collections int64 `json:"collections"`
}

// Add adds other to g.
func (g *Garbage) Add(other Garbage) {
	g.Allocations, g.Bytes, g.Collections = g.Allocations+other.Allocations, g.Bytes+other.Bytes, g.Collections+other.Collections
}

// A heap keeps the collector out of a Loop's way, and counts how well that went.
type heap struct {
	ballast []byte
	began   runtime.MemStats
	stopped sync.Once
	garbage Garbage
}

// makeRoom puts collections far apart. The loop makes no garbage, but its client does, and the live heap is small. Each
// collection makes requests late for up to 50 ms, so even one every few seconds would be the tail that is measured.
func (h *heap) makeRoom(rates workload.Rates) {
	const garbagePerOp, seconds = 650, 80
	size := min(int(rates.Total()*garbagePerOp*seconds), int(bytesize.Memory()/8))
	h.ballast = make([]byte, size) // Never touched, so it takes no memory.
	// The room that it earns is touched now, as first touches are slow.
	room := make([]byte, size)
	for i := 0; i < size; i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()
	runtime.ReadMemStats(&h.began)
}

// stop ends the count, the first time that it is called.
func (h *heap) stop() {
	h.stopped.Do(func() {
		var now runtime.MemStats
		runtime.ReadMemStats(&now)
		h.garbage = Garbage{
			Allocations: int64(now.Mallocs - h.began.Mallocs),
			Bytes:       int64(now.TotalAlloc - h.began.TotalAlloc),
			Collections: int64(now.NumGC - h.began.NumGC),
		}
	})
}
