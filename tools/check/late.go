//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// everyBucket sends op for the key of that name in each bucket at once, and returns how many calls succeeded.
func (r *run) everyBucket(db *client.Client, name string, op history.Op) int {
	var wg sync.WaitGroup
	var done atomic.Int64
	for b := range buckets {
		wg.Go(func() {
			op := op
			op.Key = keyIn(b, name)
			if r.call(db, op).Outcome == history.Done {
				done.Add(1)
			}
		})
	}
	wg.Wait()
	return int(done.Load())
}

// writeThrough increments and sets a key of each bucket, as a fault begins that holds up the first attempts. Then it overwrites the second key.
func (r *run) writeThrough(name string, strike func()) {
	db := r.sleeper()
	r.everyBucket(db, name+"/once", history.Op{Kind: history.Increment})
	strike()
	var wg sync.WaitGroup
	wg.Go(func() {
		done := r.everyBucket(db, name+"/once", history.Op{Kind: history.Increment})
		r.expect(done == buckets, "the scenario missed its aim: only %d increments were acknowledged", done)
	})
	r.everyBucket(db, name+"/overwritten", history.Op{Kind: history.Put, Value: "old"})
	wg.Wait()
	r.everyBucket(r.dial(), name+"/overwritten", history.Op{Kind: history.Put, Value: "new"})
}

// lateRequests has a client's connection to one node stick, as in a proxy that is paused. Its writes succeed by another way.
// Their first attempts arrive after 45, 80 and 135 s, by when the ranges may have forgotten them.
func lateRequests(r *run) {
	r.proxied = true
	r.found(3)
	since := r.now()
	for _, n := range r.nodes {
		r.writeThrough(n.String(), func() {
			r.links[0][n.host].stuck.Store(int64(r.now()))
			r.links[n.host][0].stuck.Store(int64(r.now()))
		})
	}
	r.startLoad()
	db := r.dial()
	for i, after := range []time.Duration{45 * time.Second, 80 * time.Second, 135 * time.Second} {
		n := r.nodes[i]
		time.Sleep(since + after - r.now())
		r.links[0][n.host].stuck.Store(0)
		time.Sleep(2 * time.Second)
		r.links[n.host][0].stuck.Store(0)
		twice := 0
		for b := range buckets {
			if r.call(db, history.Op{Kind: history.Get, Key: keyIn(b, n.String()+"/once")}).Value == "3" {
				twice++
			}
		}
		r.note("once %v has got what was sent about %v ago, %d increments have applied twice", n, after, twice)
	}
}

// requestsInAPausedLeader leaves first attempts in the sockets of a leader that is paused for 135 s.
func requestsInAPausedLeader(r *run) {
	r.found(3)
	r.startLoad()
	var wake func()
	r.writeThrough("paused", func() { wake = r.inflict(pause, r.busiest()) })
	time.Sleep(135 * time.Second)
	wake()
	r.settle()
}

// forgottenConnections has a firewall lose its state: the packets of old connections vanish, and new connections work.
// That strikes the clients' connections, and then the nodes'. Last, the clients' old connections stick in a proxy that still acknowledges their packets.
func forgottenConnections(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
	for _, what := range []string{"the clients'", "the nodes'"} {
		out, err := exec.Command("ss", "-Htnp", "state", "established", "dport", "=", ":17401").Output()
		r.must("list the connections", err)
		var ports []string
		for line := range strings.Lines(string(out)) {
			if strings.Contains(line, fmt.Sprintf("pid=%d,", os.Getpid())) == (what == "the clients'") {
				_, port, _ := strings.Cut(strings.Fields(line)[2], ":")
				ports = append(ports, port)
			}
		}
		set := "{ " + strings.Join(ports, ", ") + " }"
		r.phase(what+" connections are forgotten", func() {
			heal := r.filter([]string{"tcp dport 17401 tcp sport " + set + " drop", "tcp sport 17401 tcp dport " + set + " drop"})
			time.Sleep(30 * time.Second)
			heal()
			r.settle()
		})
	}
	r.phase("the clients' connections stick", func() {
		for _, since := range []time.Duration{r.now(), 0} {
			for _, n := range r.nodes {
				r.links[0][n.host].stuck.Store(int64(since))
			}
			time.Sleep(min(since, 30*time.Second))
		}
		r.settle()
	})
}

// foreignNode wipes a node and makes it a cluster of its own, at the same address. The first cluster's clients must not believe it.
func foreignNode(r *run) {
	r.found(3)
	db, n := r.sleeper(), r.nodes[0]
	r.everyBucket(db, "saved", history.Op{Kind: history.Put, Value: "yes"})
	r.inflict(crash, r.nodes...)
	n.replaceDisk("")
	n.alone = true
	n.start()
	_, err := n.ask(20*time.Second, "init")
	r.must("init", err)
	n.down.Store(true)
	r.note("while only the stranger runs, %d reads succeed", r.everyBucket(db, "saved", history.Op{Kind: history.Get}))
	r.everyBucket(db, "later", history.Op{Kind: history.Put, Value: "maybe"})
	r.nodes[1].start()
	r.nodes[2].start()
	time.Sleep(6 * time.Second)
	for _, name := range []string{"saved", "later"} {
		done := r.everyBucket(db, name, history.Op{Kind: history.Get})
		r.expect(done == buckets, "with a majority back, only %d reads succeed", done)
	}
	r.everyBucket(r.dial(), "later", history.Op{Kind: history.Get})
}

// twoStalledDisksAndABusyClient sends 5,000 writes a second, evenly spread, while some ranges have no majority. None of them is very busy.
func twoStalledDisksAndABusyClient(r *run) {
	r.diskSize = 2 << 30
	r.found(5)
	r.do("moves", "pause")
	r.startLoad()
	victims := slices.DeleteFunc(r.allNodes(), r.systemRange().isOn)
	lost := sharing(r.ranges(), victims...)
	const perSecond = 5000
	f, db := r.newFlood(), r.sleeper()
	f.atRate(perSecond, func() { f.increment(db, f.anyCounter(), func(history.Outcome) {}) })
	for _, fault := range []fault{freeze, pause} {
		time.Sleep(3 * time.Second)
		r.phase(fault.name+", the buckets with a majority", func() {
			heal := r.inflict(fault, victims...)
			time.Sleep(5 * time.Second)
			var shares []float64
			for range 4 {
				before, served := f.perBucket(), 0.0
				time.Sleep(5 * time.Second)
				for b, after := range f.perBucket() {
					if !slices.Contains(lost, b) {
						served += float64(after - before[b])
					}
				}
				shares = append(shares, 100*served/(5*perSecond*float64(buckets-len(lost))/buckets))
			}
			heal()
			r.note("%s: of the writes to ranges with a majority, the share served in each 5 s was %.0f%%", fault.name, shares)
			r.expect(slices.Min(shares) > 95, "%s: the ranges without a majority held up the others", fault.name)
		}, lost...)
		r.settle()
	}
}

// stopAmidFaults sends SIGTERM to a node that cannot hand its leaderships over.
func stopAmidFaults(r *run) {
	r.found(3)
	r.startLoad()
	for _, f := range []fault{crash, pause, blackHole} {
		n := r.busiest()
		r.outage(func() {
			heal := r.inflict(f, r.without(n)...)
			took := r.during(func() { n.end(syscall.SIGTERM) }).Length()
			r.note("%s of both peers: SIGTERM took %v", f.name, short(took))
			r.expect(took < 13*time.Second, "that is over 10 s for the leaderships and 2.5 s for the last commands")
			n.start()
			heal()
			n.awaitReady()
		})
		time.Sleep(4 * time.Second)
		r.settle()
	}
	r.expectUnharmed("stops", r.nodes...)
}
