package expiry

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/aging"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// A leader that is frozen with its clock loses time, which a receipt from before would count against the keys that it writes
// afterwards. Only other machines can tell it so, and they may be down when that matters.
//
// Invariant: the leader's own receipt of a write with a time to live allows for all the time that its clock had
// lost when the write was sent. The simulator's scripts with a freeze and a power cut check it.

// A witness is the clock of a follower's node, in one epoch of its support. It knows nothing of the time before that.
type witness struct {
	id    ranges.ReplicaID
	epoch wire.Epoch
	aging.Witness
}

// hasReceipts reports whether an earlier receipt could count towards the age of the next write. Receipts outlast a range's last deadline.
func (k *Keeper) hasReceipts() bool { return k.keepsReceipts() || k.Receipt() != "" }

// NeedsWitness reports whether req may be proposed only once a majority has answered a heartbeat that left after it arrived.
func (k *Keeper) NeedsWitness(req *wire.Request) bool {
	if req.Options.TTL <= 0 && req.Op != wire.Prepare && req.Op != wire.Decide || !k.hasReceipts() || mutant.On("deadline-needs-no-witness") {
		return false
	}
	for _, deadline := range k.State.Touches(req, 0) {
		if deadline != 0 {
			return true
		}
	}
	return false
}

// compareClocks finds out from the followers' latest heartbeats how much time the range's clock has lost.
func (k *Keeper) compareClocks() {
	begun := len(k.witnesses) > 0
	k.witnesses = slices.DeleteFunc(k.witnesses, func(w witness) bool { return k.Follower(w.id) == nil })
	for i := range k.Followers {
		f := &k.Followers[i]
		heard, _ := f.Peer.Clock()
		seen := witness{f.ID, f.Peer.Epoch(), aging.Witness{At: heard.Theirs, Reading: k.origin.Estimate(heard.Ours)}}
		switch at := slices.IndexFunc(k.witnesses, func(w witness) bool { return w.id == f.ID }); {
		case at < 0:
			k.witnesses, k.mayHaveFrozen = append(k.witnesses, seen), k.mayHaveFrozen || begun
		case k.witnesses[at].epoch != seen.epoch && seen.epoch != 0:
			k.witnesses[at], k.mayHaveFrozen = seen, true
		case k.witnesses[at].At != seen.At && !mutant.On("short-freezes-go-unseen"):
			slip, steady := k.witnesses[at].See(seen.At, seen.Reading)
			k.clock.slip, k.mayHaveFrozen = max(k.clock.slip, slip), k.mayHaveFrozen || !steady
		}
	}
}

// noteSilence looks for a voter that has fallen silent. All the others may be frozen together while
// it is away, and none of them would know. So its receipt must not count for what they write meanwhile.
func (c *Clock) noteSilence(o *view.Own) {
	for _, other := range o.State.Desc.Replicas {
		if other.ID == o.Self || other.Role == ranges.Learner || mutant.On("absent-voter-keeps-its-receipt") {
			continue
		}
		if heard, _ := o.Peers.Peer(other.Node).Clock(); heard.Ours >= c.missedAt && o.Now().Sub(heard.Ours) >= liveness.SupportDuration {
			c.missesVoter, c.missedAt = true, o.Now()
		}
	}
}

// AllowForFreeze must precede the proposal of writes. After a loss that is large or unknown, it has the leader's own receipt
// void the earlier ones. While all followers have the whole log, that can wait until the range is writing.
func (k *Keeper) AllowForFreeze(writing bool) {
	if !k.hasReceipts() || mutant.On("leader-forgets-its-freeze") {
		k.witnesses = nil
		return
	}
	k.compareClocks()
	if writing && !k.HoldsWrites() {
		k.clock.noteSilence(k.Own)
		k.mayHaveFrozen = k.mayHaveFrozen || k.clock.missesVoter
	}
	if k.mayHaveFrozen && (writing || slices.ContainsFunc(k.Followers, func(f view.Follower) bool { return f.Match < k.Last })) {
		k.mayHaveFrozen, k.clock.anew = false, true
		k.AwaitReceipts()
	}
}
