//go:build !linux

package poll

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

type set struct {
	mu      sync.Mutex
	watched []unix.PollFd
}

func (*set) open() error { return nil }

// Add starts to watch fd.
func (s *set) Add(fd int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = append(s.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

// Remove stops watching fd, which must still be open.
func (s *set) Remove(fd int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = slices.DeleteFunc(s.watched, func(w unix.PollFd) bool { return int(w.Fd) == fd })
}

// Close releases the Poller, and leaves its descriptors open.
func (*set) Close() {}

// Peek appends the descriptors that Wait would return at once.
func (s *set) Peek(ready []int) []int { return s.appendReady(ready, 0) }

// appendReady does not notice an Add or a Remove while it waits, so whoever makes one must wake it.
func (s *set) appendReady(ready []int, timeoutMillis int) []int {
	s.mu.Lock()
	watched := slices.Clone(s.watched)
	s.mu.Unlock()
	if n, _ := unix.Poll(watched, timeoutMillis); n <= 0 { // Only a signal makes it fail.
		return ready
	}
	for _, w := range watched {
		if w.Revents != 0 {
			ready = append(ready, int(w.Fd))
		}
	}
	return ready
}

// appendReadyParked blocks its thread all the same, since the runtime cannot watch a list of descriptors.
func (s *set) appendReadyParked(ready []int, timeoutMillis int) []int {
	return s.appendReady(ready, timeoutMillis)
}

// appendReadySoon waits for a whole millisecond, which is the least that poll can.
func (s *set) appendReadySoon(ready []int, _ time.Duration) []int { return s.appendReady(ready, 1) }

func openSignal() (Signal, error) {
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		return Signal{}, os.NewSyscallError("pipe", err)
	}
	unix.CloseOnExec(pipe[0])
	unix.CloseOnExec(pipe[1])
	return Signal{pipe[0], pipe[1]}, errors.Join(unix.SetNonblock(pipe[0], true), unix.SetNonblock(pipe[1], true))
}

func raise(fd int) { _, _ = unix.Write(fd, []byte{1}) } // A full pipe is raised already.

func lower(fd int) {
	var raised [512]byte
	_, _ = unix.Read(fd, raised[:])
}

// awaitInput waits for a whole millisecond, which is the least that poll can.
func awaitInput(fd int, _ time.Duration) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 1)
}
