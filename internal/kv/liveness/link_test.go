package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/strain"
	"github.com/drover-kv/drover/internal/base/wire"
)

const ms = time.Millisecond

// A fakePeer answers every probe alike.
type fakePeer struct {
	distance, queue, sync time.Duration
	shared                int

	deaf, losesLarge bool
	finds            health.Finding
	probes           int
}

// An observer is a node with fake peers, whose log keeps moving.
type observer struct {
	*Tracker
	now     clock.Time
	fakes   []fakePeer
	commits time.Duration // What its own entries take.
	due     map[clock.Time][]func()
}

// observe returns an observer that has learnt its peers' distances.
func observe(fakes ...fakePeer) *observer {
	o := &observer{now: clock.Time(time.Hour), due: map[clock.Time][]func(){}}
	o.Tracker = New(1, 0, o.now, &end{})
	for i, f := range fakes {
		o.Share(ranges.NodeID(i+1), f.shared)
		o.fakes = append(o.fakes, fakePeer{distance: f.distance})
	}
	o.run(time.Second)
	o.fakes = fakes
	return o
}

func (o *observer) lastPeer() *Peer { return o.Peer(ranges.NodeID(len(o.fakes))) }

// run returns the worst that was found of each peer.
func (o *observer) run(d time.Duration) []health.Finding {
	worst := make([]health.Finding, len(o.fakes))
	for range d / ms {
		o.now = o.now.Add(ms)
		for _, f := range o.due[o.now] {
			f()
		}
		o.Commits.Note(o.commits)
		o.Tick(o.now, wire.Heartbeat{Healthy: true}, func(to ranges.NodeID, b *wire.Heartbeat) { worst[to-1] = max(worst[to-1], b.Finds) })
		for i := 0; i < len(o.fakes) && o.now%clock.Time(Interval) == 0; i++ {
			b := wire.Heartbeat{Boot: 1, Sent: o.now, Healthy: true, Finds: o.fakes[i].finds}
			if !o.fakes[i].deaf {
				b.EchoBoot, b.Echo, b.Epoch = 1, o.now, 1
			}
			o.Receive(ranges.NodeID(i+1), &b, o.now)
		}
		o.Probe(o.now, uint64(o.now), func(to ranges.NodeID, probe *wire.Probe) {
			f := &o.fakes[to-1]
			f.probes++
			if at := o.now.Add(f.distance + f.queue); !f.deaf {
				o.due[at] = append(o.due[at], func() { o.Answered(to, &wire.Probe{Sent: probe.Sent, Sync: f.sync}, at) })
			}
		})
		o.ProbeLarge(o.now, func(to ranges.NodeID, sent clock.Time) {
			if !o.fakes[to-1].losesLarge {
				o.Passed(to, sent, o.now)
			}
		})
	}
	return worst
}

func queues(queue time.Duration) fakePeer {
	return fakePeer{distance: ms, queue: queue, sync: ms, shared: 100}
}

func TestAPeerIsBlamedOnlyBesideTheOthers(t *testing.T) {
	syncs := func(sync time.Duration) fakePeer { return fakePeer{distance: ms, queue: ms, sync: sync, shared: 100} }
	joiner := fakePeer{distance: ms, sync: ms, shared: 5}
	for name, tc := range map[string]struct {
		peers []fakePeer
		want  health.Finding // Of the last.
	}{
		"mildly slow":               {[]fakePeer{queues(2 * ms), queues(6 * ms)}, health.Prompt},
		"near its limit":            {[]fakePeer{queues(30 * ms), queues(450 * ms)}, health.Prompt},
		"late beside calm ones":     {[]fakePeer{queues(8 * ms), queues(450 * ms)}, health.Slow},
		"backlogged":                {[]fakePeer{queues(2 * ms), queues(1100 * ms)}, health.Backlogged},
		"swamped beside busy ones":  {[]fakePeer{queues(15 * ms), queues(1100 * ms)}, health.Backlogged},
		"one of two slow ones":      {[]fakePeer{queues(ms), queues(ms), queues(150 * ms), queues(150 * ms)}, health.Slow},
		"the main partner":          {[]fakePeer{joiner, queues(150 * ms)}, health.Slow},
		"a slow disk":               {[]fakePeer{syncs(ms), syncs(100 * ms)}, health.Prompt},
		"a disk busy with a move":   {[]fakePeer{syncs(ms), syncs(15 * ms)}, health.Prompt},
		"all disks stalled":         {[]fakePeer{syncs(time.Second), syncs(2 * time.Second)}, health.Prompt},
		"the longest in overload":   {[]fakePeer{queues(60 * ms), queues(190 * ms)}, health.Prompt},
		"busy among idle ones":      {[]fakePeer{queues(0), queues(0), queues(2 * ms)}, health.Prompt},
		"far away":                  {[]fakePeer{queues(ms), {distance: 80 * ms, queue: ms, shared: 100}}, health.Prompt},
		"loaded beside new nodes":   {[]fakePeer{joiner, joiner, joiner, queues(400 * ms), queues(450 * ms)}, health.Prompt},
		"with none to compare with": {[]fakePeer{queues(150 * ms)}, health.Prompt},
	} {
		got := observe(tc.peers...).run(4 * time.Second)
		if got[len(got)-1] != tc.want || (tc.want == health.Prompt && slices.Max(got) != health.Prompt) {
			t.Errorf("%s: the findings are %v, and the last should be %v", name, got, tc.want)
		}
	}
}

func TestAnObserverWithoutRoomBlamesNobody(t *testing.T) {
	overloaded := observe(queues(8*ms), queues(450*ms))
	overloaded.commits = 60 * ms
	slow := observe(queues(ms), queues(ms), queues(450*ms))
	slow.fakes[0].finds, slow.fakes[1].finds = health.Slow, health.Slow
	for _, o := range []*observer{overloaded, slow} {
		if got := o.run(4 * time.Second); slices.Max(got) != health.Prompt {
			t.Errorf("with commits of %v the findings are %v", o.commits, got)
		}
	}
	far := observe(fakePeer{distance: 80 * ms, shared: 1}, fakePeer{distance: 80 * ms, queue: 110 * ms, shared: 1})
	far.commits = 85 * ms
	if got := far.run(4 * time.Second); got[1] != health.Slow {
		t.Errorf("commits that are only far away count as overload: %v", got)
	}
}

func TestABacklogEndsOneEpoch(t *testing.T) {
	o := observe(queues(ms), queues(1200*ms))
	p := o.lastPeer()
	first := p.GivenEpoch()
	o.run(6 * Interval)
	o.commits, o.fakes[0].queue = 60*ms, 20*ms // It has taken over the first ranges.
	o.run(SupportDuration)
	second := p.GivenEpoch()
	o.run(time.Minute)
	if second <= first || p.GivenEpoch() != second || !p.Deposed(first) || p.Deposed(second) || p.Deposed(0) {
		t.Errorf("epoch %d was followed by %d and %d; deposed: %v, %v", first, second, p.GivenEpoch(), p.Deposed(first), p.Deposed(second))
	}
	o.fakes[1].queue = 0
	o.run(time.Second)
	if p.Deposed(first) {
		t.Error("its old terms get no support once it is well")
	}
}

func TestANodeNearItsLimitKeepsItsSupport(t *testing.T) {
	o := observe(queues(ms), queues(ms))
	first := o.lastPeer().GivenEpoch()
	for range 100 {
		o.fakes[1].queue = min(o.fakes[1].queue+50*ms, 800*ms) // It gets through two thirds of its work.
		if found := o.run(100 * ms); found[1] == health.Backlogged || o.lastPeer().GivenEpoch() != first {
			t.Fatalf("it is deposed at %v", o.fakes[1].queue)
		}
	}
}

// It could not tell its followers that it has stepped down.
func TestANodeThatHearsNothingIsNotSupportedAgain(t *testing.T) {
	o := observe(queues(ms), fakePeer{distance: ms, shared: 1, deaf: true})
	o.run(2 * time.Second)
	for range 100 {
		o.run(Interval)
		if o.lastPeer().GivenEpoch() != 0 {
			t.Fatal("it is supported")
		}
	}
}

func TestLostLargePacketsAreLaidAtTheRightDoor(t *testing.T) {
	for _, own := range []bool{false, true} {
		o := observe(queues(ms), queues(ms))
		o.fakes[0].losesLarge, o.fakes[1].losesLarge = own, true
		o.Connected(1, o.now)
		o.Connected(2, o.now)
		if found := o.run(time.Minute); o.Abstains(o.now) != own || (found[1] == health.Slow) == own {
			t.Errorf("its own fault: %v; it abstains: %v, and finds %v", own, o.Abstains(o.now), found)
		}
		o.fakes[0].losesLarge, o.fakes[1].losesLarge = false, false
		o.run(health.Limit + 3*Interval)
		if o.Abstains(o.now) || o.lastPeer().State() != health.Up {
			t.Errorf("its own fault: %v; afterwards the link is %v", own, o.lastPeer().State())
		}
	}
}

func TestProbesFollowTrafficAndDoNotGrowWithPeers(t *testing.T) {
	perSecond := func(peers int, busy bool) (all int) {
		o := observe(slices.Repeat([]fakePeer{queues(0)}, peers)...)
		for range 1000 {
			for i := 0; busy && i < peers; i++ {
				o.Took(ranges.NodeID(i + 1))
			}
			o.run(ms)
		}
		for _, f := range o.fakes {
			all += f.probes
		}
		return all
	}
	few, many, quiet := perSecond(4, true), perSecond(80, true), perSecond(4, false)
	if many > few+80 || 6*quiet > few || quiet == 0 {
		t.Errorf("4 busy peers get %d probes a second, 80 get %d, and 4 quiet ones %d", few, many, quiet)
	}
}

func TestPeersThatShareLittleAreNotMost(t *testing.T) {
	for shared, want := range map[int]bool{5: false, 100: true} {
		var tracker Tracker
		for i := range 5 {
			p := &Peer{shared: 100}
			if i < 3 {
				p.shared, p.deposes = shared, true
			}
			tracker.links = append(tracker.links, p)
		}
		if got := tracker.Deposed(); got != want {
			t.Errorf("with three of five peers that share %d ranges each, deposed is %v", shared, got)
		}
	}
}

func TestNearTheLimitOnlyAStuckNodeIsDeposed(t *testing.T) {
	for growth, deposed := range map[time.Duration]bool{50 * ms: false, 100 * ms: true} { // Of its queue, in every 100 ms.
		o := observe(queues(15*ms), queues(15*ms))
		o.run(2 * time.Second)
		worst := health.Prompt
		for range 60 {
			if deposed || o.fakes[1].queue < 1400*ms { // Any that goes on growing is stuck in the end.
				o.fakes[1].queue += growth
			}
			o.fakes[1].deaf = deposed
			worst = max(worst, o.run(100 * ms)[1])
		}
		if (worst == health.Backlogged) != deposed || !deposed && worst != health.Prompt {
			t.Errorf("with a queue that grows by %v, the finding is %v", growth, worst)
		}
	}
}

func TestABusyObserverBlamesNoPeerThatIsMerelyLate(t *testing.T) {
	for busy, want := range map[float64]health.Finding{0.3: health.Slow, 0.7: health.Prompt} {
		o := observe(queues(2*ms), queues(450*ms))
		o.Strain = func() strain.Reading { return strain.Reading{Busy: busy} }
		if got := o.run(4 * time.Second)[1]; got != want {
			t.Errorf("an observer that is %v busy finds %v", busy, got)
		}
	}
}

func TestAQueueOfSecondsDeposesEvenNearTheLimit(t *testing.T) {
	o := observe(queues(25*ms), queues(25*ms))
	o.Strain = func() strain.Reading { return strain.Reading{Busy: 0.9} }
	o.run(2 * time.Second)
	worst := health.Prompt
	for range 100 {
		o.fakes[1].queue += 25 * ms
		worst = max(worst, o.run(100 * ms)[1])
	}
	if worst != health.Backlogged {
		t.Errorf("with a queue that has slowly grown to 2.5 s, the finding is %v", worst)
	}
}
