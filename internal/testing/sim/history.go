package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// checkHistory asks more of the operations than their clients could. The times are
// the stores', which are tighter; answers that were lost count too; and a write that
// nobody answered must have done what the committed logs say. That also spares the
// checker from trying every subset of the writes that waited out a fault.
// It leaves out the lost keys, whose writes a recovery is meant to drop.
func (c *cluster) checkHistory(lost ...string) {
	leftOut := func(key []byte) bool { return c.inRebuiltSystemRange(key) || slices.Contains(lost, string(key)) }
	var ops []lincheck.Op
	writes, unjudged, expiring := map[wire.WriteID]*operation{}, map[wire.WriteID]bool{}, map[string][]expiringWrite{}
	for _, op := range c.operations {
		if isTransactionKey(op.req.Key) {
			continue
		} else if leftOut(op.req.Key) {
			for _, id := range op.ids {
				unjudged[id] = true
			}
			continue
		} else if needsExpiry(&op.req) {
			expiring[string(op.req.Key)] = nil
		}
		if op.req.Op.Writes() {
			for _, id := range op.ids {
				writes[id] = op
			}
			continue
		}
		// Every answer counts: the stale one may well be the last, from a leader that wakes.
		for _, s := range op.served {
			if s.resp != nil && s.resp.Code == wire.OK && op.req.Options.Has(wire.ReturnTTL) {
				c.checkTimeLeft(op, s.resp.Number)
			} else if s.resp != nil && s.resp.Code.Final() {
				read := lincheck.Begin(op.id, &op.req, s.from)
				read.Finish(withoutTransactionKeys(s.resp), s.until)
				ops = append(ops, read)
			}
		}
	}
	reads, nextEnds, applied := len(ops), map[string]time.Duration{}, map[*operation]bool{}
	effects := slices.DeleteFunc(c.ledger.replay(), func(e effect) bool { return unjudged[e.id] })
	logged, lastLogged := make([]loggedCalls, len(effects)), map[string]loggedCalls{}
	for i, e := range effects {
		op := writes[e.id]
		last := lastLogged[string(op.req.Key)]
		logged[i].read = last.read
		if call := op.applied(&e.resp, forever).Call; op.req.Op == wire.OrderedGet {
			last.read = max(last.read, call)
		} else {
			last.write = max(last.write, call)
		}
		logged[i].write, lastLogged[string(op.req.Key)] = last.write, last
	}
	for i, e := range slices.Backward(effects) {
		op := writes[e.id]
		switch {
		case applied[op]:
			c.violated(Linearizable, "%s applies twice", describeRequest(&op.req))
		case op.finished && !op.outcome.Final() && op.outcome != wire.Unknown:
			c.violated(Linearizable, "%s applies, although its client knows that it did not", describeRequest(&op.req))
		}
		applied[op] = true
		end, overwritten := nextEnds[string(op.req.Key)]
		if !overwritten {
			end = c.now
		}
		if op.punctual { // After its deadline, every read tells for good.
			end = min(end, op.holdToDeadline(logged[i], ops[:reads]))
		}
		write := op.applied(&e.resp, end)
		nextEnds[write.Key] = write.Return
		if later, expires := expiring[write.Key]; expires {
			expiring[write.Key] = append(later, expiringWrite{e, &op.req, write})
		} else {
			ops = append(ops, write)
		}
	}
	slices.Reverse(ops[reads:])
	for _, key := range slices.Sorted(maps.Keys(expiring)) {
		slices.Reverse(expiring[key])
		ops = append(ops, c.explainExpiry(key, expiring[key], ops[:reads])...)
	}
	for _, op := range c.operations {
		if op.req.Op.Writes() && !applied[op] && op.firstAnswer() != nil && !isTransactionKey(op.req.Key) && !leftOut(op.req.Key) {
			c.violated(Durable, "%s was acknowledged, but no log applies it", describeRequest(&op.req))
		}
	}
	versions := versionsOf(effects, writes)
	for _, pl := range c.pipelines {
		pl.checkOrder(versions, effects)
	}
	if err := lincheck.Check(ops, 20*time.Second).Err(); err != nil {
		c.violated(Linearizable, "%v", err)
	}
}

// inRebuiltSystemRange reports whether a recovery has written key anew, so that no log leads to its value.
func (c *cluster) inRebuiltSystemRange(key []byte) bool {
	return len(key) > 0 && key[0] == systemPrefix && c.ledger.byID[ranges.SystemRange].latest().Generation.Recovery() != 0
}

func (op *operation) firstAnswer() (first *service) {
	for _, s := range op.served {
		if s.resp != nil && s.resp.Code.Final() && (first == nil || s.until < first.until) {
			first = s
		}
	}
	return first
}

// applied sums up the attempts at a write that the log applies with result, and
// that is over by end because a later one is.
func (op *operation) applied(result *wire.Response, end time.Duration) lincheck.Op {
	call := forever
	for _, s := range op.served {
		switch {
		case s.resp == nil || s.resp.Code == wire.Unknown:
		case !s.resp.Code.Final():
			continue
		case s.resp.Code != result.Code || s.resp.Number != result.Number || !bytes.Equal(s.resp.Value, result.Value):
			op.c.violated(Linearizable, "%s first applies as %q, but is answered %q",
				describeRequest(&op.req), describeResponse(op.req.Op, result), describeResponse(op.req.Op, s.resp))
		default:
			end = min(end, s.until)
		}
		call = min(call, s.from)
	}
	if call == forever {
		op.c.violated(Linearizable, "%s applies, although every attempt was refused", describeRequest(&op.req))
	}
	write := lincheck.Begin(op.id, &op.req, call)
	write.Finish(result, end)
	return write
}

// An effect is an attempt that applied, as opposed to one that was only answered.
type effect struct {
	id     wire.WriteID
	resp   wire.Response
	metKey bool   // The key existed, and had not expired.
	seen   []byte // What it held, if the write's client had seen that, and so resp leaves it out.
}

// returned is the answer that the write's client must put together.
func (e *effect) returned() wire.Response {
	if e.seen != nil {
		return wire.Response{Code: e.resp.Code, Number: 1, Value: e.seen}
	}
	return e.resp
}

// replay applies the committed logs, and returns the effects, in order for each key.
// It uses the store's own state machine, so it is no judge: it only makes claims,
// which the checker then holds against its own model and against what reads saw.
func (l *ledger) replay() (effects []effect) {
	states, values, judged := map[ranges.RangeID]*statemachine.State{}, statemachine.Values{}, map[wire.WriteID]bool{}
	merges := map[ranges.RangeID]statemachine.Merge{}
	for _, r := range l.ever { // A whole comes before its parts, and a merged range after those that it has replaced.
		if merge, merged := merges[r.id]; merged {
			l.checkMerged(merge, values)
		}
		state := states[r.id]
		if state == nil {
			state = statemachine.New(0, r.descs[0])
		}
		for i := state.Applied + 1; i <= r.last; i++ {
			e := r.entries[i]
			state.Applied, state.AppliedTerm = i, ranges.Term(e.GetTerm())
			if e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 {
				continue
			}
			if writes, ok := statemachine.DecodeWrites(e.Data); ok {
				effects = replayWrites(effects, state, writes, values, judged)
			} else if command, _ := statemachine.Decode(e.Data); command != nil {
				l.replayCommand(command, state, states, values)
				if merge, ok := command.(statemachine.Merge); ok {
					merges[merge.Merged.Desc.ID] = merge
				}
			}
		}
	}
	return effects
}

func (l *ledger) replayCommand(command statemachine.Command, state *statemachine.State, states map[ranges.RangeID]*statemachine.State, values statemachine.Values) {
	var batch engine.Batch
	switch c := command.(type) {
	case statemachine.Split:
		c.Generation = state.Desc.Generation // Moves are not replayed.
		for _, part := range state.Split(c, &batch) {
			states[part.Desc.ID] = part
		}
	case statemachine.Marker:
		state.SetMarker(c, &batch)
	case statemachine.Swept:
		state.Sweep(c, &batch)
		for _, key := range c.Keys {
			l.c.count("key-swept")
			delete(values, key)
		}
	}
}

func replayWrites(effects []effect, state *statemachine.State, writes statemachine.Writes, values statemachine.Values, judged map[wire.WriteID]bool) []effect {
	all := slices.Collect(writes.All())
	before := statemachine.Values{}
	for _, w := range all {
		before[string(w.Key)] = values[string(w.Key)]
	}
	maps.Copy(values, before) // So that it watches all of them.
	var batch engine.Batch
	chains := slices.ContainsFunc(all, func(w statemachine.Write) bool { return w.Unanswered > 0 || w.Op == wire.OrderedGet })
	state.Write(writes, values, &batch, func(result statemachine.Result) {
		// A write has applied if it changed the data. One that changed nothing has if this is its
		// first result, or else if it saved its session again. A chain's session is saved late, so
		// the record in the batch may be that of an earlier write.
		w, decoder := all[0], state.Decoder()
		old := before[string(w.Key)]
		held, _, live := decoder.Decode(old.Bytes)
		before[string(w.Key)] = values[string(w.Key)]
		changes := slices.ContainsFunc(batch.Ops, func(op engine.Op) bool { return op.Kind == engine.PutData || op.Kind == engine.DeleteData })
		saves := !chains && slices.ContainsFunc(batch.Ops, func(op engine.Op) bool { return op.Kind == engine.PutRecord })
		if w.Op != wire.OrderedGet && w.Op != wire.SetGate && !w.Op.OfTransaction() && !isTransactionKey(w.Key) && (changes || saves && result.Code != wire.TooLong || result.Code.Final() && !judged[w.ID]) {
			resp := wire.Response{Code: result.Code, Number: result.Number, Value: result.Value}
			if w.Options.Room == 0 || result.Number != wire.AsSeen {
				held = nil
			}
			effects, judged[w.ID] = append(effects, effect{w.ID, resp, old.Found && live, held}), true
		}
		for _, op := range batch.Ops { // A transaction also changes keys that no write has named, and later ones test them.
			if op.Kind == engine.PutData || op.Kind == engine.DeleteData {
				values[string(op.Key)] = statemachine.Value{Bytes: bytes.Clone(op.Value), Found: op.Kind == engine.PutData}
			}
		}
		all, batch.Ops = all[1:], nil
	})
	return effects
}

// needsExpiry reports whether q has an op or an option that the check of plain keys does not know.
func needsExpiry(q *wire.Request) bool {
	return q.Op > wire.OrderedGet || q.Options != wire.Options{} && q.Op != wire.Scan
}
