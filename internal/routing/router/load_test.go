package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

// instant is a node that does no work, so that only the way there is measured. It answers
// reads at once, and writes after about the time that a commit takes.
type instant struct{ value []byte }

// batches counts the frames that instant nodes have served, which is about the client's sends.
var batches atomic.Int64

func (h instant) Serve(_ transport.Principal, calls []transport.Call) {
	batches.Add(1)
	writes := calls[:0]
	for i := range calls {
		if calls[i].Request.Op.Writes() {
			writes = append(writes, calls[i])
		} else {
			calls[i].Answer(wire.Response{Value: h.value})
		}
	}
	if len(writes) > 0 {
		time.AfterFunc(2*time.Millisecond, func() {
			var sends transport.Sends
			for i := range writes {
				writes[i].ReplyAmong(&sends, wire.Response{})
			}
			sends.Offer(0)
		})
	}
}

func (instant) Locate(context.Context, wire.Locate) wire.Located { return wire.Located{} }

const loadedRanges = 70_000

// loaded returns a router with routes to instant nodes, and a key in each of their ranges.
func loaded(b *testing.B, nodes int) (r *Router, keys [][]byte, value []byte) {
	r, value = New(Config{}), make([]byte, 1024)
	b.Cleanup(r.Close)
	for id := ranges.NodeID(1); int(id) <= nodes; id++ {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		s := transport.NewServer(l, nil, nil, nil)
		b.Cleanup(func() { s.Close() })
		s.Activate(transport.Services{Self: transport.Identity{Cluster: 7, Node: id}, Clients: instant{value}})
		r.nodes.get(id).setAddress(l.Addr().String())
	}
	keys = make([][]byte, loadedRanges)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "shipment/%08d", i)
		leader := ranges.NodeID(1 + i%nodes)
		desc := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), leader)
		desc.Span.Start = string(keys[i])
		r.table.add(ranges.Route{Desc: desc, Leader: leader, Term: 1})
	}
	return r, keys, value
}

// measure runs load, which records each request's latency, and reports the CPU time of both ends.
func measure(b *testing.B, load func(took []time.Duration)) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	took := make([]time.Duration, b.N)
	b.ReportAllocs()
	b.ResetTimer()
	before := cpu()
	batches.Store(0)
	load(took)
	b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
	b.StopTimer()
	b.ReportMetric(float64(batches.Load())/b.Elapsed().Seconds(), "sends/s")
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
}

// BenchmarkSteadyLoad sends 240 requests each millisecond, a fifth of them writes.
// Latency runs from Start to the callback.
func BenchmarkSteadyLoad(b *testing.B) {
	for _, nodes := range []int{6, 48} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) { steadyLoad(b, nodes) })
	}
}

func steadyLoad(b *testing.B, nodes int) {
	const perMillisecond, senders = 240, 4
	r, keys, value := loaded(b, nodes)
	measure(b, func(took []time.Duration) {
		var calls sync.WaitGroup
		calls.Add(b.N)
		for sender := range senders {
			go func() {
				for i, start := sender, time.Now(); i < len(took); i += senders {
					if i%perMillisecond == sender {
						time.Sleep(time.Until(start.Add(time.Duration(i/perMillisecond) * time.Millisecond)))
					}
					req, began := wire.Request{Op: wire.Get, Key: keys[rand.N(loadedRanges)]}, time.Now()
					if i%5 == 0 {
						req.Op, req.Value = wire.Put, value
					}
					r.Start(req, 0, func(_ wire.Response, err error) {
						took[i] = time.Since(began)
						if err != nil {
							b.Error(err)
						}
						calls.Done()
					})
				}
			}()
		}
		calls.Wait()
	})
}

// BenchmarkClosedLoop has callers that each wait for one Get at a time, from 3 nodes.
func BenchmarkClosedLoop(b *testing.B) {
	r, keys, _ := loaded(b, 3)
	for _, callers := range []int{1, 8, 64, 256, 1024} {
		b.Run(fmt.Sprint(callers), func(b *testing.B) {
			measure(b, func(took []time.Duration) {
				var running sync.WaitGroup
				for caller := range callers {
					running.Go(func() {
						for i := caller; i < len(took); i += callers {
							began := time.Now()
							if _, err := r.Do(b.Context(), wire.Request{Op: wire.Get, Key: keys[rand.N(loadedRanges)]}); err != nil {
								b.Error(err)
							}
							took[i] = time.Since(began)
						}
					})
				}
				running.Wait()
			})
		})
	}
}
