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

// A returnedVoter is what one voter of a range has after an outage.
type returnedVoter struct {
	up, rebooted, wild bool
	last               ranges.Index // Of its log.
}

// returnedVoters must be called as the outage ends.
func (c *cluster) returnedVoters(r *rangeLedger, rebooted map[*node]bool) map[ranges.ReplicaID]returnedVoter {
	voters := map[ranges.ReplicaID]returnedVoter{}
	for _, voter := range r.latest().Replicas {
		if voter.Role == ranges.Learner {
			continue
		}
		n := c.node(voter.Node)
		v := returnedVoter{up: n.process != nil, rebooted: rebooted[n], wild: n.wall.wild}
		if v.up && n.process.log.Lookup(r.id) != nil {
			v.last = n.process.log.Lookup(r.id).Last()
		}
		voters[voter.ID] = v
	}
	return voters
}

// cannotVouch reports whether docs/guarantees.md lets a range's keys be late by an outage: no voter that had its last write has kept
// its boot clock, those that had it and have a right date are no majority, and some voter is down, or has rebooted with a wild date.
// It must be called once the range has settled which write was the last.
func (r *rangeLedger) cannotVouch(desc *ranges.Descriptor, voters map[ranges.ReplicaID]returnedVoter) bool {
	var longest ranges.Index
	for _, v := range voters {
		longest = max(longest, v.last)
	}
	wrote := r.lastWriteThrough(longest)
	var measured, faulty bool
	for _, v := range voters {
		measured = measured || v.up && !v.rebooted && v.last >= wrote
		faulty = faulty || !v.up || v.wild && v.rebooted
	}
	return faulty && !measured && !desc.Quorum(func(voter ranges.Replica) bool {
		v := voters[voter.ID]
		return v.up && !v.wild && v.last >= wrote
	})
}

// lastWriteThrough returns the last committed entry with a write, up to an index.
func (r *rangeLedger) lastWriteThrough(index ranges.Index) ranges.Index {
	for index = min(index, r.last); r.entries[index] != nil; index-- {
		if writes, ok := statemachine.DecodeWrites(r.entries[index].Data); ok && r.entries[index].GetType() == raftpb.EntryNormal {
			for range writes.All() {
				return index
			}
		}
	}
	return 0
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
		desc, voters := r.latest(), c.returnedVoters(r, rebooted)
		c.after(answerWithin, func() {
			if r.cannotVouch(desc, voters) {
				c.count("outage-unvouched")
				c.outage.unvouched = append(c.outage.unvouched, r.id)
			}
		})
	}
	for _, key := range keys {
		c.newClient().do(wire.Request{Op: wire.Get, Key: key}, answerWithin, func(wire.Response) {})
	}
	c.runFor(answerWithin)
}
