package statemachine

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func same(a, b Result) bool {
	return a.Code == b.Code && a.Number == b.Number && bytes.Equal(a.Value, b.Value)
}

func TestARetriedReadRepeatsAShortValueAndLosesALongOne(t *testing.T) {
	short, long := make([]byte, wire.MaxKeptValueBytes), make([]byte, wire.MaxKeptValueBytes+1)
	var requests []*wire.Request
	for i, value := range [][]byte{nil, short, nil, long, nil, []byte("last"), nil} {
		req := &wire.Request{Op: wire.Put, Key: []byte("k"), Value: value, ID: wire.WriteID{Session: 7, Seq: uint64(i + 1)}, Unanswered: uint16(i)}
		if value == nil {
			req.Op = wire.OrderedGet
		}
		requests = append(requests, req)
	}
	s, values := newState(), Values{"k": {}}
	apply := func(want ...Result) {
		t.Helper()
		writes, _ := DecodeWrites(encode(0, requests, nil))
		i := 0
		s.Write(writes, values, &engine.Batch{}, func(got Result) {
			if i%2 == 0 && !same(got, want[i/2]) {
				t.Errorf("read %d gives %+v, want %+v", i/2, got, want[i/2])
			}
			i++
		})
	}
	apply(Result{Code: wire.No}, Result{Value: short}, Result{Value: long}, Result{Value: []byte("last")})
	s, err := Load(s.Home, s.Records())
	if err != nil {
		t.Fatal(err)
	}
	apply(Result{Code: wire.No}, Result{Value: short}, Result{Code: wire.ValueLost}, Result{Value: []byte("last")})
}

func TestReadsOfManyLongValuesTakeBoundedMemory(t *testing.T) {
	var requests []*wire.Request
	for i := range 100 {
		requests = append(requests, &wire.Request{Op: wire.OrderedGet, Key: []byte(strconv.Itoa(i)), ID: wire.WriteID{Session: 7, Seq: uint64(i + 1)}})
	}
	entry, long := encode(0, requests, nil), make([]byte, wire.MaxValueBytes)
	var needs Needs
	needs.Add(entry)
	values, _ := needs.Fetch(func(_, _ []byte) ([]byte, bool, error) { return long, true, nil })
	writes, _ := DecodeWrites(entry)
	whole := 0
	newState().Write(writes, values, &engine.Batch{}, func(got Result) {
		if same(got, Result{Value: long}) {
			whole++
		} else if !same(got, Result{Code: wire.ValueLost}) {
			t.Errorf("a read gives code %d and %d bytes", got.Code, len(got.Value))
		}
	})
	if whole != maxReadBytes/len(long) {
		t.Errorf("%d values were read whole", whole)
	}
}
