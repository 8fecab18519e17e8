package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

var errNotNeeded = errors.New("not needed")

// A peer is a node that has a Manager, and a store that only keeps accounts.
type peer struct {
	*Manager
	t         testing.TB
	id        ranges.NodeID
	engine    engine.Engine
	room      atomic.Int64
	busySince atomic.Pointer[time.Time]

	// On the loop, which is a lock.
	loop      sync.Mutex
	sends     map[ranges.RangeID]*send
	admitted  map[ranges.RangeID]bool
	installed map[ranges.RangeID]engine.Home
	refusal   error
	noRoom    int // Calls of NoRoom.
	late      map[ranges.NodeID]time.Duration
	openViews atomic.Int64
}

// A send is one offer, and what became of it.
type send struct {
	view      func() engine.View
	ended     chan error
	opened    bool
	cancelled bool
	progress  time.Time
	longest   time.Duration // Between two reports of progress.
}

// A network joins peers by pipes that buffer, as sockets do.
type network struct {
	t       testing.TB
	mu      sync.Mutex
	peers   map[ranges.NodeID]*peer
	dials   int
	perByte time.Duration // How long a link takes to carry one.
	delay   time.Duration // How long they are then under way.
	tamper  func(toReceiver bool, offset int, b []byte) []byte
	conns   []net.Conn
}

func newNetwork(t testing.TB) *network {
	n := &network{t: t, peers: map[ranges.NodeID]*peer{}}
	t.Cleanup(n.cut)
	return n
}

// cut closes every connection.
func (n *network) cut() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		conn.Close()
	}
}

func (n *network) relay(from, to net.Conn, toReceiver bool) {
	type parcel struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan parcel, 64)
	go func() {
		defer to.Close()
		for p := range queue {
			time.Sleep(time.Until(p.due))
			time.Sleep(time.Duration(len(p.bytes)) * n.perByte)
			_, _ = to.Write(p.bytes)
		}
	}()
	defer close(queue)
	buf := make([]byte, 2*chunkBytes)
	for offset := 0; ; {
		read, err := from.Read(buf)
		if err != nil {
			return
		}
		b := bytes.Clone(buf[:read])
		if n.tamper != nil {
			b = n.tamper(toReceiver, offset, b)
		}
		offset += read
		if len(b) > 0 {
			queue <- parcel{b, time.Now().Add(n.delay)}
		}
	}
}

func (n *network) dial(from, to ranges.NodeID) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	receiver := n.peers[to]
	if receiver == nil {
		return nil, io.ErrClosedPipe
	}
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	n.dials++
	n.conns = append(n.conns, nearRelay, farRelay)
	go n.relay(nearRelay, farRelay, true)
	go n.relay(farRelay, nearRelay, false)
	go func() {
		defer far.Close()
		receiver.Serve(from, far)
	}()
	return near, nil
}

func (n *network) add(id ranges.NodeID) *peer {
	p := newPeer(n.t, id, memengine.New(), func(_ context.Context, to ranges.NodeID) (net.Conn, error) { return n.dial(id, to) })
	n.mu.Lock()
	defer n.mu.Unlock()
	n.peers[id] = p
	return p
}

// serveClients has ten requests in the node from now on, and waits until the pace has seen them.
func (p *peer) serveClients() {
	p.busySince.Store(new(time.Now()))
	time.Sleep(2 * pace.Period)
}

func (p *peer) served() time.Duration {
	if since := p.busySince.Load(); since != nil {
		return 10 * time.Since(*since)
	}
	return 0
}

func newPeer(t testing.TB, id ranges.NodeID, db engine.Engine, dial func(context.Context, ranges.NodeID) (net.Conn, error)) *peer {
	p := &peer{
		t: t, id: id, engine: db, sends: map[ranges.RangeID]*send{},
		admitted: map[ranges.RangeID]bool{}, installed: map[ranges.RangeID]engine.Home{},
	}
	p.room.Store(1 << 40)
	p.Manager = New(Config{
		Served:    p.served,
		Do:        func(f func(Store)) { p.do(func() { f(p) }) },
		NotNeeded: errNotNeeded, Engine: db, Dial: dial,
		Room: func() ranges.Room { return ranges.Room{Free: p.room.Load()} },
		CheckRecords: func(o wire.Offer, records []engine.Record) error {
			if len(records) != 1 || string(records[0].Value) != o.Desc.ID.String() {
				return errors.New("wrong records")
			}
			return nil
		},
	})
	t.Cleanup(func() {
		p.Close()
		if len(p.admitted) > 0 || p.openViews.Load() > 0 {
			t.Errorf("%v leaked %d admissions and %d views", id, len(p.admitted), p.openViews.Load())
		}
	})
	return p
}

func (p *peer) do(f func()) {
	p.loop.Lock()
	defer p.loop.Unlock()
	f()
}

// A pattern is a view of made-up pairs.
type pattern struct {
	pairs, valueBytes int
	err               error // After the pairs.
}

func (v pattern) Scan(visit func(key, value []byte) bool) error {
	value := make([]byte, v.valueBytes)
	for i := range v.pairs {
		key := fmt.Appendf(nil, "k%09d", i)
		copy(value, key)
		if !visit(key, value) {
			return nil
		}
	}
	return v.err
}

func (pattern) Close() error { return nil }

func megabytes(n int) pattern { return pattern{pairs: 16 * n, valueBytes: 64<<10 - 14} }

func newOffer(id ranges.RangeID, from, to ranges.NodeID, bytes int, priority ranges.Priority) wire.Offer {
	desc, _ := ranges.InitialDescriptor(id, from).BeginMove(0, to, priority)
	desc.Span = ranges.Span{Start: "k", End: "l"}
	return wire.Offer{Desc: desc, From: desc.Replicas[0], To: desc.Replicas[1], Bytes: int64(bytes), Priority: priority}
}

func (p *peer) offer(id ranges.RangeID, to ranges.NodeID, data pattern, priority ranges.Priority) *send {
	return p.start(newOffer(id, p.id, to, data.pairs*data.valueBytes, priority), func() engine.View { return data })
}

func (p *peer) start(o wire.Offer, view func() engine.View) *send {
	s := &send{view: view, ended: make(chan error, 1), progress: time.Now()}
	p.do(func() {
		p.sends[o.Desc.ID] = s
		p.Offer(o)
	})
	return s
}

type countedView struct {
	engine.View
	open *atomic.Int64
}

func (v countedView) Close() error {
	v.open.Add(-1)
	return v.View.Close()
}

func (p *peer) OpenSnapshot(o wire.Offer) (func() ([]engine.Record, error), engine.View, bool) {
	s := p.sends[o.Desc.ID]
	if s.cancelled {
		return nil, nil, false
	}
	s.opened = true
	p.openViews.Add(1)
	records := []engine.Record{{Name: []byte("id"), Value: []byte(o.Desc.ID.String())}}
	return func() ([]engine.Record, error) { return records, nil }, countedView{s.view(), &p.openViews}, true
}

func (p *peer) SnapshotProgress(o wire.Offer) bool {
	s := p.sends[o.Desc.ID]
	s.longest, s.progress = max(s.longest, time.Since(s.progress)), time.Now()
	return !s.cancelled
}

func (p *peer) SnapshotEnded(o wire.Offer, err error) {
	p.SnapshotProgress(o)
	p.sends[o.Desc.ID].ended <- err
	delete(p.sends, o.Desc.ID)
}

func (p *peer) Admit(o wire.Offer) error {
	if p.refusal == nil {
		p.admitted[o.Desc.ID] = true
	}
	return p.refusal
}

func (p *peer) Install(o wire.Offer, home engine.Home, _ []engine.Record) error {
	p.Release(o)
	p.installed[o.Desc.ID] = home
	return nil
}

func (p *peer) Release(o wire.Offer) {
	if !p.admitted[o.Desc.ID] {
		p.t.Errorf("%v ended without being admitted", o.Desc.ID)
	}
	delete(p.admitted, o.Desc.ID)
}

func (p *peer) GainsRoom(wire.Offer, ranges.Room) bool { return false }

func (p *peer) NoRoom(wire.Offer) { p.noRoom++ }

func (p *peer) Lateness(nodes []ranges.NodeID) (worst time.Duration) {
	for _, node := range nodes {
		worst = max(worst, p.late[node])
	}
	return worst
}

// holds checks that range id arrived whole.
func (p *peer) holds(id ranges.RangeID, want pattern) {
	p.t.Helper()
	var home engine.Home
	p.do(func() { home = p.installed[id] })
	flatten := func(v engine.View) (all [][]byte) {
		defer v.Close()
		_ = v.Scan(func(key, value []byte) bool {
			all = append(all, bytes.Clone(key), bytes.Clone(value))
			return true
		})
		return all
	}
	if home.Range != id || !slices.EqualFunc(flatten(p.engine.View(home.Space, ranges.Span{})), flatten(want), bytes.Equal) {
		p.t.Errorf("%v did not arrive as it was sent", id)
	}
}

func (p *peer) awaitsNothing() {
	p.do(func() {
		if len(p.admitted) > 0 {
			p.t.Errorf("%v still waits for a snapshot", p.id)
		}
	})
}

func (p *peer) holdsNothing() {
	p.t.Helper()
	_ = p.engine.Load(func(home engine.Home, _ []engine.Record) error {
		p.t.Errorf("%v was stored", home.Range)
		return nil
	})
}
