package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The usual round trip includes the far end's delays, its own gap among them,
	// so two ends could stretch each other's without limit. The least one cannot
	// be stretched, and on loopback it is next to nothing.
	gapPerLeastTrip = 3

	// Go's timers cannot keep a gap below minGap. Beyond maxGap, batches gain little.
	minGap = 200 * time.Microsecond
	maxGap = 3 * time.Millisecond

	sendsPerReading = 64
)

// A spacer keeps the sends on a busy connection a round trip apart. Between
// machines each packet costs both ends far more than the requests in it, and once
// packets queue, the round trip grows and so do the batches. A connection that
// sends no faster than it could be answered never waits.
type spacer struct {
	measure func() (usual, least time.Duration)
	next    atomic.Int64 // No send before this long after started. Zero while there is no gap.

	// For the one goroutine that is sending.
	gap   time.Duration
	sends uint
}

var started = time.Now()

func newSpacer(conn net.Conn) *spacer {
	return &spacer{measure: func() (usual, least time.Duration) {
		if sock, ok := socket(conn).(syscall.Conn); ok {
			if raw, err := sock.SyscallConn(); err == nil {
				_ = raw.Control(func(fd uintptr) { usual, least = roundTrips(int(fd)) }) // It fails only once closed.
			}
		}
		return usual, least
	}}
}

// wait returns how long the next send should be held back, if that is positive.
func (s *spacer) wait() time.Duration {
	next := time.Duration(s.next.Load())
	if next == 0 {
		return 0
	}
	return next - time.Since(started)
}

// sending is called before each send.
func (s *spacer) sending() {
	if s.sends%sendsPerReading == 0 {
		usual, least := s.measure()
		s.gap = min(usual, gapPerLeastTrip*least, maxGap)
		s.next.Store(0)
	}
	if s.sends++; s.gap >= minGap {
		s.next.Store(int64(time.Since(started) + s.gap))
	}
}
