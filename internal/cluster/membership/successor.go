package membership

import (
	"fmt"
	"slices"
)

// A Succession is an empty store's taking of the address of one that could still come back, and has not been emptied.
// Either the node's disk was replaced, or it has started without its volume.
type Succession struct{ Old, New Member }

// Successions returns them all, by the old store's ID.
func (r *List) Successions() (all []Succession) {
	for _, old := range r.Members {
		if !old.Displaced || old.Retired || old.Removed {
			continue
		}
		i := slices.IndexFunc(r.Members, func(m Member) bool {
			return m.Successor && m.Addr == old.Addr && m.ID > old.ID && !m.Displaced && !m.Retired
		})
		if i >= 0 {
			all = append(all, Succession{old, r.Members[i]})
		}
	}
	return all
}

// Warning tells an operator of it. New is zero if that store has yet to join.
func (s Succession) Warning() string {
	as := "and waits to join"
	if s.New.ID != 0 {
		as = "as " + s.New.ID.String()
	}
	return fmt.Sprintf("%v at %s came back empty, %s: its volume may be missing. If so, stop the node, mount the volume or correct --dir, and start it again",
		s.Old.ID, s.Old.Addr, as)
}
