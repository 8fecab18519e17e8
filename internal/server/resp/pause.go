package resp

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// While a node stands still, its kernel goes on taking connections and commands. Their clients give up, and write
// the same keys through other nodes. So a write that has waited out a pause is refused if its client has closed the connection.
// A client that still waits is served, since it may hold a job that it has popped. See journal/bugs/pause-loses-a-job.md.
// The kernel takes only so much, and the rest of a pipeline waits on the client's machine, with any close behind it. So after
// a long pause that may have filled the socket, writes are refused until the reader has caught up and can tell.

const (
	// leastPause is the shortest that is noticed. A busy machine holds any process up for less.
	leastPause = 250 * time.Millisecond

	// A close travels behind its client's commands, and cannot arrive while those fill the socket. No socket is full with less than this.
	fullSocketBytes = 32 << 10

	// untilBreak stands for the end of input that is still coming.
	untilBreak = math.MaxUint64

	// kernelTick is the most by which the kernel overstates a connection's age.
	kernelTick = 10 * time.Millisecond

	behindPause = "the node stood still while the command waited"

	errBehindPause = refusal(tryAgain + " " + behindPause)
)

// A wait is a pause, as one connection met it.
type wait struct {
	pause   time.Duration
	arrived uint64 // The bytes that may have waited it out, or untilBreak.
}

// A pauseWatch notices when the process has stood still, and tells every connection.
type pauseWatch struct {
	began time.Time
	seen  atomic.Int64 // How long after that the process was last known to run.

	mu    sync.Mutex
	pipes map[*pipeline]struct{}
	pause time.Duration // The latest,
	woke  time.Time     // and when it ended.
}

func newPauseWatch() *pauseWatch {
	return &pauseWatch{began: time.Now(), pipes: map[*pipeline]struct{}{}}
}

func (w *pauseWatch) run(ctx context.Context) {
	ticker := time.NewTicker(leastPause / 5)
	defer ticker.Stop()
	for ctx.Err() == nil {
		w.look()
		<-ticker.C
	}
}

// catchUp returns once the connections have been told of any pause up to now. After one, a reader may run ahead of the watch.
func (w *pauseWatch) catchUp() {
	if time.Since(w.began)-time.Duration(w.seen.Load()) >= leastPause {
		w.look()
	}
}

func (w *pauseWatch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Since(w.began)
	if pause := now - time.Duration(w.seen.Load()); pause >= leastPause {
		w.pause, w.woke = pause, time.Now()
		for p := range w.pipes {
			p.waitedOut(pause)
		}
	}
	w.seen.Store(int64(now))
}

// add has p told of pauses, until remove is called.
func (w *pauseWatch) add(p *pipeline) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pipes[p] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.pipes, p)
	}
}

// metUnaccepted returns the pause that a new connection has met while it waited to be accepted. That wait is one by itself,
// whatever caused it: the client has had no reply, and cannot tell the node from one that stands still.
func (w *pauseWatch) metUnaccepted(tcp watched) time.Duration {
	w.catchUp()
	age := tcp.Unanswered()
	openedBy := time.Now().Add(kernelTick - age)
	w.mu.Lock()
	defer w.mu.Unlock()
	if openedBy.Before(w.woke) {
		return max(age, w.pause)
	}
	return age
}

// waitedOut notes a pause that has just ended. Nobody may hold the pipeline's lock and ask for the pause watch's.
func (p *pipeline) waitedOut(pause time.Duration) {
	if earlier := p.wait.Load(); earlier != nil && p.offset.Load() < earlier.arrived {
		pause = max(pause, earlier.pause) // Some of the input has waited out both.
	}
	arrived, _ := p.tcp.Input()
	if pause >= p.server.budget/2 && arrived >= p.parsed.Load()+fullSocketBytes {
		arrived = untilBreak
	}
	p.wait.Store(&wait{pause, arrived})
	p.mu.Lock()
	if p.current != nil || p.batch.wrote && !p.batch.ending {
		p.setLate(true)
	}
	p.mu.Unlock()
	if p.tcp.PeerClosed() {
		go p.stopSending(behindPause)
	}
}

// atBreak notes that all which has been read makes whole commands. If no more has come, that ends a wait:
// input that a full socket has held back comes without regard to the ends of commands.
func (p *pipeline) atBreak() {
	if p.tcp == nil {
		return
	}
	p.server.pauses.catchUp()
	p.parsed.Store(p.tcp.Taken())
	if w := p.wait.Load(); w != nil && w.arrived == untilBreak {
		if arrived, unread := p.tcp.Input(); unread == 0 {
			p.wait.CompareAndSwap(w, &wait{w.pause, arrived})
		}
	}
}

// outwaited reports whether a write that begins at a byte of the input must not be carried out, because its client has given up during a pause, or its close may be held up.
func (p *pipeline) outwaited(offset uint64) bool {
	p.server.pauses.catchUp()
	w := p.wait.Load()
	if w == nil || offset >= w.arrived {
		return false
	} else if in, secured := p.tcp.(*readAhead); secured {
		in.catchUp()
	}
	return w.arrived == untilBreak || p.tcp.PeerClosed()
}
