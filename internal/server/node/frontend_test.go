package node

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/confirm"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/transport"
)

type answers chan string

func (a answers) Answered(resp wire.Response) { a <- string(resp.Value) }
func (a answers) Unanswered()                 {}

// A stuckDisk has only the key "cached" in memory, and never returns the key "stuck".
type stuckDisk chan struct{}

func (stuckDisk) Prefetch(store.Reads) {}

// alone is the basis of a range that has no other voter.
var alone = func() *confirm.Basis {
	b := new(confirm.Basis)
	b.Init(1, []ranges.Replica{{ID: 1, Node: 1, Role: ranges.Voter}})
	return b
}()

func (stuckDisk) Peek(req *wire.Request, buf []byte, _ clock.Time) (wire.Response, *confirm.Basis, replica.Lookup) {
	if req.Op == wire.Get && string(req.Key) == "cached" {
		return wire.Response{Value: append(buf, req.Key...)}, alone, replica.Answered
	}
	return wire.Response{}, alone, replica.Uncached
}

func (d stuckDisk) Fetch(req *wire.Request, _ []byte) (wire.Response, *confirm.Basis, replica.Lookup, error) {
	if string(req.Key) == "stuck" {
		<-d
	}
	return wire.Response{Value: req.Key}, alone, replica.Answered, nil
}

// serveStuck connects to a node with so many readers, and a stuckDisk.
func serveStuck(t *testing.T, readers int) (_ *transport.Conn, unstick func()) {
	stuck := make(stuckDisk)
	confirmer := confirm.NewConfirmer(liveness.New(1, 0, clock.Now(), nil), nil)
	d := &nativeFrontend{readPath: readPath{loop: newTestLoop(t, nil), readers: newPool(readers), quota: quota.OrDefault(nil), store: stuck, confirmer: confirmer}}
	d.loop.meter = newMeter(prometheus.NewRegistry())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(listener, nil, nil, nil)
	server.Activate(transport.Services{Self: transport.Identity{Cluster: 1, Node: 1}, Clients: d})
	conn, err := transport.Dial(t.Context(), listener.Addr().String(), nil, transport.Identity{})
	if err != nil {
		t.Fatal(err)
	}
	unstick = sync.OnceFunc(func() { close(stuck) })
	t.Cleanup(func() {
		unstick()
		conn.Close()
		server.Close()
		d.readers.close()
	})
	return conn, unstick
}

func TestAReadThatHasExpiredInTheQueueIsDropped(t *testing.T) {
	conn, unstick := serveStuck(t, 1)
	got := make(answers, 4)
	send := func(key string, until clock.Time) {
		if err := conn.Send(&wire.Request{Op: wire.Get, Range: ranges.FirstRange, Key: []byte(key)}, until, got); err != nil {
			t.Fatal(err)
		}
	}
	send("stuck", clock.Now().Add(time.Minute))
	send("hasty", clock.Now().Add(time.Millisecond))
	send("patient", clock.Now().Add(time.Minute))
	send("cached", clock.Now().Add(time.Minute))
	<-got // All have arrived.
	time.Sleep(2 * admission.Horizon)
	unstick()
	if values := []string{<-got, <-got, <-got}; !slices.Equal(values, []string{"stuck", "", "patient"}) {
		t.Errorf("the reads brought %q", values)
	}
}

func TestAStuckReadHoldsUpNoOther(t *testing.T) {
	conn, _ := serveStuck(t, 4)
	got := make(answers, 8)
	for _, step := range []struct {
		op  wire.Op
		key string
	}{{wire.Get, "stuck"}, {wire.Get, "cached"}, {wire.Get, "cold"}, {wire.Scan, "stuck"}, {wire.Scan, "cold"}, {wire.Get, "cached"}} {
		req := &wire.Request{Op: step.op, Range: ranges.FirstRange, Key: []byte(step.key)}
		if err := conn.Send(req, clock.Now().Add(time.Minute), got); err != nil {
			t.Fatal(err)
		}
		if step.key == "stuck" {
			continue
		}
		select {
		case <-got:
		case <-time.After(time.Minute):
			t.Fatalf("%+v waits behind a stuck read", step)
		}
	}
}

func TestNoAnswerWaitsForTheBeatOfALoopThatHasEnded(t *testing.T) {
	l := newTestLoop(t, new(idleStore))
	l.meter, l.beat.fixed = newMeter(prometheus.NewRegistry()), longestBeat
	stop := runLoop(t, l)
	for l.beat.Length() == 0 {
		l.wake()
		time.Sleep(time.Millisecond)
	}
	stop()

	bubble.Test(t, func(t *testing.T) {
		listener, err := bubble.Listen()
		if err != nil {
			t.Fatal(err)
		}
		server := transport.NewServer(listener, nil, nil, nil)
		defer server.Close()
		server.Activate(transport.Services{Self: transport.Identity{Cluster: 1, Node: 1}, Clients: &nativeFrontend{readPath: readPath{loop: l}}, Sends: &l.replies})
		conn, err := transport.Dialer(bubble.Dial).DialFrom(t.Context(), 0, listener.Addr().String(), nil, transport.Identity{})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		got := make(answers, 3)
		put := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), ID: wire.WriteID{Session: 1, Seq: 1}, Stamp: time.Second}
		for sent := 1; sent <= cap(got); sent++ { // The first answer leaves with the connection's credit.
			if err := conn.Send(put, clock.Now().Add(time.Second), got); err != nil {
				t.Fatal(err)
			}
			time.Sleep(longestBeat)
			if len(got) != sent {
				t.Fatalf("write %d has not been refused", sent)
			}
		}
	})
}
