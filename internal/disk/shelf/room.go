package shelf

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
func (s *Store) mayGrow(stats *Stats) bool { return stats.spare >= shrinkingRoom*s.opts.ShelfBytes }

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

// wantsClearing reports whether some tray is to be cleared, for whatever reason.
func (s *Store) wantsClearing(stats *Stats) bool {
	return stats.trayPressure >= clearingFrom || s.traysTooLarge(stats) || s.tooManyTrays()
}
