package node

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/quota"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/store"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

type answers chan string

func (a answers) Answered(resp wire.Response) { a <- string(resp.Value) }
func (a answers) Unanswered()                 {}

// A stuckDisk has only the key "cached" in memory, and never returns the key "stuck".
type stuckDisk chan struct{}

func (stuckDisk) Prefetch(store.Reads) {}

func (stuckDisk) TryGet(_ ranges.RangeID, key, buf []byte, _ clock.Time) ([]byte, replica.Lookup) {
	if string(key) == "cached" {
		return append(buf, key...), replica.Found
	}
	return buf, replica.Uncached
}

func (stuckDisk) TryScan(*wire.Request, []byte, clock.Time) (wire.Response, replica.Lookup) {
	return wire.Response{}, replica.Uncached
}

func (d stuckDisk) TryRead(req *wire.Request, _ []byte) (wire.Response, bool, error) {
	if string(req.Key) == "stuck" {
		<-d
	}
	return wire.Response{Value: req.Key}, true, nil
}

func TestAStuckReadHoldsUpNoOther(t *testing.T) {
	stuck := make(stuckDisk)
	d := &door{loop: newTestLoop(t, nil), readers: newPool(4), quota: quota.OrDefault(nil), meter: newMeter(prometheus.NewRegistry()), store: stuck}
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
	defer d.readers.close()
	defer server.Close()
	defer conn.Close()
	defer close(stuck)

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
