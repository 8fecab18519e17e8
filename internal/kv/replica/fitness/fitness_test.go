package fitness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

var (
	well    = viewtest.Well
	full    = wire.Heartbeat{Healthy: true, Full: true}
	stalled = wire.Heartbeat{Stalled: true}
)

type peers = []wire.Heartbeat

// snapshotFor is the replica that is being sent a snapshot.
type snapshotFor ranges.ReplicaID

func (s snapshotFor) UnderWay(to ranges.ReplicaID) bool { return to == ranges.ReplicaID(s) }

func TestWhatTheVotersNodesAllow(t *testing.T) {
	type findings struct{ quorum, room, spares3, stalledOut bool }
	for name, c := range map[string]struct {
		peers peers
		want  findings
	}{
		"all are well":              {peers{well, well}, findings{quorum: true, room: true}},
		"one is down":               {peers{well}, findings{quorum: true, room: true}},
		"both are down":             {nil, findings{}},
		"one is full":               {peers{well, full}, findings{quorum: true, room: true, spares3: true}},
		"both are full":             {peers{full, full}, findings{quorum: true}},
		"a stalled one has no room": {peers{stalled, full}, findings{quorum: true}},
		"both have stalled":         {peers{stalled, stalled}, findings{quorum: true, room: true, stalledOut: true}},
	} {
		r := viewtest.New(t, viewtest.Voters(), c.peers...)
		j := NewJudge(&r.Leader, snapshotFor(0))
		quorum, _ := j.HasQuorum()
		if got := (findings{quorum, j.HasRoom(), j.Spare(r.Follower(3)), j.StalledOut()}); got != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestALeaderWithoutAQuorumWaitsBeforeItGivesUp(t *testing.T) {
	r := viewtest.New(t, viewtest.Voters())
	j := NewJudge(&r.Leader, snapshotFor(0))
	if _, givesUp := j.HasQuorum(); givesUp || !j.CutOff() || r.Alarm != r.Time.Add(quorumGrace) {
		t.Fatalf("at first it gives up: %v, and its alarm is at %v", givesUp, r.Alarm)
	}
	r.Wait(quorumGrace)
	if _, givesUp := j.HasQuorum(); !givesUp {
		t.Error("it goes on leading")
	}
}

func TestAVoterThatAcknowledgesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		snapshot snapshotFor
		ignores  bool
	}{
		"ignores its leader":         {0, true},
		"is excused by its snapshot": {3, false},
	} {
		r := viewtest.New(t, viewtest.Voters(), well, well)
		j := NewJudge(&r.Leader, c.snapshot)
		if _, proved := j.Review(); !proved || j.Verdicts() != nil || r.Alarm != clock.Never && c.snapshot == 0 {
			t.Errorf("%s: an idle range has the verdicts %v, and an alarm at %v", name, j.Verdicts(), r.Alarm)
		}
		r.Append(1)
		j.Proposed()
		r.Apply(2)
		for range 2 * health.Limit / view.LostAfter {
			r.Wait(view.LostAfter)
			j.Review()
		}
		quorum, _ := j.HasQuorum()
		if ignores := j.Ignores(r.Follower(3)); ignores != c.ignores || !quorum || j.Commits() != health.OK {
			t.Errorf("%s: it ignores: %v, a quorum is left: %v, commits are %v", name, ignores, quorum, j.Commits())
		}
		if v := j.Verdicts(); c.ignores && (len(v) != 1 || v[0] != ranges.NodeVerdict{Node: 3, Verdict: health.Silent}) {
			t.Errorf("%s: the verdicts are %v", name, v)
		}
	}
}

func TestALeaderWithRoomNamesTheFullNodes(t *testing.T) {
	r := viewtest.New(t, viewtest.Voters(), full, full)
	if j := NewJudge(&r.Leader, snapshotFor(0)); j.FullNodes() != "n2, n3" {
		t.Errorf("it names %q", j.FullNodes())
	}
}

// Two judges see the same history. One is reviewed at every step, and the other only if not all is well.
func TestAllWellPutsOffNoVerdict(t *testing.T) {
	var spared, unwell int
	for seed := range uint64(300) {
		random, r := rand.New(rand.NewPCG(seed, 0)), viewtest.New(t, viewtest.Voters(), well, []wire.Heartbeat{well, well, full, stalled}[seed%4])
		always, calm := NewJudge(&r.Leader, snapshotFor(0)), NewJudge(&r.Leader, snapshotFor(0))
		acks, applies := [2]float64{1, 1}, [2]float64{1, 1}
		for step := range 400 {
			r.Wait(time.Duration(random.Int64N(int64(view.LostAfter / 2))))
			if random.IntN(4) == 0 {
				r.Append(1)
				always.Proposed()
				calm.Proposed()
			}
			for i := range r.Followers {
				if random.IntN(100) == 0 {
					acks[i], applies[i] = float64(random.IntN(3))/2, float64(random.IntN(2))
				}
				if f := &r.Followers[i]; random.Float64() < acks[i] {
					f.Match = min(f.Match+1, r.Last)
					if random.Float64() < applies[i] {
						f.Applied = min(f.Match, r.Commit)
					}
					r.Commit = max(r.Commit, f.Match)
					r.State.Applied = r.Commit
					always.Heard(f, false)
					calm.Heard(f, false)
				}
			}
			changed, _ := always.Review()
			quorum, _ := always.HasQuorum()
			if !calm.AllWell() {
				unwell++
				calm.Review()
				calm.HasQuorum()
			} else if changed || !quorum || always.Ignored() {
				t.Fatalf("seed %d, step %d: all seems well, but a verdict has changed: %v, and there is a quorum: %v", seed, step, changed, quorum)
			} else {
				spared++
			}
			if !slices.Equal(always.Verdicts(), calm.Verdicts()) || always.Commits() != calm.Commits() {
				t.Fatalf("seed %d, step %d: the verdicts are %v and %v, want %v and %v", seed, step, calm.Verdicts(), calm.Commits(), always.Verdicts(), always.Commits())
			}
		}
	}
	if spared < 10_000 || unwell < 10_000 {
		t.Errorf("all was well %d times, and not %d times", spared, unwell)
	}
}
