package fitness

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

const (
	// The pause between two offers to a voter that is left behind doubles, and starts afresh when the range has shrunk
	// or the voter has half of its reserve again.
	// A refused offer is worth repeating, as other ranges may have freed the room that it lacked.
	shortestOfferGap, longestOfferGap = time.Second, 5 * time.Minute

	// refusedAtGap is the pause after three offers. The first may fail only because other parts of the voter's copy are yet to be offered.
	refusedAtGap = 8 * shortestOfferGap

	// scanGap is the least time between two scans for such a voter's sake.
	scanGap = 10 * time.Second
)

// A lastOffer is the latest to a voter that is left behind.
type lastOffer struct {
	at         clock.Time
	gap        time.Duration
	bytes      int64
	lowReserve bool
}

// LeftBehind reports whether f is a full voter that lacks entries, and is sent none.
func (j *Judge) LeftBehind(f *view.Follower) bool {
	if !j.full(f) || f.Match >= j.State.Applied || !f.Peer.Answers() {
		return false
	}
	member, _ := j.State.Desc.Replica(f.ID)
	return member.Role != ranges.Learner && j.Spare(f)
}

// TakeOfferTurn reports whether f, which is left behind, is to be offered a snapshot now.
func (j *Judge) TakeOfferTurn(f *view.Follower) bool {
	last, bytes := &j.voter(f).offer, j.State.Size.Credible()
	if j.offerIsOutdated(f) {
		last.gap = shortestOfferGap
	}
	if j.snapshots.UnderWay(f.ID) || !j.Due(last.at.Add(last.gap)) {
		return false
	}
	*last = lastOffer{at: j.Now(), gap: min(max(2*last.gap, shortestOfferGap), longestOfferGap), bytes: bytes, lowReserve: f.Peer.LowReserve()}
	return true
}

// offerIsOutdated reports whether f might now take a snapshot although it refused the last.
func (j *Judge) offerIsOutdated(f *view.Follower) bool {
	last := j.voter(f).offer
	return j.State.Size.Credible() < last.bytes || (last.lowReserve && !f.Peer.LowReserve())
}

// refusesSnapshots reports whether f has turned down several offers of the range as it now is.
func (j *Judge) refusesSnapshots(f *view.Follower) bool {
	return j.voter(f).offer.gap >= refusedAtGap && !j.snapshots.UnderWay(f.ID) && !j.offerIsOutdated(f)
}

// TakeScanTurn reports whether to measure the range now, sooner than its splits need, for a voter that is left behind.
func (j *Judge) TakeScanTurn() bool {
	if !j.State.Size.MayHaveShrunk() || !j.Due(j.nextScan) {
		return false
	}
	j.nextScan = j.Now().Add(scanGap)
	return true
}

// snapshotIsSmaller reports whether the entries that f is known to lack would take more of its room than a snapshot.
func (j *Judge) snapshotIsSmaller(f *view.Follower) bool {
	return f.Match >= j.Log.Truncated() && j.Log.BytesAfter(f.Match) > j.State.Size.Credible()
}
