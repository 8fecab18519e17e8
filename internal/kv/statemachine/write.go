package statemachine

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Write applies c's writes in order, and passes each one's result to report.
// The values must include the key of every conditional write that is not decided.
func (s *State) Write(c Writes, values Values, b *engine.Batch, report func(Result)) {
	s.advanceClock(c.Timing, b)
	for w := range c.All() {
		report(s.writeOnce(&w, values, b))
	}
	s.saveUnsaved(b)
}

func (s *State) writeOnce(w *Write, values Values, b *engine.Batch) Result {
	last := s.sessions.latest[w.ID.Session]
	if result, applies := s.judge(w, last); !applies {
		return result
	}

	stored, watched := values[string(w.Key)]
	if w.tests() && !watched {
		panic("conditional write without its key's value")
	}
	old := s.open(stored)
	if w.Op == wire.OrderedGet {
		return s.read(w, last, old, b)
	}
	value, result := evaluate(w, old, s.clock)
	if result.Code == wire.OK {
		stored = s.change(w.Key, value, b)
		if watched {
			values[string(w.Key)] = stored
		}
	}
	if w.Options.Has(wire.ReturnOld) && old.Found {
		result.Number, result.Value = 1, old.Bytes
	}
	s.remember(w, last, result, b)
	return result
}

// change makes key hold value, and returns what the engine then has of it.
func (s *State) change(key []byte, value Value, b *engine.Batch) (stored Value) {
	kind := engine.DeleteData
	if value.Found {
		kind, stored = engine.PutData, Value{Bytes: s.expiry.marker.join(value.Bytes, value.deadline), Found: true}
	}
	b.Add(kind, s.Home, key, stored.Bytes)
	s.Size.note(key, stored)
	s.expiry.wrote(value.deadline)
	return stored
}

// read applies an OrderedGet of a key that holds value. Replicas may differ in which long
// values they have whole, but all keep the same for a retry, since none keeps a long one.
func (s *State) read(w *Write, last session, value Value, b *engine.Batch) Result {
	result := Result{Code: wire.OK}
	switch {
	case !value.Found:
		result.Code = wire.No
	case w.Options.Has(wire.ReturnTTL):
		result.Number = MillisLeft(max(value.deadline-s.clock, 0))
	case value.cut:
		result.Code = wire.ValueLost
	default:
		result.Value = value.Bytes
	}
	s.remember(w, last, result, b)
	return result
}

// evaluate returns what w makes of a key that holds old, when the range's clock is at now.
func evaluate(w *Write, old Value, now time.Duration) (Value, Result) {
	if w.decided && w.Op == wire.DeleteIfPresent {
		return Value{}, w.result
	} else if w.decided {
		return Value{Bytes: w.Value, Found: true}, w.result
	}
	value, holds := Value{Bytes: w.Value, Found: true, deadline: newDeadline(w.Options, old, now)}, true
	switch w.Op {
	case wire.Delete:
		value = Value{}
	case wire.DeleteIfPresent:
		value, holds = Value{}, old.Found
	case wire.PutIfAbsent:
		holds = !old.Found
	case wire.PutIfPresent:
		holds = old.Found
	case wire.CompareAndSet:
		holds = old.Found && bytes.Equal(old.Bytes, w.Expected)
	case wire.CompareAndDelete:
		value, holds = Value{}, old.Found && bytes.Equal(old.Bytes, w.Expected)
	case wire.Expire:
		value.Bytes, holds = old.Bytes, old.Found && mayReplace(w.Options, old.deadline, value.deadline)
	case wire.Increment:
		return increment(old, w.Delta)
	case wire.Append:
		return concatenate(old, w.Value)
	}
	if !holds {
		return old, Result{Code: wire.No}
	}
	if w.Options.TTL < 0 {
		value = Value{}
	}
	return value, Result{Code: wire.OK}
}

// newDeadline returns the deadline that o asks for, which is zero for none.
func newDeadline(o wire.Options, old Value, now time.Duration) time.Duration {
	switch {
	case o.TTL > 0:
		return Deadline(now, o.TTL)
	case o.TTL < 0:
		return now
	case o.Has(wire.KeepTTL):
		return old.deadline
	}
	return 0
}

// mayReplace reports whether the conditions in o let one deadline replace another.
func mayReplace(o wire.Options, old, next time.Duration) bool {
	const never = time.Duration(math.MaxInt64)
	old, next = cmp.Or(old, never), cmp.Or(next, never)
	return (!o.Has(wire.IfNoTTL) || old == never) && (!o.Has(wire.IfTTL) || old != never) &&
		(!o.Has(wire.IfLater) || next > old) && (!o.Has(wire.IfSooner) || next < old)
}

func concatenate(old Value, more []byte) (Value, Result) {
	length := len(old.Bytes) + len(more)
	if length > wire.MaxValueBytes {
		return old, Result{Code: wire.No}
	}
	return Value{Bytes: slices.Concat(old.Bytes, more), Found: true, deadline: old.deadline}, Result{Code: wire.OK, Number: int64(length)}
}

func increment(old Value, delta int64) (Value, Result) {
	var n int64
	if old.Found {
		var err error
		// As in Redis, only the plain spelling is a number: not "+1" or "01".
		n, err = strconv.ParseInt(string(old.Bytes), 10, 64)
		if err != nil || strconv.FormatInt(n, 10) != string(old.Bytes) {
			return old, Result{Code: wire.NotInteger}
		}
	}
	sum := n + delta
	if (sum > n) != (delta > 0) {
		return old, Result{Code: wire.NotInteger}
	}
	return Value{Bytes: strconv.AppendInt(nil, sum, 10), Found: true, deadline: old.deadline}, Result{Code: wire.OK, Number: sum}
}
