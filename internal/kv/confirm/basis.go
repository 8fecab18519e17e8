// Package confirm shows that a leader's answer to a read is not stale, and assumes nothing about clocks.
// docs/internals/protocol.md teaches the protocol, and journal/decisions/reads-leave-the-loop.md says why it was chosen.
//
// A leader makes an answer at once, on any goroutine, with no check that it still leads. That answer is tentative, and has a Basis: the
// voters, and the epochs in which they supported the leader. It is right once a majority, counting the leader, is known to have been in
// those epochs at any moments after the read began. Each of them had then not voted in a later term, unless the leader had released it,
// which it does only after it has stopped making answers. So no later leader had been elected when the read began.
//
// An answer also has a horizon, and misses no write whose deadline is before that. The followers' words bring their clocks, which must
// show that the read began before the horizon. See liveness.Judged.
//
// Either the asker finds that out, from a wire.Basis, or the leader's node does, with a Confirmer. The package does no I/O and reads no clock.
package confirm

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// A Basis is what a leader's answers rest on. It never changes once it is in use, so any goroutine may call its methods.
//
// A node has thousands, so a read rarely finds one in the processor's cache. The slices therefore point into
// the inline arrays where they fit, and a Basis must not be copied.
type Basis struct {
	self       ranges.ReplicaID
	replicas   []ranges.Replica
	supporters []supporter

	inlineReplicas   [ranges.Copies]ranges.Replica
	inlineSupporters [ranges.Copies - 1]supporter
}

// A supporter is a follower, and the epoch that it named in its last answer to this leader.
type supporter struct {
	id    ranges.ReplicaID
	peer  *liveness.Peer
	epoch wire.Epoch
}

// current reports whether its node is not known to have left that epoch. One that has is never counted, since an old copy of it could still speak for the epoch.
func (s supporter) current() bool { return s.epoch != 0 && s.peer.Epoch() == s.epoch }

// Init makes b that of the leader self, whose followers have yet to name any epoch.
func (b *Basis) Init(self ranges.ReplicaID, replicas []ranges.Replica) {
	b.self, b.replicas, b.supporters = self, append(b.inlineReplicas[:0], replicas...), b.inlineSupporters[:0]
}

// Add adds a follower.
func (b *Basis) Add(id ranges.ReplicaID, peer *liveness.Peer, epoch wire.Epoch) {
	b.supporters = append(b.supporters, supporter{id, peer, epoch})
}

// Only returns b without the followers that fail the test.
func (b *Basis) Only(counts func(ranges.ReplicaID) bool) *Basis {
	if !slices.ContainsFunc(b.supporters, func(s supporter) bool { return !counts(s.id) }) {
		return b
	}
	some := new(Basis)
	some.Init(b.self, b.replicas)
	for _, s := range b.supporters {
		if counts(s.id) {
			some.Add(s.id, s.peer, s.epoch)
		}
	}
	return some
}

// Prefetch reads each of b's cache lines. Its result means nothing.
func (b *Basis) Prefetch() int {
	return len(b.supporters) + int(b.inlineReplicas[0].ID) + int(b.inlineSupporters[len(b.inlineSupporters)-1].id)
}

// Confirmed reports whether a majority has named its epochs in answer to something that left this node after mark, which is from liveness.Tracker.Mark.
func (b *Basis) Confirmed(mark clock.Time) bool {
	return b.majority(func(s supporter) bool { return s.peer.Confirms(s.epoch, mark) })
}

// Current reports whether a majority may still be in its epochs. If not, only the replica can get new ones.
func (b *Basis) Current() bool { return b.majority(supporter.current) }

// Pending reports whether Confirmed only waits for supporters that are live. It must not run beside the Tracker's Receive or Tick.
func (b *Basis) Pending(mark clock.Time) bool {
	return !b.Confirmed(mark) && b.majority(func(s supporter) bool { return s.peer.Live() && s.current() })
}

// Name writes b down for an asker that confirms it. It reports false for a joint configuration, and if b is not Current.
// horizon must have been taken before the answer was made.
func (b *Basis) Name(named *wire.Basis, horizon liveness.Judged) bool {
	voters := 0
	named.Len = 0
	for _, r := range b.replicas {
		if r.Role == ranges.Learner && !mutant.On("basis-names-a-learner") {
			continue
		}
		if r.Role == ranges.Incoming || r.Role == ranges.Outgoing || voters == ranges.MaxCopies {
			return false
		}
		if r.Role.InOldSet() {
			voters++
		}
		for _, s := range b.supporters {
			if s.id == r.ID && s.current() && int(named.Len) < len(named.Followers) {
				named.Followers[named.Len] = wire.Support{Node: r.Node, Epoch: s.epoch}
				named.Until[named.Len] = s.peer.ClockAt(horizon)
				named.Len++
			}
		}
	}
	named.Need = uint8(voters / 2)
	return named.Len >= named.Need
}

// HeldBy reports whether a majority is in its epochs, by the word of holds.
func (b *Basis) HeldBy(holds func(follower wire.Support) bool) bool {
	return b.majority(func(s supporter) bool { return s.epoch != 0 && holds(wire.Support{Node: s.peer.Node, Epoch: s.epoch}) })
}

// majority reports whether the leader and the followers that pass the test are a quorum.
func (b *Basis) majority(supports func(supporter) bool) bool {
	desc := ranges.Descriptor{Replicas: b.replicas}
	return desc.Quorum(func(r ranges.Replica) bool {
		for _, s := range b.supporters {
			if s.id == r.ID {
				return supports(s)
			}
		}
		return r.ID == b.self
	})
}
