package statemachine

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A transaction's Prepare, Decide and Resolve are writes of a batch, like any other. docs/internals/protocol.md teaches them.
//
// Invariants, which the simulator's histories of transactions check:
//  1. A key's value is its data, or its intent if a commit record lists that ticket. No write reads or changes a locked key.
//  2. A Decide applies only in an entry of its attempt's term.
//  3. Every final answer to a Commit comes from the home's session.

// Transactions returns the range's intents and commit records, which callers must only read. It is nil if there are none.
func (s *State) Transactions() *intent.Table { return s.transactions }

// table is Transactions for adding to it.
func (s *State) table() *intent.Table {
	if s.transactions == nil {
		s.transactions = new(intent.Table)
	}
	return s.transactions
}

// A trial is what one range's part of a transaction would do.
type trial struct {
	verdict  intent.Verdict
	place    uint32
	locks    []intent.Lock // One for each key, in order, with what it would hold.
	outcomes []byte
}

// try works that out, and changes nothing. However many conditions and steps a key has, its value is hashed
// once and copied a few times at most.
func (s *State) try(part *wire.Transaction, values Values) trial {
	keys := slices.CompactFunc(slices.SortedFunc(part.Keys(), bytes.Compare), bytes.Equal)
	t, held := trial{locks: make([]intent.Lock, len(keys))}, make([]Value, len(keys))
	for i, key := range keys {
		if s.transactions.On(key) != nil || !s.Desc.Span.Contains(key) {
			return trial{verdict: intent.Conflict}
		}
		t.locks[i].Key = key
		held[i], t.locks[i].Deadline = s.open(values[string(key)])
	}
	digests := map[string]wire.Digest{}
	for _, c := range part.Conditions {
		if i, _ := slices.BinarySearchFunc(keys, c.Key, bytes.Compare); held[i].cut && c.Test == wire.HasDigest {
			return trial{verdict: intent.TooLong}
		} else if !holds(&c, held[i], t.locks[i].Deadline, digests) {
			return trial{verdict: intent.Failed, place: c.Place}
		}
	}
	read, results := 0, make([]Result, 0, len(part.Steps))
	for _, step := range part.Steps {
		i, _ := slices.BinarySearchFunc(keys, step.Key, bytes.Compare)
		if held[i].cut && stepNeedsWhole(&step) {
			return trial{verdict: intent.TooLong}
		}
		result := s.take(&step, &held[i], &t.locks[i])
		read += len(result.Value)
		if read > wire.MaxOutcomeBytes {
			return trial{verdict: intent.TooLong}
		} else if result.Code == wire.NotInteger && !part.Lenient && t.verdict == intent.Sound {
			t.verdict, t.place = intent.Spoiled, step.Place
		}
		results = append(results, result)
	}
	if read > 0 { // To grow step by step would copy long values five times over.
		t.outcomes = make([]byte, 0, read+len(results)*wire.OutcomeHeadBytes)
	}
	for i, result := range results {
		t.outcomes = wire.AppendOutcome(t.outcomes, part.Steps[i].Place, wire.Outcome(result))
	}
	return t
}

// take takes a step on a key that holds v, and leaves what becomes of the key in v and l.
func (s *State) take(step *wire.Step, v *Value, l *intent.Lock) Result {
	if step.Op == wire.Get && len(step.Value) > 0 {
		return Result{Value: step.Value} // See wire.Echo.
	} else if meetsHead(step.Options, *v) {
		return noString(*v)
	} else if step.Op == wire.Get {
		result := s.resultOfRead(step.Options, *v, l.Deadline)
		if slice, ok := step.Slice(); ok {
			result.Number, result.Value = int64(len(result.Value)), slice.Of(result.Value)
		}
		return result
	}
	if step.Op == wire.Append && !v.grows {
		v.Bytes, v.grows = slices.Clip(v.Bytes), true // What lies behind them is storage's, or an entry's.
	}
	w := writeOf(step)
	value, deadline, result := s.evaluateExpiring(&w, *v, l.Deadline)
	if result.Code == wire.OK {
		if value.Found && step.Options.TTL > 0 && step.Anchor != "" {
			value.anchor = step.Anchor
		}
		*v, l.Changes, l.Found, l.Value, l.Deadline, l.Anchor = value, true, value.Found, value.Bytes, deadline, value.anchor
	}
	return result
}

// A Held is what a key holds, for one who works out a transaction away from the key's range.
type Held struct {
	Value []byte
	Found bool
	TTL   time.Duration // In whole milliseconds. Zero is none.
	Date  clock.Date    // For which TTL was given, if it was.
	grows bool          // As in Value. So what Take returns may be given to it only once.
}

// UnknownTTL stands for whichever one a key has, or for none. No step that tests or returns it may be given that.
const UnknownTTL = wire.MaxTTL

// Take returns what a step makes of a key, and whether it writes that.
func Take(step *wire.Step, h Held) (_ Held, _ wire.Outcome, changed bool) {
	s, v, l := State{clock: time.Millisecond}, Value{Bytes: h.Value, Found: h.Found, grows: h.grows}, intent.Lock{}
	if h.Found && h.TTL != 0 {
		l.Deadline, v.anchor = Deadline(s.clock, h.TTL), wire.AnchorOf(h.Date)
	}
	result := s.take(step, &v, &l)
	return Held{Value: v.Bytes, Found: v.Found, TTL: max(l.Deadline-Deadline(s.clock, 0), 0), Date: v.anchor.Date(), grows: v.grows}, wire.Outcome(result), l.Changes
}

func writeOf(step *wire.Step) Write {
	return Write{Op: step.Op, Key: step.Key, Value: step.Value, Expected: step.Expected, Delta: step.Delta, Options: step.Options, renames: step.Anchor != ""}
}

// holds tests c on a key that holds v. digests has those that earlier conditions have needed, by key.
func holds(c *wire.Condition, v Value, deadline time.Duration, digests map[string]wire.Digest) bool {
	switch c.Test {
	case wire.Absent:
		return !v.Found
	case wire.Present:
		return v.Found
	case wire.Equal:
		return v.Found && bytes.Equal(v.Bytes, c.Value)
	case wire.HasDigest:
		digest, known := digests[string(c.Key)]
		if !known {
			digest = wire.DigestOf(v.Bytes)
			digests[string(c.Key)] = digest
		}
		return v.Found && bytes.Equal(digest[:], c.Value)
	case wire.HasDeadline:
		return int64(deadline) == c.Number
	case wire.HasAnchor:
		return v.anchor == wire.Anchor(c.Value)
	case wire.AtLeast, wire.AtMost:
		_, n := increment(v, 0)
		return n.Code == wire.OK && (n.Number == c.Number || n.Number > c.Number == (c.Test == wire.AtLeast))
	}
	return true // The leader has tested wire.Untouched, against all the entries before this one.
}

// prepare applies a wire.Prepare, which is at a place in its entry.
func (s *State) prepare(w *Write, place int, values Values, b *engine.Batch) Result {
	p, ok := intent.DecodePrepare(w.Value)
	switch {
	case !ok:
		return Result{Code: wire.Invalid}
	case !s.Desc.Span.Contains(w.Key):
		return Result{Code: wire.Moved}
	case !s.Access.admits(w):
		return Result{Code: wire.Unavailable}
	}
	p.Part.Conditions = slices.DeleteFunc(p.Part.Conditions, func(c wire.Condition) bool { return !s.Desc.Span.Contains(c.Key) })
	p.Part.Steps = slices.DeleteFunc(p.Part.Steps, func(step wire.Step) bool { return !s.Desc.Span.Contains(step.Key) })
	t := s.try(&p.Part, values)
	vote := intent.Vote{Verdict: t.verdict, Place: t.place, End: s.Desc.Span.End, Outcomes: t.outcomes}
	if mutant.On("tested-key-not-locked") {
		t.locks = slices.DeleteFunc(t.locks, func(l intent.Lock) bool { return !l.Changes })
	}
	for i := range t.locks {
		l := &t.locks[i]
		l.Key, l.Value, vote.Changes = bytes.Clone(l.Key), bytes.Clone(l.Value), vote.Changes || l.Changes
	}
	if len(t.locks) > 0 {
		vote.Ticket = intent.NewTicket(s.Desc.ID, s.Applied, place)
		if mutant.On("commit-by-attempt") {
			vote.Ticket = intent.NewTicket(p.Attempt.Home, 0, int(p.Attempt.Term)<<32+int(p.Attempt.Serial)) + intent.Ticket(w.Key)
		}
		in := &intent.Intent{Ticket: vote.Ticket, Attempt: p.Attempt, Locks: t.locks}
		s.table().Lock(in, s.Home, b)
		s.expiry.expect(in)
	}
	return Result{Value: vote.Encode()}
}

// expect accounts for the deadlines that an intent may set, so that the range's clock loses no time until it does.
func (e *Expiring) expect(in *intent.Intent) {
	for _, l := range in.Locks {
		if l.Changes && l.Deadline != 0 {
			e.Add(l.Deadline)
		}
	}
}

// decide applies a wire.Decide that its session, which is last, has not seen before.
func (s *State) decide(w *Write, last session, values Values, b *engine.Batch) Result {
	d, ok := intent.DecodeDecide(w.Value)
	if !ok || d.Attempt.Term != s.AppliedTerm && !mutant.On("decision-in-a-later-term") {
		return Result{Code: wire.Expired} // A leader in between may have said that the attempt is aborted.
	}
	t := trial{verdict: d.Verdict, place: d.Place}
	if d.Verdict != intent.Failed {
		if own := s.try(&d.Part, values); own.verdict >= t.verdict {
			t = own
		}
	}
	read := len(t.outcomes) + int(d.Read)
	if read > intent.MaxOutcomeBytes {
		t.verdict = max(t.verdict, intent.TooLong)
	}
	var result, kept Result
	switch t.verdict {
	case intent.Conflict:
		return Result{Code: wire.Locked}
	case intent.TooLong:
		return Result{Code: wire.Invalid}
	case intent.Failed:
		result = Result{Code: wire.No, Number: int64(t.place)}
		if d.Part.Tentative && !mutant.On("failed-run-remembered") {
			return result
		}
		kept = result
	case intent.Spoiled:
		result = Result{Code: wire.NotInteger, Number: int64(t.place)}
		kept = result
	default:
		s.commit(t.locks, values, b)
		for _, h := range d.Holds {
			s.table().Commit(h, s.Home, b)
		}
		if post := d.Part.Post; post != nil {
			mark := wire.AppendOutcome(nil, wire.PostPlace, wire.Outcome{Value: s.table().Post(*post, s.Applied, s.Home, b).Append(nil)})
			t.outcomes, read = append(t.outcomes, mark...), read+len(mark)
		}
		result, kept = Result{Number: intent.JustCommitted, Value: t.outcomes}, Result{Code: wire.ValueLost}
		if read <= int(d.Room) {
			kept = Result{Value: slices.Concat(t.outcomes, d.Outcomes)}
		}
	}
	w.Options.Room = d.Room
	s.remember(w, last, kept, b)
	return result
}

// commit makes the changes that locks stand for.
func (s *State) commit(locks []intent.Lock, values Values, b *engine.Batch) {
	for _, l := range locks {
		if !l.Changes {
			continue
		}
		stored := Value{Bytes: s.expiry.marker.join(l.Value, l.Deadline, l.Anchor), Found: l.Found} // The marker may be newer than the lock.
		s.expiry.wrote(l.Deadline)
		s.change(l.Key, stored, b)
		if _, watched := values[string(l.Key)]; watched && !mutant.On("commit-leaves-values-stale") {
			values[string(l.Key)] = stored
		}
	}
}

// resolve applies a wire.Resolve. A ticket that the range does not know has been resolved before.
func (s *State) resolve(w *Write, values Values, b *engine.Batch) Result {
	m, ok := intent.DecodeResolve(w.Value)
	if !ok {
		return Result{Code: wire.Invalid}
	} else if !s.Desc.Span.Contains(w.Key) {
		return Result{Code: wire.Moved}
	}
	for i, ticket := range append(m.Commit, m.Abort...) {
		if in := s.transactions.Intent(ticket); in != nil {
			s.transactions.Unlock(in, s.Home, b)
			if i < len(m.Commit) && in.Shelved() {
				panic("a shelved intent commits without its values")
			} else if i < len(m.Commit) {
				s.commit(in.Locks, values, b)
			}
		}
	}
	for _, ticket := range m.Forget {
		if s.transactions.Committed(ticket) {
			s.transactions.Forget(ticket, s.Home, b)
		}
	}
	s.transactions.DropPosts(m.Relayed, s.Home, b)
	s.transactions = s.transactions.OrNil()
	return Result{Value: []byte(s.Desc.Span.End)}
}

// shedLocks follows a split, once the parts have inherited the locks on their keys.
func (s *State) shedLocks(b *engine.Batch) {
	kept := s.transactions.Part(s.Desc.Span, false)
	for _, in := range slices.Collect(s.transactions.Intents()) {
		s.transactions.Unlock(in, s.Home, b)
	}
	for in := range kept.Intents() {
		s.transactions.Lock(in, s.Home, b)
	}
	s.transactions = s.transactions.OrNil()
}

// Touches yields each key that req may change, in an entry that leaves the range's clock at now. With it
// comes the deadline that req may give it, or zero. s must have applied the Prepares that req may commit.
func (s *State) Touches(req *wire.Request, now time.Duration) iter.Seq2[[]byte, time.Duration] {
	deadline := func(o wire.Options) time.Duration {
		if o.TTL <= 0 {
			return 0
		}
		return Deadline(now, o.TTL)
	}
	return func(yield func([]byte, time.Duration) bool) {
		switch req.Op {
		case wire.Prepare, wire.Decide:
			for _, step := range intent.PartOf(req.Op, req.Value).Part.Steps {
				if step.Op != wire.Get && !yield(step.Key, deadline(step.Options)) {
					return
				}
			}
		case wire.Resolve:
			m, _ := intent.DecodeResolve(req.Value)
			for _, ticket := range m.Commit {
				in := s.transactions.Intent(ticket)
				if in != nil && slices.ContainsFunc(in.Locks, func(l intent.Lock) bool { return l.Changes && !yield(l.Key, l.Deadline) }) {
					return
				}
			}
		default:
			yield(req.Key, deadline(req.Options))
		}
	}
}

// Grows reports whether req may add to a range's data, and so needs room on its disks.
func Grows(req *wire.Request) bool {
	grows := func(step wire.Step) bool {
		if step.Op == wire.Expire {
			return step.Options.TTL >= 0 // Otherwise it deletes.
		}
		return !slices.Contains([]wire.Op{wire.Get, wire.OrderedGet, wire.Delete, wire.DeleteIfPresent, wire.CompareAndDelete}, step.Op)
	}
	if req.Op.OfTransaction() {
		return slices.ContainsFunc(intent.PartOf(req.Op, req.Value).Part.Steps, grows)
	}
	return grows(wire.StepOf(req))
}

func stepNeedsWhole(step *wire.Step) bool {
	return NeedsWhole(step.Op, step.Options) || step.Op == wire.Get && !step.Options.Has(wire.ReturnTTL|wire.KeysOnly)
}

// MostWholeValues is how many values a part of a transaction may need whole, and still be applied together with other entries.
const MostWholeValues = 16

// WholeValues returns how many conditions and steps of a Prepare or a Decide take all of a value, however long that is.
func WholeValues(req *wire.Request) int {
	return wholeValues(new(intent.PartOf(req.Op, req.Value).Part))
}

func wholeValues(part *wire.Transaction) (n int) {
	for i := range part.Conditions {
		if part.Conditions[i].Test == wire.HasDigest {
			n++
		}
	}
	for i := range part.Steps {
		if stepNeedsWhole(&part.Steps[i]) {
			n++
		}
	}
	return n
}

// addPart notes what a part of a transaction needs, and returns its WholeValues.
func (n *Needs) addPart(part *wire.Transaction) (whole int) {
	whole = wholeValues(part)
	all := need{longest: wire.MaxValueBytes}
	if whole > MostWholeValues {
		all = need{longest: longestInteger, bulk: true}
	}
	for _, c := range part.Conditions {
		if c.Test == wire.HasDigest {
			n.add(c.Key, all)
		} else if c.Test != wire.Untouched {
			n.AddKey(c.Key, c.Value)
		}
	}
	for _, step := range part.Steps {
		if w := writeOf(&step); stepNeedsWhole(&step) {
			n.add(step.Key, all)
		} else if step.Op == wire.Get || w.tests() {
			n.AddKey(step.Key, step.Expected)
		}
	}
	return whole
}
