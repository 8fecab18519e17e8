package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// instant is a node that does no work, so that only the way there is measured.
type instant struct{ value []byte }

func (h instant) Serve(_ transport.Principal, calls []transport.Call) {
	for i := range calls {
		if call := &calls[i]; call.Request.Op.Writes() {
			call.Reply(wire.Response{})
		} else {
			call.Answer(wire.Response{Value: h.value})
		}
	}
}

func (instant) Locate(context.Context, wire.Locate) wire.Located { return wire.Located{} }

// BenchmarkSteadyLoad sends 240 requests each millisecond, a fifth of them writes,
// to 70,000 ranges on 6 nodes. Latency runs from Start to the callback.
func BenchmarkSteadyLoad(b *testing.B) {
	const nodes, rangeCount, perMillisecond, senders = 6, 70_000, 240, 4
	r, value := New(Config{}), make([]byte, 1024)
	defer r.Close()
	for id := ranges.NodeID(1); id <= nodes; id++ {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		s := transport.NewServer(l, nil, nil, nil)
		defer s.Close()
		s.Activate(transport.Services{Self: transport.Identity{Cluster: 7, Node: id}, Clients: instant{value}})
		r.nodes.get(id).setAddress(l.Addr().String())
	}
	keys := make([][]byte, rangeCount)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "shipment/%08d", i)
		leader := ranges.NodeID(1 + i%nodes)
		desc := ranges.Founding(ranges.FirstRange+ranges.RangeID(i), leader)
		desc.Span.Start = string(keys[i])
		r.table.add(ranges.Route{Desc: desc, Leader: leader, Term: 1})
	}
	took := make([]time.Duration, b.N)
	var calls sync.WaitGroup
	calls.Add(b.N)
	b.ResetTimer()
	for sender := range senders {
		go func() {
			for i, start := sender, time.Now(); i < len(took); i += senders {
				if i%perMillisecond == sender {
					time.Sleep(time.Until(start.Add(time.Duration(i/perMillisecond) * time.Millisecond)))
				}
				req, began := wire.Request{Op: wire.Get, Key: keys[rand.N(rangeCount)]}, time.Now()
				if i%5 == 0 {
					req.Op, req.Value = wire.Put, value
				}
				r.Start(req, 0, func(_ wire.Response, err error) {
					if took[i] = time.Since(began); err != nil {
						b.Error(err)
					}
					calls.Done()
				})
			}
		}()
	}
	calls.Wait()
	b.StopTimer()
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
}
