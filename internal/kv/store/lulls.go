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
	saved map[ranges.RangeID]replica.Lull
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

// loadLulls has each go on from now. No clock can be trusted to say how long the node was down.
func (s *Store) loadLulls(encoded []byte) {
	now, saved := s.env.Now(), map[ranges.RangeID]replica.Lull{}
	for r := codec.NewReader(encoded); r.More(); {
		id := codec.Uint[ranges.RangeID](r)
		l := replica.Lull{Index: codec.Uint[ranges.Index](r), Term: codec.Uint[ranges.Term](r), Clock: time.Duration(r.Int()) * time.Millisecond}
		l.Since = now.Add(-time.Duration(r.Int()) * time.Millisecond)
		if r.Err() != nil {
			return
		}
		saved[id] = l
	}
	s.lulls.saved = saved
}

// resumeLull follows the opening of r.
func (s *Store) resumeLull(r *replica.Replica, marked bool) {
	if l, ok := s.lulls.saved[r.Range()]; ok {
		r.ResumeLull(l)
		delete(s.lulls.saved, r.Range())
	}
	if marked {
		s.lulls.marked = append(s.lulls.marked, r)
	}
}
