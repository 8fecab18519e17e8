package statemachine

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func newState() *State { return New(1, ranges.InitialDescriptor(2, 1, 2, 3)) }

// encode is AppendWrites for requests that have only just been sent.
func encode(elapsed time.Duration, requests []*wire.Request, known Values) []byte {
	return AppendWrites(nil, Timing{Elapsed: elapsed, Retention: testRetention}, requests, known)
}

func write(s *State, values Values, elapsed time.Duration, req wire.Request) (result Result) {
	c, _ := DecodeWrites(encode(elapsed, []*wire.Request{&req}, nil))
	s.Write(c, values, &engine.Batch{}, func(r Result) { result = r })
	return result
}

func incr(session wire.SessionID, seq uint64) wire.Request {
	return wire.Request{Op: wire.Increment, Key: []byte("n"), Delta: 1, ID: wire.WriteID{Session: session, Seq: seq}}
}

func TestAValueCutShortIsJudgedAsTheWhole(t *testing.T) {
	least, long := strconv.Itoa(math.MinInt64), strings.Repeat("x", 100)
	requests := []*wire.Request{
		{Op: wire.CompareAndSet, Expected: []byte(long)},
		{Op: wire.CompareAndSet, Expected: []byte(long[:50])},
		{Op: wire.Increment, Delta: 1},
		{Op: wire.PutIfAbsent},
	}
	for _, old := range []string{"", least, least + "0", long[:50], long, long + "x", long + long} {
		for from := range requests {
			var needs Needs
			data := encode(0, requests[from:], nil)
			needs.Add(data)
			values, _ := needs.Fetch(func(_, buf []byte) ([]byte, bool, error) { return append(buf, old...), true, nil })
			writes, _ := DecodeWrites(data)
			for w := range writes.All() {
				_, want := evaluate(&w, Value{Bytes: []byte(old), Found: true})
				if _, got := evaluate(&w, values[""]); !same(got, want) {
					t.Errorf("%+v on %q got %+v, want %+v", w, old, got, want)
				}
			}
		}
	}
}

func TestIncrementRefusesWhatIsNoInteger(t *testing.T) {
	for _, old := range []string{"", "x", "+1", "01", " 1", strconv.Itoa(math.MaxInt64)} {
		values := Values{"n": {Bytes: []byte(old), Found: true}}
		if got := write(newState(), values, 0, incr(7, 1)); got.Code != wire.NotInteger || string(values["n"].Bytes) != old {
			t.Errorf("%q: got %+v", old, got)
		}
	}
}

func TestOverwritesDoNotGrowTheEstimate(t *testing.T) {
	s, seq := newState(), uint64(0)
	fill := func() {
		for range 100 {
			seq++
			write(s, nil, 0, wire.Request{Op: wire.Put, Key: []byte("k"), Value: make([]byte, 999), ID: wire.WriteID{Session: 1, Seq: seq}})
		}
	}
	for range 2 {
		fill()
		if !s.Size.Stale() {
			t.Fatal("no scan is due")
		}
		s.Measured(Measured{Bytes: 100_000, Keys: 100, Mark: s.Size.Mark()})
	}
	fill()
	if s.Size.Bytes() != 100_000 {
		t.Fatalf("estimated %d bytes", s.Size.Bytes())
	}
}

func TestAnOverdueScanDoesNotSwellARangeWithoutLimit(t *testing.T) {
	s := newState()
	for seq := range uint64(1000) {
		if seq == 100 {
			s.Measured(Measured{Bytes: 100_000, Keys: 100, Mark: s.Size.Mark()})
		}
		write(s, nil, 0, wire.Request{Op: wire.Put, Key: []byte("k"), Value: make([]byte, 999), ID: wire.WriteID{Session: 1, Seq: 1 + seq}})
	}
	if s.Size.Bytes() != 1_000_000 || s.Size.Credible() > 250_000 {
		t.Fatalf("estimated %d bytes, and believed %d", s.Size.Bytes(), s.Size.Credible())
	}
}

func TestScansBackOffOnlyWhileTheSizeIsSteady(t *testing.T) {
	s, seq := newState(), uint64(0)
	var rest time.Duration
	put := func(n int) {
		for range n {
			seq++
			write(s, nil, 0, wire.Request{Op: wire.Put, Key: []byte("k"), Value: make([]byte, 999), ID: wire.WriteID{Session: 1, Seq: seq}})
		}
	}
	for i, step := range []struct {
		found  int64
		rest   time.Duration
		steady bool // After as many writes again.
	}{
		{100_000, 0, false},
		{100_000, 250 * time.Millisecond, true},
		{101_000, time.Second, true},
		{100_000, 4 * time.Second, true},
		{100_000, 10 * time.Second, true},
		{150_000, 0, false},
		{100_000, 0, true},
	} {
		if i == 0 {
			put(100)
		}
		c := Measured{Bytes: step.found, Keys: 100, Mark: s.Size.Mark()}
		rest = s.Size.Rest(c, rest)
		s.Measured(c)
		put(100)
		if rest != step.rest || s.Size.Steady(1<<20) != step.steady {
			t.Errorf("scan %d: rest %v, steady %v", i, rest, s.Size.Steady(1<<20))
		}
		if s.Size.Steady(step.found + 99_999) {
			t.Errorf("scan %d: the next is put off, though the range may be past its limit", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(time.Second, []*wire.Request{new(incr(7, 1)), new(incr(8, 1))}, Values{"n": {}}))
	f.Add(Split{Generation: 1, FirstID: 10, Keys: []string{"m"}}.Encode())
	f.Add(MoveStep{Step: ranges.Abandon, Desc: ranges.InitialDescriptor(2, 1)}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if writes, ok := DecodeWrites(b); ok {
			for range writes.All() {
			}
		}
		_, _ = Decode(b)
		_, _ = Load(engine.Home{}, []engine.Record{{Name: progressName, Value: b}, {Name: b, Value: b}})
	})
}
