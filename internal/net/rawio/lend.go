package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Watcher looks for a lent connection's input. Remove follows Add once, while the descriptor is still open.
type Watcher interface {
	Add(fd int) error
	Remove(fd int)
}

// Lend has w watch the connection in the runtime's place, so that input wakes no thread. Until Reclaim or Close, Read
// returns ErrWouldBlock where it would wait. Lend reports false, and changes nothing, while another call is in progress.
//
// Unlike Detach it leaves writing as it is, and can be undone. But deadlines and CloseWrite never work again.
func (c *Conn) Lend(w Watcher) bool {
	c.lent, c.drained = c.raw.lend(w), false
	return c.lent
}

// Reclaim undoes Lend. Only the reader may call either.
func (c *Conn) Reclaim() {
	c.lent = false
	c.raw.mu.Lock()
	defer c.raw.mu.Unlock()
	c.raw.endLoan()
}

// Readable says that the Watcher has found input.
func (c *Conn) Readable() { c.drained = false }

// readLent is Read for a lent connection. After a short read, another would only cost a system call.
func (c *Conn) readLent(b []byte) (int, error) {
	if c.drained {
		return 0, ErrWouldBlock
	}
	n, err := c.in.run(c.raw.Read, b, false)
	c.drained = n < len(b)
	return n, err
}

// Close implements net.Conn.
func (c *Conn) Close() error { return c.raw.close() }

// A descriptor is a syscall.RawConn that can leave the runtime's watch. The runtime gives up a descriptor only by closing it, so
// that takes a duplicate. The first call that has to wait hands it back.
type descriptor struct {
	mu      sync.RWMutex    // Held for reading during each call on bare.
	watched syscall.RawConn // Nil while only bare is open.
	owner   io.Closer       // Of watched.
	users   atomic.Int32    // Of watched.
	bare    int
	watcher Watcher // Of bare.
	closed  bool
}

func (d *descriptor) Read(step func(fd uintptr) bool) error { return d.use(syscall.RawConn.Read, step) }
func (d *descriptor) Write(step func(fd uintptr) bool) error {
	return d.use(syscall.RawConn.Write, step)
}

func (d *descriptor) Control(f func(fd uintptr)) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	switch {
	case d.watched != nil:
		return d.watched.Control(f)
	case d.closed:
		return net.ErrClosed
	}
	f(uintptr(d.bare))
	return nil
}

func (d *descriptor) use(await func(syscall.RawConn, func(uintptr) bool) error, step func(fd uintptr) bool) error {
	for {
		d.mu.RLock()
		if watched := d.watched; watched != nil {
			d.users.Add(1)
			d.mu.RUnlock()
			err := await(watched, step)
			d.users.Add(-1)
			return err
		}
		closed := d.closed
		finished := !closed && step(uintptr(d.bare))
		d.mu.RUnlock()
		if closed {
			return net.ErrClosed
		} else if finished {
			return nil
		}
		d.handBack()
	}
}

func (d *descriptor) handBack() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watched == nil && !d.closed {
		file := os.NewFile(uintptr(d.bare), "tcp")
		d.owner = file
		d.watched, _ = file.SyscallConn() // It fails only for a nil file.
	}
}

func (d *descriptor) lend(w Watcher) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed || d.users.Load() > 0 {
		return false
	}
	if d.watched != nil {
		fd, err := duplicate(d.watched)
		if err != nil {
			return false
		}
		_ = d.owner.Close() // The duplicate keeps the connection open.
		d.watched, d.owner, d.bare = nil, nil, fd
	}
	if w.Add(d.bare) == nil {
		d.watcher = w
	}
	return d.watcher != nil
}

// endLoan needs mu.
func (d *descriptor) endLoan() {
	if d.watcher != nil {
		d.watcher.Remove(d.bare)
		d.watcher = nil
	}
}

func (d *descriptor) close() error {
	d.mu.Lock()
	d.endLoan()
	owner, again := d.owner, d.closed
	d.closed = true
	d.mu.Unlock()
	switch {
	case again:
		return net.ErrClosed
	case owner != nil:
		return owner.Close()
	}
	return unix.Close(d.bare)
}

func duplicate(raw syscall.RawConn) (duplicate int, err error) {
	if closed := raw.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return 0, closed
	}
	return duplicate, os.NewSyscallError("fcntl", err)
}
