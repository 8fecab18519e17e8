package replica

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// unsentDiscount divides what a value weighs in a page if it is read but not sent. So that page too does bounded work.
const unsentDiscount = 16

// A scanPage gathers the response to a Scan.
type scanPage struct {
	span  ranges.Span // The part of the request that the lease covers.
	limit int
	free  []byte // Room for further pairs.
	bytes int
	resp  wire.Response

	withTTLs bool // See wire.ReturnTTL.
	keysOnly bool
	reverse  bool
	at       readClock
	overdue  bool // It has met an overdue key, and is of no use.
}

func newScanPage(l *lease, locks *intent.Locks, at readClock, req *wire.Request, buf []byte) *scanPage {
	p := &scanPage{at: at, span: ranges.Span{Start: string(req.Key), End: string(req.End)}, limit: int(req.Limit), free: buf[:0]}
	p.withTTLs, p.keysOnly = req.Options.Has(wire.ReturnTTL), req.Options.Has(wire.KeysOnly)
	if req.Options.Has(wire.Reverse) {
		p.turnBack(l, locks, req)
		return p
	}
	if len(l.end) > 0 && (p.span.End == "" || string(l.end) < p.span.End) {
		p.span.End, p.resp.Resume = string(l.end), bytes.Clone(l.end)
	}
	// The next page waits for that key, which may not exist yet.
	if locked := locks.After(p.span.Start); locked != "" && (p.span.End == "" || locked < p.span.End) && !mutant.On("scan-passes-a-lock") {
		p.span.End, p.resp.Resume = locked, []byte(locked)
	}
	return p
}

// turnBack bounds the page of a wire.ScanBack.
func (p *scanPage) turnBack(l *lease, locks *intent.Locks, req *wire.Request) {
	p.reverse, p.span = true, ranges.Span{Start: max(string(req.End), string(l.start)), End: string(req.Key) + "\x00"}
	if locked, found := locks.Before(string(req.Key)); found && !mutant.On("reverse-scan-passes-a-lock") {
		p.span.Start = max(p.span.Start, locked+"\x00")
	}
	if p.span.Start != string(req.End) {
		p.resp.Resume = []byte(p.span.Start)
	}
}

func (p *scanPage) isEmpty() bool { return p.span.End != "" && p.span.End <= p.span.Start }

func (p *scanPage) hasRoom(key, value []byte) bool { return len(key)+len(value) <= cap(p.free) }

// add copies a pair unless it has expired, and reports whether the scan should go on.
func (p *scanPage) add(key, stored []byte) bool {
	if p.bytes >= wire.ScanPageBytes || (p.limit > 0 && len(p.resp.Pairs) == p.limit) {
		p.resp.Resume = bytes.Clone(key)
		if p.reverse {
			p.resp.Resume = append(p.resp.Resume, 0)
		}
		return false
	}
	value, ttl, state := p.at.open(stored)
	if state != live {
		p.bytes += len(key) + len(stored) // So a page does bounded work, and may be empty.
		p.overdue = state == due
		return !p.overdue
	}
	if p.keysOnly {
		p.bytes, value = p.bytes+len(value)/unsentDiscount, nil
	}
	if !p.hasRoom(key, value) {
		p.free = make([]byte, 0, len(key)+len(value))
	}
	if p.resp.Pairs == nil {
		p.resp.Pairs = make([]wire.Pair, 0, 16)
	}
	pair := append(append(p.free, key...), value...)
	p.resp.Pairs = append(p.resp.Pairs, wire.Pair{Key: pair[:len(key):len(key)], Value: slices.Clip(pair[len(key):])})
	p.free, p.bytes = pair[len(pair):], p.bytes+len(pair)+8
	if p.withTTLs {
		p.resp.Value = codec.AppendInt(p.resp.Value, statemachine.MillisLeft(ttl)+statemachine.MarginOf(ttl).Milliseconds()) // A backup must not lose that.
	}
	return true
}
