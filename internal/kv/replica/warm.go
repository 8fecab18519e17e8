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

// warmth is how far a replica has got with caching its range. Any goroutine may use it.
type warmth struct {
	begun, done atomic.Bool
}

// warmUp has storage cache the range, once for each time that the replica leads. Any goroutine may call it.
func (r *Reader) warmUp(space engine.Space, span ranges.Span) {
	if !r.warmth.begun.Swap(true) {
		r.env.Engine.Warm(space, span, func() {
			wasDone := r.warmth.done.Swap(true)
			if !wasDone {
				r.env.Touched(r.owner)
			}
		})
	}
}

// coolDown lets the rows of a range that the replica has ceased to lead make room for those of others.
func (r *Reader) coolDown(space engine.Space, span ranges.Span) {
	r.env.Engine.Cool(space, span)
	r.warmth.begun.Store(false)
}

// CameWarm says that the range was cached as its snapshot arrived, as far as there was room. So it may
// lead at once. A read that misses still has it cached.
func (r *Reader) CameWarm() { r.warmth.done.Store(true) }

// prepareToLead starts to cache the range, because the leader has chosen this replica as its successor.
func (r *Replica) prepareToLead() {
	r.owesWarmth = !r.reader.warmth.done.Load()
	r.reader.warmUp(r.State.Home.Space, r.State.Desc.Span)
}

// reportWarmth tells a leader that waits for it that the range is cached.
func (r *Replica) reportWarmth() {
	if r.owesWarmth && r.reader.warmth.done.Load() {
		r.owesWarmth = false
		r.checkLeader()
	}
}
