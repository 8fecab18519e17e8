package election

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// alone returns the view of a voter that is in touch with no other, and so comes first in the order.
func alone() View {
	const now = clock.Time(time.Hour)
	return View{
		Now: now, Rand: rand.New(rand.NewPCG(1, 1)), Self: 1, Peers: liveness.New(1, 0, now, nil),
		Desc: &ranges.Descriptor{ID: 7, Replicas: []ranges.Replica{{ID: 1, Node: 1, Role: ranges.Voter}, {ID: 2, Node: 2, Role: ranges.Voter}}},
	}
}

func TestSchedule(t *testing.T) {
	const moment = Timeout / 10
	type event func(*Schedule, View)
	tries := func(n int, stranded bool) event {
		return func(s *Schedule, v View) {
			for range n {
				s.SetStranded(stranded)
				s.BackOff(v)
			}
		}
	}
	reconsider := func(s *Schedule, _ View) { s.Reconsider() }
	endBackoff := func(s *Schedule, _ View) { s.EndBackoff() }
	abstain := func(_ *Schedule, v View) { v.Peers.Abstain(v.Now) }
	ignored := func(s *Schedule, _ View) { s.Ignored() }
	overtake := func(s *Schedule, v View) { s.Overtake(v, 2, true) }
	makeWay, open, deferred := (*Schedule).MakeWay, (*Schedule).Open, (*Schedule).Defer

	for _, c := range []struct {
		name          string
		events        []event
		fixed, random time.Duration // The wait is fixed, plus one to one and a half times random.
	}{
		{"the first in the order waits a moment", nil, 0, moment},
		{"a try is given the timeout", []event{tries(1, false)}, 0, Timeout},
		{"the wait doubles twice at most", []event{tries(300, false)}, 0, 4 * Timeout},
		{"a stranded replica waits much longer", []event{tries(300, true)}, 0, 64 * Timeout},
		{"a change among the nodes wakes a stranded replica", []event{tries(9, true), reconsider}, 0, moment},
		{"that change does not hurry one that can campaign", []event{tries(9, false), reconsider}, 0, 4 * Timeout},
		{"a backoff ends when its cause is gone", []event{tries(9, false), endBackoff}, 0, moment},
		{"another's election defers a campaign", []event{open, deferred}, 0, 3 * Timeout / 2},
		{"another's election hurries none", []event{tries(9, true), deferred}, 0, 64 * Timeout},
		{"a candidate with a shorter log is overtaken at once", []event{tries(9, false), overtake}, 0, 0},
		{"a replica that abstains only cuts its backoff short", []event{tries(9, false), abstain, overtake}, 0, moment},
		{"a leader that was ignored comes after all voters", []event{ignored, abstain}, ranges.Copies * Timeout, moment},
		{"a leader that made way comes last, and overtakes nobody", []event{makeWay, overtake}, (ranges.Copies + 1) * Timeout, moment},
	} {
		var s Schedule
		v := alone()
		for _, e := range c.events {
			e(&s, v)
		}
		least, most := c.fixed+c.random, c.fixed+3*c.random/2
		if wait := s.Next(v).Sub(v.Now); wait < least || wait > most {
			t.Errorf("%s: the wait is %v, not between %v and %v", c.name, wait, least, most)
		}
	}
}

func TestASlotServesOneCampaign(t *testing.T) {
	var s Schedule
	v := alone()
	s.TakeSlot(v.Now)
	s.Campaign(v)
	s.BackOff(v)
	defer func() {
		if recover() == nil {
			t.Error("a second campaign used the same slot")
		}
	}()
	s.Campaign(v)
}

func TestAYieldOutlastsTheTriesThatASlowRivalsAnswerTakes(t *testing.T) {
	const rival, other = 2, 3
	for _, c := range []struct {
		name   string
		voter  ranges.ReplicaID
		after  time.Duration
		terms  ranges.Term
		counts bool
	}{
		{"the rival answers late", rival, 700 * time.Millisecond, 0, false},
		{"another voter answers", other, 700 * time.Millisecond, 0, true},
		{"the rival has long ceased to ask", rival, patience, 0, true},
		{"the tie was in an earlier term", rival, 700 * time.Millisecond, 1, true},
	} {
		var s Schedule
		v := alone()
		v.Term = 5
		try := func() {
			s.TakeSlot(v.Now)
			s.Campaign(v)
			s.BackOff(v)
		}
		try()
		s.Yield(v, rival)
		v.Now, v.Term = v.Now.Add(c.after), v.Term+c.terms
		try()
		if got := s.Granted(v, c.voter); got != c.counts {
			t.Errorf("%s: the pre-vote counts: %v", c.name, got)
		}
		v.Now = v.Now.Add(patience)
		try()
		if !s.Granted(v, c.voter) {
			t.Errorf("%s: the replica yields for ever", c.name)
		}
	}
}
