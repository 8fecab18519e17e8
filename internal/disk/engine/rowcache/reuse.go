package rowcache

import "encoding/binary"

// Each lap of the ring copies the rows that it spares, and costs them a lap of their own. So a new row takes, if it can, a
// place of about its size: one that a row has left when its size changed, or else that of a row which is Spare. A node whose
// leaders change then replaces just the rows that it has ceased to lead. See journal/decisions/led-rows-stay.md.

// grain divides the room of every row, and its position.
const grain = 32

// A use says why a place may be reused.
type use byte

const (
	taken use = iota // It may not, and is in no list.
	hole
	spare
)

// A link is a place's offset in the ring, in grains, plus one. Zero is no place.
type link uint32

// A list has places in the order in which they were offered. Its first has no valid link to an earlier one, nor its last
// to a later one. So taking the first touches no other, each of which would be a miss in the processor's cache.
type list struct{ first, last link }

// reusable has a list for each use but taken, and for each size of room.
//
// Invariant: a place is in the list that its header names, if the tail has yet to pass it, and otherwise in none.
// No slot refers to a hole. The tests' checkInvariant checks both.
type reusable [spare][MaxRowBytes/grain + 1]list

// slack is how much more room than its size a row may take.
func slack(size int) int { return size/16 + 2*grain }

func inGrains(size int) int { return (size + grain - 1) / grain }

func (s *stripe) linked(to link) []byte { return s.ring[int(to-1)*grain:] }

func linkIn(row []byte, at int) link      { return link(binary.LittleEndian.Uint32(row[at:])) }
func setLink(row []byte, at int, to link) { binary.LittleEndian.PutUint32(row[at:], uint32(to)) }

func (s *stripe) listOf(row []byte) *list { return &s.reusable[row[useAt]-1][field(row, roomAt)/grain] }

// linkTo takes any slice of the ring that has kept its capacity.
func (s *stripe) linkTo(row []byte) link { return link((cap(s.ring)-cap(row))/grain + 1) }

// offer makes the place at a position the last of a list, unless it is about to be overwritten.
func (s *stripe) offer(at uint64, row []byte, why use) {
	if at < s.tail || use(row[useAt]) == why {
		return
	}
	s.withdraw(row)
	row[useAt] = byte(why)
	list, self := s.listOf(row), s.linkTo(row)
	if list.first == 0 {
		list.first = self
	} else {
		setLink(s.linked(list.last), laterAt, self)
	}
	setLink(row, earlierAt, list.last)
	list.last = self
	s.offered += field(row, roomAt)
}

// withdraw takes a place out of its list, if it is in one.
func (s *stripe) withdraw(row []byte) {
	if use(row[useAt]) == taken {
		return
	}
	earlier, later := linkIn(row, earlierAt), linkIn(row, laterAt)
	switch list, self := s.listOf(row), s.linkTo(row); {
	case self == list.first && self == list.last:
		list.first, list.last = 0, 0
	case self == list.first:
		list.first = later
	case self == list.last:
		list.last = earlier
	default:
		setLink(s.linked(earlier), laterAt, later)
		setLink(s.linked(later), earlierAt, earlier)
	}
	row[useAt] = byte(taken)
	s.offered -= field(row, roomAt)
}

// vacate forgets p's row, and offers its place.
func (p *place) vacate() {
	p.row[lapsAt] = 0
	p.offer(p.slot.position(), p.row, hole)
	*p.slot = 0
}

// reuse returns the position and the bytes of a place that suits a row, or else nil. It forgets the row that was there.
func (s *stripe) reuse(why use, size int) (at uint64, room []byte) {
	lists := s.reusable[why-1][:]
	for _, list := range lists[inGrains(size):min((size+slack(size))/grain, len(lists))] {
		first := list.first
		if first == 0 {
			continue
		}
		lap, row := s.lap.Load(), s.linked(first)
		at = s.tail + (uint64(first-1)*grain+lap-s.tail%lap)%lap
		s.withdraw(row)
		if why == spare {
			if old := s.slotOf(at, row); old != nil {
				*old = 0
			}
		}
		return at, row[:field(row, roomAt)]
	}
	return 0, nil
}

// SpareBytes returns how much rows that are Wanted could take from others that are not, and from holes.
func (c *Cache) SpareBytes() (bytes int64) {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		bytes += int64(s.offered)
		s.mu.Unlock()
	}
	return bytes
}
