package rowcache

import "encoding/binary"

// holeGrain is the difference in size between two lists of holes.
const holeGrain = 32

// holes are the places that rows have left when their size changed, by that size. Rows that are rewritten so trade
// places, and the ring need not turn: every lap would copy the rows that it spares, or else lose them.
// Each list is the position of its first hole, and a hole has that of the next in place of its Since. A list ends
// at the first position that the tail has passed.
type holes [MaxRowBytes/holeGrain + 1]uint64

// slack is how much more room than its size a row may take.
func slack(size int) int { return size/16 + 2*holeGrain }

// vacate forgets p's row, and lists its place.
func (p *place) vacate() {
	at, list := uint64(*p.slot>>tagBits), &p.holes[field(p.row, roomAt)/holeGrain]
	*p.slot, p.row[lapsAt] = 0, 0
	if at >= p.tail {
		binary.LittleEndian.PutUint64(p.row[sinceAt:], *list)
		*list = at
	}
}

// holesFor returns a list whose first hole suits a row, or nil.
func (s *stripe) holesFor(size int) *uint64 {
	for i := (size + holeGrain - 1) / holeGrain; i < min((size+slack(size))/holeGrain, len(s.holes)); i++ {
		if s.holes[i] >= s.tail {
			return &s.holes[i]
		}
	}
	return nil
}

// takeHole removes a list's first hole, and returns its position and its bytes.
func (s *stripe) takeHole(list *uint64) (at uint64, room []byte) {
	at, room = *list, s.ring[*list%s.lap.Load():]
	*list = binary.LittleEndian.Uint64(room[sinceAt:])
	return at, room[:field(room, roomAt)]
}
