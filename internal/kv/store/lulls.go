package store

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// LullPeriod is how often a node should save Store.Lulls. A restart can make keys that much later.
const LullPeriod = 5 * time.Second

// lulls carries the time for which ranges have been quiet across a restart. See replica.Lull.
type lulls struct {
	marked []*replica.Replica // Every live replica whose range has ever had an expiring key, and some that have gone.

	// saved has those from before this start whose replicas have not been opened. The log may yet replay their splits.
	saved map[ranges.RangeID][]replica.Lull
}

// Lulls returns what Config.Lulls should be after a restart, or nil if there is nothing worth saving.
func (s *Store) Lulls() (encoded []byte) {
	now := s.env.Now()
	s.lulls.marked = slices.DeleteFunc(s.lulls.marked, func(r *replica.Replica) bool { return s.replicas[r.Range()] != r })
	for _, r := range s.lulls.marked {
		if l, expiring := r.Lull(); expiring && now.Sub(l.Since) >= replica.LeastLull {
			encoded = codec.AppendUint(codec.AppendUint(codec.AppendUint(encoded, r.Range()), l.Index), l.Term)
			encoded = codec.AppendInt(codec.AppendInt(encoded, l.Clock.Milliseconds()), now.Sub(l.Since).Milliseconds())
		}
	}
	return encoded
}

// HasExpiry reports whether any replica may have expiring keys.
func (s *Store) HasExpiry() bool { return len(s.lulls.marked) > 0 }

// loadLulls has each go on from age ago. That is zero if no clock can be trusted to say how long the node was down.
func (s *Store) loadLulls(encoded []byte, age time.Duration) {
	then := s.env.Now().Add(-age)
	s.lulls.saved = map[ranges.RangeID][]replica.Lull{}
	for r := codec.NewReader(encoded); r.More(); {
		id := codec.Uint[ranges.RangeID](r)
		l := replica.Lull{Index: codec.Uint[ranges.Index](r), Term: codec.Uint[ranges.Term](r), Clock: time.Duration(r.Int()) * time.Millisecond}
		l.Since = then.Add(-time.Duration(r.Int()) * time.Millisecond)
		if r.Err() != nil {
			return
		}
		s.lulls.saved[id] = []replica.Lull{l}
	}
}

// ageLogs gives each log a lull of that age after its last entry, for the ranges that were busy to the end.
func (s *Store) ageLogs(age time.Duration) {
	if age == 0 {
		return
	}
	then := s.env.Now().Add(-age)
	for g := range s.node.Log.Groups() {
		if term, ok := g.Term(g.Last()); ok && !g.State().Removed {
			s.lulls.saved[g.ID()] = append(s.lulls.saved[g.ID()], replica.Lull{Index: g.Last(), Term: term, Since: then})
		}
	}
}

// resumeLull follows the opening of r.
func (s *Store) resumeLull(r *replica.Replica, marked bool) {
	for _, l := range s.lulls.saved[r.Range()] {
		// A rebuilt range has a new ID, except for the system range. That starts its log afresh, so an index and a term may recur.
		if r.Range() != ranges.SystemRange || l.Clock != 0 {
			r.ResumeLull(l)
		}
	}
	delete(s.lulls.saved, r.Range())
	if marked {
		s.lulls.marked = append(s.lulls.marked, r)
	}
}
