package liveness

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/strain"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A link that is not up may be the fault of either end, or of an overload. A node blames the peer only if its other links are well,
// and then says so in its heartbeats. If the peer also has a backlog, the node deposes it: it lets the epoch of its support run out,
// just as if heartbeats were lost, and so cannot make a lease unsafe. The peer is supported again if its link moves, but only in terms that
// it wins afterwards. So it loses the ranges that can do without it, and still votes and leads in the others.

// judgeLink follows each heartbeat from p, and reports whether that may renew p's support.
//
// A renewal that is left out costs nothing unless the next four are too. So they stop on suspicion, and the
// support runs out while this node makes sure. The peer is told only then, since it reacts at once.
func (t *Tracker) judgeLink(p *Peer) (renews bool) {
	state, told := p.link.State(true), p.finding
	blamed := (state != health.Up || p.link.LosingGround()) && t.blames(p, state)
	p.deposed = p.deposed && state != health.Up
	mayReturn := state.May(health.Renew) && !mutant.On("deposed-for-good")
	renews = !blamed || !p.link.LosingGround() || p.deposed && mayReturn
	switch {
	case !renews && state != health.Up && p.link.Backlogged():
		p.finding, p.deposed = health.Backlogged, p.deposed || p.given == 0
		renews = p.deposed && mayReturn
	case blamed && state != health.Up || p.deposed:
		p.finding = health.Slow
	default:
		p.finding = health.Prompt
	}
	if p.finding != told {
		t.owe(p)
	}
	return renews || p.finding != health.Backlogged && mutant.On("support-renewed-until-convicted")
}

// blames reports whether what ails the link to p is p's own fault, and others could do its work.
func (t *Tracker) blames(p *Peer, state health.State) bool {
	switch {
	case p.pace.lags():
		return true
	case t.Starvation() > 0:
		return false
	case state == health.Stuck || p.link.Narrow():
		return slices.ContainsFunc(t.links, func(other *Peer) bool { return other.link.Clear() })
	case (t.overloaded || t.slow) && p.finding != health.Backlogged: // Taking over p's ranges overloads this node for a moment.
		return false
	}
	// Links count by their ranges, so nodes that have just joined, and have nothing to do, do not set the standard.
	// A peer that is merely late is left alone unless the others are calm, and this node has room. Near the limit, heirs with cold caches would be next.
	all, dwarfed, stuck := 0, 0, p.link.Hopeless() || p.finding == health.Backlogged
	if !stuck && t.Strain != nil && t.Strain().Busy > strain.AmpleBusy {
		return false
	}
	for _, other := range t.links {
		if other == p {
			continue
		}
		all += other.shared
		if p.link.Dwarfs(&other.link) && (stuck || other.link.Calm()) {
			dwarfed += other.shared
		}
	}
	return dwarfed > 0 && 2*dwarfed >= all
}

// reviewLinks ends a window of the links' measures, and sums up what they say of this node itself.
func (t *Tracker) reviewLinks(now clock.Time) {
	if now.Sub(t.reviewedAt) < Interval/2 {
		return // This interval was cut short, and has too few probes.
	}
	t.reviewedAt, t.links = now, t.links[:0]
	for _, p := range t.order {
		if p.watched(now) {
			t.links = append(t.links, p)
			t.reprobe = t.reprobe || p.link.Unsettled()
		} else {
			p.link.Forget()
			p.finding, p.deposed, p.last.Finds = health.Prompt, false, health.Prompt
		}
	}
	t.overloaded = t.Commits.EndWindow(func(yield func(*health.Link) bool) {
		for _, p := range t.links {
			yield(&p.link)
		}
	})
	t.accused, t.slow = slices.ContainsFunc(t.links, (*Peer).Accuses), t.most((*Peer).Accuses)
	narrow, _ := t.count(func(p *Peer) bool { return p.link.Narrow() })
	t.narrow = 2*narrow > len(t.links)
}

// count returns how many peers pass a test, and whether those have at least half of the ranges that this node shares.
func (t *Tracker) count(test func(*Peer) bool) (peers int, weighty bool) {
	theirs, all := 0, 0
	for _, p := range t.links {
		all += p.shared
		if test(p) {
			peers, theirs = peers+1, theirs+p.shared
		}
	}
	return peers, 2*theirs >= all
}

// most reports whether most peers find a fault with this node. Those that have just joined compare the
// others with each other, and so find every busy one slow.
func (t *Tracker) most(finds func(*Peer) bool) bool {
	observers, weighty := t.count(finds)
	return health.Convicts(observers, len(t.links)) && weighty
}

// Slow reports whether most of its peers find this node slow.
func (t *Tracker) Slow() bool { return t.slow }

// Accused reports whether some peer does.
func (t *Tracker) Accused() bool { return t.accused }

// Deposed reports whether most of its peers have said that they depose this node.
func (t *Tracker) Deposed() bool { return t.most(func(p *Peer) bool { return p.deposes }) }

// Sharing returns how many peers share a range with this node.
func (t *Tracker) Sharing() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.order {
		n += min(p.shared, 1)
	}
	return n
}

// State returns that of the link to p.
func (p *Peer) State() health.State { return p.link.State(p.live || p.Late()) }

// Answers reports whether p can be part of a majority.
func (p *Peer) Answers() bool { return p.State().May(health.Vote) }

// HeardLately reports whether p's heartbeats arrive, whatever they say.
func (p *Peer) HeardLately(now clock.Time) bool {
	return p.lastAt != 0 && now.Sub(p.lastAt) < SupportDuration
}

func (p *Peer) watched(now clock.Time) bool { return p.shared > 0 && p.HeardLately(now) }

// Delay returns health.Link.Delay.
func (p *Peer) Delay(now clock.Time) time.Duration { return p.link.Delay(now) }

// PromptFor returns health.Link.PromptFor.
func (p *Peer) PromptFor(since clock.Time) time.Duration { return p.link.PromptFor(since) }

// Finding returns what this node's heartbeats tell p.
func (p *Peer) Finding() health.Finding { return p.finding }

// Suspect reports whether p's queue is growing toward a backlog.
func (p *Peer) Suspect() bool { return p.link.LosingGround() }

// Deposed reports whether a leader on p, which was supported in epoch, is to be supported no more.
func (p *Peer) Deposed(epoch wire.Epoch) bool {
	return (p.deposed || p.finding == health.Backlogged) && outlived(epoch, p.given)
}

// Accuses reports whether p has said that it finds this node slow.
func (p *Peer) Accuses() bool { return p.last.Finds >= health.Slow }

// Disowns reports whether a follower on p, which last named epoch, has ended its support on purpose.
func (p *Peer) Disowns(epoch wire.Epoch) bool { return p.deposes && outlived(epoch, p.last.Epoch) }

// Deposes reports whether it has, or is about to.
func (p *Peer) Deposes(epoch wire.Epoch) bool {
	return p.last.Finds == health.Backlogged || p.Disowns(epoch)
}

// outlived reports whether there is no support now, or a term has had some in an earlier epoch.
func outlived(epoch, present wire.Epoch) bool { return present == 0 || epoch != 0 && epoch < present }
