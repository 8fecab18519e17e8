package store

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// An end that gives up on a snapshot closes the connection, but a cut too short for
// the beats to notice can swallow that. The other would then wait out a long patience,
// and meanwhile offer or take no other snapshot, while a majority may need the
// receiver. So it is also said in messages, for long enough to outlast any such cut.
const (
	hangUpEvery = 400 * time.Millisecond
	hangUpTimes = 8
)

type hangUps struct {
	telling []hangUp
	next    clock.Time
	heard   map[transferID]bool // Only of transfers under way.
}

type hangUp struct {
	id       ranges.RangeID
	from, to ranges.Replica
	told     int
}

// A transferID names an outgoing transfer.
type transferID struct {
	id ranges.RangeID
	to ranges.ReplicaID
}

func (s *Store) tendHangUps(now clock.Time) clock.Time {
	h := &s.hangUps
	if len(h.telling) == 0 {
		return clock.Never
	}
	if now >= h.next {
		h.next = now.Add(hangUpEvery)
		h.telling = slices.DeleteFunc(h.telling, func(t hangUp) bool { return t.told == hangUpTimes })
		for i := range h.telling {
			t := &h.telling[i]
			s.send(t.to.Node, wire.Message{Kind: wire.KindHungUp, Range: t.id, From: t.from.ID, To: t.to.ID})
			t.told++
		}
	}
	return h.next
}

// startAgain stops telling a replica that a new transfer is being arranged with.
func (h *hangUps) startAgain(id ranges.RangeID, with ranges.ReplicaID) {
	h.telling = slices.DeleteFunc(h.telling, func(t hangUp) bool { return t.id == id && t.to.ID == with })
}

// heardHangUp may be about an earlier transfer. That does little harm, since Contact
// ends a transfer only if it is silent too.
func (s *Store) heardHangUp(from ranges.NodeID, m *wire.Message) {
	if in := s.receiving[m.Range]; in != nil && in.from == from {
		in.dropped = true
	}
	if r := s.replicas[m.Range]; r != nil && r.ID() == m.To && r.Offering(m.From) {
		if s.hangUps.heard == nil {
			s.hangUps.heard = map[transferID]bool{}
		}
		s.hangUps.heard[transferID{m.Range, m.From}] = true
	}
}
