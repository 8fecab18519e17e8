package store

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// A receiver that gives up on a snapshot closes the connection, but a cut too short
// for the beats to notice can swallow that. Its sender would then wait out a long
// patience before it offered another, while a majority may need the receiver. So the
// receiver also says it in messages, for long enough to outlast any such cut.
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
	offer wire.Offer
	told  int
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
			o := h.telling[i].offer
			s.send(o.From.Node, wire.Message{Kind: wire.KindHungUp, Range: o.Desc.ID, From: o.To.ID, To: o.From.ID})
			h.telling[i].told++
		}
	}
	return h.next
}

// offeredAgain stops telling o's sender, which has evidently heard.
func (h *hangUps) offeredAgain(o wire.Offer) {
	h.telling = slices.DeleteFunc(h.telling, func(t hangUp) bool { return t.offer.Desc.ID == o.Desc.ID && t.offer.From.ID == o.From.ID })
}

// heardHangUp may be about an earlier transfer. That does little harm, since Contact
// ends a transfer only if it is silent too.
func (s *Store) heardHangUp(m *wire.Message) {
	if r := s.replicas[m.Range]; r != nil && r.ID() == m.To && r.Offering(m.From) {
		if s.hangUps.heard == nil {
			s.hangUps.heard = map[transferID]bool{}
		}
		s.hangUps.heard[transferID{m.Range, m.From}] = true
	}
}
