package transport

import (
	"net"
	"sync"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/quota"
	"github.com/drover-kv/drover/internal/rawio"
)

// An item of the native protocol is its kind, an ID that the client picks and the
// answer repeats, and a body. Each frame from the server starts with its clock.
type itemKind uint8

const (
	itemCall   itemKind = iota + 1 // A Request, answered by a Response.
	itemLocate                     // A Locate, answered by a Located.
	itemPing                       // No body either way.

	// itemCrowded says that the client is waiting for turns to send, so that packets
	// cost it more than delay does. It has no body and no answer.
	itemCrowded
)

// An outbox gathers the items that many goroutines have for one connection.
// Whatever gathers during one write leaves in the next, so batches grow with load.
type outbox struct {
	conn    net.Conn
	client  *quota.Account // At a node's end, whose frames start with a clock reading. Otherwise nil.
	wake    chan struct{}  // Holds at most one signal.
	writing sync.Mutex     // Keeps writes in order. Taken before mu.
	take    func() *frames // takeQueued, or something that calls it.
	spacer  spacer

	mu     sync.Mutex
	queued *frames // Nil when empty.
	closed bool    // Items are dropped.
}

func newOutbox(conn net.Conn, client *quota.Account) *outbox {
	o := &outbox{conn: conn, client: client, wake: make(chan struct{}, 1)}
	o.spacer.follow(conn)
	o.take = o.takeQueued
	return o
}

// put queues an item unless limit bytes are queued already, and returns how many
// are. It never waits for the network. The caller must see to a flush or a kick.
func (o *outbox) put(kind itemKind, id uint64, limit int, appendBody func([]byte) []byte) (queued int, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return 0, true
	}
	if o.queued == nil {
		o.queued = newFramesOf(o.client)
	}
	f := o.queued
	if len(f.buf) >= limit {
		return len(f.buf), false
	}
	if f.next() && o.client != nil {
		f.buf = codec.AppendInt(f.buf, clock.Now())
	}
	f.buf = appendBody(codec.AppendUint(codec.AppendUint(f.buf, kind), id))
	f.charge()
	return len(f.buf), true
}

func noBody(b []byte) []byte { return b }

func (o *outbox) queuedBytes() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued == nil {
		return 0
	}
	return len(o.queued.buf)
}

// close drops what is queued, and whatever is put later.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued != nil {
		o.queued.free()
	}
	o.queued, o.closed = nil, true
}

func (o *outbox) isClosed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.closed
}

// kick has run flush soon.
func (o *outbox) kick() { signal(o.wake) }

func (o *outbox) takeQueued() *frames {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.queued
	o.queued = nil
	drain(o.wake) // Every kick so far was for something in f.
	return f
}

// flush writes what is queued. A failure closes the connection, which its reader
// then reports.
func (o *outbox) flush() {
	o.writing.Lock()
	defer o.writing.Unlock()
	f := o.take()
	if f == nil {
		return
	}
	if o.spacer.sending(); f.writeTo(o.conn) != nil {
		socket(o.conn).Close()
		o.close()
	}
}

// offer is flush for a caller that must not block. Under TLS it can only kick.
func (o *outbox) offer() {
	raw, ok := o.conn.(*rawio.Conn)
	if !ok || o.spacer.wait() > 0 || o.queuedBytes() > smallWriteBytes || !o.writing.TryLock() {
		o.kick()
		return
	}
	f := o.take()
	if f == nil {
		o.writing.Unlock()
		return
	}
	o.spacer.sending()
	f.offerTo(raw, &o.writing)
}

// run flushes after each kick, as soon as the spacer allows, until done.
func (o *outbox) run(done <-chan struct{}) {
	for {
		select {
		case <-o.wake:
			o.spacer.sleep()
			o.flush()
		case <-done:
			return
		}
	}
}
