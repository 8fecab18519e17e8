package shelf

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// clearingFrom is the pressure at which trays are cleared.
	clearingFrom = 0.85
	// So many deletes slow a scan that must pass them, as at the head of a queue, however little room they would free.
	slowDeletes = 4096
	// So many shelves are never too many.
	fewShelves = 64
	// And so many more, for a patient store. They add 0.1 s to a checkpoint.
	patientShelves = 4096
)

// Chores are what the store knows of the folds that it should make. They are under the writing lock.
type chores struct {
	due, frozen, unfoldable btree.Map[string, *shelf]

	clearing *file               // The tray whose users are being folded.
	spared   map[*shelf]struct{} // Those of them that could not be read.
	// After a search for small neighbours has found none, there is no other until there are more shelves than this.
	searchedAt int

	mood           Mood
	spillFailed    bool
	folds, carries int64
}

// excess returns by how much h's later writes are more than a shelf should have, in all and in their keys alone.
func (s *Store) excess(h *shelf) (bytes, listBytes int64) {
	if h.unfoldable {
		return 0, 0
	}
	later := h.contents.later()
	return max(later.bytes()-2*s.opts.ShelfBytes, 0), max(later.listBytes-s.opts.shelfListBytes(), 0)
}

func (s *Store) overgrown(h *shelf) bool {
	bytes, listBytes := s.excess(h)
	return bytes+listBytes > 0
}

// hollow reports whether so much of h may be deleted, or replaced by less, that it should be folded for that alone.
func (s *Store) hollow(h *shelf) bool {
	base, later := h.contents.baseSize, h.contents.later()
	freed, share := h.contents.deletedBytes(), int64(usualShare)
	switch s.chores.mood {
	case Thrifty:
		if h.freedBytes() > base.Bytes/thriftyShare {
			return true
		}
	case Quiet:
		share = quietShare
	}
	if h.shrinkage > max(base.Bytes/share, s.opts.smallBaseBytes()) {
		return true
	}
	return usualShare*later.deletes > base.Pairs+later.keys-later.deletes && (later.deletes >= slowDeletes || freed >= s.opts.smallBaseBytes())
}

func (s *Store) noteChores(h *shelf) {
	switch c := &s.chores; {
	case h.unfoldable:
		c.unfoldable.Set(h.span.Start, h)
	case h.wanted || s.overgrown(h) || s.hollow(h) || c.mood != Patient && h.contents.base != nil && h.contents.base.file.sparse:
		c.due.Set(h.span.Start, h)
	case h.contents.base != nil && h.contents.base.frozen():
		c.frozen.Set(h.span.Start, h)
	}
}

func (c *chores) forget(h *shelf) {
	c.due.Delete(h.span.Start)
	c.frozen.Delete(h.span.Start)
	c.unfoldable.Delete(h.span.Start)
}

// noteUnreadable keeps folds from h, if it has keys of span. Its values are then carried forward instead,
// so that it pins no tray but one in which even that fails.
func (s *Store) noteUnreadable(h *shelf, span ranges.Span, carrying bool) {
	if _, overlap := h.span.Intersect(span); overlap {
		s.amend(h, func() { h.unfoldable = true })
		if carrying {
			s.chores.spared[h] = struct{}{}
		}
	}
}

func (s *Store) unstickTrays() {
	for _, f := range s.trays {
		f.stuckBytes = 0
	}
}

// Retry lets folds try again what they could not read. Run calls it now and then.
func (s *Store) Retry() error {
	return s.change(func() error {
		for _, h := range s.chores.unfoldable.Values() {
			s.amend(h, func() { h.unfoldable = false })
		}
		s.unstickTrays()
		s.chores.searchedAt = 0
		return nil
	})
}

// Renew has the shelves of span folded soon. That replaces an index or a list of which one copy is damaged,
// and frees the room of deleted keys. A restart forgets it.
func (s *Store) Renew(span ranges.Span) error {
	return s.change(func() error {
		for _, h := range s.overlapping(span) {
			s.amend(h, func() { h.wanted = true })
		}
		return nil
	})
}

// Rewrite is Renew for a store that does not Run. It makes those folds, and no other.
func (s *Store) Rewrite(span ranges.Span) error {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	for more := !isEmpty(span); more; {
		var f *fold
		if err := s.change(func() error { f = s.beginFold([]*shelf{s.shelfOf(span.Start)}); return nil }); err != nil {
			return err
		}
		f.pause = func(int64) error { return nil }
		if err := f.run(); err != nil {
			return err
		}
		more, span.Start = endsBefore(f.span, span), f.span.End
	}
	return nil
}

// Tidy makes the fold that is most needed, and reports whether there was one. Between its reads and writes it tells pause
// their size, which may wait, or end it with an error. If it fails, the data is as it was. Run calls it.
func (s *Store) Tidy(pause func(bytes int64) error) (worked bool, err error) {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	var f *fold
	err = s.change(func() error {
		f = s.nextFold()
		return nil
	})
	if f == nil {
		return false, err
	}
	f.pause = pause
	return true, f.run()
}

// Sweep deletes the files that nothing needs any more. Run calls it.
func (s *Store) Sweep() error { return s.dir.sweep(s.dir.closed.Load) }

func (s *Store) nextFold() *fold {
	stats := s.currentStats()
	if stats.awaitsCheckpoint() {
		return nil
	}
	if stats.Pressure < brakingFrom {
		if f := s.nextTrim(); f != nil {
			return f
		}
	}
	due := s.nextDue()
	if due == nil || s.clearsFirst(due, stats) {
		if f := s.nextClearing(); f != nil {
			return f
		}
	}
	if due != nil {
		return s.beginFold(s.withSmallNeighbours(due))
	}
	if !s.mayGrow(stats) {
		return nil
	}
	if s.tooManyShelves() {
		if h := s.amongMostSmall(); h != nil {
			return s.beginFold(s.withSmallNeighbours(h))
		}
		s.chores.searchedAt = s.shelves.Len() + s.shelves.Len()/8
	}
	if _, h, ok := s.chores.frozen.Min(); ok {
		return s.beginFold(s.withSmallNeighbours(h))
	}
	return nil
}

// hasChores must be false once nextFold has found none, or Run would spin. The tests' audit checks that.
func (s *Store) hasChores(stats *Stats) bool {
	c := &s.chores
	if stats.awaitsCheckpoint() {
		return false
	}
	return c.due.Len() > 0 || s.trayToClear(stats) != nil || s.mayGrow(stats) && (s.tooManyShelves() || c.frozen.Len() > 0)
}

// Each start begins new trays.
func (s *Store) tooManyTrays() bool {
	n := 0
	for _, f := range s.trays {
		if !f.stuck() {
			n++
		}
	}
	return n > 4*s.opts.Columns
}

// If there are so many, three quarters of them are small.
func (s *Store) tooManyShelves() bool {
	most := fewShelves + 16*(s.sums.baseBytes+s.sums.laterBytes)/s.opts.ShelfBytes
	if s.chores.mood == Patient {
		most += patientShelves
	}
	return s.shelves.Len() > max(int(most), s.chores.searchedAt)
}

// nextClearing returns a fold for the next user of the tray that is being cleared.
func (s *Store) nextClearing() *fold {
	for c := &s.chores; ; c.clearing = nil {
		if !s.chooseClearing() {
			return nil
		}
		var next *shelf
		for h := range c.clearing.users {
			if _, spared := c.spared[h]; !spared && (next == nil || byStart(h, next) < 0) {
				next = h
			}
		}
		if next != nil {
			f := s.beginFold(s.withSmallNeighbours(next))
			f.tray, f.mustCarry = c.clearing, next.unfoldable
			return f
		}
		c.clearing.stuckBytes = c.clearing.size.Load()
	}
}

// chooseClearing reports whether there is a tray to clear, which then takes no more.
func (s *Store) chooseClearing() bool {
	c, tray := &s.chores, s.trayToClear(s.currentStats())
	if tray != nil && tray != c.clearing {
		c.clearing, c.spared = tray, map[*shelf]struct{}{}
		if column := slices.Index(s.columns, tray); column >= 0 {
			s.endFilling(&s.columns[column])
		}
	}
	return tray != nil
}

func (s *Store) small(h *shelf) bool {
	return h != nil && !h.unfoldable && h.contents.bytes() < s.opts.ShelfBytes/4
}

// withSmallNeighbours returns h, and as many small shelves on both sides as fit into one with it.
func (s *Store) withSmallNeighbours(h *shelf) []*shelf {
	group, room := []*shelf{h}, s.opts.ShelfBytes-h.contents.bytes()
	if h.unfoldable {
		return group
	}
	for _, neighbour := range []func(*shelf) *shelf{s.after, s.before} {
		for next := neighbour(h); s.small(next) && next.contents.bytes() <= room; next = neighbour(next) {
			group, room = append(group, next), room-next.contents.bytes()
		}
	}
	slices.SortFunc(group, byStart)
	return group
}

// amongMostSmall returns the first of the longest stretch of small shelves, or nil if no two are neighbours.
func (s *Store) amongMostSmall() (best *shelf) {
	var first *shelf
	most, n := 1, 0
	s.shelves.Scan(func(_ string, h *shelf) bool {
		if !s.small(h) {
			n = 0
			return true
		}
		if n == 0 {
			first = h
		}
		n++
		if n > most {
			best, most = first, n
		}
		return true
	})
	return best
}
