// Package split decides when and where a range splits: on request, by size or by load. It proposes and applies nothing itself.
//
// It promises that a leader has one split at a time and none during a move, that a split waits a short while for
// followers that lag, and that each request which it takes on ends exactly once.
package split

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/strain"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/loadsplit"
	"github.com/drover-kv/drover/internal/kv/replica/meter"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

const (
	// MaxKeys is how many keys one entry may split a range at.
	MaxKeys = 256

	// splitTimeout is how long a split waits for a follower that lags. If that
	// one falls back on a snapshot, it will need one for every part.
	splitTimeout = time.Second
)

// A request is one split that a leader has taken on. It waits for followers that lag, is
// proposed, and ends when its entry is applied or the leader steps down.
//
// Invariants:
//  1. Its keys divide the range, which check sees to before the leader takes it on. They still do
//     when it is proposed, since a leader has one at a time, and starts no move meanwhile.
//  2. It is finished exactly once. finish checks that it is not finished twice.
type request struct {
	keys     []string
	reason   string // For the event: "requested", "size" or "load".
	done     func([]*ranges.Descriptor, error)
	at       clock.Time   // When the leader took it on.
	index    ranges.Index // Zero until it is proposed.
	finished bool
}

// check returns an error unless the range of desc can split at the keys.
func (q *request) check(desc *ranges.Descriptor) error {
	if len(q.keys) == 0 || len(q.keys) > MaxKeys {
		return fmt.Errorf("a split takes 1 to %d keys", MaxKeys)
	}
	_, err := desc.Split(q.keys, 1)
	return err
}

func (q *request) finish(parts []*ranges.Descriptor, err error) {
	if q.finished {
		panic("a split is finished twice")
	}
	q.finished = true
	if q.done != nil {
		q.done(parts, err)
	}
}

// A Splitter is one leader's part in splits.
type Splitter struct {
	*view.Leader
	request *request // Nil unless one is under way.
	size    sizeWatch
	byLoad  loadsplit.Finder
}

// New returns that of a leader which has just been elected.
func New(l *view.Leader) Splitter { return Splitter{Leader: l} }

// Active reports whether a split is under way.
func (s *Splitter) Active() bool { return s.request != nil }

// Busy reports whether the range can take on no split now.
func (s *Splitter) Busy() bool {
	return s.Active() || s.Changing() || s.Desc().Move.Active() || s.State.Frozen()
}

// Request takes on a split at keys. The range must not be Busy. done, if it is not nil, is called once, unless Request fails.
func (s *Splitter) Request(keys []string, reason string, done func([]*ranges.Descriptor, error)) error {
	q := &request{keys: keys, reason: reason, done: done, at: s.Now()}
	if err := q.check(s.Desc()); err != nil {
		return err
	}
	s.request = q
	return nil
}

// Next returns the keys of the split that is to be proposed now, or nil. The caller must then call Proposed.
// It waits for followers that lag, and while the loops do.
func (s *Splitter) Next(loops func() strain.Reading) []string {
	q := s.request
	if q == nil || q.index != 0 || s.Changing() || s.LacksCopy() || loops().Lagging() && !s.Due(q.at.Add(splitTimeout)) {
		return nil
	}
	for i := range s.Followers {
		if f := &s.Followers[i]; f.Peer.Fit() && !s.CaughtUp(f) && !s.Due(q.at.Add(splitTimeout)) {
			return nil
		}
	}
	return q.keys
}

// KeepRequested is for how long a split that an operator has asked for is not undone.
const KeepRequested = 24 * time.Hour

// KeepFor returns for how long no merge is to undo the split that is under way.
func (s *Splitter) KeepFor() time.Duration {
	return map[string]time.Duration{"requested": KeepRequested, "load": time.Hour}[s.request.reason]
}

// Proposed takes the index of the split's entry.
func (s *Splitter) Proposed(index ranges.Index) { s.request.index = index }

// Keeps returns what the range will have of its span, once any split that is in the log has been applied.
func (s *Splitter) Keeps() ranges.Span {
	span := s.Desc().Span
	if q := s.request; q != nil && q.index != 0 {
		span.End = q.keys[0]
	}
	return span
}

// Applied follows the applying of a split, which may be an earlier leader's. It returns the reason for it, and what to
// call with the parts once the leader serves them no more.
func (s *Splitter) Applied() (reason string, finish func(parts []*ranges.Descriptor)) {
	q := cmp.Or(s.request, new(request))
	s.request, s.byLoad = nil, loadsplit.Finder{}
	return q.reason, func(parts []*ranges.Descriptor) { q.finish(parts, nil) }
}

// Fail ends the split that is under way, if any, because the leadership has ended.
func (s *Splitter) Fail(err error) {
	if s.request != nil {
		s.request.finish(nil, err)
	}
}

// splitsItself reports whether the range may split without being asked to.
func (s *Splitter) splitsItself() bool {
	return s.Range() != ranges.SystemRange && !s.Desc().Move.Active() && !slices.Contains(s.Settings.KeepWhole, s.Range())
}

// BusyPerS is the load at which a range splits, if it stays so busy and a key can be found that divides its traffic.
const BusyPerS = 2500

// WatchLoad follows a period with perS requests a second. It reports whether it has taken on
// a split that divides the traffic of a busy range. If it cannot now, it does after the next trial.
func (s *Splitter) WatchLoad(perS float64, traffic *meter.Traffic) (splits bool) {
	keys, sampled := traffic.Resample(perS)
	if perS < BusyPerS || !s.Settings.SplitByLoad || !s.splitsItself() {
		s.byLoad = loadsplit.Finder{}
		return false
	}
	if !sampled {
		return false
	}
	for i := range keys {
		if wire.IsMessage([]byte(keys[i])) { // Whatever adds to the log of messages needs its end, so no split divides that load.
			keys[i] = string(wire.MessageKey(0, 0))
		}
	}
	key, found := s.byLoad.Observe(keys)
	return found && !s.Busy() && s.Request([]string{key}, "load", nil) == nil
}
