package rangemap

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// pageSlots is the most routes in a page: few enough that changing one moves
// only a few kilobytes, and enough that the feed can pass over pages quickly.
const pageSlots = 64

// A page holds neighbouring routes, encoded back to back in key order.
type page struct {
	first  string // No route here starts before it, and none in an earlier page at or after it.
	data   []byte
	slots  []slot
	latest stamp // No slot has a later one.
}

type slot struct {
	end     uint32 // Where its encoding ends in data.
	changed stamp
}

func (p *page) offset(i int) int {
	if i == 0 {
		return 0
	}
	return int(p.slots[i-1].end)
}

func (p *page) encoded(i int) []byte { return p.data[p.offset(i):p.slots[i].end] }

func (p *page) route(i int) ranges.Route { return ranges.ReadRoute(codec.NewReader(p.encoded(i))) }

// start returns a route's first key without decoding the rest.
func (p *page) start(i int) []byte {
	r := codec.NewReader(p.encoded(i))
	codec.Uint[ranges.RangeID](r)
	return r.Bytes()
}

func (p *page) insert(i int, route ranges.Route, now stamp) {
	p.slots = slices.Insert(p.slots, i, slot{end: uint32(p.offset(i))})
	p.replace(i, route, now)
}

func (p *page) replace(i int, route ranges.Route, now stamp) {
	var scratch [256]byte
	encoded := route.Append(scratch[:0])
	from, to := p.offset(i), int(p.slots[i].end)
	growth := len(encoded) - (to - from)
	if need := len(p.data) + growth; need > cap(p.data) {
		// Append would double it, and most pages never grow again.
		p.data = append(make([]byte, 0, need+need/8), p.data...)
	}
	p.data = slices.Replace(p.data, from, to, encoded...)
	for j := i; j < len(p.slots); j++ {
		p.slots[j].end += uint32(growth)
	}
	p.slots[i].changed, p.latest = now, now
}

func (p *page) remove(i int) {
	from, to := p.offset(i), int(p.slots[i].end)
	p.data, p.slots = slices.Delete(p.data, from, to), slices.Delete(p.slots, i, i+1)
	for j := i; j < len(p.slots); j++ {
		p.slots[j].end -= uint32(to - from)
	}
}

// part returns a page with a copy of p's slots from i up to j.
func (p *page) part(first string, i, j int) *page {
	base := p.offset(i)
	q := &page{first: first, data: slices.Clone(p.data[base:p.offset(j)]), slots: slices.Clone(p.slots[i:j]), latest: p.latest}
	for k := range q.slots {
		q.slots[k].end -= uint32(base)
	}
	return q
}

func (m *Map) splitIfFull(i int) {
	p := m.pages[i]
	if n := len(p.slots); n >= pageSlots {
		m.pages = slices.Replace(m.pages, i, i+1, p.part(p.first, 0, n/2), p.part(string(p.start(n/2)), n/2, n))
	}
}
