package statemachine

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

var testMarker = Marker([]byte("0123456789abcdef"))

// A oneKey is a range with a marker, and what its engine holds of one key.
type oneKey struct {
	*State
	stored Value
	seq    uint64
}

func newOneKey() *oneKey {
	k := &oneKey{State: newState()}
	k.SetMarker(testMarker, &engine.Batch{})
	return k
}

// do applies req after elapsed, with only as much of the value as a replica would fetch.
func (k *oneKey) do(elapsed time.Duration, req wire.Request) (result Result) {
	if req.ID.Seq == 0 {
		k.seq++
		req.ID = wire.WriteID{Session: 7, Seq: k.seq}
	}
	entry := encode(elapsed, []*wire.Request{&req}, nil)
	var needs Needs
	needs.Add(entry)
	writes, _ := DecodeWrites(entry)
	var b engine.Batch
	k.Write(writes, fetchFrom(Values{"": k.stored}, needs), &b, func(r Result) { result = r })
	for _, op := range b.Ops {
		if op.Kind == engine.PutData || op.Kind == engine.DeleteData {
			k.stored = Value{Bytes: op.Value, Found: op.Kind == engine.PutData}
		}
	}
	return result
}

func (k *oneKey) String() string {
	left := k.do(0, wire.Request{Op: wire.OrderedGet, Options: wire.Options{Flags: wire.ReturnTTL}})
	if left.Code == wire.No {
		return "missing"
	}
	return fmt.Sprintf("%s %dms", k.do(0, wire.Request{Op: wire.OrderedGet}).Value, left.Number)
}

func TestWritesAndTimesToLive(t *testing.T) {
	const s = time.Second
	req := func(op wire.Op, ttl time.Duration, flags wire.Flags) wire.Request {
		return wire.Request{Op: op, Value: []byte("2"), Expected: []byte("1"), Delta: 5, Options: wire.Options{TTL: ttl, Flags: flags}}
	}
	// Each write meets the value 1 with 10 s left, then with no time to live, and then expired.
	for _, c := range []struct {
		req  wire.Request
		want [3]string
	}{
		{req(wire.Put, 0, 0), [3]string{"2 0ms", "2 0ms", "2 0ms"}},
		{req(wire.Put, s, 0), [3]string{"2 1000ms", "2 1000ms", "2 1000ms"}},
		{req(wire.Put, 1, 0), [3]string{"2 1ms", "2 1ms", "2 1ms"}},
		{req(wire.Put, -1, 0), [3]string{"missing", "missing", "missing"}},
		{req(wire.Put, 0, wire.KeepTTL), [3]string{"2 10000ms", "2 0ms", "2 0ms"}},
		{req(wire.PutIfAbsent, s, 0), [3]string{"1 10000ms", "1 0ms", "2 1000ms"}},
		{req(wire.PutIfAbsent, -1, 0), [3]string{"1 10000ms", "1 0ms", "missing"}},
		{req(wire.CompareAndSet, 0, 0), [3]string{"2 0ms", "2 0ms", "missing"}},
		{req(wire.CompareAndDelete, 0, 0), [3]string{"missing", "missing", "missing"}},
		{req(wire.Increment, 0, 0), [3]string{"6 10000ms", "6 0ms", "5 0ms"}},
		{req(wire.Increment, 0, wire.IfPresent), [3]string{"6 10000ms", "6 0ms", "missing"}},
		{req(wire.Append, 0, 0), [3]string{"12 10000ms", "12 0ms", "2 0ms"}},
		{req(wire.Expire, s, 0), [3]string{"1 1000ms", "1 1000ms", "missing"}},
		{req(wire.Expire, 0, 0), [3]string{"1 0ms", "1 0ms", "missing"}},
		{req(wire.Expire, s, wire.IfNoTTL), [3]string{"1 10000ms", "1 1000ms", "missing"}},
		{req(wire.Expire, s, wire.IfTTL), [3]string{"1 1000ms", "1 0ms", "missing"}},
		{req(wire.Expire, s, wire.IfLater), [3]string{"1 10000ms", "1 0ms", "missing"}},
		{req(wire.Expire, 20*s, wire.IfLater), [3]string{"1 20000ms", "1 0ms", "missing"}},
		{req(wire.Expire, -1, wire.IfLater), [3]string{"1 10000ms", "1 0ms", "missing"}},
		{req(wire.Expire, s, wire.IfSooner), [3]string{"1 1000ms", "1 1000ms", "missing"}},
		{req(wire.Expire, 20*s, wire.IfSooner), [3]string{"1 10000ms", "1 20000ms", "missing"}},
		{req(wire.Expire, -1, wire.IfSooner), [3]string{"missing", "missing", "missing"}},
	} {
		for i, ttl := range []time.Duration{11 * s, 0, s - time.Millisecond} {
			k := newOneKey()
			k.do(0, wire.Request{Op: wire.Put, Value: []byte("1"), Options: wire.Options{TTL: ttl}})
			k.do(s, c.req)
			if got := k.String(); got != c.want[i] {
				t.Errorf("op %d with %+v, on a key that was given %v, leaves %q, want %q", c.req.Op, c.req.Options, ttl, got, c.want[i])
			}
		}
	}
}

func TestAValueThatLooksLikeAHeaderIsKept(t *testing.T) {
	for _, value := range [][]byte{testMarker[:], testMarker.join([]byte("x"), time.Millisecond, "")} {
		k := newOneKey()
		k.do(0, wire.Request{Op: wire.Put, Value: value[:3]})
		k.do(0, wire.Request{Op: wire.Append, Value: value[3:]})
		k.do(time.Hour, wire.Request{Op: wire.Append})
		decoder := k.Decoder()
		if got, ttl, live := decoder.Decode(k.stored.Bytes); !bytes.Equal(got, value) || ttl != 0 || !live {
			t.Errorf("%q comes back as %q, %v, %v", value, got, ttl, live)
		}
	}
}

func TestLongValuesKeepAllTheirBytes(t *testing.T) {
	k, long := newOneKey(), bytes.Repeat([]byte("x"), wire.MaxValueBytes-1)
	k.do(0, wire.Request{Op: wire.Put, Value: long})
	k.do(0, wire.Request{Op: wire.Expire, Options: wire.Options{TTL: time.Hour}})
	for _, want := range []Result{{Number: wire.MaxValueBytes}, {Code: wire.No}} {
		if got := k.do(0, wire.Request{Op: wire.Append, Value: []byte("y")}); !same(got, want) {
			t.Errorf("an append gives %+v, want %+v", got, want)
		}
	}
	if len(k.stored.Bytes) != MaxStoredBytes-wire.AnchorBytes {
		t.Errorf("%d bytes are stored", len(k.stored.Bytes))
	}
}

func TestARetryRepeatsAShortOldValueAndLosesALongOne(t *testing.T) {
	for _, n := range []int{0, wire.MaxKeptValueBytes, wire.MaxKeptValueBytes + 1} {
		k, old := newOneKey(), make([]byte, n)
		k.do(0, wire.Request{Op: wire.Put, Value: old, Options: wire.Options{TTL: time.Hour}})
		swap := wire.Request{Op: wire.Put, Value: []byte("new"), Options: wire.Options{Flags: wire.ReturnOld}, ID: wire.WriteID{Session: 8, Seq: 1}}
		want := Result{Number: 1, Value: old}
		if got := k.do(0, swap); !same(got, want) {
			t.Errorf("over %d bytes, the write gives %+v", n, got)
		}
		loaded, err := Load(k.Home, k.Records())
		if err != nil || !reflect.DeepEqual(loaded.expiry, k.expiry) {
			t.Fatalf("the state does not survive a restart: %v", err)
		}
		if n > wire.MaxKeptValueBytes {
			want = Result{Code: wire.ValueLost}
		}
		k.State = loaded
		if got := k.do(0, swap); !same(got, want) {
			t.Errorf("over %d bytes, the retry gives %+v", n, got)
		}
	}
}

func TestTheFormatOfExpiryIsPinned(t *testing.T) {
	k, put := newOneKey(), wire.Request{Op: wire.Put, Value: []byte("v"), Options: wire.Options{TTL: time.Second, Flags: wire.ReturnOld}}
	k.do(0, put)
	k.do(0, put)
	swept := Swept{Timing: Timing{Elapsed: time.Second}, Keys: []string{"k"}, Last: true, Left: Expiring{Due: time.Second, AtLeast: 2}}
	for _, c := range []struct {
		what any
		want string
	}{
		{k.stored.Bytes, "30313233343536373839616263646566000000003bb94e8076"},
		{encode(0, []*wire.Request{&put}, nil), "020078230280a8d6b90700000000000000000000000001760000"},
		{testMarker.Encode(), "1030313233343536373839616263646566"},
		{swept.Encode(), "11d00f0001d00f04016b"},
		{k.Records()[1:], "[{70 0101010200000000006404800400d40f02} {6d 30313233343536373839616263646566} {730000000000000007 0202600176}]"},
	} {
		if got := fmt.Sprintf("%x", c.what); got != c.want {
			t.Errorf("a format of version 0.2.0 has changed:\n got %s\nwant %s", got, c.want)
		}
	}
}

// commit applies a step in an entry with a margin, as a transaction does.
func (k *oneKey) commit(margin time.Duration, step wire.Step) wire.Code {
	value, deadline := k.open(k.stored)
	l := intent.Lock{Deadline: deadline}
	k.margin = margin
	result := k.take(&step, &value, &l)
	k.margin = 0
	if l.Changes {
		k.stored = Value{Bytes: testMarker.join(l.Value, l.Deadline, l.Anchor), Found: l.Found}
	}
	return result.Code
}

// wantLife requires that the key be said to have told left, and be gone just after it has lived for life.
func (k *oneKey) wantLife(t *testing.T, told, life time.Duration) {
	t.Helper()
	if got, want := k.String(), fmt.Sprintf("v %dms", told.Milliseconds()); got != want {
		t.Errorf("the key has %q, not %q", got, want)
	}
	for _, c := range []struct {
		elapsed time.Duration
		want    string
	}{{life, "v 1ms"}, {time.Millisecond, "missing"}} {
		k.do(c.elapsed, wire.Request{Op: wire.OrderedGet})
		if got := k.String(); got != c.want {
			t.Errorf("with %v told and %v to live, the key ends as %q, not %q", told, life, got, c.want)
		}
	}
}

func TestAMarginIsAddedAndNotTold(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ ttl, margin, life time.Duration }{
		{time.Minute, 0, time.Minute},
		{time.Minute, 400 * ms, time.Minute + 400*ms},
		{time.Second, 400 * ms, 1010 * ms},
		{ms, 30 * ms, 2 * ms},
	} {
		timing := Timing{Reading: time.Hour, Margin: c.margin}
		if writes, _ := DecodeWrites(AppendWrites(nil, timing, nil, nil)); writes.Timing != timing {
			t.Errorf("%+v is read as %+v", timing, writes.Timing)
		}
		k := newOneKey()
		k.commit(c.margin, wire.Step{Op: wire.Put, Value: []byte("v"), Options: wire.Options{TTL: c.ttl}})
		for _, flags := range []wire.Flags{wire.IfLater, wire.IfSooner} {
			if k.commit(100*ms, wire.Step{Op: wire.Expire, Options: wire.Options{TTL: c.ttl, Flags: flags}}) != wire.No {
				t.Errorf("%+v: another margin makes the same time differ, with flags %v", c, flags)
			}
		}
		k.wantLife(t, c.ttl, c.life)
	}
}

func TestNowIsSoonerForAKeyInItsMargin(t *testing.T) {
	k := newOneKey()
	k.commit(time.Second, wire.Step{Op: wire.Put, Value: []byte("v"), Options: wire.Options{TTL: time.Second}})
	k.do(1005*time.Millisecond, wire.Request{Op: wire.OrderedGet})
	for flags, want := range map[wire.Flags]wire.Code{wire.IfLater: wire.No, wire.IfSooner: wire.OK} {
		same := oneKey{State: k.State, stored: k.stored}
		if got := same.commit(0, wire.Step{Op: wire.Expire, Options: wire.Options{TTL: -1, Flags: flags}}); got != want {
			t.Errorf("flags %v give %v", flags, got)
		}
	}
}

func TestARenameKeepsAMarginAndDoesNotShowIt(t *testing.T) {
	const ms = time.Millisecond
	k, anchor := newOneKey(), wire.Anchor(make([]byte, wire.AnchorBytes))
	k.commit(30*ms, wire.Step{Op: wire.Put, Value: []byte("v"), Options: wire.Options{TTL: WithMargin(time.Minute, 200*ms)}, Anchor: anchor})
	k.wantLife(t, time.Minute, time.Minute+230*ms)
}
