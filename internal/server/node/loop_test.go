package node

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/net/transport"
)

func TestAnEntryThatRotsUnderARunningNodeRestartsIt(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	files, db := memfs.New(), memengine.New()
	must(store.Bootstrap(db, ranges.InitialDescriptor(ranges.FirstRange, 1)))
	log, err := raftlog.Open(files, raftlog.Options{CacheBytes: 1})
	must(err)
	g := log.Group(ranges.FirstRange)
	g.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	g.Append(raftlog.State{Replica: 1, Term: 1, Commit: 2}, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("victim")}})
	batch := log.Seal()
	must(batch.Write())
	log.Finish(batch)
	log.TrimCache()
	names, err := files.List()
	must(err)
	for _, name := range names {
		files.Corrupt(name, func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("victim"), []byte("rotten")) })
	}

	h := &storeHost{loop: newTestLoop(t, new(idleStore)), peers: transport.NewPeers(transport.PeerConfig{}), syncs: newPool(0), background: newPool(0), reads: newPool(1)} // Its disk only reads.
	s, err := store.Open(store.Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, env{h}, log, db)
	must(err)
	h.loop.store, h.loop.turns[0] = s, s.Turn
	if err := h.loop.run(t.Context()); untrustworthy(err) || !errors.Is(err, raftlog.ErrLostEntry) {
		t.Errorf("the loop ended with %v", err)
	}
}

type noPeers struct{}

func (noPeers) Read(int)    {}
func (noPeers) Flush() bool { return true }

func newTestLoop(t *testing.T, s interface {
	protocol
	Turn() clock.Time
}) *loop {
	l, err := newLoop(1, new(meter))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.poller.Close)
	l.store, l.peers = s, noPeers{}
	l.turns[0] = func() clock.Time { return s.Turn() }
	return l
}

// An idleStore counts its turns, and never asks for another.
type idleStore struct {
	turns  int
	posted atomic.Pointer[func()]
}

func (*idleStore) Submit(*wire.Request, func(wire.Response)) {}
func (*idleStore) SetBeating(bool)                           {}
func (*idleStore) Backlog() int                              { return 0 }
func (s *idleStore) Post(f func())                           { s.posted.Store(&f) }

func (s *idleStore) Turn() clock.Time {
	s.turns++
	if f := s.posted.Swap(nil); f != nil {
		(*f)()
	}
	return clock.Never
}

// runLoop runs l until the result is called.
func runLoop(t *testing.T, l *loop) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- l.run(ctx) }()
	return func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

// If a wake-up were ever lost, this would hang.
func TestTheLoopWakesForEachPostAndThenSleeps(t *testing.T) {
	s := new(idleStore)
	l := newTestLoop(t, s)
	stop := runLoop(t, l)
	const posts = 200
	for range posts {
		ran := make(chan struct{})
		l.post(func() { close(ran) })
		<-ran
	}
	time.Sleep(20 * time.Millisecond)
	stop()
	if s.turns > 3*posts {
		t.Errorf("%d posts took %d turns", posts, s.turns)
	}
	l.post(func() { t.Error("a function ran after the loop had stopped") })
	s.Turn()
}

// If no spare took over, this would hang.
func TestASpareLoopTakesOverFromOneThatIsHeldUp(t *testing.T) {
	l, err := newLoop(2, new(meter))
	if err != nil {
		t.Fatal(err)
	}
	defer l.poller.Close()
	l.store, l.peers = new(idleStore), noPeers{}
	overtaken, overlapped := make(chan struct{}), make(chan struct{}, 1)
	l.turns[0] = func() clock.Time {
		select {
		case <-overtaken:
			overlapped <- struct{}{}
			return clock.Never
		case <-time.After(10 * longRound):
			return 0
		}
	}
	var done bool
	l.turns[1] = func() clock.Time {
		if !done {
			select {
			case overtaken <- struct{}{}:
				done = true
			default:
			}
		}
		return clock.Never
	}
	keepWriting(t, l)
	defer runLoop(t, l)()
	<-overlapped
}

// keepWriting hands l a write now and then, until the test ends.
func keepWriting(t *testing.T, l *loop) {
	l.meter = newMeter(prometheus.NewRegistry())
	go func() {
		for clock.Sleep(t.Context(), longRound) {
			l.take([]submission{{call: new(transport.Call)}})
		}
	}()
}

func TestAnUnreadableLogEndsAllLoopsFromASpareOne(t *testing.T) {
	l, err := newLoop(2, new(meter))
	if err != nil {
		t.Fatal(err)
	}
	defer l.poller.Close()
	l.store, l.peers = new(idleStore), noPeers{}
	l.turns[0] = func() clock.Time { time.Sleep(10 * longRound); return 0 }
	l.turns[1] = func() clock.Time { panic(replica.ErrUnreadable) }
	keepWriting(t, l)
	if err := l.run(t.Context()); !errors.Is(err, replica.ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}

func TestASpareLoopMakesNoRoundWhileTheFirstKeepsUp(t *testing.T) {
	var s spares
	s.began.Store(int64(time.Second))
	if s.claim(time.Minute) {
		t.Error("it began a round while the first loop was waiting for input")
	}
	s.firstBusy.Store(true)
	if s.claim(time.Second + longRound/2) {
		t.Error("it began a round beside a short one")
	}
	first, second := s.claim(time.Second+longRound), s.claim(time.Second+longRound)
	if !first || second {
		t.Errorf("of two spares, the first began a round: %v, and the second: %v", first, second)
	}
}

func TestHowLongTheLoopRests(t *testing.T) {
	var r rests
	var now time.Duration
	for _, c := range []struct {
		name            string
		rounds, inputs  int
		gap, took, want time.Duration
	}{
		{"a lone caller's rounds", 100, 1, roundEvery, roundEvery / 2, 0},
		{"busy rounds", 100, 5, roundEvery, roundEvery / 4, roundEvery * 3 / 4},
		{"a small round among those", 1, 1, roundEvery, roundEvery / 2, roundEvery / 2},
		{"a long round", 1, 50, roundEvery, 2 * roundEvery, 0},
		{"the first round after a lull", 1, 1, time.Second, roundEvery / 2, 0},
	} {
		var got time.Duration
		for range c.rounds {
			now += c.gap
			got = r.after(now, c.took, c.inputs)
		}
		if got != c.want {
			t.Errorf("after %s the loop rests for %v, want %v", c.name, got, c.want)
		}
	}
}

func TestOnlyTheSyncEndsARest(t *testing.T) {
	l := newTestLoop(t, new(idleStore))
	raised := func() bool { return len(l.poller.Wait(0)) > 0 }
	if !l.inbox.mayWait(syncFinished) {
		t.Fatal("an empty inbox allows no wait")
	}
	l.post(func() {})
	if raised() || !l.inbox.mayWait(syncFinished) || l.inbox.mayWait(ordinary) {
		t.Fatal("ordinary work should wait for the rest, and for nothing else")
	}
	l.inbox.note(syncFinished)
	if !raised() {
		t.Fatal("the end of the sync woke nobody")
	}
}

func TestNothingWakesALoopBetweenItsBeats(t *testing.T) {
	s := new(idleStore)
	l := newTestLoop(t, s)
	l.beat.fixed = longestBeat
	stop := runLoop(t, l)
	for l.beat.Length() == 0 {
		l.wake()
		time.Sleep(time.Millisecond)
	}
	const posts = 20
	began := time.Now()
	for range posts {
		ran := make(chan struct{})
		l.post(func() { close(ran) })
		<-ran
	}
	if took := time.Since(began); took < posts/2*longestBeat {
		t.Errorf("%d posts, each after the last, took only %v", posts, took)
	}
	stop()
}
