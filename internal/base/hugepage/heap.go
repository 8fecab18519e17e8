package hugepage

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"unsafe"
)

// A Heap is the addresses into which Go's heap will grow. The runtime asks for no huge pages itself.
//
// A Heap relies on the runtime to allocate at the lowest address that is free. If that ever
// changes, pages are populated in vain, but no data is affected.
//
// Invariant: start ≤ populated ≤ end, and all are multiples of Bytes. The tests' checkInvariant checks it.
type Heap struct{ start, populated, end uintptr }

// ReserveHeap has the runtime map size bytes for its heap, without touching them. Call it once, before the
// process has allocated much or has set a limit to its memory.
func ReserveHeap(size int64) *Heap {
	if !supported {
		return new(Heap)
	}
	// The runtime clears the whole of an allocation if any of it has been used before. So
	// the pieces are small, and only the first can be affected.
	const pieceBytes = 2 * Bytes
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var start, end uintptr
	for range size / pieceBytes {
		at := addressOf(make([]byte, pieceBytes))
		if start == 0 || at < start {
			start = at
		}
		end = max(end, at+pieceBytes)
	}
	debug.FreeOSMemory()
	if end-start > 2*uintptr(size) {
		return new(Heap) // The pieces are not side by side.
	}
	start = (start + Bytes - 1) &^ (Bytes - 1)
	return &Heap{start: start, populated: start, end: end &^ (Bytes - 1)}
}

// Prepare populates the memory that the heap has now, and what it will take if it grows by ahead bytes.
func (h *Heap) Prepare(ahead uint64) {
	held, goal := heapBytes()
	target := min(h.start+uintptr(max(held, min(held+ahead, goal))), h.end)
	for ; h.populated+Bytes <= target; h.populated += Bytes {
		populate(h.populated, Bytes)
	}
}

// Release collects the garbage, and gives all unused memory back to the system.
func (h *Heap) Release() {
	// The runtime gives back only what it has used, and Prepare may have gone beyond that.
	if held, _ := heapBytes(); uint64(h.populated-h.start) > held {
		h.useAllPopulated()
	}
	debug.FreeOSMemory()
	h.populated = h.start
}

// useAllPopulated allocates in pieces. One large allocation would pass over every gap that is too small for it.
func (h *Heap) useAllPopulated() {
	var pieces [][]byte
	for range (h.populated - h.start) / Bytes {
		piece := make([]byte, Bytes)
		pieces = append(pieces, piece)
		if addressOf(piece)+Bytes >= h.populated {
			break
		}
	}
	runtime.KeepAlive(pieces)
}

// heapBytes returns how much memory the runtime holds for its heap and stacks, and the size at
// which the next collection is to end.
func heapBytes() (held, goal uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, s := range samples[1:] {
		held += s.Value.Uint64()
	}
	return held, samples[0].Value.Uint64()
}

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }
