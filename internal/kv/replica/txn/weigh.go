package txn

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/rewrite"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// homesShare is the share of Shared.MaxBytes that a node's own Commits may weigh. It also holds the intents of other nodes' Commits.
const homesShare = 8

// A weighing finds out how long the values are that a Commit will need whole, before it locks or logs anything. A few bytes
// of a transaction can read, lock and write a megabyte. With the lengths, one that can never fit is refused at once,
// and any other is cut into parts by what it costs, as if it had sent those values.
//
// Values may change before they are locked. Only the cost and that refusal rest on the lengths.
type weighing struct {
	*run
	unsent        []statemachine.Use // In the order of their keys.
	open          int                // Requests that have not been answered,
	bytes         int                // and their size.
	read, written int64
	weight        int64 // The sum of all.stored.
	calledRoll    bool
	ended         bool
}

// weigh leads to r's first attempt, or to its answer.
func (co *coordinator) weigh(r *run) {
	uses := statemachine.WholeUses(&r.all.Transaction)
	if r.ofProgram() || co.skipsWeighing(r, uses) {
		co.firstAttempt(r)
		return
	}
	slices.SortFunc(uses, byKey)
	r.all.stored = make(map[string]int, len(uses))
	co.sendWeighs(&weighing{run: r, unsent: uses, written: int64(r.all.Bytes())})
}

// ofProgram reports whether this node's program.Runner has made the Commit: no client sets wire.PastGate. That has read the values, and
// paid for them until it is answered. It also needs its Commits to stay in order, which a weighing would undo.
func (r *run) ofProgram() bool { return r.all.Tentative && r.call.Req.Options.Has(wire.PastGate) }

// skipsWeighing spares a Commit with few values the round trip, while the node has room for all that they could be.
func (co *coordinator) skipsWeighing(r *run, uses []statemachine.Use) bool {
	values, unknown := 0, 0
	for _, u := range uses {
		values += max(u.Reads(), 1)
		if values > rewrite.MaxUnweighed {
			return false
		} else if !co.Desc().Span.Contains(u.Key) || !co.host.IsShort(u.Key) {
			unknown += max(u.Reads(), 1)
		}
	}
	return unknown == 0 || co.node.unweighed.admit(&r.call, int64(unknown)*wire.MaxValueBytes, co.node.MaxBytes/homesShare)
}

func byKey(a, b statemachine.Use) int { return bytes.Compare(a.Key, b.Key) }

func (co *coordinator) sendWeighs(w *weighing) {
	for len(w.unsent) > 0 && w.open < maxOpenPrepares && w.bytes < maxOpenBytes {
		var keys intent.Weigh
		end, size := co.host.RangeEnd(w.unsent[0].Key), 0
		for _, u := range w.unsent {
			size += len(u.Key) + itemBytes
			if len(keys) > 0 && (size > maxPartBytes || end != "" && string(u.Key) >= end) {
				break
			}
			keys = append(keys, u.Key)
		}
		req, sent := wire.Request{Op: wire.Weigh, Key: bytes.Clone(keys[0]), Value: keys.Encode()}, w.unsent[:len(keys)]
		w.unsent, w.open, w.bytes = w.unsent[len(keys):], w.open+1, w.bytes+len(req.Value)
		co.host.Call(req, max(w.until.Sub(co.Now()), 1), func(resp wire.Response) {
			w.open, w.bytes = w.open-1, w.bytes-len(req.Value)
			if !w.ended { // Otherwise the keys are no longer valid.
				co.hearLengths(w, sent, &resp)
			}
		})
	}
}

func (co *coordinator) hearLengths(w *weighing, sent []statemachine.Use, resp *wire.Response) {
	end := func(resp wire.Response) {
		w.ended = true
		co.finish(w.run, resp)
	}
	lengths, ok := intent.DecodeLengths(resp.Value)
	if resp.Code != wire.OK || !ok || len(lengths) > len(sent) {
		end(refusal(absentDetail + resp.Detail))
		return
	}
	for i, length := range lengths {
		if w.calledRoll {
			break // The Commit does not need these values.
		}
		read, rewritten := sent[i].Bytes(length)
		w.read, w.written = w.read+read, w.written+rewritten
		weight := min(max(read, int64(length)), wire.MaxOutcomeBytes)
		w.all.stored[string(sent[i].Key)], w.weight = int(weight), w.weight+weight
	}
	if len(lengths) < len(sent) { // The range has split.
		w.unsent = slices.SortedFunc(slices.Values(slices.Concat(sent[len(lengths):], w.unsent)), byKey)
	}
	switch {
	case w.read > wire.MaxOutcomeBytes:
		end(wire.ReadsTooMuch())
	case w.written > wire.MaxWrittenBytes:
		end(wire.WritesTooMuch())
	case co.closed:
		end(refusal("the transaction's coordinating range has changed its leader"))
	case co.Now() >= w.until:
		end(refusal(lateDetail))
	case w.open+len(w.unsent) > 0:
		co.sendWeighs(w)
	case (w.weight > view.MaxEntryBytes || w.lacksRoom()) && !w.calledRoll && co.callRoll(w):
		co.sendWeighs(w)
	case w.lacksRoom():
		end(wire.NeedsRoom(w.answerBytes()))
	case w.weight <= view.MaxEntryBytes || co.node.weighed.admit(&w.call, w.weight, co.node.MaxBytes/homesShare):
		if w.weight <= rewrite.MaxStepBytes {
			w.all.stored = nil // One entry can take that, and more parts would mean more locks.
		}
		co.firstAttempt(w.run)
	default:
		end(wire.ShortForTransactions.Refusal()) // Its node's ledger keeps it, and submits it again.
	}
}

func (w *weighing) answerBytes() int64 { return w.read + int64(len(w.all.Steps))*wire.OutcomeHeadBytes }

// lacksRoom reports whether a port could have to drop an answer that no retry would bring again.
// Values that keep growing must not keep the Commit out, so it leaves some excess to the ports' reserves.
func (w *weighing) lacksRoom() bool {
	req := w.call.Req
	return w.read > maxKeptBytes && req.AnswerRoom() < w.read/2 && req.Options.Has(wire.PastGate) && w.all.Changes()
}

// callRoll adds a key of each other range that w has not heard from, and reports whether there is any. So a Commit
// takes no turn before all its ranges have answered, and those that wait for a lost range leave the turns to others.
func (co *coordinator) callRoll(w *weighing) bool {
	w.calledRoll = true
	for p := range w.all.byRange(co.Desc().Span, co.host.RangeEnd) {
		heard := co.Desc().Span.Contains(p.first())
		for key := range p.Keys() {
			_, weighed := w.all.stored[string(key)]
			heard = heard || weighed
		}
		if !heard {
			w.unsent = append(w.unsent, statemachine.Use{Key: p.first()})
		}
	}
	return len(w.unsent) > 0
}

// An openWeight is the sum of the values that some of a node's unanswered Commits meet. Had they sent those, they would have
// waited for room in the same way. Many at once would each lock some keys, and none would finish.
type openWeight struct{ bytes atomic.Int64 }

// admit counts weight until c is answered, unless the others weigh more than limit. Zero is no limit.
func (o *openWeight) admit(c *Call, weight, limit int64) bool {
	others := o.bytes.Add(weight) - weight
	if others > limit && limit != 0 {
		o.bytes.Add(-weight)
		return false
	}
	reply := c.Reply
	c.Reply = func(resp wire.Response) {
		o.bytes.Add(-weight)
		reply(resp)
	}
	return true
}

// OpenBytes returns the weight of the node's unanswered Commits, and of its claims. The simulator checks that it returns to zero.
func (s *Shared) OpenBytes() int64 {
	return s.weighed.bytes.Load() + s.unweighed.bytes.Load() + s.claimed.Load()
}

// answerWeigh answers a wire.Weigh. It needs no lease, since an old length changes no data.
func (o *office) answerWeigh(c Call) {
	keys, _ := intent.DecodeWeigh(c.Req.Value)
	if beyond := slices.IndexFunc(keys, func(key []byte) bool { return !o.Desc().Span.Contains(key) }); beyond >= 0 {
		keys = keys[:beyond]
	}
	o.host.Measure(keys, func(lengths intent.Lengths) { o.host.Answer(c, wire.Response{Value: lengths.Encode()}) })
}
