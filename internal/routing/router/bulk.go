package router

import (
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A connection carries one thing at a time, so small calls would wait behind large
// ones at both ends. Those take a second connection, which is dialed only once there
// are any. How large an answer will be is guessed from its range's earlier ones.

const (
	bulkBytes = 32 << 10

	// leastRowBytes is what a row is taken to weigh at least: a scan spends time on each.
	leastRowBytes = 64
)

// bulky reports whether req, or its answer, is likely to be large.
func (s *rangeState) bulky(req *wire.Request) bool {
	if req.Op == wire.Get || req.Op == wire.Scan {
		return s.answerBytes(req) >= bulkBytes
	}
	return req.Size() >= bulkBytes
}

// answerBytes guesses the size of the answer to req.
func (s *rangeState) answerBytes(req *wire.Request) int {
	switch {
	case req.Op == wire.Get:
		return int(s.getRowBytes.Load())
	case req.Op == wire.Scan && req.Limit > 0:
		return int(min(int64(req.Limit)*max(s.scanRowBytes.Load(), leastRowBytes), wire.ScanPageBytes))
	case req.Op == wire.Scan:
		return wire.ScanPageBytes
	}
	return 0
}

// weigh learns from an answer. It may lose an update to a race, which a guess can afford.
func (s *rangeState) weigh(resp *wire.Response) {
	row, average := len(resp.Value), &s.getRowBytes
	if len(resp.Pairs) > 0 {
		row, average = len(resp.Pairs[0].Key)+len(resp.Pairs[0].Value), &s.scanRowBytes
	}
	if row > 0 {
		old := average.Load()
		average.Store(old + (int64(row)-old)/16)
	}
}

// oldValues guesses how long a value a write with Options.Room will return. It expects the longest until
// answers show otherwise: unlike a read, such a write ends as unknown if it is let into too long a queue.
type oldValues struct {
	spared atomic.Int64 // How much less than wire.MaxValueBytes is expected.
}

// expected returns the guess for req, or zero if that is no such write.
func (o *oldValues) expected(req *wire.Request) int {
	if req.Options.Room == 0 {
		return 0
	}
	return wire.MaxValueBytes - int(o.spared.Load())
}

// weigh learns from the answer to such a write. It too may lose an update to a race.
func (o *oldValues) weigh(resp *wire.Response) {
	if resp.Code.Final() || resp.Code == wire.TooLong {
		o.spared.Store(wire.MaxValueBytes - max(int64(len(resp.Value)), (wire.MaxValueBytes-o.spared.Load())*3/4))
	}
}

// forBulk returns n's second connection if that is fit for use, and otherwise usual.
// So nothing waits for its dial, or depends on it.
func (n *node) forBulk(usual *transport.Conn) *transport.Conn {
	if conn, _ := n.bulk.reach(); conn != nil {
		return conn
	}
	return usual
}
