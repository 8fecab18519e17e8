package poll

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A Signal is a descriptor that any goroutine can make readable. It is never closed while
// anything refers to it, so a late Raise cannot write to a descriptor that has been reused.
type Signal struct{ readFD, writeFD int }

// NewSignal returns a Signal that is not raised.
func NewSignal() (*Signal, error) {
	s, err := openSignal()
	if err != nil {
		return nil, err
	}
	runtime.AddCleanup(&s, func(s Signal) {
		_ = unix.Close(s.readFD) // Nothing is written to a disk, so nothing can be lost.
		if s.writeFD != s.readFD {
			_ = unix.Close(s.writeFD)
		}
	}, s)
	return &s, nil
}

// FD returns the descriptor for a Poller to watch.
func (s *Signal) FD() int { return s.readFD }

// Raise makes the descriptor readable until the next Clear. It never blocks.
func (s *Signal) Raise() {
	raise(s.writeFD)
	runtime.KeepAlive(s)
}

// Clear undoes every Raise so far.
func (s *Signal) Clear() {
	lower(s.readFD)
	runtime.KeepAlive(s)
}

// Await returns when the signal is raised or after d, which should be well under a
// millisecond: the goroutine may keep its processor meanwhile. It may return early.
func (s *Signal) Await(d time.Duration) {
	awaitInput(s.readFD, d)
	runtime.KeepAlive(s)
}
