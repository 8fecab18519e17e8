package resp

import (
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A library that has waited too long for a reply closes its connection, and sends the command again on another. Were the node to
// carry the first on to the range's next leader, both would apply. But a close looks like a half-close, after which nc still waits.
// So the node sends on nothing more for a client that has closed, once it has kept that client without a reply for leastTimeout.
// See journal/bugs/closed-clients-write-is-carried-on.md.

const (
	// leastTimeout is half of the shortest default of the libraries that send again. A change of leader takes over twice as long.
	leastTimeout = 500 * time.Millisecond

	// lookInterval is how often the socket is asked from then on. The reader may be waiting for something else, and miss the close.
	lookInterval = leastTimeout / 20

	clientHasLeft = "the client has closed the connection"
)

// A lookout notices when a client has given up. The pipeline's lock guards it.
//
// Invariant: while the pipeline has a command, a look is due, or its client has given up. The tests' checkInvariants checks it.
type lookout struct {
	since clock.Time // When the latest command had its turn.
	timer *time.Timer
	due   bool

	sawClose atomic.Bool // Only Linux can be asked, so the reader tells.
}

// lookLater keeps the invariant. It sets a timer at most twice a second, however many commands succeed. The lock must be held.
func (p *pipeline) lookLater() {
	p.lookout.since = p.now
	switch l := &p.lookout; {
	case l.due:
	case l.timer == nil:
		l.timer, l.due = time.AfterFunc(leastTimeout, p.look), true
	default:
		l.due = true
		l.timer.Reset(leastTimeout)
	}
}

func (p *pipeline) look() {
	p.mu.Lock()
	l := &p.lookout
	gaveUp := p.current != nil && p.gaveUp(clock.Now().Sub(l.since))
	if p.current != nil && clock.Now().Sub(p.sent.began) >= leastTimeout {
		p.setLate(true)
	}
	l.due = p.current != nil && !gaveUp
	if l.due {
		l.timer.Reset(max(l.since.Add(leastTimeout).Sub(clock.Now()), lookInterval))
	}
	p.mu.Unlock()
	if gaveUp {
		p.stopSending(clientHasLeft)
	}
}

// sawClose is for the reader, at the end of the input.
func (p *pipeline) sawClose() {
	p.lookout.sawClose.Store(true)
	p.look()
}

// readerWaitedSince follows what the reader does for a command before the pipeline has it, such as fetching its script.
func (p *pipeline) readerWaitedSince(began clock.Time) {
	if p.gaveUp(p.now.Sub(began)) {
		p.stopSending(clientHasLeft)
	}
}

// gaveUp reports whether a client that has waited so long for a reply may have sent its commands again.
func (p *pipeline) gaveUp(waited time.Duration) bool {
	return waited >= leastTimeout && (p.lookout.sawClose.Load() || p.tcp != nil && p.tcp.PeerClosed())
}
