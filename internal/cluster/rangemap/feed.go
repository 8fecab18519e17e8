package rangemap

import (
	"iter"
	"math"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Cursor is how far a reader has followed one range map. The zero Cursor, like one
// from another range map, asks for everything.
//
// The feed keeps no log of changes, so no reader can fall too far behind. Each
// route carries the stamp of its last change, and a reader sweeps the key space
// for those later than the start of its previous sweep.
type Cursor struct {
	epoch  uint64
	since  stamp  // Every change up to this one has been read.
	began  stamp  // The latest change when the current sweep began.
	resume string // Where that sweep goes on; empty between sweeps.
}

// SystemOnly returns the cursor of a reader that follows another map, and wants only the system
// range's route from this one.
func SystemOnly() Cursor { return Cursor{since: math.MaxUint64} }

// A Delta is one batch of a map's changes, and the cursor from which to ask for the next.
type Delta struct {
	Next    Cursor
	encoded []byte // Routes, back to back.
}

// More reports whether the sweep stopped short for lack of room.
func (d Delta) More() bool { return d.Next.resume != "" }

// Changes returns about maxBytes of the routes that changed after c, and always
// the system range's.
func (m *Map) Changes(c Cursor, maxBytes int) Delta {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var encoded []byte
	if m.system.Desc != nil {
		encoded = m.system.Append(nil)
	}
	if c == SystemOnly() {
		return Delta{Next: c, encoded: encoded}
	}
	if c.epoch != m.epoch {
		c = Cursor{epoch: m.epoch}
	}
	if c.resume == "" {
		c.began = m.latest
	}
	if c.since == m.latest {
		return Delta{Next: c, encoded: encoded}
	}
	sent := 0
	for p, i := range m.changed(c.resume, c.since) {
		if sent > 0 && len(encoded) >= maxBytes {
			c.resume = string(p.start(i))
			return Delta{Next: c, encoded: encoded}
		}
		encoded = append(encoded, p.encoded(i)...)
		sent++
	}
	return Delta{Next: Cursor{epoch: m.epoch, since: c.began}, encoded: encoded}
}

// changed yields, in key order, the page and slot of each route that starts at from or later, and has changed after since.
func (m *Map) changed(from string, since stamp) iter.Seq2[*page, int] {
	return func(yield func(*page, int) bool) {
		at, exact := m.seek(from)
		if !exact {
			at.slot++
		}
		for ; at.page < len(m.pages); at = (place{page: at.page + 1}) {
			for p := m.pages[at.page]; p.latest > since && at.slot < len(p.slots); at.slot++ {
				if p.slots[at.slot].changed > since && !yield(p, at.slot) {
					return
				}
			}
		}
	}
}

// Routes yields d's routes, as far as they are well formed.
func (d Delta) Routes(yield func(ranges.Route) bool) {
	for r := codec.NewReader(d.encoded); r.More(); {
		if route := ranges.ReadRoute(r); r.Err() != nil || !yield(route) {
			return
		}
	}
}

// Append appends c's encoding to b.
func (c Cursor) Append(b []byte) []byte {
	b = codec.AppendUint(b, c.epoch)
	b = codec.AppendUint(b, c.since)
	return codec.AppendBytes(codec.AppendUint(b, c.began), c.resume)
}

// ReadCursor reads a cursor.
func ReadCursor(r *codec.Reader) Cursor {
	return Cursor{epoch: codec.Uint[uint64](r), since: codec.Uint[stamp](r), began: codec.Uint[stamp](r), resume: string(r.Bytes())}
}

// Append appends d's encoding to b.
func (d Delta) Append(b []byte) []byte { return codec.AppendBytes(d.Next.Append(b), d.encoded) }

// ReadDelta reads a delta, which aliases the input.
func ReadDelta(r *codec.Reader) Delta { return Delta{Next: ReadCursor(r), encoded: r.Bytes()} }
