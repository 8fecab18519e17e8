package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// EndDoubt ends Config.Doubted if every replica has all that it has ever acknowledged, and reports whether it has ended.
// A waiting replica or a leftover may yet become a replica that has not. So may one that the store gained
// after the moment that an old disk is from, and therefore latest must have each range of which this node is a voter.
func (s *Store) EndDoubt(latest ...*ranges.Descriptor) bool {
	doubted := len(s.waiting.byRange) > 0 || len(s.leftovers.all) > 0 || slices.ContainsFunc(latest, s.lacksVoter)
	s.each(func(r *replica.Replica) { doubted = doubted || r.Doubted() })
	s.node.Doubted = s.node.Doubted && doubted
	return !s.node.Doubted
}

// lacksVoter reports whether desc has a voter on this node that has yet to arrive.
func (s *Store) lacksVoter(desc *ranges.Descriptor) bool {
	self, listed := desc.On(s.node.ID)
	if !listed || self.Role == ranges.Learner || s.tombstoned(desc.ID, self.ID) || s.fences.Cover(desc) {
		return false
	}
	r := s.replicas[desc.ID]
	return r == nil || r.ID() != self.ID
}

// A DoubtedVoter is a voter of this store that does not count, since its disk is in doubt.
type DoubtedVoter struct {
	Desc   *ranges.Descriptor
	Silent []ranges.NodeID // The other voters that have yet to answer it.
}

// DoubtedVoters lists them, the system range first and then by key.
func (s *Store) DoubtedVoters() (all []DoubtedVoter) {
	s.each(func(r *replica.Replica) {
		if silent, waits := r.Awaits(); waits {
			all = append(all, DoubtedVoter{r.Desc(), silent})
		}
	})
	return all
}

// Trust ends Config.Doubted at once.
func (s *Store) Trust() {
	s.node.Doubted = false
	s.each((*replica.Replica).Trust)
	for _, r := range s.waiting.voters {
		r.Trust()
	}
}

// tellLogEnd answers for a replica that has no data here, and perhaps no log yet. One that has been removed says nothing.
func (s *Store) tellLogEnd(to ranges.NodeID, ask *wire.Message) {
	if s.tombstoned(ask.Range, ask.To) {
		return
	}
	m := wire.Message{Kind: wire.KindLogEnd, Range: ask.Range, From: ask.To, To: ask.From}
	var receipt string
	if g := s.node.Log.Lookup(ask.Range); g != nil && g.State().Replica == ask.To {
		m.Extra, receipt = replica.LogEnd(g), g.State().Receipt
	}
	if age, wanted := s.node.AgeInDoubt(ask, receipt, s.env.Now); wanted {
		s.send(to, age)
	}
	s.send(to, m)
}

// askLostEntry asks for the last entry that w cannot read. Otherwise it waits for a snapshot from after that, which
// takes a leader. But a replica in doubt elects none whose log is shorter than w's. See journal/bugs/copies-wait-for-an-entry-that-they-have.md.
func (s *Store) askLostEntry(w *waitingReplica) {
	if w == nil || !s.mayMend(w) {
		return
	}
	term, _ := w.log.Term(w.log.Lost())
	for _, source := range w.sources {
		s.send(source.Node, wire.Message{
			Kind: wire.KindAskEntry, Range: w.log.ID(), From: w.log.State().Replica, To: source.ID,
			Extra: wire.Extra{Commit: w.log.Lost(), CommitTerm: term},
		})
	}
}

// mendLostEntry writes that entry again, and with it all that follow, as one atomic change.
func (s *Store) mendLostEntry(w *waitingReplica, m *wire.Message) {
	if w == nil || w.log.State().Replica != m.To || !s.mayMend(w) || len(m.Raft.Entries) != 1 {
		return
	}
	g, sound := w.log, m.Raft.Entries[0]
	if term, _ := g.Term(g.Lost()); ranges.Index(sound.GetIndex()) != g.Lost() || ranges.Term(sound.GetTerm()) != term {
		return
	}
	entries := []*raftpb.Entry{sound}
	for next := g.Lost() + 1; next <= g.Last(); {
		more, err := g.Entries(next, g.Last()+1, maxTailBytes)
		if err != nil {
			return // If another is lost, that is asked for next.
		}
		entries, next = append(entries, more...), next+ranges.Index(len(more))
	}
	g.Append(g.State(), entries)
}

func (s *Store) mayMend(w *waitingReplica) bool {
	g := w.log
	return g.Lost() != 0 && g.BytesAfter(g.Lost()) <= maxTailBytes && !s.receiving[g.ID()] && !s.awaitsSplitReplay(g.ID()) && s.histories.pending[g.ID()] == nil
}

// Spans returns the keys of the store's replicas. Any of them may have lost writes, once it has stopped with replica.ErrForked.
func (s *Store) Spans() ranges.Spans {
	var spans []ranges.Span
	for _, r := range s.byStart.within(ranges.Span{}) {
		spans = append(spans, r.Desc().Span)
	}
	return ranges.Union(spans...)
}
