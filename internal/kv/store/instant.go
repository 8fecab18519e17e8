package store

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// A Hold is a store's part in taking an instant. See package instant.
type Hold struct {
	*instant.Share // The caller closes it.
	store          *Store
	until          clock.Time
}

// NewHold has s apply no entry until Release, or for limit. Entries still commit, and reads are served. It voids any earlier hold that lasts.
func NewHold(s *Store, limit time.Duration) *Hold {
	now := s.env.Now()
	h := &Hold{Share: instant.NewShare(s.node.Engine.Freeze(), now), store: s, until: now.Add(limit)}
	s.node.HeldUntil = h.until
	for _, r := range s.byStart.within(ranges.Span{}) {
		(*replica.Witness)(r).Claim(h.Share)
	}
	return h
}

// Release ends the hold, and reports whether it has lasted until now. It must be called as a method of the store would be.
func (h *Hold) Release() (report instant.Report, lasted bool) {
	s := h.store
	if s.node.HeldUntil != h.until || s.env.Now() >= h.until && !mutant.On("instant-outlasts-its-hold") {
		return report, false
	}
	s.node.HeldUntil = 0
	report = instant.Report{Node: s.node.ID, Claims: h.Claims, Ballots: make([]instant.Ballot, 0, s.byStart.len())}
	s.each(func(r *replica.Replica) {
		if r.State.Applied < r.Commit {
			r.Wake()
		}
		if ballot, counts := (*replica.Witness)(r).Ballot(); counts {
			report.Ballots = append(report.Ballots, ballot)
		}
	})
	return report, true
}
