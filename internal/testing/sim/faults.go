package sim

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A fault is one way of hurting a node. Applying it returns a function that heals it.
type fault struct {
	name  string
	apply func(n *node) (heal func())
}

func (f fault) String() string { return f.name }

var allFaults = []fault{
	{"crash", crash},
	{"kill", kill},
	{"blackout", blackout},
	{"pause", pause},
	{"freeze", freeze},
	{"slew", slew},
	{"stall", stall},
	{"slow", slow},
	{"starve", starve},
	{"lossy-link", lossyLink},
	{"clog", clog},
	{"fill", fill},
	{"nearly-full", nearlyFill},
	{"slow-moves", slowMoves},
	{"crawling-moves", crawlingMoves},
	{"shutdown", shutDown},
	{"isolate", isolate},
	{"halve", halve},
	{"sever", func(n *node) func() { return n.c.cutBetween([]*node{n}, n.someOthers(), true) }},
	{"mute", func(n *node) func() { return n.c.cutBetween([]*node{n}, n.someOthers(), false) }},
	{"deafen", func(n *node) func() { return n.c.cutBetween(n.someOthers(), []*node{n}, false) }},
	{"hide", hide},
	{"muffle", muffle},
	{"lose-appends", loseAppends},
	{"rot", rot},
	{"fail-read", failRead},
	{"rot-log", rotLog},
}

func crash(n *node) func() { n.stop(true); return n.start }
func kill(n *node) func()  { n.stop(false); return n.start }
func pause(n *node) func() { n.pause(); return n.resume }
func stall(n *node) func() { n.stalled = true; return n.unstall }

func isolate(n *node) func() { return n.c.cutBetween([]*node{n}, n.others(), true) }

func slow(n *node) func() {
	n.slow = n.c.between(20*ms, 500*ms)
	return func() { n.slow = 0 }
}

func clog(n *node) func() {
	n.clogged = true
	return func() { n.clogged = false }
}

func fill(n *node) func() {
	set := func(full bool) {
		n.full = full
		if n.process != nil {
			n.process.post(0, n.process.configure)
		}
	}
	set(true)
	return func() { set(false) }
}

// shutDown stops a node as SIGTERM does: it first transfers what leaderships it can.
func shutDown(n *node) func() {
	p := n.process
	if p == nil {
		return func() {}
	}
	var resign func(tries int)
	resign = func(tries int) {
		p.post(20*ms, func() {
			if p.store.Resign(false) > 0 && tries > 0 {
				resign(tries - 1)
			} else {
				p.when(0, func() { n.stop(false) })
			}
		})
	}
	p.resigning = true
	resign(25)
	return func() {
		if !p.dead {
			n.stop(false)
		}
		n.start()
	}
}

// muffle loses one sort of message while heartbeats go on arriving, as they do on a
// connection of their own. The node then lags without anyone thinking it gone.
func muffle(n *node) func() {
	c := n.c
	one := pick(c.dice, c.ledger.all).id
	n.deafTo = oneOf(c.dice,
		func(m *wire.Message) bool { return m.Kind != wire.KindHeartbeat },
		func(m *wire.Message) bool { return m.Range == one },
		func(m *wire.Message) bool { return m.Range > one },
		func(m *wire.Message) bool { return m.Raft.GetCommit() > 0 && len(m.Raft.GetEntries()) == 0 },
	)
	return func() { n.deafTo = nil }
}

// loseAppends loses the appends that a node sends, as a network that drops large packets
// would. The node is a sound follower, and a useless leader.
func loseAppends(n *node) func() {
	n.losesAppends = true
	return func() { n.losesAppends = false }
}

func hide(n *node) func() {
	n.hidden = true
	return func() { n.hidden = false }
}

func blackout(n *node) func() {
	victims := append(n.someOthers(), n)
	for _, victim := range victims {
		victim.stop(true)
	}
	return func() {
		for _, victim := range victims {
			victim.start()
		}
	}
}

func halve(n *node) func() {
	far := subset(n.c.dice, n.others(), 0.6)
	near := slices.DeleteFunc(slices.Clone(n.c.nodes), func(o *node) bool { return slices.Contains(far, o) })
	return n.c.cutBetween(near, far, true)
}

func (n *node) others() []*node {
	return slices.DeleteFunc(slices.Clone(n.c.nodes), func(o *node) bool { return o == n })
}

func (n *node) someOthers() []*node { return subset(n.c.dice, n.others(), oneOf(n.c.dice, 0.3, 1)) }

func (c *cluster) cutBetween(senders, receivers []*node, bothWays bool) (mend func()) {
	var mends []func()
	for _, from := range senders {
		for _, to := range receivers {
			c.tracef("%v cannot reach %v; both ways: %v", from.id, to.id, bothWays)
			mends = append(mends, c.net.cut(from.id, to.id))
			if bothWays {
				mends = append(mends, c.net.cut(to.id, from.id))
			}
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// A nemesis applies the profile's faults, at random times and at the worst ones.
type nemesis struct {
	c      *cluster
	load   *workload
	active []*wound
}

type wound struct {
	fault
	victim *node
	heal   func()
	until  time.Duration
}

// maxWounds keeps enough of the cluster alive for something to happen in it.
const maxWounds = 3

func (c *cluster) startNemesis(load *workload) *nemesis {
	n := &nemesis{c: c, load: load}
	c.every(c.profile.faultGap, func() {
		if c.noisy {
			n.strike(pick(c.dice, c.nodes))
		}
	})
	c.watch = n.ambush
	return n
}

// ambush aims faults at states that last a millisecond, which faults at random
// times would hardly ever meet.
func (n *nemesis) ambush(m moment) {
	c := n.c
	if !c.noisy {
		return
	}
	if m.leader && c.chance(0.5) {
		n.load.flurry(slices.DeleteFunc(slices.Clone(n.load.keys), func(key []byte) bool { return !holds(m.desc, key) }))
	}
	if !c.chance(c.profile.ambush) {
		return
	}
	for range 1 + c.IntN(2) {
		victim := m.node
		if c.chance(0.5) {
			victim = pick(c.dice, m.desc.Replicas).Node
		}
		c.after(sometimes(c.dice, 0.6, c.between(10*us, 4*(c.profile.latency+c.profile.sync))), func() {
			if c.noisy {
				n.strike(c.node(victim))
			}
		})
	}
}

func (n *nemesis) strike(victim *node) {
	c := n.c
	if len(n.active) >= maxWounds {
		return
	}
	w := &wound{fault: pick(c.dice, c.profile.faults), victim: victim}
	// Most faults should outlast a lease. The rest test a quick return.
	length := c.between(time.Second, c.profile.longest)
	if c.chance(0.35) {
		length = c.between(ms, time.Second)
	}
	c.tracef("FAULT %s %v for %v", w.name, victim.id, length)
	c.count("fault-" + w.name)
	w.heal, w.until = w.apply(victim), c.now+length
	n.active = append(n.active, w)
	c.after(length, n.healDue)
}

// healDue ends the faults whose time is up. In quiet times all faults stay.
func (n *nemesis) healDue() {
	if n.c.noisy {
		n.healUntil(n.c.now)
	}
}

func (n *nemesis) healUntil(t time.Duration) { n.heal(func(w *wound) bool { return w.until <= t }) }

// healHarsh ends all faults but those under which every repair must still finish.
func (n *nemesis) healHarsh() {
	n.heal(func(w *wound) bool { return w.name != "nearly-full" && w.name != "slow-moves" })
}

func (n *nemesis) heal(due func(*wound) bool) {
	n.active = slices.DeleteFunc(n.active, func(w *wound) bool {
		if due(w) {
			n.c.tracef("HEAL %s %v", w.name, w.victim.id)
			w.heal()
		}
		return due(w)
	})
}

// holds reports whether key belongs to the range that desc describes.
func holds(desc *ranges.Descriptor, key []byte) bool {
	system := len(key) > 0 && key[0] == systemPrefix
	return system == (desc.ID == ranges.SystemRange) && desc.Span.Contains(key)
}
