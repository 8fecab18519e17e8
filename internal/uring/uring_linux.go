package uring

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and the three structures below are the kernel's, from linux/io_uring.h.
const (
	opWrite = 23

	flagLink        = 1 << 2 // The next request waits for this one, and is dropped if this one fails.
	flagAsync       = 1 << 4 // A thread of the kernel does all of the work, and the caller none.
	flagSkipSuccess = 1 << 6 // Only a failure is reported, and then nothing that is linked after it.

	featureSkipSuccess = 1 << 11 // Since Linux 5.17.
	enterGetEvents     = 1
	registerEventFD    = 4
	requestsOffset     = 0x10000000
)

type params struct {
	sqEntries, cqEntries uint32
	_                    [3]uint32
	features             uint32
	_                    [4]uint32
	sq                   struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	cq                   struct{ head, tail, _, _, _, cqes, _, _, _, _ uint32 }
}

type request struct {
	op, flags          uint8
	_                  uint16
	fd                 int32
	offset, address    uint64
	length, writeFlags uint32
	userData           uint64
	_                  [3]uint64
}

type completion struct {
	userData uint64
	result   int32
	_        uint32
}

// A Ring runs one chain of writes at a time, for one goroutine. Every chain yields exactly
// one completion: that of its first write to fail, or else that of its last.
type Ring struct {
	fd             int
	params         params
	rings, entries []byte // Shared with the kernel.
	running        bool
	buffers        runtime.Pinner
}

// New returns a Ring that adds to the given eventfd whenever a chain ends. It fails where
// io_uring is absent, too old or forbidden.
func New(eventFD int) (*Ring, error) {
	r := new(Ring)
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, maxChain, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r.fd = int(fd)
	if err := r.attach(int32(eventFD)); err != nil {
		r.Close()
		return nil, os.NewSyscallError("io_uring", err)
	}
	return r, nil
}

func (r *Ring) attach(eventFD int32) (err error) {
	if r.params.features&featureSkipSuccess == 0 {
		return errors.ErrUnsupported
	}
	const access = unix.PROT_READ | unix.PROT_WRITE
	if r.rings, err = unix.Mmap(r.fd, 0, int(r.params.sq.array)+4*maxChain, access, unix.MAP_SHARED); err != nil {
		return err
	}
	if r.entries, err = unix.Mmap(r.fd, requestsOffset, maxChain*int(unsafe.Sizeof(request{})), access, unix.MAP_SHARED); err != nil {
		return err
	}
	for i := range uint32(maxChain) {
		r.word(r.params.sq.array + 4*i).Store(i)
	}
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, uintptr(r.fd), registerEventFD, uintptr(unsafe.Pointer(&eventFD)), 1, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (r *Ring) word(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.rings[offset]))
}

// Start begins a chain, and never waits for the disk. If the kernel does not take the chain,
// Start reports false, and nothing has been written.
func (r *Ring) Start(chain ...Write) (started bool) {
	if r.running || len(chain) > maxChain {
		panic("uring: too many writes at once")
	}
	tail := r.word(r.params.sq.tail)
	first := tail.Load()
	for i, w := range chain {
		r.buffers.Pin(&w.Bytes[0])
		q := request{
			op: opWrite, flags: flagAsync, fd: int32(w.FD), offset: uint64(w.Offset),
			address: uint64(uintptr(unsafe.Pointer(&w.Bytes[0]))), length: uint32(len(w.Bytes)), userData: uint64(len(w.Bytes)),
		}
		if w.Inline {
			q.flags = 0
		}
		if w.Durable {
			q.writeFlags = unix.RWF_DSYNC
		}
		if i < len(chain)-1 {
			q.flags |= flagLink | flagSkipSuccess
		}
		(*[maxChain]request)(unsafe.Pointer(&r.entries[0]))[(first+uint32(i))%maxChain] = q
	}
	tail.Store(first + uint32(len(chain)))
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), uintptr(len(chain)), 0, 0, 0, 0)
	taken := r.word(r.params.sq.head).Load()
	tail.Store(taken)
	if r.running = taken != first; !r.running {
		r.buffers.Unpin()
	}
	return r.running
}

// Ended reports, once, that the chain has ended, and how. It makes no system call.
func (r *Ring) Ended() (ended bool, err error) {
	head := r.word(r.params.cq.head)
	if head.Load() == r.word(r.params.cq.tail).Load() {
		return false, nil
	}
	offset := r.params.cq.cqes + head.Load()%r.params.cqEntries*uint32(unsafe.Sizeof(completion{}))
	c := *(*completion)(unsafe.Pointer(&r.rings[offset]))
	head.Add(1)
	r.running = false
	r.buffers.Unpin()
	switch {
	case c.result < 0:
		return true, os.NewSyscallError("write", unix.Errno(-c.result))
	case uint64(c.result) != c.userData:
		return true, io.ErrShortWrite
	}
	return true, nil
}

// Close waits for a chain that is running, and releases the Ring.
func (r *Ring) Close() {
	for r.running {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 0, 1, enterGetEvents, 0, 0)
		_, _ = r.Ended()
	}
	_, _, _ = unix.Munmap(r.entries), unix.Munmap(r.rings), unix.Close(r.fd)
}

// OpenDirect is the flag that opens a file for direct I/O.
const OpenDirect = unix.O_DIRECT
