package statemachine

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func fetchFrom(data Values, needs Needs) Values {
	values, _ := needs.Fetch(func(key, buf []byte) ([]byte, bool, error) {
		return append(buf, data[string(key)].Bytes...), data[string(key)].Found, nil
	})
	return values
}

func TestADecidedWriteIsAppliedWithoutReading(t *testing.T) {
	var needs Needs
	entry := encode(0, []*wire.Request{new(incr(7, 1))}, Values{"n": {Bytes: []byte("41"), Found: true}})
	needs.Add(entry)
	if needs != nil {
		t.Fatalf("it needs %v", needs)
	}
	writes, _ := DecodeWrites(entry)
	var b engine.Batch
	var got Result
	newState().Write(writes, nil, &b, func(r Result) { got = r })
	if !same(got, Result{Code: wire.OK, Number: 42}) || string(b.Ops[0].Value) != "42" {
		t.Errorf("got %+v and wrote %q", got, b.Ops[0].Value)
	}
}

// The batches are full of retries, overtaken writes and repeated keys, and the leader
// has looked ahead for only their start.
func TestDecidingChangesNoOutcome(t *testing.T) {
	dice, long := rand.New(rand.NewPCG(1, 1)), strings.Repeat("7", 30)
	texts := []string{"", "1", long[:21], long[:22], long}
	text := func() []byte { return []byte(texts[dice.IntN(len(texts))]) }
	apply := func(entry []byte, data Values) (b engine.Batch, results []Result) {
		s := newState()
		s.sessions.setLatest(1, session{seq: 2, code: wire.No})
		var needs Needs
		needs.Add(entry)
		writes, _ := DecodeWrites(entry)
		s.Write(writes, fetchFrom(data, needs), &b, func(r Result) { results = append(results, r) })
		return b, results
	}
	for range 20_000 {
		data := Values{"a": {Bytes: text(), Found: true}, "b": {Bytes: text(), Found: true}}
		var requests []*wire.Request
		var needs Needs
		for i := range 4 {
			req := &wire.Request{
				Op: wire.Put + wire.Op(dice.IntN(7)), Key: []byte{'a' + byte(dice.IntN(3))}, Value: text(), Expected: text(), Delta: 1,
				ID: wire.WriteID{Session: 1 + wire.SessionID(dice.IntN(3)), Seq: 1 + dice.Uint64N(3)},
			}
			req.Unanswered = uint16(dice.Uint64N(req.ID.Seq))
			requests = append(requests, req)
			if i < 3 && dice.IntN(4) > 0 {
				needs.AddKey(req.Key, req.Expected)
			}
		}
		if dice.IntN(2) == 0 {
			requests = requests[1:] // It expired meanwhile.
		}
		wantBatch, want := apply(encode(0, requests, nil), data)
		gotBatch, got := apply(encode(0, requests, fetchFrom(data, needs)), data)
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotBatch, wantBatch) {
			t.Fatalf("got %v and %+v, want %v and %+v", got, gotBatch, want, wantBatch)
		}
	}
}
