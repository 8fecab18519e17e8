package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const milli = time.Millisecond

// A path takes a link's probes to its peer and back.
type path struct {
	Link
	Commits
	counts   Beat
	peerSync time.Duration
	now      clock.Time
}

func newPath() *path {
	p := &path{now: clock.Time(time.Hour)}
	p.interval(milli)
	return p
}

// interval has one probe, which is answered after trip unless that is zero, and one heartbeat.
func (p *path) interval(trip time.Duration) {
	p.Probed(p.now)
	if trip > 0 {
		p.Answered(p.now.Add(trip), p.now, p.peerSync)
	}
	p.now = p.now.Add(200 * milli)
	p.Heard(p.now, p.counts)
	p.EndWindow(slices.Values([]*Link{&p.Link}))
}

func TestTheStateOfALink(t *testing.T) {
	for name, c := range map[string]struct {
		trip                time.Duration
		delivered, received uint64
		doubted, slowClock  bool
		want                State
		backlogged          bool
	}{
		"a short queue":            {trip: 90 * milli, want: Up},
		"a standing queue":         {trip: 800 * milli, want: Behind},
		"a backlog":                {trip: 1100 * milli, want: Behind, backlogged: true},
		"no answer, but it moves":  {delivered: 1, received: 1, want: Behind, backlogged: true},
		"nothing gets there":       {received: 1, want: Stuck, backlogged: true},
		"nothing comes back":       {delivered: 1, want: Stuck, backlogged: true},
		"large packets are lost":   {trip: milli, doubted: true, want: Behind},
		"a clock that is too slow": {trip: milli, slowClock: true, want: Behind, backlogged: true},
	} {
		p := newPath()
		if c.doubted {
			p.Doubt(p.now)
		}
		for range 15 {
			p.counts = Beat{p.counts.Delivered + c.delivered, p.counts.Received + c.received, c.slowClock}
			p.interval(c.trip)
		}
		if p.State(true) != c.want || p.Backlogged() != c.backlogged || p.State(false) != Down {
			t.Errorf("%s: it is %v, and backlogged: %v", name, p.State(true), p.Backlogged())
		}
		p.counts.SlowClock = false
		p.Passed(p.now, p.now)
		p.interval(milli)
		if p.State(true) != Up || !p.Clear() {
			t.Errorf("%s: afterwards it is %v", name, p.State(true))
		}
	}
}

func TestAPauseIsNoQueue(t *testing.T) {
	p := newPath()
	p.Probed(p.now)
	for range 3 { // Its heartbeats come before its answers.
		p.Heard(p.now.Add(900*milli), Beat{})
	}
	if p.State(true) != Up || p.LosingGround() {
		t.Errorf("it is %v, and losing ground: %v", p.State(true), p.LosingGround())
	}
}

func TestOnlyALaterLargeProbeEndsADoubt(t *testing.T) {
	p := newPath()
	p.Doubt(p.now)
	if p.Passed(p.now-1, p.now+1) || p.Passed(p.now+2, p.now+1) || !p.Passed(p.now, p.now+1) {
		t.Error("the wrong one did")
	}
}

func TestLatenessIgnoresOnePause(t *testing.T) {
	for want, trips := range map[time.Duration][]time.Duration{
		4 * milli:   {5, 2, 5, 2, 5},
		199 * milli: {5, 5, 0, 0, 0},
		milli:       {2, 2, 300, 90, 2},
	} {
		p := newPath()
		for _, trip := range trips {
			p.interval(trip * milli)
		}
		if got := p.Lateness(); got != want {
			t.Errorf("round trips of %d ms give %v", trips, got)
		}
	}
}

func TestAnEighthOfASyncCountsAsLateness(t *testing.T) {
	p := newPath()
	p.peerSync = 80 * milli
	for range 5 {
		p.interval(2 * milli)
	}
	if got := p.Lateness(); got != 11*milli {
		t.Errorf("a queue of 1 ms and syncs of 80 ms give %v", got)
	}
}

func TestALongQueueIsNoticedByTheThirdHeartbeat(t *testing.T) {
	p := newPath()
	for _, queue := range []time.Duration{110, 150, 190} {
		p.interval(milli + queue*milli)
	}
	if got := p.State(true); got != Behind {
		t.Errorf("it is %v", got)
	}
}

func TestAnAnswerIsOwedUntilTheLastProbeHasOne(t *testing.T) {
	var d Link
	rng, now, owed := rand.New(rand.NewPCG(1, 2)), clock.Time(time.Hour), false
	var probes []clock.Time
	for step := range 1000 {
		now = now.Add(ProbeGap)
		if len(probes) == 0 || rng.IntN(2) == 0 {
			d.Probed(now)
			probes, owed = append(probes, now), true
		} else { // Answers may be lost, repeated or out of order.
			back := min(rng.IntN(3), len(probes)-1)
			d.Answered(now, probes[len(probes)-1-back], 0)
			owed = owed && back > 0
		}
		if (d.owedSince != 0) != owed {
			t.Fatalf("step %d: it is owed since %v", step, d.owedSince)
		}
	}
}

// A slow disk is part of what a commit takes without any queue, unless the load may be what makes it slow.
func TestASlowDiskIsNoQueue(t *testing.T) {
	const sync = 400 * time.Millisecond
	for _, c := range []struct {
		name                    string
		own, peer, queue, takes time.Duration
		bytes                   int64
		counts                  bool
	}{
		{"the peer's disk", 0, sync, 0, sync, 1000, true},
		{"its own disk", sync, 0, 0, sync, 1000, true},
		{"a disk that commits do without", 0, sync, 0, time.Millisecond, 1000, false},
		{"large batches", sync, sync, 0, sync, 8 << 20, false},
		{"a busy loop", sync, sync, 60 * time.Millisecond, sync, 1000, false},
	} {
		var peer Link
		commits, now := Commits{Sync: c.own, SyncedBytes: c.bytes}, clock.Time(time.Hour)
		for range 3 {
			for _, queue := range []time.Duration{0, c.queue} {
				sent := now + 1
				peer.Probed(sent)
				now = sent.Add(time.Millisecond + queue)
				peer.Answered(now, sent, c.peer)
			}
			commits.Note(c.takes)
			commits.EndWindow(slices.Values([]*Link{&peer}))
		}
		if d := commits.Distance(); c.counts != (d >= 2*sync) {
			t.Errorf("%s: the distance is %v", c.name, d)
		}
	}
}

func TestAPeerThatDoesNotAnswerIsLate(t *testing.T) {
	p := newPath()
	for range 15 {
		p.interval(0)
	}
	if late := p.Lateness(); late < 2*time.Second {
		t.Errorf("after 3 s without an answer it is %v late", late)
	}
}
