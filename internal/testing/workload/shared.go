package workload

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const sharedKeyCount = 1024

// sharedKeys are spread evenly over the depots, and every writer uses them with
// every kind of operation. Their whole history is kept for Porcupine.
type sharedKeys struct {
	keys   int
	values atomic.Int64 // How many have been issued.
	latest [sharedKeyCount]atomic.Int64

	mu     sync.Mutex
	chunks [][]sharedOp
}

// A sharedOp is a lincheck.Op whose values are numbers. Having no pointers, a long
// history does not lengthen the collections that would show up as latency.
type sharedOp struct {
	call, returned       time.Duration
	value, expected, got int64
	key, writer          uint16
	kind                 wire.Op
	code                 wire.Code
}

// SharedKeys returns how many keys go through Porcupine.
func (w *Workload) SharedKeys() int { return w.shared.keys }

func (w *Workload) sharedDepot(key int) int {
	return key * w.part.count(w.layout.Depots) / w.shared.keys
}

// UseShared begins an operation of any kind but Scan on a shared key. The time
// is on Finish's clock, and no later than the operation is sent.
func (w *Workload) UseShared(key, writer int, kind wire.Op, at time.Duration) *Op {
	depot := w.sharedDepot(key)
	op := w.depotOp(depot, kind, (*Workload).recordShared)
	op.Request.Key = appendDepotKey(op.room.key[:0], w.part.nth(depot), "tally")
	op.shared = sharedOp{call: at, key: uint16(key), writer: uint16(writer), kind: kind}
	switch kind {
	case wire.Increment:
		op.Request.Delta = 1
	case wire.CompareAndSet:
		op.shared.expected = w.shared.latest[key].Load()
		op.Request.Expected = strconv.AppendInt(op.room.expectedNumber[:0], op.shared.expected, 10)
		fallthrough
	case wire.Put, wire.PutIfAbsent, wire.PutIfPresent:
		// In decimal: sequence, key, writer, and three digits to count up in.
		op.shared.value = w.shared.values.Add(1)*1e9 + int64(key)*1e5 + int64(writer%100)*1e3
		op.Request.Value = strconv.AppendInt(op.room.number[:0], op.shared.value, 10)
	}
	return op
}

func (w *Workload) recordShared(op *Op, resp *wire.Response) {
	s, rec := &w.shared, &op.shared
	rec.code, rec.got = resp.Code, resp.Number
	if rec.kind == wire.Get && resp.Code == wire.OK {
		rec.got = countOf(resp.Value) // Damage becomes -1, which nobody wrote.
	}
	if resp.Code == wire.OK {
		s.latest[rec.key].Store(max(rec.got, rec.value))
	}
	const chunkOps = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.chunks); n == 0 || len(s.chunks[n-1]) == chunkOps {
		s.chunks = append(s.chunks, make([]sharedOp, 0, chunkOps))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, *rec)
}

// History returns every finished operation on the shared keys.
func (w *Workload) History() []lincheck.Op {
	w.shared.mu.Lock()
	defer w.shared.mu.Unlock()
	text := func(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
	var ops []lincheck.Op
	for _, chunk := range w.shared.chunks {
		for _, rec := range chunk {
			key := depotKey(w.part.nth(w.sharedDepot(int(rec.key))), "tally")
			op := lincheck.Begin(int(rec.writer), &wire.Request{Op: rec.kind, Key: key, Value: text(rec.value), Expected: text(rec.expected), Delta: 1}, rec.call)
			op.Finish(&wire.Response{Code: rec.code, Value: text(rec.got), Number: rec.got}, rec.returned)
			ops = append(ops, op)
		}
	}
	return ops
}
