package confirm

import (
	"maps"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// A herd is node 1, which leads, and its followers. Heartbeats pass only in beat, and questions only in answer.
type herd struct {
	t          *testing.T
	now        clock.Time
	trackers   map[ranges.NodeID]*liveness.Tracker
	confirmers map[ranges.NodeID]*Confirmer
	questions  map[ranges.NodeID][]wire.Confirm // On their way.
	released   map[int]bool
	claims     int
	sparing    bool // Of the next claims.
}

func (*herd) Withdrawn(ranges.NodeID) {}
func (*herd) Changed(ranges.NodeID)   {}

func newHerd(t *testing.T, nodes ranges.NodeID) *herd {
	h := &herd{t: t, now: 1e9, trackers: map[ranges.NodeID]*liveness.Tracker{}, confirmers: map[ranges.NodeID]*Confirmer{},
		questions: map[ranges.NodeID][]wire.Confirm{}, released: map[int]bool{}}
	for id := ranges.NodeID(1); id <= nodes; id++ {
		h.trackers[id] = liveness.New(1, 0, h.now, h)
		h.confirmers[id] = NewConfirmer(h.trackers[id], func(to ranges.NodeID, m wire.Confirm) {
			if m.Answer {
				h.confirmers[to].Receive(id, &m, h.now)
			} else {
				h.questions[to] = append(h.questions[to], m)
			}
		})
		if id != 1 {
			h.trackers[id].Share(1, 1)
			h.trackers[1].Share(id, 1)
		}
	}
	h.beat(3 * time.Second)
	return h
}

func (h *herd) beat(d time.Duration) {
	for range d / time.Millisecond {
		h.now = h.now.Add(time.Millisecond)
		for id, tracker := range h.trackers {
			tracker.Tick(h.now, wire.Heartbeat{Healthy: true}, func(to ranges.NodeID, b *wire.Heartbeat) { h.trackers[to].Receive(id, b, h.now) })
		}
	}
}

// basis gives node 1 the first role, and so on.
func (h *herd) basis(roles ...ranges.Role) *Basis {
	var replicas []ranges.Replica
	for i, role := range roles {
		replicas = append(replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Role: role})
	}
	b := new(Basis)
	b.Init(1, replicas)
	for _, r := range replicas[1:] {
		peer := h.trackers[1].Peer(r.Node)
		b.Add(r.ID, peer, peer.Epoch())
	}
	return b
}

type releaser func(confirmed bool)

func (r releaser) Release(_ int, confirmed bool) { r(confirmed) }

// claim makes the next claim. They count from zero.
func (h *herd) claim(b *Basis) {
	number, c := h.claims, h.confirmers[1]
	h.claims++
	c.Hold(releaser(func(confirmed bool) {
		if _, twice := h.released[number]; twice {
			h.t.Errorf("claim %d is released twice", number)
		}
		h.released[number] = confirmed
	}), Claim{Basis: b, Mark: c.Mark(), Sparing: h.sparing})
}

func (h *herd) tick(after time.Duration) (hails bool) {
	h.now = h.now.Add(after)
	_, hails = h.confirmers[1].Tick(h.now, version.Binary)
	return hails
}

func (h *herd) answer(from ranges.NodeID) {
	for _, question := range h.questions[from] {
		h.confirmers[from].Receive(1, &question, h.now)
	}
	delete(h.questions, from)
	h.tick(0)
}

func (h *herd) wantReleased(want map[int]bool) {
	h.t.Helper()
	if !maps.Equal(h.released, want) {
		h.t.Fatalf("released %v, want %v", h.released, want)
	}
}

const voter = ranges.Voter

func TestOneQuestionServesAllClaimsBeforeIt(t *testing.T) {
	h, want := newHerd(t, 3), map[int]bool{}
	for i := range 1000 {
		h.claim(h.basis(voter, voter, voter))
		want[i] = true
	}
	h.tick(0)
	h.claim(h.basis(voter, voter, voter))
	h.tick(0) // The clock stands still, and orders nothing.
	if len(h.questions[2]) != 1 || len(h.questions[3]) != 1 {
		t.Fatalf("asked %v", h.questions)
	}
	h.answer(2)
	h.wantReleased(want)
	h.answer(3)
	h.wantReleased(want)
	h.answer(3)
	want[1000] = true
	h.wantReleased(want)
}

func TestAClaimNeedsItsOwnQuorum(t *testing.T) {
	h := newHerd(t, 5)
	h.claim(h.basis(voter, voter, voter, voter, voter))
	h.claim(h.basis(voter, voter, voter, ranges.Learner))
	h.claim(h.basis(voter, voter, ranges.Outgoing, ranges.Incoming))
	h.claim(h.basis(voter))
	h.tick(0)
	h.answer(4)
	h.wantReleased(map[int]bool{3: true})
	h.answer(5)
	h.wantReleased(map[int]bool{0: true, 3: true})
	h.answer(3)
	h.wantReleased(map[int]bool{0: true, 1: true, 2: true, 3: true})
}

func TestAFollowerThatHasWithdrawnConfirmsNothing(t *testing.T) {
	h := newHerd(t, 3)
	b := h.basis(voter, voter, voter)
	for later := h.now; h.confirmers[2].Given().Of(1) != 0; later = later.Add(time.Millisecond) { // The leader is frozen, and learns nothing.
		h.trackers[2].Tick(later, wire.Heartbeat{Healthy: true}, func(ranges.NodeID, *wire.Heartbeat) {})
	}
	h.claim(b)
	h.tick(0)
	h.answer(2)
	h.tick(HoldFor - 1)
	h.wantReleased(nil)
	h.tick(1)
	h.answer(3)
	h.wantReleased(map[int]bool{0: false})
}

func TestHeartbeatsConfirmWhileQuestionsAreSlow(t *testing.T) {
	h := newHerd(t, 3)
	b := h.basis(voter, voter, voter)
	h.claim(b)
	if h.tick(0) || h.tick(hailAfter-1) || !h.tick(1) {
		t.Fatal("heartbeats are not sent just after hailAfter")
	}
	h.beat(2 * time.Millisecond)
	h.tick(0)
	h.wantReleased(map[int]bool{0: true})

	h.claim(b)
	if !h.tick(0) {
		t.Fatal("the next claim waits for the slow questions again")
	}
	if len(h.questions[2]) != 1 {
		t.Fatalf("the slow peer has been asked %v", h.questions[2])
	}
	h.answer(2)
	h.tick(HoldFor)
	h.claim(b)
	h.tick(0)
	h.answer(2)
	h.claim(b)
	if h.tick(0) {
		t.Fatal("heartbeats are sent after a prompt answer")
	}
}

func TestPeersThatMayNotKnowQuestionsAreAskedByHeartbeats(t *testing.T) {
	h := newHerd(t, 3)
	h.claim(h.basis(voter, voter, voter))
	h.confirmers[1].Tick(h.now, version.V0_4)
	h.beat(2 * time.Millisecond)
	h.confirmers[1].Tick(h.now, version.V0_4)
	h.wantReleased(map[int]bool{0: true})
	if len(h.questions) > 0 {
		t.Errorf("asked %v", h.questions)
	}
}

func TestASparingClaimSendsFewQuestionsIntoAQueue(t *testing.T) {
	h := newHerd(t, 2)
	h.sparing = true
	asks := func(after time.Duration) bool {
		h.beat(after)
		h.claim(h.basis(voter, voter))
		h.tick(0)
		return len(h.questions[2]) > 0
	}
	if !asks(0) {
		t.Fatal("a prompt peer gets no question")
	}
	h.tick(spareAfter)
	h.answer(2)
	if asks(0) {
		t.Fatal("a peer with a queue gets one")
	}
	h.beat(2 * time.Millisecond)
	h.tick(0)
	h.wantReleased(map[int]bool{0: true, 1: true})
	if !asks(spareFor) {
		t.Error("it never gets another")
	}
}

func TestWhatAnAskerIsTold(t *testing.T) {
	h := newHerd(t, 5)
	for name, c := range map[string]struct {
		basis     *Basis
		told      bool
		need, all uint8
	}{
		"one voter":       {h.basis(voter), true, 0, 0},
		"two":             {h.basis(voter, voter), true, 1, 1},
		"five":            {h.basis(voter, voter, voter, voter, voter), true, 2, 4},
		"a learner":       {h.basis(voter, voter, voter, ranges.Learner), true, 1, 2},
		"a joint config":  {basis: h.basis(voter, voter, ranges.Outgoing, ranges.Incoming)},
		"too few support": {basis: h.basis(voter, voter, voter).Only(func(ranges.ReplicaID) bool { return false })},
	} {
		var named wire.Basis
		if told := c.basis.Name(&named, 0); told != c.told || told && (named.Need != c.need || named.Len != c.all) {
			t.Errorf("%s: got %v and %+v", name, told, named)
		}
	}
}
