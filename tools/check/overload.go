//go:build linux

package main

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

const overloadMemory = 2 << 30 // Enough for 4,096 connections.

// foundWeak starts three nodes on a few cores and keeps the others for the clients, so that these
// can overload them. It returns how many increments a second the cluster serves without overload.
func (r *run) foundWeak(nodeCores int) (peak float64) {
	cores := r.nodeCores
	r.nodeCores, r.nodeFlags = cores[:nodeCores], []string{"--memory", strconv.Itoa(overloadMemory>>20) + "MiB"}
	r.must("taskset", exec.Command("taskset", "-a", "-cp", coreList(cores[nodeCores:]), strconv.Itoa(os.Getpid())).Run())
	runtime.GOMAXPROCS(len(cores) - nodeCores)
	r.found(3)
	r.do("set", "split-by-load", "false") // So that the peak and the overload meet the same ranges.
	r.startLoad()
	f := r.newFlood()
	f.keepInFlight(r.dial(), 4096)
	time.Sleep(time.Second)
	peak = f.rate(3 * time.Second)
	f.stop()
	return peak
}

// overload lets the floods run while meanwhile does, and checks the light clients, the recovery and the nodes.
func (r *run) overload(meanwhile func(), floods ...*flood) {
	r.log("overload")
	span := r.during(meanwhile)
	for _, f := range floods {
		f.group.cancel()
	}
	r.log("the overload ends")
	time.Sleep(3 * time.Second)
	after := r.during(func() { time.Sleep(2 * time.Second) })
	for _, f := range floods {
		f.stop()
		r.note("flood: %d served, %d refused, %d in doubt", f.served.Load(), f.refused.Load(), f.unknown.Load())
	}
	light := r.summarize(span)
	r.note("recorded clients: %d of %d calls failed, p99 %v", len(light.failed), light.count, light.p99)
	if r.crowded {
		r.outages = append(r.outages, history.Span{From: span.From, To: after.From})
	} else {
		r.expect(len(light.failed)*100 <= light.count, "over 1%% of the light clients' calls failed")
	}
	r.expectNoFailure("3 s after the overload", after)
	p99 := r.summarize(after).p99
	r.expect(p99 < 100*time.Millisecond, "3 s after the overload, p99 is still %v", p99)
	r.expectNoDoubt()
	for _, n := range r.nodes {
		r.expect(n.peakMemory() <= 1.25*overloadMemory, "%v took %.0f MiB", n, n.peakMemory()/(1<<20))
	}
}

// expectGoodput checks that an overload does not make the cluster collapse.
func (r *run) expectGoodput(f *flood, peak float64) {
	time.Sleep(2 * time.Second)
	rate := f.rate(10 * time.Second)
	r.note("served %.0f a second, %.0f%% of the %.0f before", rate, 100*rate/peak, peak)
	r.expect(rate >= peak/2, "the overload halved what is served")
}

// overloadByOneClient has a second client with a tenth of the calls, which must get a fair share.
func overloadByOneClient(r *run) {
	peak := r.foundWeak(2)
	greedy, modest := r.newFlood(), r.newFlood()
	greedy.keepInFlight(r.dial(), 300_000)
	r.overload(func() {
		r.expectGoodput(greedy, peak)
		modest.keepInFlight(r.dial(), 30_000)
		time.Sleep(2 * time.Second)
		before := greedy.served.Load()
		share := modest.rate(4*time.Second) * 4 / float64(greedy.served.Load()-before)
		r.note("the modest client is served %.2f times as much as the greedy one", share)
		r.expect(share >= 1.0/3, "the greedy client crowds out the modest one")
	}, greedy, modest)
}

// overloadByManyClients gives the clients three cores, and few calls each. Otherwise this
// process runs out of CPU before the nodes do, and starves the light clients itself.
func overloadByManyClients(r *run) {
	r.foundWeak(1)
	var clients []*client.Client
	for range 2000 {
		db := r.dial()
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		err := db.Warm(ctx)
		cancel()
		r.must("warm a client", err)
		clients = append(clients, db)
	}
	f := r.newFlood()
	var served []*atomic.Int64
	for _, db := range clients {
		served = append(served, f.keepInFlight(db, 16))
	}
	// An equal share is less than the recorded clients ask for, so fairness and
	// availability are judged by the flood. Small batches cost more, so the peak is no yardstick.
	r.crowded = true
	r.overload(func() {
		for range 3 {
			before := f.perBucket()
			r.note("served %.0f a second", f.rate(5*time.Second))
			for b, after := range f.perBucket() {
				r.expect(after > before[b], "%s took no write for 5 s", keyIn(b, ""))
			}
		}
		var shares []int64
		for _, n := range served {
			shares = append(shares, n.Load())
		}
		slices.Sort(shares)
		least, median := shares[0], shares[len(shares)/2]
		r.note("calls served for each client: least %d, median %d, most %d", least, median, shares[len(shares)-1])
		r.expect(least > 0 && least >= median/10, "a client was starved")
	}, f)
}

func overloadByRedis(r *run) {
	r.foundWeak(2)
	f := r.newFlood()
	for i := range 300 {
		f.pipelines(r.nodes[i%3], 1000)
	}
	r.overload(func() { r.note("served %.0f a second", f.rate(12*time.Second)) }, f)
}

func overloadByRetries(r *run) {
	peak := r.foundWeak(2)
	f := r.newFlood()
	f.retryAtOnce(r.dial(), 3*peak)
	r.overload(func() { r.expectGoodput(f, peak) }, f)
}

func growthInOverload(r *run) {
	r.foundWeak(2)
	r.preload()
	f := r.newFlood()
	f.keepInFlight(r.dial(), 200_000)
	for i := range 60 {
		f.pipelines(r.nodes[i%3], 1000)
	}
	r.overload(func() {
		time.Sleep(3 * time.Second)
		added := r.addNodes(2)
		r.within(60*time.Second, "the new nodes have nine tenths of their replicas", func() bool {
			s := r.status()
			return min(s.of(added[0]).Replicas, s.of(added[1]).Replicas) >= buckets*3/5*9/10
		})
	}, f)
	r.expectEven(r.nodes, 90*time.Second)
}
