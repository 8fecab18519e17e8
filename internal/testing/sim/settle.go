package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/store"
)

const (
	settleWithin = 3 * time.Minute
	silence      = 2 * time.Second
)

// finish makes the checks that are due once all faults have stopped.
func (c *cluster) finish(keys [][]byte) {
	c.await(c.commandPending, c.untidy, c.uneven)
	c.await(c.unswept) // Before anything reads the keys.
	c.transactions.check()
	c.await(c.unresolved)
	c.posts.check()
	c.readAll(keys)
	c.checkChecksums()
	if c.profile.sessionBudget != 0 { // In every run, the wait would cost too much.
		c.await(c.remembering)
	}
	c.await(c.untidy, c.uneven, c.talking, c.misreported)
	c.checkData()
	c.checkHistory()
}

// await lets time pass until no check has a complaint.
func (c *cluster) await(checks ...func() (complaint string)) {
	for deadline := c.now + settleWithin; ; c.runFor(250 * ms) {
		complaint := ""
		for i := 0; i < len(checks) && complaint == ""; i++ {
			complaint = checks[i]()
		}
		if complaint == "" {
			return
		}
		if c.now > deadline {
			c.violated(Settles, "%v after the last fault, %s", settleWithin, complaint)
		}
	}
}

// checkRepairs requires that every range get back all its voters, with all that it
// has committed so far, and answer meanwhile. Clients go on writing.
func (c *cluster) checkRepairs() {
	c.count("repairs-checked")
	c.checkAvailable()
	voters := c.replicas
	if c.counts["replicas-set-to-5"] > 0 { // A nearly full node takes a repair, but no replica that the setting adds.
		voters = ranges.Copies
	}
	for _, r := range c.ledger.all {
		committed := r.last
		c.await(func() string {
			sound := 0
			for _, rep := range r.latest().Replicas {
				if p := c.node(rep.Node).process; p != nil && rep.Role.InNewSet() {
					if s, ok := p.store.Status(r.id); ok && s.ID == rep.ID && s.Applied >= committed {
						sound++
					}
				}
			}
			if !r.ended && sound < voters {
				return fmt.Sprintf("%v is not repaired", r.latest())
			}
			return ""
		})
	}
}

// untidy names something that a move, a split or a fault has left behind.
func (c *cluster) untidy() string {
	for _, r := range c.ledger.all {
		if complaint := c.untidyRange(r); complaint != "" {
			return complaint
		}
	}
	for _, n := range c.nodes {
		switch p := n.process; {
		case p == nil:
		case p.doubted:
			return fmt.Sprintf("%v is still in doubt", n.id)
		case p.holdsZombie():
			return fmt.Sprintf("%v keeps a removed replica", n.id)
		case p.store.Stats().Waiting > 0:
			return fmt.Sprintf("%v waits for snapshots of %v", n.id, p.store.Waiting())
		case p.store.Stats().Garbage > 0:
			return fmt.Sprintf("%v keeps garbage", n.id)
		case p.keepsCopiedEntries():
			return fmt.Sprintf("%v keeps a tail or a history", n.id)
		case len(p.waiting) > 0:
			return fmt.Sprintf("%v has not answered %s", n.id, describeRequest(p.waiting[0].req))
		case p.store.Stats().Fetching:
			return fmt.Sprintf("%v has not given back the memory that it claimed in order to apply", n.id)
		case p.store.Stats().RewriteBytes != 0:
			return fmt.Sprintf("%v counts %d bytes of unapplied rewrites", n.id, p.store.Stats().RewriteBytes)
		case p.store.Stats().PendingBytes != 0:
			return fmt.Sprintf("%v counts %d bytes of unanswered calls", n.id, p.store.Stats().PendingBytes)
		}
	}
	return ""
}

func (p *process) keepsCopiedEntries() bool {
	for g := range p.log.Groups() {
		if _, copied := store.RangeOfLog(g); copied && g.Last() > g.Truncated() {
			return true
		}
	}
	return false
}

func (c *cluster) untidyRange(r *rangeLedger) string {
	d, leaders := r.latest(), 0
	if d.Move.Active() || c.transferring(r.id) || r.frozen {
		return fmt.Sprintf("%v is still moving or merging", d)
	}
	for _, rep := range d.Replicas {
		p := c.node(rep.Node).process
		if p == nil {
			return fmt.Sprintf("%v has a replica on a dead node", d)
		}
		s, ok := p.store.Status(r.id)
		switch {
		case !ok || s.ID != rep.ID:
			return fmt.Sprintf("%v of %v does not exist", rep, d)
		case s.Applied < r.last:
			return fmt.Sprintf("%v of %v has applied %d of %d entries", rep, d, s.Applied, r.last)
		case s.Hold < r.last:
			return fmt.Sprintf("%v of %v pins its log", rep, d)
		}
		if _, leads := p.store.Leads(r.id); leads {
			leaders++
		}
	}
	if leaders != 1 {
		return fmt.Sprintf("%v has %d leaders", d, leaders)
	}
	return ""
}

// uneven counts user ranges' replicas for itself, and leaves bytes and leaders to the status.
func (c *cluster) uneven() string {
	staying, held, zones := c.stayingNodes(), map[ranges.NodeID]int{}, map[string]int{}
	for _, n := range staying {
		zones[n.zone()]++
	}
	// Of two zones, one that has less than a third of the nodes need not hold every range.
	lopsided := len(zones) == 2 && ranges.Copies*slices.Min(slices.Collect(maps.Values(zones))) < len(staying)
	// Five replicas can be spread over unequal zones in many ways, among which only the planner's own tests judge.
	unequal := c.replicas > len(zones) && len(zones)*slices.Min(slices.Collect(maps.Values(zones))) < len(staying)
	lopsided = lopsided || unequal && slices.Contains(slices.Collect(maps.Values(zones)), 1)
	for _, r := range c.ledger.all {
		d, used := r.latest(), map[string]bool{}
		for _, rep := range d.Replicas {
			n := c.node(rep.Node)
			if !slices.Contains(staying, n) {
				return fmt.Sprintf("%v has not left %v", d, n.id)
			}
			if r.id != ranges.SystemRange {
				held[n.id]++
			}
			used[n.zone()] = true
		}
		if len(d.Replicas) != c.replicas || (len(used) != len(zones) && !lopsided) {
			return fmt.Sprintf("%v is short of replicas or zones", d)
		}
	}
	for _, n := range staying {
		fair := float64(c.replicas*(len(c.ledger.all)-1)) / float64(len(zones)*zones[n.zone()])
		if len(zones) != 2 && !unequal && math.Abs(float64(held[n.id])-fair) > max(1, 0.03*fair) { // Balancing begins only beyond that.
			return fmt.Sprintf("%v holds %d replicas, where %.1f would be fair", n.id, held[n.id], fair)
		}
	}
	return ""
}

// remembering complains of a node that still keeps sessions.
func (c *cluster) remembering() string {
	for _, n := range c.nodes {
		if p := n.process; p != nil && p.store.Stats().SessionBytes != 0 {
			return fmt.Sprintf("%v keeps %d bytes of sessions", n.id, p.store.Stats().SessionBytes)
		}
	}
	return ""
}

// talking complains unless the nodes have lately exchanged nothing but heartbeats.
func (c *cluster) talking() string {
	if c.now-c.net.lastTalk < silence {
		return "the idle cluster still sends " + describeMessage(new(wire.ReadMessage(codec.NewReader(c.net.lastSaid))))
	}
	return ""
}

// readAll reads every key, so that a write lost after its last reader shows too.
func (c *cluster) readAll(keys [][]byte) {
	open := len(keys)
	for _, key := range keys {
		c.newClient().do(wire.Request{Op: wire.Get, Key: key}, answerWithin, func(resp wire.Response) {
			open--
			if !resp.Code.Final() {
				c.violated(Available, "a read of %q ends as %s with no fault in force", key, codeNames[resp.Code])
			}
		})
	}
	c.runUntil(2*answerWithin, func() bool { return open == 0 })
}

// checkChecksums compares what replicas hold besides data, such as their memory
// of past writes.
func (c *cluster) checkChecksums() {
	for _, r := range c.ledger.all {
		var nonce uint64
		var asked time.Duration
		c.await(func() string {
			if r.ended || c.compareChecksums(r.id, nonce) >= c.replicas {
				return ""
			}
			if p := c.node(r.leader.Node).process; p != nil && (nonce == 0 || c.now-asked > time.Second) {
				nonce, asked = c.Uint64(), c.now
				p.post(0, func() { c.tracef("checksum of %v: %v", r.id, p.store.StartChecksum(r.id, nonce)) })
			}
			return fmt.Sprintf("%v has no checksums", r.id)
		})
	}
}

// checkData goes to the engines: replicas must hold the same pairs, and there
// must be no pair or record that belongs to no replica.
func (c *cluster) checkData() {
	contents := map[ranges.RangeID]string{}
	for _, n := range c.nodes {
		if n.process == nil {
			continue
		}
		owned, homes := 0, map[ranges.RangeID]bool{}
		must(n.data.Load(func(home engine.Home, _ []engine.Record) error {
			s, ok := n.process.store.Status(home.Range)
			if !ok || homes[home.Range] {
				c.violated(Settles, "%v keeps records in %+v for no replica", n.id, home)
			}
			homes[home.Range] = true
			pairs := n.pairs(home.Space, s.Desc.Span)
			owned += len(pairs)
			mine := strings.Join(pairs, " ")
			if theirs, ok := contents[home.Range]; ok && mine != theirs {
				c.violated(Equal, "%v holds [%s] of %v, and another replica [%s]", n.id, mine, home.Range, theirs)
			}
			contents[home.Range] = mine
			return nil
		}))
		for _, space := range n.spaces {
			owned -= len(n.pairs(space, ranges.Span{}))
		}
		if owned != 0 {
			c.violated(Settles, "%v keeps %d pairs that belong to no replica", n.id, -owned)
		}
	}
}

func (n *node) pairs(space engine.Space, span ranges.Span) (pairs []string) {
	must(n.data.Scan(space, span, func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%s=%s", key, unpadded(value)))
		return true
	}))
	return pairs
}

// dump describes every node and replica, for the end of a trace.
func (c *cluster) dump() string {
	var b strings.Builder
	for _, r := range c.ledger.all {
		fmt.Fprintf(&b, "%v committed=%d term=%d\n", r.latest(), r.last, r.term)
	}
	for _, n := range c.nodes {
		p := n.process
		if p == nil || p.store == nil {
			fmt.Fprintf(&b, "%v is down\n", n.id)
			continue
		}
		fmt.Fprintf(&b, "%v paused=%v stalled=%v clogged=%v full=%v slow=%v hidden=%v draining=%v\n", n.id, p.paused, n.stalled, n.clogged, n.full, n.slow, n.hidden, n.draining)
		for _, r := range c.ledger.all {
			if s, ok := p.store.Status(r.id); ok {
				report, _ := p.store.Report(r.id)
				fmt.Fprintf(&b, "  %+v leader=%v bytes=%d %s\n", s, report.Leader, report.Bytes, report.Stuck)
			}
		}
	}
	if p := c.planner(); p != nil {
		status, _ := p.coordinator().Status(noWait)
		moves, _ := p.coordinator().Moves(noWait)
		status.SystemRange = nil // It is listed above, and would print as an address.
		fmt.Fprintf(&b, "status: %+v\nmoves: %+v\n", status, moves)
	}
	return b.String()
}
