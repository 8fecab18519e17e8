package hugepage

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func checkInvariant(t *testing.T, h *Heap) {
	t.Helper()
	if h.start > h.populated || h.populated > h.end || (h.start|h.populated|h.end)%Bytes != 0 {
		t.Fatalf("the addresses %#x are out of order, or not at the start of a huge page", *h)
	}
}

// residentBytes returns how much of the heap's addresses has pages.
func residentBytes(t *testing.T, h *Heap) int {
	t.Helper()
	pages := make([]byte, int(h.end-h.start)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, h.start, h.end-h.start, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func allocateBeyond(address uintptr) []byte {
	defer debug.FreeOSMemory()
	for {
		if b := make([]byte, 1<<20); addressOf(b) >= address {
			return b
		}
	}
}

// This test pins what a Heap expects of the runtime.
func TestTheHeapGrowsIntoPreparedPagesAndGivesThemBack(t *testing.T) {
	const size, step, slack = 256 << 20, 64 << 20, 16 << 20
	probe, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Madvise(probe, unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel cannot populate memory")
	}
	h := ReserveHeap(size)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if got := residentBytes(t, h); got > slack {
		t.Fatalf("reserving took %d bytes", got)
	}

	// Any goroutine may allocate during ReserveHeap, and so leave something in the midst of the free addresses.
	defer runtime.KeepAlive(allocateBeyond(h.start + step*7/4))

	h.Prepare(2 * step)
	checkInvariant(t, h)
	prepared := residentBytes(t, h)
	var kept [][]byte
	for range step >> 16 {
		kept = append(kept, bytes.Repeat([]byte{7}, 1<<16))
	}
	if got := residentBytes(t, h); prepared < 2*step-slack || got > prepared+slack {
		t.Fatalf("%d bytes were prepared, and %d are resident after half of that was allocated", prepared, got)
	}

	h.Release()
	checkInvariant(t, h)
	if got := residentBytes(t, h); got > step+slack {
		t.Fatalf("%d bytes are resident after the release, for %d that are live", got, step)
	}
	h.Prepare(0)
	checkInvariant(t, h)
	for _, b := range kept {
		if bytes.Count(b, []byte{7}) != len(b) {
			t.Fatal("the data has changed")
		}
	}
}
