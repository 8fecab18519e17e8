package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// BenchmarkWrite measures what a write costs the event loops of its three replicas together:
// the store, Raft, the log and the encoding of messages, but no sockets, disk or Pebble.
// The time includes the garbage collector's.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct {
		name             string
		op               wire.Op
		ranges, perRound int
		third            func(*member) // What ails one of the three, whose ranges then get no writes.
	}{
		{"cold", wire.Put, 8750, 12, nil}, // One write to an entry, and nothing in the CPU's caches.
		{"conditional", wire.PutIfAbsent, 8750, 12, nil},
		{"hot", wire.Put, 1, 10, nil}, // Ten writes to an entry.
		{"alone", wire.Put, 1, 1, nil},
		{"cold-lagging", wire.Put, 8750, 12, lagging},
		{"hot-lagging", wire.Put, 3, 10, lagging},
		{"cold-lossy", wire.Put, 8750, 12, lossy},
		{"hot-lossy", wire.Put, 3, 10, lossy},
	} {
		b.Run(c.name, func(b *testing.B) {
			t := newTrio(b, c.ranges)
			if c.third != nil {
				c.third(t.members[2])
			}
			t.write(c.op, 150_000, c.perRound)
			b.ReportAllocs()
			b.ResetTimer()
			cpu, messages := processTime(), t.messages
			t.write(c.op, b.N, c.perRound)
			b.ReportMetric(float64(processTime()-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(t.messages-messages)/float64(b.N), "msgs/op")
		})
	}
}

// lagging has a member take Raft's messages 300 ms late, and lossy has it drop one append in ten, as an overloaded node does.
func lagging(m *member) { m.lag = 300 * time.Millisecond }
func lossy(m *member)   { m.loss = 0.1 }

// BenchmarkGet measures what a tentative answer costs, apart from the engine's own work.
func BenchmarkGet(b *testing.B) {
	for name, count := range map[string]int{"cold": 8750, "hot": 1} {
		b.Run(name, func(b *testing.B) {
			t, key := newTrio(b, count), make([]byte, 16)
			for _, m := range t.members {
				m.value = benchValue
			}
			for b.Loop() {
				i := t.rand.IntN(count)
				binary.BigEndian.PutUint64(key, uint64(i))
				req := wire.Request{Op: wire.Get, Range: ranges.FirstRange + ranges.RangeID(i), Key: key}
				if _, _, lookup := t.leaders[i].store.Peek(&req, nil, t.now); lookup != replica.Answered {
					b.Fatalf("a read ends as %d", lookup)
				}
			}
		})
	}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A trio is three stores that share all their ranges, and take rounds in simulated time.
type trio struct {
	testing.TB
	now      clock.Time
	members  []*member
	rand     *rand.Rand
	leaders  []*member // By range, from ranges.FirstRange.
	messages int

	idle    []*benchWrite
	pending int
	writes  uint64
}

// A member is the world of one store of a trio.
type member struct {
	Env // What it never needs is left nil.
	nullEngine
	trio  *trio
	id    ranges.NodeID
	store *Store
	inbox [4][]byte // By sender.
	jobs  []func()

	lag       time.Duration
	probesLag bool
	loss      float64
	late      []lateMessage
}

type lateMessage struct {
	due  clock.Time
	from ranges.NodeID
	wire.Message
}

func (m *member) receive(from ranges.NodeID, msg *wire.Message) {
	switch {
	case m.loss > 0 && len(msg.Raft.GetEntries()) > 0 && m.trio.rand.Float64() < m.loss:
	case m.lag > 0 && (msg.Kind == wire.KindRaft || m.probesLag && msg.Kind == wire.KindProbe):
		m.late = append(m.late, lateMessage{m.trio.now.Add(m.lag), from, *msg})
	default:
		m.store.Receive(from, msg)
	}
}

// A benchWrite is a request that is used again once it is answered.
type benchWrite struct {
	wire.Request
	key   [16]byte
	reply func(wire.Response)
}

func newTrio(tb testing.TB, count int) *trio {
	t := &trio{TB: tb, now: clock.Time(time.Hour), rand: rand.New(rand.NewPCG(1, 1)), leaders: make([]*member, count)}
	for id := range ranges.NodeID(3) {
		m := &member{trio: t, id: id + 1, nullEngine: nullEngine{Engine: memengine.New()}}
		for i := range count {
			desc := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), 1, 2, 3)
			desc.Span = ranges.Span{Start: string(binary.BigEndian.AppendUint64(nil, uint64(i))), End: string(binary.BigEndian.AppendUint64(nil, uint64(i+1)))}
			t.must(Bootstrap(m.Engine, desc))
		}
		log, err := raftlog.Open(plainFS{}, raftlog.Options{RetentionBytes: 64 << 20})
		t.must(err)
		m.store, err = Open(Config{Node: m.id, Boot: 1, Rand: rand.New(rand.NewPCG(uint64(id), 1))}, m, log, m)
		t.must(err)
		t.members = append(t.members, m)
	}
	for range 10_000 {
		t.round()
	}
	runtime.GC()
	return t
}

func (t *trio) must(err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// write makes n writes of 1 KB to random ranges, and returns when all have succeeded.
func (t *trio) write(op wire.Op, n, perRound int) {
	for ; n > 0 || t.pending > 0; t.round() {
		for range min(n, perRound) {
			if i := t.rand.IntN(len(t.leaders)); t.leaders[i].lag == 0 && t.leaders[i].loss == 0 {
				t.submit(op, i)
				n--
			}
		}
	}
}

var benchValue = make([]byte, 1024)

func (t *trio) submit(op wire.Op, i int) {
	if len(t.idle) == 0 {
		w := &benchWrite{}
		w.reply = func(resp wire.Response) {
			if resp.Code != wire.OK {
				t.Fatalf("a write got %+v", resp)
			}
			t.idle, t.pending = append(t.idle, w), t.pending-1
		}
		t.idle = append(t.idle, w)
	}
	w := t.idle[len(t.idle)-1]
	t.idle, t.pending = t.idle[:len(t.idle)-1], t.pending+1
	binary.BigEndian.PutUint64(w.key[:], uint64(i))
	binary.BigEndian.PutUint64(w.key[8:], t.rand.Uint64())
	w.Op, w.Range, w.Key, w.Value = op, ranges.FirstRange+ranges.RangeID(i), w.key[:], benchValue
	t.writes++
	w.ID = wire.WriteID{Session: wire.SessionID(1 + t.rand.IntN(4)), Seq: t.writes}
	w.Since, w.Deadline = t.now, clock.Never
	t.leaders[i].store.Submit(&w.Request, w.reply)
}

func (t *trio) round() {
	t.now = t.now.Add(500 * time.Microsecond)
	for _, m := range t.members {
		for _, done := range m.jobs {
			done()
		}
		m.jobs = emptied(m.jobs)
		for from, inbox := range m.inbox {
			for r := codec.NewReader(inbox); r.More(); t.messages++ {
				msg := wire.ReadMessage(r)
				m.receive(ranges.NodeID(from), &msg)
			}
			m.inbox[from] = inbox[:0]
		}
		for ; len(m.late) > 0 && m.late[0].due <= t.now; m.late = m.late[1:] {
			m.store.Receive(m.late[0].from, &m.late[0].Message)
		}
		m.store.Turn()
	}
}

func (m *member) Now() clock.Time { return m.trio.now }

func (m *member) Notify(e replica.Event) {
	if e.Kind == replica.Elected {
		m.trio.leaders[e.Desc.ID-ranges.FirstRange] = m
	}
}

func (m *member) Send(to ranges.NodeID, msg *wire.Message) {
	inbox := &m.trio.members[to-1].inbox[m.id]
	*inbox = msg.Append(*inbox)
}

func (*member) Narrow(ranges.NodeID, bool) {}

func (*member) Unsent(ranges.NodeID) int { return 0 }

func (m *member) Read(work func() error, done func()) { m.Run(Read, work, done) }

func (m *member) Run(_ Job, work func() error, done func()) {
	m.trio.must(work())
	m.jobs = append(m.jobs, done)
}

func (m *member) WriteLog(job Job, batch *raftlog.Batch, done func()) {
	m.Run(job, batch.Write, done)
}

// A nullEngine forgets all that is written, and calls it durable.
type nullEngine struct {
	engine.Engine
	written engine.Seq
	value   []byte // What GetCached finds, unless it is nil.
}

func (e *nullEngine) Write(*engine.Batch) engine.Seq { e.written++; return e.written }
func (e *nullEngine) Durable() engine.Seq            { return e.written }
func (*nullEngine) Backlog() int64                   { return 0 }
func (*nullEngine) Flush()                           {}

func (*nullEngine) Get(engine.Space, []byte, []byte) ([]byte, bool, error) { return nil, false, nil }

func (e *nullEngine) GetCached(engine.Space, []byte, []byte) ([]byte, bool, bool) {
	return e.value, e.value != nil, true
}

// Measure finds every range large, so that scans are rare.
func (*nullEngine) Measure(_ engine.Space, _ ranges.Span, visit func([]byte, int) bool) error {
	visit(nil, 1<<30)
	return nil
}

// A plainFS keeps files in memory. Unlike memfs it has no model of crashes, which would
// cost more than all that is measured.
type plainFS struct{ raftlog.FS }

func (plainFS) List() ([]string, error)           { return nil, nil }
func (plainFS) Open(string) (raftlog.File, error) { return &plainFile{}, nil }
func (plainFS) Remove(string) error               { return nil }
func (plainFS) Sync() error                       { return nil }

type plainFile struct{ content []byte }

func (*plainFile) Sync() error            { return nil }
func (*plainFile) Close() error           { return nil }
func (f *plainFile) Size() (int64, error) { return int64(len(f.content)), nil }

func (f *plainFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(b, offset)
}

func (f *plainFile) WriteAt(b []byte, offset int64) (int, error) {
	f.content = append(f.content, make([]byte, max(int(offset)+len(b)-len(f.content), 0))...)
	return copy(f.content[offset:], b), nil
}
