package statemachine

import (
	"bytes"
	"strconv"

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

	old, watched := values[string(w.Key)]
	if w.tests() && !watched {
		panic("conditional write without its key's value")
	}
	if w.Op == wire.OrderedGet {
		return s.read(w, last, old, b)
	}
	value, result := evaluate(w, old)
	if result.Code == wire.OK {
		kind := engine.PutData
		if !value.Found {
			kind = engine.DeleteData
		}
		b.Add(kind, s.Home, w.Key, value.Bytes)
		s.Size.note(w.Key, value)
		if watched {
			values[string(w.Key)] = value
		}
	}
	s.remember(w, last, result, b)
	return result
}

// read applies an OrderedGet of a key that holds value. Replicas may differ in which long
// values they have whole, but all keep the same for a retry, since none keeps a long one.
func (s *State) read(w *Write, last session, value Value, b *engine.Batch) Result {
	result := Result{Code: wire.OK, Value: value.Bytes}
	if !value.Found {
		result = Result{Code: wire.No}
	} else if value.cut {
		result = Result{Code: wire.ValueLost}
	}
	s.remember(w, last, result, b)
	return result
}

// evaluate returns what w makes of a key that holds old.
func evaluate(w *Write, old Value) (Value, Result) {
	if w.decided && w.Op == wire.DeleteIfPresent {
		return Value{}, w.result
	} else if w.decided {
		return Value{Bytes: w.Value, Found: true}, w.result
	}
	value, holds := Value{Bytes: w.Value, Found: true}, true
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
	case wire.Increment:
		return increment(old, w.Delta)
	}
	if !holds {
		return old, Result{Code: wire.No}
	}
	return value, Result{Code: wire.OK}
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
	return Value{Bytes: strconv.AppendInt(nil, sum, 10), Found: true}, Result{Code: wire.OK, Number: sum}
}
