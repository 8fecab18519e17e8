package rowcache

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePage is the size of the pages that a memory asks for.
const hugePage = 2 << 20

// A memory is address space outside Go's heap, which gets its pages a little before
// they are needed.
//
// Lookups land all over it, and with small pages each of them also misses the
// processor's table of pages. But the first touch of a huge page can take milliseconds,
// which must not pass while a stripe is locked. So a page may be huge only once a
// goroutine that holds no lock has been told to touch it.
type memory struct {
	bytes     []byte
	preparing sync.WaitGroup
}

func (m *memory) reserve(size int) (err error) {
	m.bytes, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return err
}

// prepare has the kernel back part with pages, in the background.
func (m *memory) prepare(part []byte) {
	m.preparing.Go(func() { populate(part) })
}

// prepareAhead is told that size bytes are about to be written at ring[at], for the first
// time. If they pass the middle of a huge page, it prepares the next. So a cache with
// little in it takes little memory.
func (m *memory) prepareAhead(ring []byte, at, size int) {
	intoPage := int((uintptr(unsafe.Pointer(&ring[0])) + uintptr(at)) % hugePage)
	next := at - intoPage + hugePage
	if intoPage < hugePage/2 && intoPage+size >= hugePage/2 && next < len(ring) {
		m.prepare(ring[next:min(next+hugePage, len(ring))])
	}
}

// release gives part's pages back. It is only advice, and they stay readable.
func release(part []byte) {
	if len(part) > 0 {
		_ = unix.Madvise(part, unix.MADV_DONTNEED)
	}
}

func (m *memory) free() error {
	if m.bytes == nil {
		return nil
	}
	m.preparing.Wait()
	return unix.Munmap(m.bytes)
}
