package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

// A tally is a workload whose every write can be told apart afterwards, and the judge of which of them a
// recovery may lose. Each write adds one to a decimal digit of its own, in a counter that starts with a
// time to live in half of the cases.
type tally struct {
	c        *cluster
	counters []*counter
	pairs    []*pair
	stopped  bool

	judgedAt time.Duration         // When noteWhatSurvives looked.
	working  map[*rangeLedger]bool // The ranges that had a majority then, and did not wait in doubt for an entry that has rotted.
}

type counter struct {
	key    []byte
	ttl    time.Duration
	writes []*operation // The i-th adds unit(i). With a ttl, the first is a put.

	survived []bool // Whether each write had survived the disaster.

	// The writes that a working range had committed before the key split off from it, and that range.
	splitOff map[*operation]*rangeLedger
}

const counterDigits = 12

func (c *cluster) startTally() *tally {
	t := &tally{c: c}
	for range 4 {
		t.keepWriting(c.newClient(), nil)
	}
	return t
}

func (t *tally) keepWriting(cl *client, n *counter) {
	c := t.c
	if t.stopped {
		return
	}
	// A put must be the first to apply, so a counter whose put is undecided is given up.
	if n == nil || len(n.writes) == counterDigits || c.chance(0.2) || n.ttl > 0 && n.writes[0].outcome != wire.OK {
		n = &counter{key: fmt.Appendf(userKey(c.IntN(c.profile.keys)), "/%d-%d", c.IntN(10), len(t.counters))}
		n.ttl = sometimes(c.dice, 0.5, c.between(5*time.Second, time.Minute), longTTL)
		if c.profile.merging && c.chance(0.95) { // A range with deadlines does not merge.
			n.ttl = 0
		}
		t.counters = append(t.counters, n)
	}
	req := wire.Request{Op: wire.Increment, Key: n.key, Delta: unit(len(n.writes))}
	if n.ttl > 0 && len(n.writes) == 0 {
		req = wire.Request{Op: wire.Put, Key: n.key, Value: fmt.Append(nil, unit(0)), Options: wire.Options{TTL: n.ttl}}
	}
	n.writes, n.survived = append(n.writes, nil), append(n.survived, false)
	cl.do(req, time.Second, func(wire.Response) {
		think := c.around(200 * ms)
		if !c.noisy {
			think *= 4
		}
		c.after(think, func() { t.keepWriting(cl, n) })
	})
	n.writes[len(n.writes)-1] = c.operations[len(c.operations)-1]
}

// unit returns what the n-th write adds. The lowest digits are left to checkAvailable, which adds one
// to the first key of each range.
func unit(n int) int64 {
	power := int64(100)
	for range n {
		power *= 10
	}
	return power
}

// A remnant is the data of a replica on a survivor, running or not.
type remnant struct {
	state      *statemachine.State
	unreadable ranges.Spans
}

// noteWhatSurvives works out, from the ledger and the survivors' disks, the writes that a recovery has
// no excuse to lose: those that a readable copy of their key has applied, or can apply from logs that
// hold nothing but what committed.
func (t *tally) noteWhatSurvives() {
	c := t.c
	t.judgedAt, t.working = c.now, map[*rangeLedger]bool{}
	remnants, logs := c.remains()
	for _, r := range c.ledger.all {
		since := r.latest().Generation
		t.working[r] = c.hasMajority(r, since) && !(c.lacksSoundEntry(r) && c.waitsInDoubt(wire.Put, r, since))
	}
	t.markPairs(remnants, logs)
	for _, n := range t.counters {
		t.mark(n, remnants, logs)
		n.splitOff = map[*operation]*rangeLedger{}
		for _, op := range n.writes {
			if r := c.ledger.committedAt[op.req.ID].of; t.working[r] && !holds(r.latest(), n.key) {
				n.splitOff[op] = r
			}
		}
	}
}

// answersForThePast reports whether op is of before the recovery, however late its answer. A range remembers the
// writes to keys that have split off, and answers their retries, whatever has become of those keys.
func (n *counter) answersForThePast(op *operation) bool {
	r := n.splitOff[op]
	return r != nil && r.id == op.req.Range
}

// mark notes each of n's committed writes that some remnant can reach with logs.
func (t *tally) mark(n *counter, remnants []remnant, logs []*raftlog.Group) {
	c := t.c
	for _, rem := range remnants {
		if !holds(rem.state.Desc, n.key) || rem.unreadable.Contains(string(n.key)) {
			continue
		}
		reached := c.reach(c.ledger.byID[rem.state.Desc.ID], rem.state.Applied, n.key, logs)
		for i, op := range n.writes {
			at, committed := c.ledger.committedAt[op.req.ID]
			n.survived[i] = n.survived[i] || committed && at.before(reached)
		}
	}
}

// A position is a committed entry.
type position struct {
	of    *rangeLedger
	index ranges.Index
}

// before reports whether p is no later than other in the history of some key. A part is born after the range that it split from.
func (p position) before(other position) bool {
	if p.of == other.of {
		return p.index <= other.index
	}
	return p.of.descs[0].Generation < other.of.descs[0].Generation
}

func (c *cluster) remains() (remnants []remnant, logs []*raftlog.Group) {
	for _, n := range c.stayingNodes() {
		if p := n.process; p != nil {
			logs = slices.AppendSeq(logs, p.log.Groups())
			for _, id := range p.store.Held() {
				if state, _ := p.store.Holding(id); state != nil {
					remnants = append(remnants, remnant{state: state})
				}
			}
			for _, state := range p.store.Leftovers() {
				remnants = append(remnants, remnant{state: state})
			}
		}
		for _, data := range n.keptData {
			all, _ := data.Load()
			for home, records := range all {
				state, err := statemachine.Load(home, records)
				must(err)
				remnants = append(remnants, remnant{state, data.unreadable})
			}
		}
		for dir := range n.keptLogs {
			log, err := survivor{&process{node: n}}.OpenLog(dir)
			must(err)
			must(log.Damage)
			logs = slices.AppendSeq(logs, log.Parts[0].Groups())
		}
	}
	return remnants, logs
}

// reach returns the last committed entry in key's history that a copy of r at applied can get to.
func (c *cluster) reach(r *rangeLedger, applied ranges.Index, key []byte, logs []*raftlog.Group) position {
	var sound []*raftlog.Group
	for _, g := range logs {
		if id, _ := store.RangeOfLog(g); id != r.id || g.State().Removed {
			continue
		}
		for i := max(g.Truncated(), applied) + 1; i <= min(g.Last(), r.last); i++ {
			if term, _ := g.Term(i); uint64(term) != r.entries[i].GetTerm() {
				return position{r, applied} // Nothing tells a recovery which of two entries committed.
			}
		}
		if g.Lost() == 0 {
			sound = append(sound, g)
		}
	}
	for applied < r.last && slices.ContainsFunc(sound, func(g *raftlog.Group) bool { return g.Truncated() <= applied && applied < g.Last() }) {
		applied++
		if e := r.entries[applied]; e.GetType() == raftpb.EntryNormal {
			command, _ := statemachine.Decode(e.Data)
			split, _ := command.(statemachine.Split)
			for i := range split.Keys {
				if part := c.ledger.byID[split.FirstID+ranges.RangeID(i)]; part != nil && holds(part.descs[0], key) {
					return c.reach(part, statemachine.BirthIndex, key, logs)
				}
			}
		}
	}
	return position{r, applied}
}

// check reads every counter, and judges each of its writes.
func (t *tally) check(report api.Recovery) {
	c := t.c
	c.runFor(2 * time.Second) // The last writes end.
	listed := slices.Clone(report.EarlierSpans)
	for _, span := range slices.Concat(report.Interrupted, report.Spans) {
		listed = append(listed, span.KeySpan)
	}
	open, began := 0, c.now
	read := func(key []byte, judge func(value string, warned bool)) {
		open++
		c.newClient().do(wire.Request{Op: wire.Get, Key: key}, 4*answerWithin, func(resp wire.Response) {
			open--
			if !resp.Code.Final() {
				c.violated(Recovers, "a read of %q ends as %s after the recovery", key, codeNames[resp.Code])
			}
			judge(string(resp.Value), slices.ContainsFunc(listed, func(s api.KeySpan) bool { return s.Span().Contains(key) }))
		})
	}
	for _, n := range t.counters {
		read(n.key, func(value string, warned bool) { t.judge(n, value, began, warned) })
	}
	for _, p := range t.pairs {
		for _, key := range p.keys {
			read(key, func(value string, warned bool) { p.judge(c, key, value, report, warned) })
		}
	}
	c.runUntil(forever/2, func() bool { return open == 0 })
}

// judge holds value, which a read that began at readAt has just found, against n's writes.
func (t *tally) judge(n *counter, value string, readAt time.Duration, warned bool) {
	c := t.c
	sum, err := strconv.ParseInt("0"+value, 10, 64)
	if err != nil || sum >= unit(len(n.writes)) {
		c.violated(Recovers, "%q holds %q after %d writes", n.key, value, len(n.writes))
	}
	mayHaveExpired := n.ttl > 0 && c.now >= n.writes[0].start+c.leastLife(n.ttl)
	for i, op := range n.writes {
		answer := op.firstAnswer()
		switch times := sum / unit(i) % 10; {
		case times > 1:
			c.violated(Recovers, "%s applies %d times", describeRequest(&op.req), times)
		case times == 1 && op.finished && !op.outcome.Final() && op.outcome != wire.Unknown:
			if !warned || !op.disowned { // See journal/bugs/recover-brings-back-a-refused-write.md.
				c.violated(Recovers, "%s applies, although its client knows that it did not", describeRequest(&op.req))
			}
			c.count("refused-write-kept")
		case times == 1 && answer == nil:
			c.count("unanswered-write-kept")
		case times == 1 || answer == nil || answer.until > readAt || mayHaveExpired:
		case n.survived[i] || answer.until > t.judgedAt && !n.answersForThePast(op):
			c.violated(Recovers, "%s is lost or has expired early, although it survived; the key holds %q", describeRequest(&op.req), value)
		case !warned:
			c.violated(Recovers, "%s is lost, and no span that the recovery lists holds its key", describeRequest(&op.req))
		default:
			c.count("acknowledged-write-lost")
		}
	}
}
