package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/wire"
)

const (
	// A queue takes another batch while it holds less than this. Old beats are
	// of no use, so there is room for few.
	maxQueuedRaftBytes = 32 << 20
	maxQueuedBeatBytes = 4 << 10

	// maxWriteBytes bounds the copy that encoding makes of a long queue.
	maxWriteBytes = 1 << 20

	minRedial = 10 * time.Millisecond
	maxRedial = 250 * time.Millisecond

	// After this many failed dials with nothing new to send, a link sleeps until
	// there is, or the peer dials. So a node that is gone for good costs nothing.
	maxIdleDials = 240
)

// A link is one lane to one peer. Its goroutine dials, encodes and writes, so
// that the sender does none of these.
//
// Invariant: every lost message is followed by a call of Unreachable, provided
// that the peer can be reached again.
type link struct {
	linkID
	peers    *Peers
	maxBytes int
	wake     chan struct{} // Something was queued.
	redial   chan struct{} // The peer has dialed this node.

	mu     sync.Mutex
	queue  [][]wire.Message
	bytes  int
	down   bool // Between a failed dial and the next that succeeds.
	lost   bool // A call of Unreachable is owed.
	wanted bool // Send has been called since the last dial.
}

func newLink(p *Peers, id linkID) *link {
	l := &link{linkID: id, peers: p, maxBytes: maxQueuedRaftBytes, wake: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
	if id.lane == wire.LaneBeat {
		l.maxBytes = maxQueuedBeatBytes
	}
	return l
}

func (l *link) enqueue(msgs []wire.Message) {
	size := 0
	for i := range msgs {
		size += msgs[i].Size()
	}
	l.mu.Lock()
	l.wanted = true
	switch {
	case l.down && l.lane == wire.LaneBeat:
		// The latest beat is kept, so that a peer that returns hears at once.
		l.queue, l.bytes = append(l.queue[:0], msgs), size
	case l.down || l.bytes >= l.maxBytes:
		l.lost = true
	default:
		l.queue, l.bytes = append(l.queue, msgs), l.bytes+size
	}
	l.mu.Unlock()
	signal(l.wake)
}

func (l *link) run() {
	ctx, log := l.peers.ctx, l.peers.cfg.Log.With("peer", l.to, "beats", l.lane == wire.LaneBeat)
	backoff, idleDials, complained, met := minRedial, 0, false, false
	for ctx.Err() == nil {
		conn, err := l.peers.dial(ctx, l.linkID)
		if err == nil {
			if complained {
				log.Info("reached a peer again")
			}
			connected := time.Now()
			met = true
			err = l.stream(ctx, conn)
			if idleDials, complained = 0, false; time.Since(connected) > maxRedial {
				backoff = minRedial
			}
		}
		// Word of a new node often comes just before its address, which is no news.
		if !complained && ctx.Err() == nil && (met || backoff == maxRedial) {
			log.Info("cannot reach a peer", "reason", err)
			complained = true
		}
		if idleDials++; l.fail() {
			idleDials = 0
		}
		l.rest(ctx, backoff/2+rand.N(backoff/2), idleDials > maxIdleDials)
		backoff = min(2*backoff, maxRedial)
	}
}

// fail drops the queue, and reports whether anything was sent since the last time.
func (l *link) fail() (wanted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted = l.wanted
	l.queue, l.bytes, l.down, l.lost, l.wanted = nil, 0, true, true, false
	return wanted
}

func (l *link) rest(ctx context.Context, d time.Duration, untilWanted bool) {
	timeout, wake := time.After(d), (<-chan struct{})(nil)
	if untilWanted {
		timeout, wake = nil, l.wake
	}
	select {
	case <-timeout:
	case <-wake:
	case <-l.redial:
	case <-ctx.Done():
	}
}

// stream writes the queue to conn until it breaks.
func (l *link) stream(ctx context.Context, conn net.Conn) error {
	ctx, broken := context.WithCancelCause(ctx)
	defer broken(nil)
	context.AfterFunc(ctx, func() { socket(conn).Close() })
	go func() {
		// The peer never writes. Reading is how an idle link learns of a close.
		_, err := conn.Read(make([]byte, 1))
		broken(fmt.Errorf("%w: %v", ErrClosed, err))
	}()
	var batches [][]wire.Message
	spacer := newSpacer(conn)
	for {
		l.mu.Lock()
		batches, l.queue = l.queue, batches[:0]
		lost := l.lost
		l.bytes, l.down, l.lost = 0, false, false
		l.mu.Unlock()
		if lost && l.lane == wire.LaneRaft {
			l.peers.cfg.Unreachable(l.to)
		}
		if len(batches) > 0 && l.lane == wire.LaneRaft {
			spacer.sending()
		}
		if err := writeMessages(conn, batches); err != nil {
			return err
		}
		clear(batches)
		select {
		case <-l.wake:
			time.Sleep(spacer.wait())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func writeMessages(conn net.Conn, batches [][]wire.Message) error {
	if len(batches) == 0 {
		return nil
	}
	f := newFrames()
	for _, msgs := range batches {
		for i := range msgs {
			if len(f.buf) >= maxWriteBytes {
				if err := f.writeTo(conn); err != nil {
					return err
				}
				f = newFrames()
			}
			f.next()
			f.buf = msgs[i].Append(f.buf)
		}
	}
	return f.writeTo(conn)
}
