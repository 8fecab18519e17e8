package replica

import (
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Only a leader serves reads, so a follower may have little of its range in memory. A leader that
// is in no hurry therefore asks its successor to cache the range, and goes on serving until
// that is done. Storage caches one range after another, on a small share of the node's time.
// So a node gets leaders at the pace at which it gets ready for them, whatever the reason
// that it had too few. Any other successor begins as it takes over. See journal/decisions/restarts.md.

// warmth is how far a replica has got with caching its range, since it last ceased to lead. Any goroutine may use it.
type warmth struct {
	current atomic.Pointer[warming] // Nil until one has begun.
}

// A warming is one request to storage, which also reports the end of one that coolDown has cut short.
type warming struct{ done atomic.Bool }

func (w *warmth) begun() bool { return w.current.Load() != nil }

func (w *warmth) done() bool {
	current := w.current.Load()
	return current != nil && current.done.Load()
}

// warmUp has storage cache the range, once for each time that the replica leads. Any goroutine may call it.
func (r *Reader) warmUp(space engine.Space, span ranges.Span) {
	if w := new(warming); r.warmth.current.CompareAndSwap(nil, w) {
		r.env.Engine.Warm(space, span, func() {
			w.done.Store(true)
			r.env.Touched(r.owner)
		})
	}
}

// coolDown lets the rows of a range that the replica has ceased to lead make room for those of others.
func (r *Reader) coolDown(space engine.Space, span ranges.Span) {
	r.env.Engine.Cool(space, span)
	r.warmth.current.Store(nil)
}

// prepareToLead starts to cache the range, because the leader has chosen this replica as its successor.
func (r *Replica) prepareToLead() {
	r.owesWarmth = !r.reader.warmth.done()
	r.reader.warmUp(r.State.Home.Space, r.State.Desc.Span)
}

// reportWarmth tells a leader that waits for it that the range is cached.
func (r *Replica) reportWarmth() {
	if r.owesWarmth && r.reader.warmth.done() {
		r.owesWarmth = false
		r.checkLeader()
	}
}
