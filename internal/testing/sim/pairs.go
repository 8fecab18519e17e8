package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// FirstSeedOfPairs begins the disasters that strike amid transactions.
const FirstSeedOfPairs = FirstSeedOfFive / 2

// A pair is a transaction of a tally. It adds one to two keys of its own.
type pair struct {
	keys     [2][]byte
	op       *operation
	survived bool // Its home and the ranges of its keys have lost nothing that they committed.
}

func (t *tally) keepPairing(cl *client) {
	c, p := t.c, new(pair)
	if t.stopped || t.judgedAt != 0 {
		return
	}
	var tx wire.Transaction
	for i := range p.keys {
		p.keys[i] = fmt.Appendf(userKey(c.IntN(c.profile.keys)), "/%d:%d-%d", c.IntN(10), len(t.pairs), i)
		tx.Steps = append(tx.Steps, wire.Step{Op: wire.Increment, Key: p.keys[i], Delta: 1})
	}
	record := txncheck.Record{Transaction: tx}
	cl.do(record.Request(), time.Second, func(wire.Response) { c.after(c.around(100*ms), func() { t.keepPairing(cl) }) })
	p.op, t.pairs = c.operations[len(c.operations)-1], append(t.pairs, p)
}

// leaveUnresolved starts pairs, and for a while keeps their intents from being resolved. One replica of some home
// may meanwhile hear nothing of it. It returns the nodes of the others.
func (d *disaster) leaveUnresolved() (others []*node) {
	c := d.c
	for range 8 {
		d.tally.keepPairing(c.newClient())
	}
	c.runFor(time.Second)
	home, deaf := c.ledger.owner(userKey(c.IntN(c.profile.keys/2))).latest(), c.chance(0.6)
	behind := pick(c.dice, home.Replicas).Node
	c.net.intercept = func(_, to ranges.NodeID, m *wire.Message, _ func()) bool {
		kind := messageType(m)
		return kind == "resolve" || kind == "ask" || deaf && to == behind && m.Kind == wire.KindRaft && m.Range == home.ID
	}
	c.runFor(c.between(300*ms, time.Second))
	for _, r := range home.Replicas {
		if r.Node != behind {
			others = append(others, c.node(r.Node))
		}
	}
	return others
}

func (t *tally) markPairs(remnants []remnant, logs []*raftlog.Group) {
	c := t.c
	whole := func(key []byte) bool {
		r := c.ledger.owner(key)
		return slices.ContainsFunc(remnants, func(rem remnant) bool {
			return len(rem.unreadable) == 0 && holds(rem.state.Desc, key) &&
				c.reach(c.ledger.byID[rem.state.Desc.ID], rem.state.Applied, key, logs) == position{r, r.last}
		})
	}
	for _, p := range t.pairs {
		if home := c.ledger.committedAt[p.op.req.ID].of; home != nil && p.op.finished {
			p.survived = whole(startOf(home.latest())) && whole(p.keys[0]) && whole(p.keys[1])
		}
	}
}

// judge holds the value of one of p's keys against its outcome. listed says whether the key is in a span of the report.
func (p *pair) judge(c *cluster, key []byte, value string, report api.Recovery, listed bool) {
	named := slices.ContainsFunc(slices.Concat(report.Notes, report.EarlierNotes), func(note string) bool {
		return strings.Contains(note, strconv.Quote(string(key)))
	})
	switch op := p.op; {
	case value != "" && value != "1":
		c.violated(Recovers, "%q holds %q after one transaction", key, value)
	case !op.finished || op.outcome == wire.Unknown:
	case value == "1" && !op.outcome.Final():
		c.violated(Recovers, "a transaction writes %q, although its client knows that it did not", key)
	case value == "1" || op.outcome != wire.OK:
	case p.survived:
		c.violated(Recovers, "a transaction's write to %q is lost, although it survived", key)
	case !listed && !named:
		c.violated(Recovers, "a transaction's write to %q is lost, and the recovery neither lists nor names that key", key)
	case !listed:
		c.count("torn-write-named")
	}
}
