package liveness

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A silent peer's date is carried on by this node's clock, and would lose what that loses. The two would then outvote a sound date.
// So it is moved on by what other peers prove to be lost. Deadlines go by the most that may be, and this is the least:
// a date that is ahead could expire keys early. See journal/bugs/absent-peer-shares-lost-time.md.

// A provenLoss is the least that a node's clock has lost, if no peer's gains more than clock.MostGained.
type provenLoss struct {
	total  time.Duration
	roseAt clock.Time
}

// A proof is one peer's part in that. It is zero until the peer has echoed this node's clock.
type proof struct {
	begun   bool
	least   time.Duration // By which this node's clock was ahead of the peer's, as its last heartbeat was sent.
	counted time.Duration // How much of the total needs no further word from this peer.

	// Its own date is moved on by any fall of lead.most. So that lacks nothing while the total is at most level less lead.most.
	level time.Duration
}

// proveLoss follows lead.hearHeartbeat, before b becomes p.last. It reports whether the total has risen.
func (t *Tracker) proveLoss(p *Peer, b *wire.Heartbeat, echoes bool, now clock.Time) (rose bool) {
	f, all, most := &p.proof, &t.proven, time.Duration(p.lead.most.Load())
	if !f.begun {
		if echoes {
			*f = proof{begun: true, least: b.Heard.Sub(b.Sent), counted: all.total, level: most + all.total}
		}
		return false
	}
	drift := clock.MostGained(b.Sent.Sub(p.last.Sent))
	f.least -= drift
	if lost := f.least - now.Sub(b.Sent); lost > clock.Precision {
		f.least, f.counted = f.least-lost, f.counted+lost-clock.Precision
	}
	rose = f.counted > all.total
	if rose {
		all.total, all.roseAt = f.counted, now
	}
	if echoes {
		f.least = max(f.least, b.Heard.Sub(b.Sent))
	}
	if echoes && b.Heard > all.roseAt { // What it shows from now on is news.
		f.counted, f.level = all.total, max(most+all.total, f.level-drift)
	}
	return rose
}

// lostBehind returns what this node's clock has surely lost, and p's own words have not shown.
func (t *Tracker) lostBehind(p *Peer) time.Duration {
	if !p.proof.begun {
		return 0
	}
	return max(t.proven.total-max(p.proof.counted, p.proof.level-time.Duration(p.lead.most.Load())), 0)
}
