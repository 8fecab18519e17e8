package rangemap

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/codec"
)

// A cursor means nothing to another map, so a reader that changes its source begins a sweep of
// everything. But it has nearly all of that already. So it goes on by saying what it has, in four
// bytes for each route, and is sent only the rest.

const (
	fingerprintBytes = 4

	// Both maps have their routes in key order, and nearly the same ranges. So a route is only looked
	// for this far from where it is expected. One that is further off is sent needlessly.
	searchWidth = 32
)

// A Holding says which routes a reader has, from where its sweep goes on.
type Holding struct {
	cursor       Cursor
	sum          uint64 // Of its whole map.
	end          string // The fingerprints are of the routes before this key, or of all if it is empty.
	fingerprints []byte
}

// Copying reports whether c is in the middle of a sweep of everything.
func (c Cursor) Copying() bool { return c.since == 0 && c.resume != "" }

// Holding returns what m has of the keys that c, which is Copying, comes to next. It takes about maxBytes.
func (m *Map) Holding(c Cursor, maxBytes int) Holding {
	m.mu.RLock()
	defer m.mu.RUnlock()
	h := Holding{cursor: c, sum: m.sum}
	for p, i := range m.changed(c.resume, 0) {
		if len(h.fingerprints) >= maxBytes {
			h.end = string(p.start(i))
			break
		}
		h.fingerprints = binary.LittleEndian.AppendUint32(h.fingerprints, uint32(p.hash(i)))
	}
	return h
}

// Lacking is Changes for the reader that has h. It leaves out the routes that the reader has, and goes no further than h does.
func (m *Map) Lacking(h Holding, maxBytes int) Delta {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if h.sum == m.sum {
		return Delta{Next: Cursor{epoch: m.epoch, since: m.latest}}
	} else if h.cursor.epoch != m.epoch {
		return Delta{}
	}
	d, expected := Delta{Next: h.cursor}, 0
	for p, i := range m.changed(h.cursor.resume, 0) {
		if len(d.encoded) >= maxBytes || h.end != "" && string(p.start(i)) >= h.end {
			d.Next.resume = string(p.start(i))
			return d
		}
		at, has := h.find(uint32(p.hash(i)), expected)
		if !has {
			d.encoded = append(d.encoded, p.encoded(i)...)
		}
		expected = at + 1
	}
	d.Next = Cursor{epoch: m.epoch, since: h.cursor.began}
	return d
}

// find returns where h has a fingerprint, or else expected.
func (h *Holding) find(fingerprint uint32, expected int) (at int, has bool) {
	for off := range searchWidth {
		for _, at := range [...]int{expected + off, expected - off - 1} {
			if at >= 0 && at < len(h.fingerprints)/fingerprintBytes && binary.LittleEndian.Uint32(h.fingerprints[at*fingerprintBytes:]) == fingerprint {
				return at, true
			}
		}
	}
	return expected, false
}

func (p *page) hash(i int) uint64 { return xxhash.Sum64(p.encoded(i)) }

// Append appends h's encoding to b.
func (h *Holding) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(h.cursor.Append(b), h.sum), h.end), h.fingerprints)
}

// Read reads h from r, which it aliases.
func (h *Holding) Read(r *codec.Reader) {
	*h = Holding{cursor: ReadCursor(r), sum: codec.Uint[uint64](r), end: string(r.Bytes()), fingerprints: r.Bytes()}
}
