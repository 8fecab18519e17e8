package resp

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// While a node stands still, its kernel goes on taking connections and commands. Their clients give up, and write
// the same keys through other nodes. So a write that has waited out a pause is refused if its client has
// closed the connection, or if the pause has used up half of its time. Waiting behind other commands counts for nothing.

const (
	// leastPause is the shortest that is noticed. A busy machine holds any process up for less.
	leastPause = 250 * time.Millisecond

	behindPause = "the node stood still while the command waited"
)

// A wait is a pause, as one connection met it.
type wait struct {
	pause   time.Duration
	arrived uint64 // The bytes that had come when it ended.
}

// A pauseWatch notices when the process has stood still, and tells every connection.
type pauseWatch struct {
	began time.Time
	seen  atomic.Int64 // How long after that the process was last known to run.

	mu    sync.Mutex
	pipes map[*pipeline]struct{}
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

// waitedOut notes a pause that has just ended. It takes no lock of the pipeline's.
func (p *pipeline) waitedOut(pause time.Duration) {
	if earlier := p.wait.Load(); earlier != nil && p.offset.Load() < earlier.arrived {
		pause = max(pause, earlier.pause) // Some of the input has waited out both.
	}
	arrived, _ := p.tcp.Input()
	p.wait.Store(&wait{pause, arrived})
	if p.tcp.PeerClosed() {
		go p.stopSending(behindPause)
	}
}

// outwaited reports whether a write must not begin, because its client may have given up during a pause.
func (p *pipeline) outwaited(c *command) bool {
	p.server.pauses.catchUp()
	w := p.wait.Load()
	return w != nil && c.offset < w.arrived && (w.pause >= p.server.budget/2 || p.tcp.PeerClosed())
}
