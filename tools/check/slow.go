//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// leadNothing returns a test of whether status shows the nodes without a leadership.
func (r *run) leadNothing(nodes ...*node) func() bool {
	return func() bool {
		s := r.status()
		return s.Planner != 0 && !slices.ContainsFunc(nodes, func(n *node) bool { return s.of(n).Leaders != 0 })
	}
}

// oneSlowNode slows a different node at each severity. The mildest need not cost it its leaderships.
func oneSlowNode(r *run) {
	r.found(5)
	r.startLoad()
	for i, percent := range []int{25, 50, 75, 90} {
		f, victim := slow(percent), r.nodes[i]
		span := r.during(func() {
			heal, end := r.inflict(f, victim), time.After(11*time.Second)
			if percent >= 50 {
				r.within(10*time.Second, f.name+" leads nothing", r.leadNothing(victim))
			}
			<-end
			r.log("%+v", r.status().of(victim))
			heal()
			time.Sleep(3 * time.Second)
		})
		r.expectStalls(f.name, span, 2*time.Second)
		r.expectNoFailure(f.name, span)
	}
	r.expectEvenOnceWell(90 * time.Second)
}

// expectEvenOnceWell first waits until no node is marked slow, since "even" leaves such a node out.
// Both waits share the limit.
func (r *run) expectEvenOnceWell(limit time.Duration) {
	deadline := time.Now().Add(limit)
	r.within(limit, "no node is marked slow", func() bool {
		s := r.status()
		return s.Planner != 0 && !slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Slow })
	})
	r.expectEven(r.nodes, time.Until(deadline))
}

func twoSlowNodes(r *run) {
	r.found(5)
	r.startLoad()
	heal, end := r.inflict(slow(75), r.nodes[:2]...), time.After(20*time.Second)
	r.within(15*time.Second, "both lead nothing", r.leadNothing(r.nodes[:2]...))
	<-end
	heal()
	r.expectNoFailure("with two slow nodes", r.sinceLoaded())
	deadline := time.Now().Add(90 * time.Second)
	r.do("wait", "--even", "--timeout", "90s")
	expectOnlySlowExcused(r, r.status())
	r.expectEvenOnceWell(time.Until(deadline))
}

// expectOnlySlowExcused checks a status that says even while nodes may be marked slow: it must name those, and the others must be even.
func expectOnlySlowExcused(r *run, s status) {
	if !s.Even {
		return
	}
	var well []*node
	for _, n := range r.nodes {
		if !s.of(n).Slow {
			well = append(well, n)
			continue
		}
		named := regexp.MustCompile(`\b` + n.String() + `\b`)
		r.expect(slices.ContainsFunc(s.Excused, named.MatchString), "even, but %v is slow and not among the excused: %q", n, s.Excused)
	}
	r.expectEvenCounts(s, well)
}

func allSlowAlike(r *run) {
	r.found(4)
	r.startLoad()
	for _, percent := range []int{50, 75} {
		heal, blamed := r.inflict(slow(percent), r.nodes...), ""
		for range 12 {
			time.Sleep(time.Second)
			for _, n := range r.status().Nodes {
				if n.Slow || n.State != "live" || n.Leaders == 0 {
					blamed = fmt.Sprintf("%+v at %v", n, short(r.now()))
				}
			}
		}
		heal()
		r.expect(blamed == "", "all nodes were slow by %d%%, but one was blamed: %s", percent, blamed)
	}
	r.expectNoFailure("with all nodes slow", r.sinceLoaded())
}

// slowAndDead makes every range need the slow node. The faults come in both orders.
func slowAndDead(r *run) {
	r.found(3)
	r.startLoad()
	speedUp := r.inflict(slow(90), r.nodes[0])
	time.Sleep(6 * time.Second)
	revive := r.inflict(crash, r.nodes[1])
	time.Sleep(9 * time.Second)
	speedUp()
	time.Sleep(2 * time.Second)
	speedUp = r.inflict(slow(75), r.nodes[2])
	time.Sleep(9 * time.Second)
	speedUp()
	revive()
	r.do("wait", "--timeout", "60s")
}

// slowInTurn hunts for stale reads: each node is slowed until it is losing its leaderships,
// and then paused or cut off for about a lease, while clients go on asking it.
func slowInTurn(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
	r.newFlood().skewed(r.dial(), 10_000)
	for i := range 8 {
		s := r.status()
		victim := slices.MaxFunc(r.nodes, func(a, b *node) int { return s.of(a).Leaders - s.of(b).Leaders })
		heal := r.inflict(slow(90), victim)
		time.Sleep(time.Duration(500+r.rand.IntN(2500)) * time.Millisecond)
		heal()
		heal = r.inflict([]fault{pause, cutOff}[i%2], victim)
		time.Sleep(time.Duration(900+r.rand.IntN(900)) * time.Millisecond)
		heal()
		time.Sleep(1500 * time.Millisecond)
	}
}
