package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
	"github.com/drover-kv/drover/internal/routing/together"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// RunWithTransactions is Run with further clients, which send the transactions of package txncheck.
func RunWithTransactions(seed uint64, trace io.Writer) Result {
	c := clusterWithTransactions(seed, trace)
	return c.result(seed, c.play)
}

func clusterWithTransactions(seed uint64, trace io.Writer) *cluster {
	d := newDice(seed)
	c := newCluster(d, drawProfile(d), trace)
	var prefixes []string
	for i := range min(c.profile.keys, 6) {
		prefixes = append(prefixes, string(userKey(i)))
	}
	c.transactions = &transactor{c: c, Workload: txncheck.NewWorkload(prefixes)}
	c.profile.shelveAbove = int64(seed % 3 / 2) // In a third of the runs, nodes shelve every intent.
	c.profile.adminOps = append(slices.Clone(c.profile.adminOps), adminOp{"split", requestSplit})
	return c
}

// isTransactionKey reports whether key is one of those that transactions use. checkHistory leaves them alone.
func isTransactionKey(key []byte) bool {
	return bytes.IndexByte(key, ':') >= 0 && key[0] != systemPrefix
}

// A transactor is those clients. Its methods do nothing if it is nil.
type transactor struct {
	*txncheck.Workload
	c    *cluster
	open int

	ignoredUntil time.Duration // See ignoresTransfers.
}

func (t *transactor) start(load *workload) {
	if t == nil {
		return
	}
	t.keepBackingUp()
	for range 2 + t.c.IntN(4) {
		cl := t.c.newClient()
		cl.careless, cl.ofPort = t.c.chance(0.5), t.c.chance(0.5)
		t.next(cl, load)
	}
	t.c.net.intercept = t.ignoresTransfers
	pair := t.c.newAllies(2)
	t.keepDueling(pair[0], pair[1], load)
	if t.c.profile.expiringKeys > 0 {
		t.keepRenewing(t.c.newAllies(8), load)
	}
}

// newAllies returns clients that share what they learn, so that calls which they send together arrive together.
func (c *cluster) newAllies(n int) []*client {
	allies, routes, stampers := make([]*client, n), map[string]ranges.Route{}, map[ranges.RangeID]*wire.Stamper{}
	for i := range allies {
		allies[i] = c.newClient()
		allies[i].routes, allies[i].stampers = routes, stampers
	}
	return allies
}

func (t *transactor) next(cl *client, load *workload) {
	c := t.c
	c.after(c.around(oneOf(c.dice, ms, c.profile.think)), func() {
		if load.stopped {
			return
		}
		drawn, way := t.Draw(c.Rand)
		drawn.Tentative = len(drawn.Conditions) > 0 && c.chance(0.3) // As a script's is.
		t.send(cl, drawn, way, func(r *txncheck.Record) {
			if way == txncheck.AsCommit && r.Fate == txncheck.Applied && c.chance(0.5) {
				t.readBack(cl, r, func(*txncheck.Record) { t.next(cl, load) })
			} else {
				t.next(cl, load)
			}
		})
	})
}

// send sends a transaction, and records it for the check.
func (t *transactor) send(cl *client, tx wire.Transaction, way txncheck.Way, then func(*txncheck.Record)) {
	record := txncheck.Record{Transaction: tx, Call: t.c.now}
	t.open++
	cl.transact(&record, way, t.c.between(200*ms, 10*time.Second), func() {
		t.open--
		t.Add(record)
		then(&record)
	})
}

// transact sends the transaction of a record, and fills in the rest.
func (cl *client) transact(record *txncheck.Record, way txncheck.Way, timeout time.Duration, then func()) {
	c := cl.c
	if way == txncheck.Together {
		read := &together.Read{Steps: record.Steps}
		read.Start = func(req wire.Request, done func(wire.Response, error)) {
			cl.do(req, timeout, func(resp wire.Response) {
				if resp.Code.Final() {
					done(resp, nil)
				} else {
					done(resp, errors.New(codeNames[resp.Code]))
				}
			})
		}
		read.Done = func(outcomes []wire.Outcome, _ wire.Response, _ error) {
			if outcomes != nil {
				c.count("read-together")
				record.Return, record.Fate, record.Outcomes = c.now, txncheck.Applied, outcomes
			}
			then()
		}
		read.Begin()
		return
	}
	req := record.Request()
	if cl.ofPort {
		req.Options.Flags |= wire.PastGate
	}
	if way == txncheck.AsPlain {
		req = txncheck.Plain(&record.Transaction)
	}
	cl.do(req, timeout, func(resp wire.Response) {
		record.Return = c.now
		if resp.Code.Final() {
			c.count(opNames[req.Op] + "-" + codeNames[resp.Code])
			must(record.Answer(req.Op, &resp))
		} else if resp.Code != wire.Unknown {
			record.Fate = txncheck.NotApplied
		}
		then()
	})
}

// tableAt returns what a node's replica of a range holds of transactions.
func tableAt(n *node, id ranges.RangeID) *intent.Table {
	if n.process != nil {
		if state, _ := n.process.store.Holding(id); state != nil {
			return state.Transactions()
		}
	}
	return nil
}

// checkUnlocks requires that the locks of the moment be gone within answerWithin, if the leaders of
// their range and their home have majorities and reach each other. The faults in force must not change meanwhile.
func (t *transactor) checkUnlocks() {
	if t == nil {
		return
	}
	c, old, since := t.c, map[intent.Ticket]bool{}, map[*rangeLedger]ranges.Generation{}
	for _, r := range c.ledger.all {
		since[r] = r.latest().Generation
		for _, n := range c.nodes {
			for in := range tableAt(n, r.id).Intents() {
				old[in.Ticket] = true
			}
		}
	}
	works := func(r *rangeLedger) bool {
		prompt := func(n *node) bool { return n.sound(wire.Put) && n.slow <= verySlow }
		return c.hasMajorityOf(prompt, r, since[r]) && !c.waitsInDoubt(wire.Put, r, since[r])
	}
	worked := slices.DeleteFunc(slices.Clone(c.ledger.all), func(r *rangeLedger) bool { return !works(r) })
	c.runFor(answerWithin)
	worked = slices.DeleteFunc(worked, func(r *rangeLedger) bool { return !works(r) || r.leader.Node == 0 })
	for _, r := range worked {
		for in := range tableAt(c.node(r.leader.Node), r.id).Intents() {
			home := c.ledger.byID[in.Attempt.Home]
			if old[in.Ticket] && slices.Contains(worked, home) && (home.leader.Node == r.leader.Node || c.net.connected(home.leader.Node, r.leader.Node)) {
				c.violated(Available, "%q has been locked for %v, although %v and %v have majorities", in.Locks[0].Key, answerWithin, r.id, home.id)
			}
		}
	}
	c.counts["locks-timed"] += len(old)
}

// unresolved complains of a replica that keeps an intent or a commit record.
func (c *cluster) unresolved() string {
	for _, n := range c.nodes {
		for _, r := range c.ledger.all {
			if tableAt(n, r.id) != nil {
				return fmt.Sprintf("%v has not finished a transaction in %v", n.id, r.id)
			}
		}
		if n.process != nil && n.process.store.Transactions().Bytes.Load()+n.process.store.Transactions().OpenBytes() != 0 {
			return fmt.Sprintf("%v counts memory for transactions that are over", n.id)
		}
	}
	return ""
}

// check judges the transactions, once all faults have stopped.
func (t *transactor) check() {
	if t == nil {
		return
	}
	c, final := t.c, map[string][]byte{}
	c.runUntil(settleWithin, func() bool { return t.open == 0 })
	c.runFor(wire.RetryWindow) // Until no attempt that the network has held up can apply.
	keys := t.Keys()
	for _, key := range keys {
		c.newClient().do(wire.Request{Op: wire.Get, Key: key}, answerWithin, func(resp wire.Response) {
			if resp.Code.Final() {
				final[string(key)] = resp.Value
			}
		})
	}
	if !c.runUntil(2*answerWithin, func() bool { return len(final) == len(keys) }) {
		c.violated(Available, "only %d of %d keys of transactions can be read with no fault in force", len(final), len(keys))
	}
	t.addScans(keys)
	if err := t.Check(final); err != nil {
		c.violated(Serializable, "%v", err)
	}
}

// addScans takes each page of the other clients' scans for a plain read of every key that it covers.
func (t *transactor) addScans(keys [][]byte) {
	for _, op := range t.c.operations {
		for _, s := range op.served {
			if op.req.Op != wire.Scan || s.resp == nil || s.resp.Code != wire.OK {
				continue
			}
			page := ranges.Span{Start: string(op.req.Key), End: cmp.Or(string(s.resp.Resume), string(op.req.End))}
			for _, key := range keys {
				read := txncheck.Record{Call: op.start, Return: s.until, Fate: txncheck.Applied, Outcomes: make([]wire.Outcome, 1)}
				read.Steps = []wire.Step{{Op: wire.Get, Key: key}}
				if i := slices.IndexFunc(s.resp.Pairs, func(p wire.Pair) bool { return bytes.Equal(p.Key, key) }); i >= 0 {
					read.Outcomes[0].Value = s.resp.Pairs[i].Value
				}
				if page.Contains(key) {
					t.Add(read)
				}
			}
		}
	}
}

// withoutTransactionKeys returns a response without their pairs.
func withoutTransactionKeys(resp *wire.Response) *wire.Response {
	plain := *resp
	plain.Pairs = slices.DeleteFunc(slices.Clone(resp.Pairs), func(p wire.Pair) bool { return isTransactionKey(p.Key) })
	return &plain
}
