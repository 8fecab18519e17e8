package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	firstDay = clock.Date(1_800_000_000_000) // The true date at which every run begins.

	// crystalPPM is the most that a boot clock may gain if no key is to expire early.
	crystalPPM = 500
)

// A wallClock is a machine's idea of the date. Each is off by a constant, since nodes need not agree.
type wallClock struct {
	offset  time.Duration
	gainPPM int64
	wild    bool // It is set at random by each reboot, and now and then in between.
}

// Today reads the node's wall clock.
func (n *node) Today() clock.Date {
	return firstDay.Add(n.wall.offset + n.c.now + n.c.now/1000*time.Duration(n.wall.gainPPM)/1000)
}

// slewWall changes how much the wall clock gains, without making it jump.
func (n *node) slewWall(gainPPM int64) {
	before := n.Today()
	n.wall.gainPPM = gainPPM
	n.wall.offset += before.Sub(n.Today())
}

// upsetWall steps a wild clock, and slews it as a time daemon at its fastest would.
func (n *node) upsetWall() {
	if c := n.c; n.wall.wild {
		n.wall.offset = oneOf[time.Duration](c.dice, -1, 1) * oneOf(c.dice, c.between(ms, 10*time.Second), c.between(time.Minute, 30*longTTL), 20*365*longTTL)
		n.wall.gainPPM = oneOf[int64](c.dice, 0, -83_000, 83_000)
		c.count("wrong-date")
		c.tracef("%v has its date off by %v", n.id, n.wall.offset)
	}
}

// chooseWildClock gives one node a wall clock that nothing may trust, if that is a minority of every range's.
func (c *cluster) chooseWildClock() {
	if p := c.profile; p.expiringKeys > 0 && p.initialVoters >= 3 && p.driftPPM <= crystalPPM && c.chance(0.7) {
		n := pick(c.dice, c.nodes)
		n.wall.wild = true
		c.every(3*time.Second, n.upsetWall)
	}
}

// An outage is a time for which every node of a sound cluster is down.
type outage struct {
	from, to  time.Duration
	unvouched []ranges.RangeID // See cannotVouch.
}

// excuses reports whether a leader may have lost time in taking office. One that follows the outage may not.
func (o outage) excuses(taken office) bool {
	return o.to == 0 || taken.at < o.from || taken.at > o.to+answerWithin || slices.Contains(o.unvouched, taken.desc.ID)
}

// cannotVouch reports whether a range comes out of an outage with two faults for which docs/guarantees.md lets its keys be late:
// one voter's wall clock is wild, and another is down, or has yet to store the write that gave the range its first deadline.
// One that is down counts only if the sound voters are no majority, and all that are up have rebooted.
func (c *cluster) cannotVouch(r *rangeLedger, rebooted map[*node]bool) bool {
	var wild, down, behind, measured bool
	for _, voter := range r.latest().Replicas {
		n := c.node(voter.Node)
		switch {
		case voter.Role == ranges.Learner:
			continue
		case n.process == nil:
			down = true
			continue
		case n.wall.wild:
			wild = true
		default:
			g := n.process.log.Lookup(r.id)
			behind = behind || g != nil && g.Last() < r.last && r.hadNoDeadlineAt(g.Last())
		}
		measured = measured || !rebooted[n]
	}
	dated := r.latest().Quorum(func(voter ranges.Replica) bool {
		n := c.node(voter.Node)
		return n.process != nil && !n.wall.wild
	})
	return wild && (behind && !r.hadNoDeadlineAt(r.last) || down && !dated && !measured)
}

// hadNoDeadlineAt reports whether the last batch of writes up to an index has no reading of the range's clock.
func (r *rangeLedger) hadNoDeadlineAt(index ranges.Index) bool {
	for ; r.entries[index] != nil; index-- {
		if writes, ok := statemachine.DecodeWrites(r.entries[index].Data); ok && r.entries[index].GetType() == raftpb.EntryNormal {
			return writes.Reading == 0
		}
	}
	return false
}

// sufferOutage stops all nodes under load, for longer than the keys with a short time to live have, and then reads them.
// Some machines reboot. The check of the history finds any key that was then read after its time, or had gone before it.
func (c *cluster) sufferOutage(load *workload) {
	c.runFor(answerWithin) // For replicas that have just come back to catch up.
	var keys [][]byte
	for i := range c.profile.expiringKeys {
		keys = append(keys, expiringKey(i))
		put := wire.Request{Op: wire.Put, Key: keys[i], Value: load.value(), Options: wire.Options{TTL: oneOf(c.dice, 8*time.Second, 8*time.Second, longTTL)}}
		c.newClient().do(put, time.Second, func(wire.Response) {})
	}
	c.runFor(c.between(10*us, oneOf(c.dice, 10*c.profile.latency, 3*time.Second)))
	load.flurry(keys)
	c.runFor(c.between(10*us, 8*c.profile.latency))
	c.tracef("OUTAGE")
	c.count("outage")
	c.outage = outage{from: c.now, to: c.now + c.between(10*time.Second, 20*time.Second)}
	share, rebooted := oneOf(c.dice, 0, 0.5, 1), map[*node]bool{}
	for _, n := range c.nodes {
		rebooted[n] = c.chance(share)
		n.stop(rebooted[n])
	}
	c.runFor(c.outage.to - c.now)
	for _, n := range c.nodes {
		n.start()
	}
	for _, r := range c.ledger.all {
		if c.cannotVouch(r, rebooted) {
			c.count("outage-unvouched")
			c.outage.unvouched = append(c.outage.unvouched, r.id)
		}
	}
	for _, key := range keys {
		c.newClient().do(wire.Request{Op: wire.Get, Key: key}, answerWithin, func(wire.Response) {})
	}
	c.runFor(answerWithin)
}
