package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/rawio"
	"github.com/drover-kv/drover/internal/transport/metronome"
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

// A link is one lane to one peer. Its goroutine dials, and writes whatever
// the sender has no time for or would have to wait for.
//
// Invariant: every message lost on the Raft lane is followed by a call of Unreachable, provided
// that the peer can be reached again.
type link struct {
	linkID
	peers    *Peers
	maxBytes int
	wake     chan struct{} // Something was queued.
	redial   chan struct{} // The peer has dialed this node.
	spacer   spacer        // Told only of the Raft lane's writes, so it holds no others back.

	writing sync.Mutex       // Keeps writes in order. Taken before mu.
	raw     *rawio.Conn      // Nil unless there is a connection that takes offers.
	taken   [][]wire.Message // Empty, between writes.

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
	} else if id.lane == wire.LaneRaft {
		l.spacer.rounds = p.cfg.Metronome.Sender(metronome.Raft, l.offer)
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
}

func (l *link) kick() { signal(l.wake) }

// offer is flush for a caller that must not block. It leaves to the link's goroutine
// whatever takes more than one small write, or owes a call of Unreachable.
func (l *link) offer() {
	if !l.writing.TryLock() {
		l.kick()
		return
	}
	l.mu.Lock()
	simple := l.raw != nil && !l.down && !l.lost && l.bytes <= smallWriteBytes && l.spacer.wait() <= 0
	if simple {
		l.taken, l.queue, l.bytes = l.queue, l.taken, 0
	}
	l.mu.Unlock()
	if !simple {
		l.writing.Unlock()
		l.kick()
		return
	}
	f := l.beginWrite()
	for m := range l.drain {
		f.next()
		f.buf = m.Append(f.buf)
	}
	f.offerTo(l.raw, &l.writing)
}

// beginWrite spaces the writes of the Raft lane.
func (l *link) beginWrite() *frames {
	if l.lane == wire.LaneRaft {
		l.spacer.sending()
	}
	return newFrames()
}

// drain yields the taken messages, and forgets them. writing must be held.
func (l *link) drain(yield func(*wire.Message) bool) {
	defer func() {
		clear(l.taken)
		l.taken = l.taken[:0]
	}()
	for _, msgs := range l.taken {
		for i := range msgs {
			if !yield(&msgs[i]) {
				return
			}
		}
	}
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
		broken(fmt.Errorf("%w: %v", errClosed, err))
	}()
	l.attach(conn)
	for {
		if err := l.flush(conn); err != nil {
			return err
		}
		select {
		case <-l.wake:
			l.spacer.sleep()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (l *link) attach(conn net.Conn) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.raw, _ = conn.(*rawio.Conn)
	l.spacer.follow(conn)
}

// flush writes the queue to conn, which takes offers from then until the link fails.
func (l *link) flush(conn net.Conn) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	lost := l.lost
	l.taken, l.queue, l.bytes, l.down, l.lost = l.queue, l.taken, 0, false, false
	l.mu.Unlock()
	if lost && l.lane == wire.LaneRaft {
		l.peers.cfg.Unreachable(l.to)
	}
	if len(l.taken) == 0 {
		return nil
	}
	f := l.beginWrite()
	for m := range l.drain {
		if len(f.buf) >= maxWriteBytes {
			if err := f.writeTo(conn); err != nil {
				return err
			}
			f = newFrames()
		}
		f.next()
		f.buf = m.Append(f.buf)
	}
	return f.writeTo(conn)
}
