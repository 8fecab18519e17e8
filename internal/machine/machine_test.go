package machine

import (
	"math"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/wire"
)

func newState() *State { return New(1, ranges.Founding(2, 1, 2, 3)) }

func write(s *State, values Values, elapsed time.Duration, req wire.Request) (result Result) {
	c, _ := DecodeWrites(EncodeWrites(elapsed, []*wire.Request{&req}, nil))
	s.Write(c, values, &storage.Batch{}, func(r Result) { result = r })
	return result
}

func incr(session wire.SessionID, seq uint64) wire.Request {
	return wire.Request{Op: wire.Increment, Key: []byte("n"), Delta: 1, ID: wire.WriteID{Session: session, Seq: seq}}
}

func TestRetryAppliesOnce(t *testing.T) {
	for name, between := range map[string]func(*State) *State{
		"at once": func(s *State) *State { return s },
		"after a split": func(s *State) *State {
			return s.Split(Split{Generation: 1, FirstID: 10, Keys: []string{"m"}}, &storage.Batch{})[0]
		},
		"after a snapshot": func(s *State) *State {
			loaded, err := Load(s.Home, s.Records())
			if err != nil || !reflect.DeepEqual(loaded, s) {
				t.Fatalf("loaded %+v (%v), want %+v", loaded, err, s)
			}
			return loaded
		},
	} {
		s, values := newState(), Values{"n": {}}
		write(s, values, 0, incr(7, 1))
		write(s, values, 0, incr(8, 1))
		if got := write(between(s), values, wire.RetryWindow, incr(7, 1)); got.Number != 1 || string(values["n"].Bytes) != "2" {
			t.Errorf("%s: the retry got %+v and left %s", name, got, values["n"].Bytes)
		}
	}
}

func TestOvertakenWriteNeverApplies(t *testing.T) {
	s, values := newState(), Values{"n": {}}
	write(s, values, 0, incr(7, 2))
	if got := write(s, values, 0, incr(7, 1)); got.Code.Final() || string(values["n"].Bytes) != "1" {
		t.Fatalf("got %+v and left %s", got, values["n"].Bytes)
	}
}

func TestIdleSessionsAreForgotten(t *testing.T) {
	s, values := newState(), Values{"n": {}}
	for i := range 1000 {
		write(s, values, time.Second, incr(wire.SessionID(i+1), 1))
	}
	if n, life := len(s.sessions), int(sessionLife.Seconds()); n < life || n > 2*life {
		t.Fatalf("%d sessions after one a second, with a life of %d s", n, life)
	}
}

func TestSessionsAreBounded(t *testing.T) {
	s, values := newState(), Values{"n": {}}
	for id := range wire.SessionID(maxSessions) {
		s.remember(id+1, outcome{seq: 1})
	}
	if got := write(s, values, 0, incr(maxSessions+1, 1)); got.Code != wire.Overloaded || values["n"].Found {
		t.Errorf("one session too many got %+v", got)
	}
	if got := write(s, values, 0, incr(1, 2)); got.Number != 1 {
		t.Errorf("a known session got %+v", got)
	}
	if got := write(s, values, 2*sessionLife, incr(maxSessions+1, 1)); got.Number != 2 {
		t.Errorf("once the others were forgotten, a new session got %+v", got)
	}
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
			data := EncodeWrites(0, requests[from:], nil)
			needs.Add(data)
			values, _ := needs.Fetch(func(_, buf []byte) ([]byte, bool, error) { return append(buf, old...), true, nil })
			writes, _ := DecodeWrites(data)
			for w := range writes.All() {
				_, want := evaluate(&w, Value{Bytes: []byte(old), Found: true})
				if _, got := evaluate(&w, values[""]); got != want {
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
		if fill(); !s.Size.Stale() {
			t.Fatal("no scan is due")
		}
		s.Measured(Measured{Bytes: 100_000, Keys: 100, Mark: s.Size.Mark()})
	}
	if fill(); s.Size.Bytes() != 100_000 {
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
		if put(100); rest != step.rest || s.Size.Steady(1<<20) != step.steady {
			t.Errorf("scan %d: rest %v, steady %v", i, rest, s.Size.Steady(1<<20))
		}
		if s.Size.Steady(step.found + 99_999) {
			t.Errorf("scan %d: the next is put off, though the range may be past its limit", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(EncodeWrites(time.Second, []*wire.Request{new(incr(7, 1)), new(incr(8, 1))}, Values{"n": {}}))
	f.Add(Split{Generation: 1, FirstID: 10, Keys: []string{"m"}}.Encode())
	f.Add(MoveStep{Step: ranges.Abandon, Desc: ranges.Founding(2, 1)}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if writes, ok := DecodeWrites(b); ok {
			for range writes.All() {
			}
		}
		_, _ = Decode(b)
		_, _ = Load(storage.Home{}, []storage.Record{{Name: progressName, Value: b}, {Name: b, Value: b}})
	})
}
