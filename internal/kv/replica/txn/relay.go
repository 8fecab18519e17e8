package txn

import (
	"cmp"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

const (
	// A range takes no further post while it has maxPostBytes of them, or leastPostBytes if its node is short of memory for transactions.
	maxPostBytes, leastPostBytes = 8 << 20, 16 << 10

	// maxBehind is how long a post waits for one of another range. That is far longer than an election takes.
	maxBehind = 15 * time.Second

	postsDetail = "too many published messages are waiting for the first range"
)

// A relay offers the range's posts to the log of messages until that has them, and only then drops them.
// The log takes each once, however often it is offered, so a relay needs nothing from earlier leaders.
type relay struct {
	*office
	resolver *resolver

	offering, dropping bool
	logged             uint64 // The log has the posts up to this number.
	loggedBytes        int    // Of those that have yet to be dropped.

	stalled clock.Time // Since when the log has taken none, or zero.
	behind  clock.Time // Since when it has said so itself, or zero.
	retryAt clock.Time
}

// hasRoom reports whether the range may commit another post.
func (o *office) hasRoom() bool {
	limit := int64(maxPostBytes)
	if o.node.MaxBytes != 0 {
		limit = min(limit, o.node.MaxBytes/2-o.node.Bytes.Load())
	}
	return o.State.Transactions().PostBytes() <= max(limit, leastPostBytes)
}

func (r *relay) drive() {
	if r.offering || r.State.Transactions().PostBytes() == 0 || !r.Due(r.retryAt) {
		return
	}
	offer, bytes := wire.PostOffer{Overdue: r.behind != 0 && r.Now().Sub(r.behind) >= maxBehind}, 0
	for p := range r.State.Transactions().Posts(r.logged) {
		bytes += p.Bytes()
		if bytes > wire.MaxValueBytes {
			break
		}
		offer.Posts = append(offer.Posts, p)
	}
	if len(offer.Posts) > 0 {
		r.offering = true
		r.host.Relay(offer, maxRun, func(resp wire.Response) { r.hear(offer.Posts, &resp) })
	}
}

func (r *relay) hear(offered []wire.Post, resp *wire.Response) {
	r.offering = false
	r.host.Wake()
	if now := r.Now(); resp.Code != wire.OK || resp.Number == 0 {
		r.stalled = cmp.Or(r.stalled, now)
		r.retryAt = now.Add(min(now.Sub(r.stalled)/2+time.Millisecond, reviewEvery))
		if resp.Code == wire.OK {
			r.behind = cmp.Or(r.behind, now)
		}
		return
	}
	r.stalled, r.behind = 0, 0
	for _, p := range offered[:resp.Number] {
		r.logged, r.loggedBytes = p.Number, r.loggedBytes+p.Bytes()
	}
	if r.loggedBytes >= leastPostBytes/4 {
		r.drop()
	}
}

// drop has the range forget what the log has. A review sees to whatever this leaves.
func (r *relay) drop() {
	for oldest := range r.State.Transactions().Posts(0) {
		if oldest.Number <= r.logged && !r.dropping {
			r.dropping, r.loggedBytes = true, 0
			r.resolver.log(intent.Resolve{Relayed: r.logged}.Encode(), func() {
				r.dropping = false
				if r.loggedBytes >= leastPostBytes/4 {
					r.drop()
				}
			})
		}
		return
	}
}
