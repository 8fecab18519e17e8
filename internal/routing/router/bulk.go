package router

import (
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
		return s.getRows.Usual(0)
	case req.Op == wire.Scan && req.Limit > 0:
		return int(min(int64(req.Limit)*int64(max(s.scanRows.Usual(0), leastRowBytes)), wire.ScanPageBytes))
	case req.Op == wire.Scan:
		return wire.ScanPageBytes
	}
	return 0
}

// weigh learns from an answer.
func (s *rangeState) weigh(resp *wire.Response) {
	if len(resp.Pairs) > 0 {
		s.scanRows.See(len(resp.Pairs[0].Key) + len(resp.Pairs[0].Value))
	} else if len(resp.Value) > 0 {
		s.getRows.See(len(resp.Value))
	}
}

// oldValueBytes guesses how long a value req will return, if it is a write with Options.Room. It expects the longest until
// answers show otherwise: unlike a read, such a write ends as unknown if it is let into too long a queue.
func (r *Router) oldValueBytes(req *wire.Request) int {
	if req.Options.Room == 0 {
		return 0
	}
	return r.oldValues.Most(wire.MaxValueBytes)
}

// forBulk returns n's second connection if that is fit for use, and otherwise usual.
// So nothing waits for its dial, or depends on it.
func (n *node) forBulk(usual *transport.Conn) *transport.Conn {
	if conn, _ := n.bulk.reach(); conn != nil {
		return conn
	}
	return usual
}
