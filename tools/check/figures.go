//go:build linux

package main

import (
	"math"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// figuresOfAGrowth compares the status's writes a second with the clients' own count. Then a node joins, whose
// moves are too slow to end, while the load falls: nothing may count as moved.
func figuresOfAGrowth(r *run) {
	r.found(3)
	r.preload()
	r.do("set", "split-by-load", "false")
	f, db := r.newFlood(), r.dial()
	f.atRate(5000, func() { f.increment(db, f.anyCounter(), func(history.Outcome) {}) })
	time.Sleep(4 * time.Second)
	const samples = 10
	var said float64
	before := f.served.Load()
	span := r.during(func() {
		for range samples {
			time.Sleep(time.Second)
			for _, n := range r.status().Nodes {
				said += n.Writes / samples
			}
		}
	})
	counted := float64(f.served.Load()-before) / span.Length().Seconds()
	r.note("status says %.0f writes a second, and the clients count %.0f", said, counted)
	r.expect(math.Abs(said-counted) < counted/10, "the status's writes a second are off by over a tenth")

	r.do("set", "move-rate", "10KB")
	r.startLoad()
	added, judged := r.addNodes(1)[0], 0
	for i := range 20 {
		if i == 6 {
			f.stop()
		}
		time.Sleep(500 * time.Millisecond)
		s := r.status()
		if s.Moves.Running == 0 || r.hasVoterOn(added) {
			continue
		}
		judged++
		if max(s.Moves.Replicas, s.Moves.Requests) >= 0.005 { // Less is shown as 0%.
			r.fail("before any move has ended, status says that %v of the replicas and %v of the requests have moved", s.Moves.Replicas, s.Moves.Requests)
			break
		}
	}
	r.expect(judged > 0, "the scenario missed its aim: a move ended too soon")
	r.do("set", "move-rate", "auto")
	r.expectEven(r.nodes, 90*time.Second)
}

func (r *run) hasVoterOn(n *node) bool {
	for _, kr := range append(r.ranges(), r.systemRange()) {
		for _, replica := range kr.Replicas {
			if replica.Node == n.id && replica.Role != "learner" {
				return true
			}
		}
	}
	return false
}
