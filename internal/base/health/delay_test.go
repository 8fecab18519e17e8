package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A fakePeer answers every probe alike.
type fakePeer struct {
	distance, queue, sync time.Duration
	weight                int
}

// observe probes the peers for some seconds, and returns the verdicts.
func observe(peers ...fakePeer) []Speed { return observeCommitting(0, peers...) }

// observeCommitting is observe for an observer whose own entries take so long to commit.
func observeCommitting(took time.Duration, peers ...fakePeer) (speeds []Speed) {
	var own Commits
	const window = 200 * time.Millisecond
	delays, now := make([]Delays, len(peers)), clock.Time(time.Hour)
	for n := range 20 {
		var subjects []Subject
		for i, p := range peers {
			trip := p.distance + time.Duration(min(n, 1))*p.queue // It is idle at first.
			delays[i].Probed(now)
			delays[i].Answered(now.Add(trip), now, p.sync)
			subjects = append(subjects, Subject{Delays: &delays[i], Weight: p.weight, HeardAt: now})
		}
		own.Note(took)
		Compare(now, now.Add(window), subjects, &own)
		now = now.Add(window)
	}
	for i := range delays {
		speeds = append(speeds, delays[i].Speed())
	}
	return speeds
}

func TestAPeerIsSlowOnlyBesideTheOthers(t *testing.T) {
	const ms = time.Millisecond
	queues := func(queue time.Duration) fakePeer { return fakePeer{ms, queue, ms, 100} }
	syncs := func(sync time.Duration) fakePeer { return fakePeer{ms, ms, sync, 100} }
	joiner := fakePeer{ms, 0, ms, 5}
	for name, tc := range map[string]struct {
		peers []fakePeer
		want  Speed // Of the last.
	}{
		"mildly slow":               {[]fakePeer{queues(2 * ms), queues(6 * ms)}, Prompt},
		"backlogged":                {[]fakePeer{queues(2 * ms), queues(450 * ms)}, Backlogged},
		"one of two slow ones":      {[]fakePeer{queues(ms), queues(ms), queues(150 * ms), queues(150 * ms)}, Slow},
		"the main partner":          {[]fakePeer{joiner, queues(150 * ms)}, Slow},
		"a slow disk":               {[]fakePeer{syncs(ms), syncs(100 * ms)}, Prompt},
		"a disk busy with a move":   {[]fakePeer{syncs(ms), syncs(15 * ms)}, Prompt},
		"all disks stalled":         {[]fakePeer{syncs(time.Second), syncs(2 * time.Second)}, Prompt},
		"the longest in overload":   {[]fakePeer{queues(60 * ms), queues(190 * ms)}, Prompt},
		"busy among idle ones":      {[]fakePeer{queues(0), queues(0), queues(2 * ms)}, Prompt},
		"far away":                  {[]fakePeer{queues(ms), {80 * ms, ms, ms, 100}}, Prompt},
		"loaded beside new nodes":   {[]fakePeer{joiner, joiner, joiner, queues(8 * ms), queues(9 * ms)}, Prompt},
		"with none to compare with": {[]fakePeer{queues(150 * ms)}, Prompt},
	} {
		got := observe(tc.peers...)
		if got[len(got)-1] != tc.want || (tc.want == Prompt && slices.Max(got) != Prompt) {
			t.Errorf("%s: the verdicts are %v, and the last should be %v", name, got, tc.want)
		}
	}
}

func TestAnOverloadedObserverAccusesNobody(t *testing.T) {
	const ms = time.Millisecond
	for _, queue := range []time.Duration{30 * ms, 150 * ms} {
		if got := observeCommitting(60*ms, fakePeer{ms, 8 * ms, ms, 100}, fakePeer{ms, queue, ms, 100}); slices.Max(got) != Prompt {
			t.Errorf("with a queue of %v the verdicts are %v", queue, got)
		}
	}
	if got := observeCommitting(85*ms, fakePeer{80 * ms, ms, ms, 100}, fakePeer{80 * ms, 110 * ms, ms, 100}); got[1] != Slow {
		t.Errorf("commits that are only far away count as overload: %v", got)
	}
}

func TestAQuietObserverProbesOftenOnlyThePeersThatHaveBeenLate(t *testing.T) {
	const window = 28 * ProbeGap
	// probes returns how many each peer gets in ten windows, and the verdict on the last, whose queue is given.
	probes := func(commitsPerWindow int, queue time.Duration) (counts [3]int, last Speed) {
		var own Commits
		var delays [len(counts)]Delays
		now := clock.Time(time.Hour)
		for n := range 12 {
			began, subjects := now, []Subject(nil)
			for ; now.Sub(began) < window; now = now.Add(ProbeGap) {
				for i, trip := range []time.Duration{0, 0, time.Duration(min(n, 1)) * queue} {
					if !delays[i].SkipProbe(now) {
						delays[i].Probed(now)
						delays[i].Answered(now.Add(time.Millisecond+trip), now, time.Millisecond)
						counts[i] += min(n/2, 1)
					}
				}
			}
			for i := range delays {
				subjects = append(subjects, Subject{Delays: &delays[i], Weight: 1, HeardAt: now})
			}
			for range commitsPerWindow {
				own.Note(time.Millisecond)
			}
			Compare(began, now, subjects, &own)
		}
		return counts, delays[2].Speed()
	}
	if got, speed := probes(20, 5*time.Millisecond); got != [3]int{40, 40, 280} || speed != Prompt {
		t.Errorf("a quiet observer sent %v probes, and finds the late peer %v", got, speed)
	}
	if got, _ := probes(200, 0); got != [3]int{280, 280, 280} {
		t.Errorf("a busy observer sent %v probes", got)
	}
}

// A bystander observes one peer whose queue changes, beside three that are alike.
type bystander struct {
	delays [4]Delays
	own    Commits
	now    clock.Time
}

// window has the changing peer answer after queueMillis and the others after usualMillis, while the
// observer's own entries commit in commitMillis. It returns the verdict on the changing peer.
func (b *bystander) window(queueMillis, usualMillis, commitMillis int) Speed {
	const ms, length = time.Millisecond, 200 * time.Millisecond
	if b.now == 0 {
		b.now = clock.Time(time.Hour)
		b.window(0, 0, 0) // It learns the distances.
	}
	var subjects []Subject
	for i := range b.delays {
		queue := time.Duration(usualMillis) * ms
		if i == 0 {
			queue = time.Duration(queueMillis) * ms
		}
		b.delays[i].Probed(b.now)
		b.delays[i].Answered(b.now.Add(ms+queue), b.now, ms)
		subjects = append(subjects, Subject{Delays: &b.delays[i], Weight: 1, HeardAt: b.now})
	}
	b.own.Note(time.Duration(commitMillis) * ms)
	Compare(b.now, b.now.Add(length), subjects, &b.own)
	b.now = b.now.Add(length)
	return b.delays[0].Speed()
}

func TestAQueueThatIsFarTooLongIsNoticedSooner(t *testing.T) {
	for _, tc := range []struct {
		queuesMs []int
		want     Speed
	}{
		{[]int{110, 150, 190}, Slow},
		{[]int{4, 5, 6}, Prompt},
		{[]int{160, 190, 130, 1}, Prompt}, // One pause, and what it leaves behind.
	} {
		var b bystander
		worst := Prompt
		for _, queue := range tc.queuesMs {
			worst = max(worst, b.window(queue, 1, 1))
		}
		if worst != tc.want {
			t.Errorf("queues of %d ms make it %v, want %v", tc.queuesMs, worst, tc.want)
		}
	}
}

func TestASlowObserverShunsNobody(t *testing.T) {
	b := bystander{own: Commits{Slow: true}}
	for queue := 150; queue < 900; queue += 150 {
		if got := b.window(queue, 1, 1); got != Prompt {
			t.Errorf("at %d ms the peer is %v", queue, got)
		}
	}
}

func TestAnObserversOverloadEndsNoShunning(t *testing.T) {
	var b bystander
	b.window(150, 1, 1)
	b.window(300, 1, 1)
	b.window(450, 1, 1)
	if got := b.window(600, 20, 60); got != Backlogged {
		t.Errorf("the peer is %v", got)
	}
}

func TestAnAnswerIsOwedUntilTheLastProbeHasOne(t *testing.T) {
	var d Delays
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
		if d.Owed() != owed {
			t.Fatalf("step %d: Owed is %v", step, d.Owed())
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
		var peer Delays
		commits, now := Commits{Sync: c.own, SyncedBytes: c.bytes}, clock.Time(time.Hour)
		for range 3 {
			since := now
			for _, queue := range []time.Duration{0, c.queue} {
				sent := now + 1
				peer.Probed(sent)
				now = sent.Add(time.Millisecond + queue)
				peer.Answered(now, sent, c.peer)
			}
			commits.Note(c.takes)
			Compare(since, now, []Subject{{Delays: &peer, Weight: 1, HeardAt: now}}, &commits)
		}
		if d := commits.Distance(); c.counts != (d >= 2*sync) {
			t.Errorf("%s: the distance is %v", c.name, d)
		}
	}
}
