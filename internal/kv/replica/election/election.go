// Package election decides when a replica without a leader campaigns. It replaces Raft's election
// timeout, which needs ticks: a replica starts to search for a leader when its support for the last
// one ends, takes its place in an order of the voters, and backs off after each failed try.
//
// Nothing here bears on safety. A campaign at the wrong moment costs time, and never a right answer.
// The package reads no clock and sends nothing. Its caller keeps a Schedule for each replica, tells it
// what happens, and makes a try when Next has come, in these steps:
//
//	Backs         says whether to leave the try to another replica, and Defer.
//	SetStranded   says whether the replica could win. If not, the try is only to tell the others.
//	TakeSlot      waits for a slot, by which the node spreads out its replicas' campaigns.
//	MayStillWin   once Next has come again, for a candidate. If it may, it only repeats its requests.
//	Campaign      otherwise, just before Raft campaigns.
//	BackOff       ends the try, with or without a campaign, and plans the one after it.
package election

import (
	"math/rand/v2"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

const (
	// Timeout is what a healthy election is allowed before another starts.
	Timeout = 200 * time.Millisecond

	// patience is what an election is allowed if it is known to be under way, and only slow.
	patience = 2 * time.Second

	// The wait after a try doubles this many times at most. Only a change in liveness or
	// membership can help a stranded replica, and those wake it, so it may wait longer.
	maxDoublings         = 2
	maxStrandedDoublings = 6

	maxTries = 100 // The count stops here, so that it never wraps round.
)

// A View is what a replica knows, at one moment, of its range and of the other nodes.
type View struct {
	Now   clock.Time
	Rand  *rand.Rand
	Self  ranges.ReplicaID
	Term  ranges.Term
	Desc  *ranges.Descriptor
	Peers *liveness.Tracker
}

// jitter returns between one and one and a half times d.
func (v View) jitter(d time.Duration) time.Duration {
	return d + time.Duration(v.Rand.Int64N(int64(d/2)))
}

// timeout is Timeout for this node as it runs now, doubled so many times.
func (v View) timeout(doublings uint8) time.Duration { return Timeout<<doublings + v.Peers.Slack() }

// past reports whether a time limit has run out, with the slack that this node has now.
func (v View) past(limit clock.Time) bool { return v.Now >= limit.Add(v.Peers.Slack()) }

// A Schedule is one replica's search for a leader. The zero Schedule has planned nothing.
//
// Invariant: each campaign has a slot of its own, so a node that loses thousands of leaders at once
// does not hold thousands of elections at once. Campaign checks it.
type Schedule struct {
	at       clock.Time // When to try next. Zero while there is a leader.
	tries    uint8      // How many tries have failed since the search began.
	slotted  bool       // at is a slot that the node has reserved for a campaign.
	stranded bool       // The last try found that this replica could not campaign, or not win.
	newborn  bool       // The range has not had a leader yet.
	starved  bool       // The node was starved when Next last looked, so at may be far off.

	candidacy candidacy
	ballot    ballot
	tie       tie

	wasIgnored bool             // This replica's last leadership ended because its followers ignored it.
	madeWay    ranges.ReplicaID // The leader, perhaps this replica, that stepped down for another. Zero once a leader is heard.
}

// Open plans the first try of a replica that has just been opened. Its node may not vote for a while yet.
func (s *Schedule) Open(v View) { s.at = max(v.Now, v.Peers.VotesFrom()).Add(s.delay(v)) }

// PlanFirst follows Open if the range has just split off. The replica campaigns at once if its
// node led the range that split, and otherwise only if that node's campaign fails.
func (s *Schedule) PlanFirst(now clock.Time, led bool) {
	s.newborn = true
	if led {
		s.at = now
	} else {
		s.at = s.at.Add(3 * Timeout)
	}
}

// Next returns when to try next. If no search is under way, it begins one.
// On a starved node it may be only the time to ask again: a wait that starvation has made long ends with it.
func (s *Schedule) Next(v View) clock.Time {
	starved := v.Peers.Starvation() > 0
	if s.at == 0 {
		s.at = v.Now.Add(s.delay(v))
	} else if s.starved && !starved && !s.slotted {
		s.at = min(s.at, v.Now.Add(s.delay(v)))
	}
	s.starved = starved
	if starved {
		return min(s.at, v.Peers.NextLook(v.Now, v.Now))
	}
	return s.at
}

// Tried reports whether the present search has made a try.
func (s *Schedule) Tried() bool { return s.tries > 0 }

// SetStranded begins a try. A replica is stranded if it cannot campaign, or cannot win.
func (s *Schedule) SetStranded(stranded bool) { s.stranded = stranded }

// HasSlot reports whether Next is a slot that the node has reserved for this replica.
func (s *Schedule) HasSlot() bool { return s.slotted }

// TakeSlot puts the try off until a slot that the node has reserved.
func (s *Schedule) TakeSlot(slot clock.Time) { s.at, s.slotted = slot, true }

// Campaign notes that Raft is about to ask for pre-votes.
func (s *Schedule) Campaign(v View) {
	if !s.slotted {
		panic("a replica campaigns without a slot")
	}
	if s.tie.term != v.Term || v.Now >= s.tie.until {
		s.tie.yields = false
	}
}

// BackOff ends a try, and returns when to make the next if this one finds no leader.
func (s *Schedule) BackOff(v View) clock.Time {
	doublings := min(s.tries, maxDoublings)
	if s.stranded {
		doublings = min(s.tries, maxStrandedDoublings)
	}
	s.at, s.slotted, s.tries = v.Now.Add(v.jitter(v.timeout(doublings))), false, min(s.tries+1, maxTries)
	return s.Next(v)
}

// Defer puts off this replica's campaign, to leave time for an election that is under way.
func (s *Schedule) Defer(v View) {
	if s.at < v.Now.Add(Timeout) {
		s.at, s.slotted = v.Now.Add(v.jitter(3*v.timeout(0)/2)), false
	}
}

// RivalStands notes that another replica has won its pre-votes. A leader that was ignored leaves it
// time: it has the longest log, and would take the term from a rival whose votes are slow to come.
//
// So would a replica that is changing places, which must come after the voters that stay: see delay.
// It backs such a rival, even if its own log is longer and it has to refuse its vote.
func (s *Schedule) RivalStands(v View, rival ranges.Replica) {
	if s.wasIgnored && s.madeWay == v.Self {
		s.at, s.slotted = max(s.at, v.Now.Add(patience)), false
	}
	if self, _ := v.Desc.Replica(v.Self); self.Role != ranges.Voter && rival.Role == ranges.Voter {
		s.Voted(v, rival.ID)
	}
}

// Outdated notes that this replica's try has failed because it had missed a term. It leaves time for an election
// that may be under way. Two whole backoffs would outlast the wait of a leader that was ignored, and that would win again.
func (s *Schedule) Outdated(now clock.Time) {
	if soon := now.Add(2 * Timeout); s.tries > 0 && !s.slotted && !s.wasIgnored {
		s.at = min(s.at, soon)
	}
}

// Hurry makes the next try due at now.
func (s *Schedule) Hurry(now clock.Time) { s.at = now }

// Overtake is called when loser asks for a pre-vote with a shorter log than this replica's.
// preCandidate says whether this replica is asking for pre-votes too.
//
// The loser cannot win, so this replica campaigns at once and does not wait for its place in the order.
// It does so even after its own pre-votes have failed, perhaps only because the loser still supported
// a leader then. If this node abstains, or the replica is changing places with another, it keeps its place
// behind all voters but the loser, and only cuts its backoff short.
func (s *Schedule) Overtake(v View, loser ranges.ReplicaID, preCandidate bool) {
	waiting := s.tries == 0 || preCandidate
	if !waiting || s.slotted || s.madeWay == v.Self {
		return
	}
	switch self, _ := v.Desc.Replica(v.Self); {
	case campaignRank(self.Role, v.Peers.Abstains(v.Now)) == 0:
		s.at = v.Now
	case s.tries > 0:
		s.at = min(s.at, v.Now.Add(s.delayWithout(v, loser)))
	}
}

// Reset ends the search, and forgets its failures. The caller calls it while the replica has a leader.
func (s *Schedule) Reset() {
	s.at, s.tries, s.slotted, s.stranded, s.newborn, s.starved = 0, 0, false, false, false, false
}

// EndBackoff starts the search afresh if a try has failed. The caller knows that the cause is gone.
func (s *Schedule) EndBackoff() {
	if s.tries > 0 {
		s.Reset()
	}
}

// Reconsider ends a stranded replica's long wait, as it may be able to campaign now.
func (s *Schedule) Reconsider() {
	if s.stranded {
		s.Reset()
	}
}

// HeardLeader notes that some replica leads.
func (s *Schedule) HeardLeader() { s.madeWay, s.candidacy, s.ballot = 0, candidacy{}, ballot{} }

// LeaderMadeWay notes that the leader has stepped down for another replica, and so is no rival.
func (s *Schedule) LeaderMadeWay(leader ranges.ReplicaID) { s.madeWay = leader }

// MakeWay notes that this replica has stepped down for another, and plans its campaign after all others.
func (s *Schedule) MakeWay(v View) {
	s.madeWay = v.Self
	s.at = v.Now.Add(s.delay(v))
}

// Ignored notes that this replica is about to step down because its followers ignore it.
func (s *Schedule) Ignored() { s.wasIgnored = true }

// Acknowledged notes that an entry of this replica's has got through after all. If it stepped down for
// being ignored, its followers were only late, and it need not wait any longer than another leader that made way.
func (s *Schedule) Acknowledged(v View) {
	if s.wasIgnored && s.madeWay == v.Self {
		s.wasIgnored = false
		s.at = min(s.at, v.Now.Add(s.delay(v)))
	}
}

// Won ends the search, since this replica now leads. It reports whether the replica had
// missed a leader, which it has not after a leadership transfer or a split.
func (s *Schedule) Won() (missedLeader bool) {
	missedLeader = s.tries > 0 && !s.newborn
	s.Reset()
	s.madeWay, s.wasIgnored, s.candidacy, s.ballot = 0, false, candidacy{}, ballot{}
	return missedLeader
}
