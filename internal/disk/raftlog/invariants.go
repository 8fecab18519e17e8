package raftlog

import "fmt"

// CheckInvariants returns an error if an invariant of a Group does not hold, or if one of its
// entries or its latest record lies before the first segment. It visits every entry, so it is
// for tests. It reads no file and changes nothing.
func (l *Log) CheckInvariants() error {
	for _, g := range l.groups {
		if err := g.checkInvariants(l.segments[0].start); err != nil {
			return fmt.Errorf("the log of %v: %w", g.id, err)
		}
	}
	return nil
}

func (g *Group) checkInvariants(start Position) error {
	if g.latest != 0 && g.latest < start {
		return fmt.Errorf("its latest record is at %d, but the segments start at %d", g.latest, start)
	}
	least := start
	for i, s := range g.slots {
		if s.at < least {
			return fmt.Errorf("entry %d is at %d, before %d", uint64(g.truncated)+uint64(1+i), s.at, least)
		}
		least = s.at
	}
	if len(g.cached) > len(g.slots) {
		return fmt.Errorf("it caches %d of %d entries", len(g.cached), len(g.slots))
	}
	for i, e := range g.cached {
		if want := uint64(g.Last()) - uint64(len(g.cached)-1-i); e.GetIndex() != want {
			return fmt.Errorf("it caches entry %d in the place of entry %d", e.GetIndex(), want)
		}
	}
	previous := g.truncated
	for _, index := range g.lost {
		if index <= previous || index > g.Last() {
			return fmt.Errorf("its lost entries %v do not ascend within (%d, %d]", g.lost, g.truncated, g.Last())
		}
		previous = index
	}
	return nil
}
