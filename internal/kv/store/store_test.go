package store

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// These tests are for what the simulator leaves out: damage, memory and changes of settings.

// A lone is the world of a node that has the only replica of the first range.
type lone struct {
	Env // What it never needs is left nil.
	*memengine.Engine
	t         *testing.T
	log       *raftlog.Log
	now       clock.Time
	jobs      []func()
	reads     int
	readBytes int
	cached    bool   // The engine has its keys in memory.
	afterWork func() // Between a job and the news of it.

	answer *wire.Response // The latest to a forward.

	call func(wire.Request, func(wire.Response)) // Takes what ranges say to each other. If it is nil, that is lost.
}

func newLone(t *testing.T) *lone {
	log, err := raftlog.Open(memfs.New(), raftlog.Options{})
	l := &lone{Engine: memengine.New(), t: t, log: log, now: clock.Time(time.Hour), afterWork: func() {}}
	l.must(err)
	l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1)))
	return l
}

func (l *lone) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lone) Now() clock.Time    { return l.now }
func (*lone) Notify(replica.Event) {}
func (l *lone) Send(_ ranges.NodeID, m *wire.Message) {
	if m.Kind == wire.KindAnswer {
		l.answer = m.Forward.Response
	}
}

func (*lone) Narrow(ranges.NodeID, bool) {}

func (l *lone) Call(req wire.Request, _ time.Duration, done func(wire.Response)) {
	if l.call != nil {
		l.jobs = append(l.jobs, func() { l.call(req, done) })
	}
}

// RangeEnd knows of no split.
func (*lone) RangeEnd([]byte) string { return "" }

func (*lone) Relay(wire.PostOffer, time.Duration, func(wire.Response)) { panic("nothing publishes") }

func (*lone) Unsent(ranges.NodeID) int { return 0 }

func (l *lone) Read(work func() error, done func()) { l.Run(Read, work, done) }

func (l *lone) Run(_ Job, work func() error, done func()) {
	l.jobs = append(l.jobs, func() { l.must(work()); l.afterWork(); done() })
}

func (l *lone) WriteLog(job Job, batch *raftlog.Batch, done func()) {
	l.Run(job, batch.Write, done)
}

func (l *lone) Get(space engine.Space, key, buf []byte) ([]byte, bool, error) {
	value, found, err := l.Engine.Get(space, key, buf)
	l.reads++
	l.readBytes += len(value)
	return value, found, err
}

func (l *lone) GetCached(space engine.Space, key, buf []byte) (value []byte, found, known bool) {
	if !l.cached {
		return buf, false, false
	}
	return l.Engine.GetCached(space, key, buf)
}

func (l *lone) open() (*Store, error) {
	return Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, l, l.log, l)
}

func (l *lone) run(s *Store, d time.Duration) {
	for end := l.now.Add(d); l.now < end; l.now = l.now.Add(time.Millisecond) {
		for s.Turn(); len(l.jobs) > 0; l.jobs = l.jobs[1:] {
			l.jobs[0]()
		}
		l.must(s.CheckInvariants())
	}
}

// commitSplit leaves a split in the log that the engine knows nothing of.
func (l *lone) commitSplit(part ranges.RangeID) {
	whole, split := l.log.Group(ranges.FirstRange), statemachine.Split{Generation: 1, FirstID: part, Keys: []string{"m"}}
	whole.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	whole.Append(raftlog.State{Replica: 1, Term: 1, Commit: 2}, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Data: split.Encode()}})
}

// The engine's data is from before a split, and the log says how far the part had got.
func TestAPartThatStorageHasLostWaitsWithItsLog(t *testing.T) {
	const part = ranges.FirstRange + 1
	for name, c := range map[string]struct {
		truncated      ranges.Index
		removed, waits bool
	}{
		"a crash undid its birth":    {truncated: 1},
		"it was removed":             {removed: true},
		"it had become durable":      {truncated: 2, waits: true},
		"it had taken in a snapshot": {truncated: 50, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone(t)
			l.commitSplit(part)
			saved := raftlog.State{Replica: 1, Term: 1, Removed: c.removed}
			l.log.Group(part).Reset(saved, c.truncated, 1)
			s, err := l.open()
			l.must(err)
			l.run(s, time.Second)
			_, runs := s.Status(part)
			if waits := len(s.Waiting()) > 0; waits != c.waits || runs != (!c.waits && !c.removed) {
				t.Errorf("the part waits: %v, and runs: %v", waits, runs)
			}
			if log := l.log.Lookup(part); c.waits && (log.State() != saved || log.Truncated() != c.truncated) {
				t.Errorf("the log has become %+v, truncated at %d", log.State(), log.Truncated())
			}
		})
	}
}

// A range that has lost its majority elects no one, so whoever listed the replicas as
// the node started would never hear of those that the log brings back.
func TestWhatTheLogBringsBackIsNewsWithoutALeader(t *testing.T) {
	const part = ranges.FirstRange + 1
	l := newLone(t)
	l.Engine = memengine.New()
	l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)))
	l.commitSplit(part)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	spans := map[ranges.RangeID]ranges.Span{}
	for _, route := range s.TakeRerouted() {
		spans[route.Desc.ID] = route.Desc.Span
	}
	if spans[ranges.FirstRange].End != "m" || spans[part].Start != "m" {
		t.Errorf("the news is %v", spans)
	}
}

// A read is small to queue, whatever it fetches, so thousands may wait together.
func TestWaitingReadsAreFetchedAFewAtATime(t *testing.T) {
	const reads, most = 100, 8 << 20
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	put := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), Value: make([]byte, wire.MaxValueBytes)}
	put.ID, put.Deadline = wire.WriteID{Session: 1, Seq: 1}, clock.Never
	s.Submit(&put, func(wire.Response) {})
	l.run(s, time.Second)

	answeredBytes, heldBytes := 0, 0
	for range reads {
		s.Submit(&wire.Request{Op: wire.Get, Range: put.Range, Key: put.Key}, func(resp wire.Response) {
			heldBytes = max(heldBytes, l.readBytes-answeredBytes)
			answeredBytes += len(resp.Value)
		})
	}
	l.run(s, time.Second)
	if answeredBytes != reads*len(put.Value) || heldBytes > most {
		t.Errorf("answered %d MiB, and held %d MiB at once", answeredBytes>>20, heldBytes>>20)
	}
}

// A conditional write is small too, and tests a value of any size.
func TestConditionalWritesDoNotHoldTheValuesThatTheyTest(t *testing.T) {
	const keys, most = 64, 8 << 20
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	answers := map[wire.Code]int{}
	submit := func(op wire.Op, key byte, value []byte, reply func()) {
		id := wire.WriteID{Session: wire.SessionID(op)<<8 + wire.SessionID(key), Seq: 1}
		req := &wire.Request{Op: op, Range: ranges.FirstRange, Key: []byte{key}, Value: value, ID: id, Deadline: clock.Never}
		s.Submit(req, func(resp wire.Response) { answers[resp.Code]++; reply() })
	}
	for key := range byte(keys) {
		submit(wire.Put, key, make([]byte, wire.MaxValueBytes), func() {})
		l.run(s, 10*time.Millisecond)
	}
	before, during := liveBytes(), int64(0)
	for key := range byte(keys) {
		submit(wire.PutIfAbsent, key, nil, func() {})
	}
	l.afterWork = func() { during = max(during, liveBytes()) }
	l.run(s, 10*time.Millisecond)
	if answers[wire.No] != keys || during-before > most {
		t.Errorf("answered %v, and held %d MiB", answers, (during-before)>>20)
	}
}

func TestAConditionalWriteIsReadForOnceAndWaitsLittleForThat(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	var last wire.Response
	increment := func(seq uint64) {
		req := &wire.Request{Op: wire.Increment, Range: ranges.FirstRange, Key: []byte("n"), Delta: 1, Deadline: clock.Never}
		req.ID = wire.WriteID{Session: 1, Seq: seq}
		s.Submit(req, func(resp wire.Response) { last = resp })
	}
	for seq := range uint64(2) {
		increment(1 + seq)
		l.run(s, 10*time.Millisecond)
	}
	if last.Number != 2 || l.readBytes != len("1") {
		t.Errorf("got %+v by reading %d bytes", last, l.readBytes)
	}

	increment(3)
	for range 700 { // No job ends, for longer than a write may wait outside the log.
		s.Turn()
		l.now = l.now.Add(time.Millisecond)
	}
	l.run(s, 10*time.Millisecond)
	if last.Number != 3 {
		t.Errorf("on a slow disk, got %+v", last)
	}
}

// The first write is decided before it is proposed, and the second when it is applied.
func TestConditionalWritesOfCachedKeysWaitForNoRead(t *testing.T) {
	l := newLone(t)
	l.cached = true
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	var numbers []int64
	for session := range wire.SessionID(2) {
		req := &wire.Request{Op: wire.Increment, Range: ranges.FirstRange, Key: []byte("n"), Delta: 1, Deadline: clock.Never}
		req.ID = wire.WriteID{Session: 1 + session, Seq: 1}
		s.Submit(req, func(resp wire.Response) { numbers = append(numbers, resp.Number) })
		s.Turn()
	}
	l.run(s, 10*time.Millisecond)
	if !slices.Equal(numbers, []int64{1, 2}) || l.reads != 0 {
		t.Errorf("got %v by %d reads off the loop", numbers, l.reads)
	}
}

// Several entries are in the log at a time. Each write gets the result that its order gives it, and most are decided all the same.
func TestWritesAreDecidedBehindEntriesThatLeaveTheirKeysAlone(t *testing.T) {
	const rounds, inFlight, keys = 300, 6, 12
	l, rng := newLone(t), rand.New(rand.NewPCG(1, 2))
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	var want [keys]int64
	var session wire.SessionID
	answers, mustRead := 0, 0
	for range rounds {
		var written [keys]bool
		l.cached = true
		for range inFlight {
			session++
			key := rng.IntN(keys)
			req := &wire.Request{Op: wire.Increment, Range: ranges.FirstRange, Key: []byte{'a' + byte(key)}, Delta: 1, Deadline: clock.Never}
			req.ID, want[key] = wire.WriteID{Session: session, Seq: 1}, want[key]+1
			number := want[key]
			if rng.IntN(4) == 0 {
				req.Op, req.Value, req.Delta, want[key], number = wire.Put, []byte("7"), 0, 7, 0
			} else if written[key] {
				mustRead++
			}
			written[key] = true
			s.Submit(req, func(resp wire.Response) {
				answers++
				if resp.Code != wire.OK || resp.Number != number {
					t.Errorf("write %v got %+v, and should get %d", req.ID, resp, number)
				}
			})
			s.Turn()
		}
		l.cached = false // As on a follower.
		l.run(s, 10*time.Millisecond)
	}
	if answers != rounds*inFlight || l.reads == 0 || l.reads > mustRead {
		t.Errorf("%d answers took %d reads, of which at most %d were needed", answers, l.reads, mustRead)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAPartWithoutDataWaitsOnlyForASplitThatMayCome(t *testing.T) {
	for coming, want := range map[bool]error{true: replica.ErrBusy, false: nil} {
		l, d := newLone(t), ranges.InitialDescriptor(ranges.FirstRange+1, 1, 2, 3)
		if coming {
			l.commitSplit(d.ID)
		}
		l.log.Group(d.ID).Reset(raftlog.State{Replica: 1, Term: 1}, statemachine.BirthIndex, 1)
		s, err := l.open()
		l.must(err)
		if err := s.Admit(wire.Offer{Desc: d, To: d.Replicas[0], From: d.Replicas[1], Applied: 1}); !errors.Is(err, want) {
			t.Errorf("with a split to come: %v; a snapshot gets %v", coming, err)
		}
	}
}

// An idle range has no other reason to look at its size again.
func TestARangeSplitsOnceAnotherIsKeptWholeInItsPlace(t *testing.T) {
	const rangeBytes = 64 << 10
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	s.Configure(Settings{RangeBytes: rangeBytes, KeepWhole: []ranges.RangeID{ranges.FirstRange}})
	l.run(s, time.Second)
	for i := range 4 {
		put := wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte{byte(i)}, Value: make([]byte, rangeBytes/2)}
		put.ID, put.Deadline = wire.WriteID{Session: wire.SessionID(i + 1), Seq: 1}, clock.Never
		s.Submit(&put, func(wire.Response) {})
	}
	l.run(s, time.Minute)
	if n := len(s.Ranges()); n != 1 {
		t.Fatalf("a range that is kept whole became %d", n)
	}

	s.Configure(Settings{RangeBytes: rangeBytes, KeepWhole: []ranges.RangeID{99}})
	l.run(s, time.Minute)
	if len(s.Ranges()) == 1 {
		t.Error("the range is twice the limit, and did not split")
	}
}

func TestASplitDoesNotForgetWritesToARangeThatWasEmpty(t *testing.T) {
	for _, wait := range []time.Duration{time.Millisecond, 10 * time.Millisecond} { // The writes are under way, or applied.
		const keys = 200
		l := newLone(t)
		s, err := l.open()
		l.must(err)
		l.run(s, time.Second)
		var session wire.SessionID
		submit := func(op wire.Op, value []byte) {
			for key := range byte(keys) {
				session++
				id := wire.WriteID{Session: session, Seq: 1}
				s.Submit(&wire.Request{Op: op, Range: ranges.FirstRange, Key: []byte{key}, Value: value, ID: id, Deadline: clock.Never}, func(wire.Response) {})
			}
		}
		submit(wire.Put, []byte("v"))
		submit(wire.Delete, nil)
		l.run(s, time.Second)
		s.scans.next = l.now.Add(time.Second) // As if other ranges' scans came first.
		submit(wire.Put, []byte("v"))
		l.run(s, wait)
		s.Split(ranges.FirstRange, []string{"m"}, func(_ []*ranges.Descriptor, err error) { l.must(err) })
		l.run(s, 10*time.Second)
		var counted int64
		for _, id := range s.Ranges() {
			size, _ := s.LedSize(id)
			counted += size.Keys()
		}
		if counted != keys {
			t.Errorf("%d ranges count %d keys of %d", len(s.Ranges()), counted, keys)
		}
	}
}

// A crash undid two splits. The part's log holds the second, and is the only way back for
// what that made. The part's shard may run its deferred calls before the whole's, be the same, or come after.
func TestARemovalDoesNotOvertakeABirthOfTheSameTurn(t *testing.T) {
	const grandchild = ranges.RangeID(100)
	for part := ranges.FirstRange + 1; part <= ranges.FirstRange+defaultShards; part++ {
		l := newLone(t)
		l.Engine = memengine.New()
		l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)))
		l.commitSplit(part)
		split, log := statemachine.Split{Generation: 2, FirstID: grandchild, Keys: []string{"t"}}, l.log.Group(part)
		log.Reset(raftlog.State{Replica: 1, Term: 1}, statemachine.BirthIndex, 1)
		entry := &raftpb.Entry{Index: new(uint64(statemachine.BirthIndex + 1)), Term: new(uint64(1)), Data: split.Encode()}
		log.Append(raftlog.State{Replica: 1, Term: 1, Commit: statemachine.BirthIndex + 1}, []*raftpb.Entry{entry})
		s, err := l.open()
		l.must(err)

		without := ranges.InitialDescriptor(part, 1, 2, 3)
		without.Replicas = without.Replicas[1:]
		s.Receive(2, &wire.Message{Kind: wire.KindRemoved, Range: part, From: 2, To: 1, Desc: without})
		l.run(s, time.Second)
		if _, ok := s.Status(grandchild); !ok {
			t.Errorf("%v was removed before it had brought back %v: the node has %v", part, grandchild, s.Ranges())
		}
	}
}
