package transport

import (
	"math"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file detects a node that has fallen silent, by pinging it while answers are owed.
// A node is judged by its connection, not by each request: a slow range says
// nothing about the node, and a paused node need not be found out once for each
// request. The watch counts ticks rather than time, so that a pause of the client
// itself is not blamed on the node. For the same reason it counts only while the client is
// waiting to read: a reader that is busy with earlier answers cannot hear later ones.
const (
	watchTick   = 50 * time.Millisecond
	pingTicks   = 2
	silentTicks = 6

	// staleAfter is how long a node may send nothing before writes to it fail with ErrStale. It is
	// less than a lease, after which a write to a range without a majority must end as a refusal.
	staleAfter = time.Second
)

// Ping calls then once the node has answered, or the connection has broken or fallen silent.
// It never blocks or calls then itself, and after an error nothing will.
func (c *Conn) Ping(then func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.send(itemPing, noBody, 0, 0, pingWaiter(sync.OnceFunc(then)))
}

type pingWaiter func()

func (w pingWaiter) Answered(wire.Response) { w() }
func (w pingWaiter) Unanswered()            { w() }

// startWatch sees that ticks come. mu must be held.
func (c *Conn) startWatch() {
	if !c.watching {
		c.watching, c.quiet = true, 0
		c.watch.Reset(watchTick)
	}
}

// tick runs only while an answer is owed or a call waits, so an idle connection costs nothing.
func (c *Conn) tick() {
	c.mu.Lock()
	c.quiet++
	if c.heard.Swap(false) || !c.listening.Load() {
		c.quiet = 0
	}
	var unanswered []Waiter
	var stranded []Applicant
	owed := len(c.pending)+c.gate.Waiting() > 0
	c.watching = owed && c.quiet < silentTicks
	if c.watching {
		c.watch.Reset(watchTick)
	} else if owed {
		c.silent.Store(true)
		unanswered, stranded = c.giveUp(), c.gate.Drain()
	}
	c.recount()
	// The second ping is what ends the silence if the first was only just answered.
	if c.quiet == pingTicks || c.quiet == silentTicks {
		c.out.put(itemPing, 0, math.MaxInt, noBody)
		c.out.kick()
	}
	c.gate.Advance(clock.Now())
	refused := c.takeExpired()
	c.admitWaiting()
	for _, w := range unanswered {
		w.Unanswered()
	}
	c.admit(stranded)
	c.refuse(refused)
}

// giveUp returns the waiters yet to be told. They stay pending: on a link slower
// than the watch, late answers are the only kind.
func (c *Conn) giveUp() (unanswered []Waiter) {
	for id, p := range c.pending {
		if !p.told {
			p.told = true
			c.pending[id] = p
			unanswered = append(unanswered, p.waiter)
		}
	}
	return unanswered
}

// A listeningReader counts any bytes as a sign of life, even in mid-frame.
type listeningReader struct{ *Conn }

func (r listeningReader) Read(b []byte) (int, error) {
	r.listening.Store(true)
	n, err := r.conn.Read(b)
	r.listening.Store(false)
	if n > 0 {
		r.heard.Store(true)
		r.silent.Store(false)
	}
	return n, err
}
