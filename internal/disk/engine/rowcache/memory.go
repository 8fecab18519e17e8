package rowcache

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/hugepage"
)

// A memory is address space outside Go's heap, which gets its pages a little before
// they are needed, from a goroutine that holds no stripe's lock. See package hugepage.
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
	m.preparing.Go(func() { hugepage.Populate(part) })
}

// prepareAhead is told that size bytes are about to be written at ring[at], for the first
// time. If they pass the middle of a huge page, it prepares the next. So a cache with
// little in it takes little memory.
func (m *memory) prepareAhead(ring []byte, at, size int) {
	intoPage := int((uintptr(unsafe.Pointer(&ring[0])) + uintptr(at)) % hugepage.Bytes)
	next := at - intoPage + hugepage.Bytes
	if intoPage < hugepage.Bytes/2 && intoPage+size >= hugepage.Bytes/2 && next < len(ring) {
		m.prepare(ring[next:min(next+hugepage.Bytes, len(ring))])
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
