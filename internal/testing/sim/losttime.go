package sim

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// This file has the faults in which a node's clock loses time.

// maxDriftPPM is what Drover assumes of a sound clock.
const maxDriftPPM = 10_000

// freeze is a pause in which the node's clock stands still.
func freeze(n *node) func() {
	if n.running() {
		n.pause()
		n.process.thaw = n.slowClockBy(1_000_000)
	}
	return n.resume
}

// slew slows a node's clock, by as much as a time daemon may or far more. The node is often cut off too, as only then does it matter.
func slew(n *node) func() {
	restore := n.slowClockBy(oneOf[int64](n.c.dice, 83_000, 500_000, 900_000))
	if n.c.chance(0.3) {
		return restore
	}
	mend := isolate(n)
	return func() { restore(); mend() }
}

// endFreeze lets the clock of a frozen process run again.
func (p *process) endFreeze() {
	if thaw := p.thaw; thaw != nil {
		p.thaw = nil
		thaw()
	}
}

// slewed reports whether the node's clock is too slow for it to keep any promise about time.
func (n *node) slewed() bool { return len(n.rates) > 0 }

// A slowSpell is a time in which some node's clock loses time. The keys of the ranges that it leads age no faster.
type slowSpell struct {
	node        *node
	ppm         int64
	from, until time.Duration
}

// mostLost returns how much time the clocks of some nodes may have lost between two moments.
func (c *cluster) mostLost(nodes []*node, from, until time.Duration) (lost time.Duration) {
	for _, s := range c.slowSpells {
		if slices.Contains(nodes, s.node) {
			lost += max(min(s.until, until)-max(s.from, from), 0) / 1000 * time.Duration(s.ppm) / 1000
		}
	}
	return lost
}

// loggedCalls are the latest calls in a key's log, up to a write: of a read ahead of it, and of a write, which may be itself.
type loggedCalls struct{ read, write time.Duration }

// holdToDeadline returns by when a punctual write has applied. A leader that has lost time may yet log it after its deadline, before any
// follower has spoken. Every read that began after the deadline must then have waited for it, so their calls are moved behind it.
func (op *operation) holdToDeadline(logged loggedCalls, reads []lincheck.Op) time.Duration {
	told, latest := op.settledBy()
	end := min(logged.write, latest)
	if end <= told {
		return told
	}
	op.c.count("write-logged-after-its-deadline")
	missed := logged.read > told
	for i := range reads {
		if read := &reads[i]; told < read.Call && read.Call <= end && read.Reads(string(op.req.Key)) {
			read.Call, missed = end+1, missed || read.Return <= end
		}
	}
	if missed {
		op.c.violated(Linearizable, "%s applies, although a read has missed it after its deadline", describeRequest(&op.req))
	}
	return end
}

// settledBy returns from when reads tell for good whether a punctual write has applied, and its deadline by the slowest clock. The first
// is its true deadline, whatever time any one node has lost. It is the second only if no other clock could show the loss.
func (op *operation) settledBy() (told, latest time.Duration) {
	c, deadline := op.c, op.start+op.lasts
	latest = deadline
	for _, n := range c.nodes {
		end := op.start + n.slowestTime(op.lasts)
		for _, s := range c.slowSpells { // In order of their beginnings.
			if s.node == n && s.from <= end && s.until > op.start {
				end += (min(s.until, c.now) - max(s.from, op.start)) / 1000 * time.Duration(s.ppm) / time.Duration(1_000_000+n.leastGainPPM()) * 1000
			}
		}
		latest = max(latest, end)
	}
	losers := 0
	for _, n := range c.nodes {
		// Until a peer has seen it, one loss can hide another. That fades as clock.AtMost says.
		hides := func(s *slowSpell) bool {
			until := min(s.until, c.now)
			return s.node == n && s.from <= latest && until+time.Second+32*(until-s.from)/1_000_000*time.Duration(s.ppm) > op.start
		}
		if n.leastGainPPM() < -maxDriftPPM || slices.ContainsFunc(c.slowSpells, hides) {
			losers++
		}
	}
	if op.lone || losers > 1 || slices.ContainsFunc(c.starts, func(at time.Duration) bool { return at <= latest && at+time.Second > op.start }) {
		return latest, latest
	}
	return deadline, latest
}

// leastGainPPM returns what n's clock gains outside its slow spells, if that is a loss.
func (n *node) leastGainPPM() int64 {
	if n.slewed() {
		return min(n.rates[0], 0)
	}
	return min(n.gainPPM, 0)
}

// slowestTime returns how long d takes on n's clock outside its slow spells, as far as clients do not allow for that.
func (n *node) slowestTime(d time.Duration) time.Duration {
	if ppm := n.leastGainPPM(); ppm < -maxDriftPPM {
		return time.Duration(float64(d) / (1 + float64(ppm)/1e6))
	}
	return d
}

func (n *node) slowClockBy(ppm int64) (restore func()) {
	set := func() { n.setClockRate(slices.Min(n.rates)) }
	if len(n.rates) == 0 {
		n.rates = []int64{n.gainPPM}
	}
	spell := &slowSpell{node: n, ppm: ppm, from: n.c.now, until: forever}
	n.rates, n.c.slowSpells = append(n.rates, -ppm), append(n.c.slowSpells, spell)
	set()
	return func() {
		i := 1 + slices.Index(n.rates[1:], -ppm)
		n.rates = slices.Delete(n.rates, i, i+1)
		set()
		spell.until = n.c.now
		if len(n.rates) == 1 {
			n.rates = nil
		}
		if n.process != nil {
			n.process.turnIn(0) // Its timer was set by the slow clock.
		}
	}
}
