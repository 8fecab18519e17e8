package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/transport/metronome"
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

	// ridePercent of a gap is how long a send waits for one that is bound to come.
	ridePercent = 350
)

// A spacer keeps the sends on a busy connection a round trip apart. Between
// machines each packet costs both ends far more than the requests in it, and once
// packets queue, the round trip grows and so do the batches. A connection that
// sends no faster than it could be answered never waits.
//
// Within a machine there is no gap to keep, and it leaves the sends to the metronome.
type spacer struct {
	next    atomic.Int64      // No send before this long after started. Zero while there is no gap.
	turns   *turns            // Nil unless it shares a budget with other connections.
	rounds  *metronome.Sender // Nil unless a metronome may hold its sends.
	another atomic.Bool       // See expectAnother.

	// For the one goroutine that is sending.
	measure func() (usual, least time.Duration)
	gap     time.Duration
	sends   uint
	crowded bool // Its turn comes later than its gap ends.
}

var started = time.Now()

// follow takes the gap from conn's round trips, from the next send on.
func (s *spacer) follow(conn net.Conn) {
	s.sends = 0
	s.measure = func() (usual, least time.Duration) {
		if sock, ok := socket(conn).(syscall.Conn); ok {
			if raw, err := sock.SyscallConn(); err == nil {
				_ = raw.Control(func(fd uintptr) { usual, least = roundTrips(int(fd)) }) // It fails only once closed.
			}
		}
		return usual, least
	}
}

// wait returns how long the next send should be held back, if that is positive.
func (s *spacer) wait() time.Duration {
	next := time.Duration(s.next.Load())
	if next == 0 {
		return 0
	}
	return next - time.Since(started)
}

// leaveToRound follows the queueing of something. It reports whether the metronome's
// next round will send that; if not, the caller must see to it.
func (s *spacer) leaveToRound() bool { return s.next.Load() == 0 && s.rounds.Hold() }

// sleep returns when the next send is due. A send meanwhile may put that off.
func (s *spacer) sleep() {
	for d := s.wait(); d > 0; d = s.wait() {
		time.Sleep(d)
	}
}

// expectAnother says that the coming send will soon be followed by one that does not
// wait for the spacer. What is queued between the two had better ride with that: by
// itself it would cost a packet, and a bare acknowledgement in return.
func (s *spacer) expectAnother() { s.another.Store(true) }

// sending is called before each send.
func (s *spacer) sending() {
	if s.sends%sendsPerReading == 0 {
		usual, least := s.measure()
		s.gap = min(usual, gapPerLeastTrip*least, maxGap)
		if s.gap < minGap {
			s.next.Store(0)
			s.crowded = false
		}
	}
	if s.sends++; s.gap < minGap {
		return
	}
	now := time.Since(started)
	next := now + s.gap
	if s.another.Swap(false) {
		next = now + s.gap*ridePercent/100
	}
	if s.turns != nil {
		turn := s.turns.take(now, s.gap)
		next, s.crowded = max(next, turn), turn > next
	}
	s.next.Store(int64(next))
}
