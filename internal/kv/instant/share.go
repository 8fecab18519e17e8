package instant

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A Share is what one node has of an instant. Later writes, splits and moves do not change it. It keeps the data that
// they replace on the disk, until it is closed.
type Share struct {
	Claims []Claim
	At     clock.Time // Times to live count from here.

	data   engine.Frozen
	ranges []frozenRange // One for each claim.
	byID   func() map[ranges.RangeID]int
}

type frozenRange struct {
	home    engine.Home
	decoder statemachine.Decoder
	intents []*intent.Intent
}

// NewShare returns one without claims.
func NewShare(data engine.Frozen, now clock.Time) *Share {
	s := &Share{At: now, data: data}
	s.byID = sync.OnceValue(func() map[ranges.RangeID]int { // Not while the node holds.
		places := make(map[ranges.RangeID]int, len(s.Claims))
		for i, c := range s.Claims {
			places[c.Desc.ID] = i
		}
		return places
	})
	return s
}

// Add claims that state has all that was shown in terms up to term. The range's clock would read rangeClock now.
func (s *Share) Add(state *statemachine.State, term ranges.Term, rangeClock time.Duration) {
	c := Claim{Desc: state.Desc, Term: term, EndEra: state.Edges().EndEra, Bytes: state.Size.Credible()}
	f := frozenRange{home: state.Home, decoder: state.Decoder()}
	f.decoder.Clock = max(f.decoder.Clock, rangeClock)
	if state.Access.Hides() {
		c.Closed = state.Access.Reason()
	}
	for in := range state.Transactions().Intents() {
		c.Intents, f.intents = append(c.Intents, in.Ticket), append(f.intents, in)
	}
	for hold := range state.Transactions().Commits() {
		c.Commits = append(c.Commits, hold.Ticket)
	}
	s.Claims, s.ranges = append(s.Claims, c), append(s.ranges, f)
}

// Scan visits in order the keys of span, which lies in a claimed range, until visit returns false. The intents that
// are committed count as written. ttl is zero for a key that never expires. Any goroutine may call it, until Close.
func (s *Share) Scan(id ranges.RangeID, span ranges.Span, committed func(intent.Ticket) bool, visit func(key, value []byte, ttl time.Duration) bool) error {
	i, claimed := s.byID()[id]
	if !claimed {
		return fmt.Errorf("this node did not have %v at that instant", id)
	} else if shared, _ := span.Intersect(s.Claims[i].Desc.Span); shared != span {
		return fmt.Errorf("%v did not hold %v at that instant", id, span)
	}
	f := &s.ranges[i]
	changes, err := f.changes(s.data, span, committed)
	if err != nil {
		return err
	}
	more := true
	visitChange := func() {
		l := changes[0]
		changes = changes[1:]
		if l.Found && l.Deadline == 0 {
			more = visit(l.Key, l.Value, 0)
		} else if l.Found && l.Deadline > f.decoder.Clock {
			more = visit(l.Key, l.Value, l.Deadline-f.decoder.Clock)
		}
	}
	err = s.data.Scan(f.home.Space, span, func(key, stored []byte) bool {
		for more && len(changes) > 0 && bytes.Compare(changes[0].Key, key) < 0 {
			visitChange()
		}
		if value, ttl, live := f.decoder.Decode(stored); more && live && (len(changes) == 0 || !bytes.Equal(changes[0].Key, key)) {
			more = visit(key, value, ttl)
		}
		return more
	})
	for err == nil && more && len(changes) > 0 {
		visitChange()
	}
	return err
}

// changes returns, in order, what the committed intents make of keys in span.
func (f *frozenRange) changes(disk engine.Frozen, span ranges.Span, committed func(intent.Ticket) bool) (locks []intent.Lock, _ error) {
	for _, in := range f.intents {
		if !committed(in.Ticket) {
			continue
		}
		whole, err := in.Whole(disk, f.home)
		if err != nil {
			return nil, err
		}
		for _, l := range whole.Locks {
			if l.Changes && span.Contains(l.Key) {
				locks = append(locks, l)
			}
		}
	}
	slices.SortFunc(locks, intent.ByKey)
	return locks, nil
}

// Close lets the disk drop what only the share needs.
func (s *Share) Close() { s.data.Close() }
