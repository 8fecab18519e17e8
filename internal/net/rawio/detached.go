package rawio

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// pieceBytes and TCP's headers fit the smallest packet that a path for IPv6 must carry.
	pieceBytes = 1024

	// maxPieces bounds the system calls of one FlushInPieces to a millisecond or two.
	maxPieces = 256
)

// ErrWouldBlock is what a read of a Socket returns when it has no input. It is a temporary
// net.Error, so a tls.Conn on top of the Socket keeps its place and can be read again.
var ErrWouldBlock error = syscall.EAGAIN

// A Socket is a connection that Go's runtime no longer watches, and that never waits. One
// goroutine at a time may read it, and any may write. Close must run alone. See package poll.
type Socket struct {
	fd      int
	drained bool // The last read emptied it, so another would only cost a system call.

	unsent atomic.Int64
	mu     sync.Mutex
	output []byte
	sent   int // How many bytes of output have been sent.
}

// Detach takes the connection away from the runtime. From then on c's Read and Write are
// the Socket's, and only closing the Socket ends the connection. No call may be in progress.
func (c *Conn) Detach() (*Socket, error) {
	s := new(Socket)
	var dupErr error
	if err := c.raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if dupErr != nil {
		return nil, os.NewSyscallError("fcntl", dupErr)
	}
	_ = c.TCPConn.Close() // It fails only if it has been closed meanwhile.
	c.detached = s
	return s, nil
}

// FD returns the descriptor for a poller to watch.
func (s *Socket) FD() int { return s.fd }

// Readable says that the poller has found input.
func (s *Socket) Readable() { s.drained = false }

// Read returns input that arrived before the last call of Readable, and perhaps more.
func (s *Socket) Read(b []byte) (int, error) {
	if s.drained {
		return 0, ErrWouldBlock
	}
	n, err := read(uintptr(s.fd), b)
	s.drained = n < len(b)
	switch {
	case err == syscall.EAGAIN || err == syscall.EINTR:
		return 0, ErrWouldBlock
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write only adds b to what the next Flush sends. The caller must bound Unsent.
func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent.Add(int64(len(b)))
	if s.sent > len(s.output)/2 {
		s.output, s.sent = s.output[:copy(s.output, s.output[s.sent:])], 0
	}
	s.output = append(Grow(s.output, len(b)), b...)
	return len(b), nil
}

// Unsent returns how many bytes have been written and not yet sent.
func (s *Socket) Unsent() int { return int(s.unsent.Load()) }

// Flush sends as much as the kernel takes in one call.
func (s *Socket) Flush() error { return s.send(write, s.Unsent()) }

// FlushInPieces is Flush for a path that loses large packets. It costs a system call for each small one.
func (s *Socket) FlushInPieces() error {
	for range maxPieces {
		unsent := s.Unsent()
		if err := s.send(writePiece, min(unsent, pieceBytes)); err != nil || s.Unsent() == unsent {
			return err
		}
	}
	return nil
}

// send offers the kernel the next size bytes.
func (s *Socket) send(write func(fd uintptr, b []byte) (int, error), size int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	size = min(size, s.Unsent())
	if size == 0 {
		return nil
	}
	n, err := write(uintptr(s.fd), s.output[s.sent:s.sent+size])
	if err == syscall.EAGAIN || err == syscall.EINTR {
		return nil
	} else if err != nil {
		return os.NewSyscallError("write", err)
	}
	s.sent += n
	s.unsent.Add(-int64(n))
	if s.Unsent() == 0 && cap(s.output) > keptBytes {
		Release(s.output)
		s.output, s.sent = nil, 0
	}
	return nil
}

// Close ends the connection, and must be called exactly once.
func (s *Socket) Close() { _ = unix.Close(s.fd) } // A socket's close reports nothing of use.
