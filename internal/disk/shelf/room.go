package shelf

import "cmp"

// A fold writes before it frees, and a tray goes only once all its shelves are folded. So on a disk that fills, trays are
// kept within the room that is left, and on a full one the folds come first that free most.

const (
	// usualShare is the part of a shelf that may be deleted or have shrunk, and quietShare the part that may stay so for good.
	usualShare, quietShare = 4, 16
	// thriftyShare is the part of a shelf that may be deleted, and of the bases that may be in trays, while the store is thrifty.
	thriftyShare = 32
	// thriftyFoldRate is the least at which folds then work. See leastFoldRate.
	thriftyFoldRate = 256 << 20
	// Clearing a tray may make bases grow. It leaves room for this many shelves to the folds that shrink them.
	shrinkingRoom = 2
)

// A Mood says how much the store cares for room.
type Mood uint8

const (
	Usual Mood = iota
	// Quiet is for a time without writes. The store then gives up Options.BusyTrayBytes.
	Quiet
	// Thrifty is for a full disk, where room matters more than wear.
	Thrifty
	// Patient is for a time of drops and stages, on a disk that has room. The store then leaves the holes and the small shelves
	// that those make, since more are coming, and what it folded now might be the next to go.
	Patient
)

// SetMood changes what is folded from now on. A caller whose Options have Spare must
// call it now and then in any case, since folds that wait for room look again only after some change.
func (s *Store) SetMood(mood Mood) error {
	return s.change(func() error {
		if s.chores.mood == mood {
			return nil
		}
		s.chores.mood = mood
		for _, h := range s.shelves.Values() {
			s.chores.forget(h)
			s.noteChores(h)
		}
		return nil
	})
}

// deletedBytes returns how much of c's base its deletes hide, if they are of average pairs. That needs no survey.
func (c *contents) deletedBytes() int64 {
	return min(c.later().deletes, c.baseSize.Pairs) * (c.baseSize.Bytes / max(c.baseSize.Pairs, 1))
}

// freedBytes returns about how much of h's base a fold would leave out.
func (h *shelf) freedBytes() int64 { return max(h.contents.deletedBytes(), h.shrinkage) }

// gain returns about how much room the bases would gain by a fold of h.
func (h *shelf) gain() int64 { return h.freedBytes() - h.contents.later().valueBytes }

// nextDue returns the shelf that is due and comes first, or nil.
func (s *Store) nextDue() (next *shelf) {
	s.chores.due.Scan(func(_ string, h *shelf) bool {
		if next == nil || h.gain() > next.gain() {
			next = h
		}
		return s.chores.mood == Thrifty
	})
	return next
}

// mayGrow reports whether there is room for the folds that may not shrink their bases.
func (s *Store) mayGrow(stats *Stats) bool {
	return stats.spare >= shrinkingRoom*s.opts.ShelfBytes && !stats.awaitsFrozen
}

// mayClear reports whether there is room to clear a tray. One of deletes needs none, and its shelves may not be due.
func (s *Store) mayClear(tray *file, stats *Stats) bool {
	if s.mayGrow(stats) {
		return true
	}
	if stats.awaitsFrozen {
		return false
	}
	var growth int64
	for h := range tray.users {
		later := h.contents.later()
		growth += later.valueBytes + later.listBytes*(later.keys-later.deletes)/max(later.keys, 1)
	}
	return growth <= s.opts.smallBaseBytes()
}

// clearsFirst reports whether trays come before a shelf that is due. On a full disk, that is if they free more for the work.
// A delete puts its key into a tray twice, so with long keys it takes more room there than the fold of its shelf frees.
func (s *Store) clearsFirst(due *shelf, stats *Stats) bool {
	if s.chores.mood != Thrifty {
		return stats.trayPressure > max(1, stats.growthPressure)
	}
	waste := stats.TrayBytes - stats.StuckBytes - stats.LaterBytes
	return float64(waste)/float64(max(stats.BaseBytes, 1)) > float64(due.gain())/float64(max(due.contents.baseSize.Bytes, 1))
}

// roomPressure slows writers as they take the last of the room that folds need, as long as those have something to free.
// A disk that cannot take one more fold would stay full for good.
func (s *Store) roomPressure(stats *Stats) float64 {
	short := float64(shrinkingRoom+1) - float64(stats.spare)/float64(s.opts.ShelfBytes)
	if short <= 0 || stats.RetiredBytes == 0 && !s.hasChores(stats) {
		return 0
	}
	return brakingFrom + short
}

// awaitsCheckpoint reports whether folds have run so far ahead of the freeing of their files that they might take the room of
// the very checkpoint that frees them.
func (stats *Stats) awaitsCheckpoint() bool { return stats.RetiredBytes > max(stats.spare/2, 0) }

// traysTooLarge reports whether trays are to be cleared for the sake of room.
func (s *Store) traysTooLarge(stats *Stats) bool {
	most := int64(clearingFrom * float64(stats.trayRoom))
	switch s.chores.mood {
	case Quiet:
		most = min(most, int64(clearingFrom*float64(s.opts.trayBytesFor(stats.BaseBytes))))
	case Thrifty:
		most = min(most, max(stats.BaseBytes/thriftyShare, s.opts.smallBaseBytes()))
	}
	return stats.TrayBytes-stats.StuckBytes >= max(most, 1)
}

// trayToClear returns the one that is being cleared, if there is room to go on. Otherwise it chooses the tray that frees most,
// if they take too much room, and the oldest if they are too many or their keys take too much memory. It may return nil.
func (s *Store) trayToClear(stats *Stats) (best *file) {
	if f := s.chores.clearing; f != nil && s.mayClear(f, stats) {
		return f
	}
	tooLarge := s.traysTooLarge(stats)
	if !tooLarge && stats.trayPressure < clearingFrom && !s.tooManyTrays() {
		return nil
	}
	gain := func(f *file) int64 {
		if !tooLarge {
			return 0
		}
		return f.size.Load() - max(f.carriedBytes, f.stuckBytes)
	}
	for _, f := range s.trays {
		if !f.stuck() && (best == nil || cmp.Or(cmp.Compare(gain(f), gain(best)), cmp.Compare(best.number, f.number)) > 0) && s.mayClear(f, stats) {
			best = f
		}
	}
	return best
}
