//go:build linux

package main

import (
	"fmt"
	"time"
)

func (r *run) setCopies(copies int) {
	r.copies = copies
	r.do("set", "replicas", fmt.Sprint(copies))
}

func foundWithFiveCopies(r *run, nodes int) {
	r.found(nodes)
	r.setCopies(5)
	r.expectEven(r.nodes, 90*time.Second)
	system := r.systemRange()
	r.expect(len(system.Replicas) == 5, "even, but the system range is %+v", system)
}

// replicasChangeUnderFaults asks for five replicas and for three in turn, and strikes one node amid each change.
func replicasChangeUnderFaults(r *run) {
	r.proxied = true
	r.found(5)
	r.preload()
	r.do("set", "move-rate", "500KB")
	r.startLoad()
	startRereads(r)
	amid := 0
	for i, f := range []fault{crash, cutOff, pause, crash, cutOff, crash} {
		victim := r.anyOf(r.nodes)
		if i%2 == 0 {
			victim = r.planner()
		}
		r.setCopies([]int{5, 5, 3}[i%3])
		r.dally(200*time.Millisecond, time.Second)
		if s := r.status(); s.Moves.Running+s.Moves.Remaining > 0 {
			amid++
		}
		heal := r.inflict(f, victim)
		time.Sleep(6 * time.Second)
		heal()
		time.Sleep(4 * time.Second)
	}
	r.note("%d of 6 faults struck amid a change", amid)
	r.expect(amid >= 3, "the scenario missed its aim: the changes ended too soon")
	r.do("set", "move-rate", "auto")
	r.setCopies(5)
	r.expectEvenOnceWell(90 * time.Second)
	_, err := r.drover("drain", r.nodes[0].String())
	r.expect(err != nil, "a drain that leaves four nodes for five replicas was not refused")
	r.setCopies(3)
	r.expectEvenOnceWell(90 * time.Second)
}

// twoOfFiveLost strikes two of six nodes at once, amid moves, splits and transactions. Every range must go on.
func twoOfFiveLost(r *run) {
	r.proxied = true
	foundWithFiveCopies(r, 6)
	r.startLoad()
	b := openBank(r)
	defer b.callers.stop()
	stop := r.shuttle(r.nodes...)
	for _, pair := range [][2]fault{{crash, crash}, {cutOff, pause}, {pause, crash}, {cutOff, cutOff}} {
		first := r.planner()
		r.split("probe/3")
		heal, healOther := r.inflict(pair[0], first), r.inflict(pair[1], r.anyOf(r.without(first)))
		time.Sleep(7 * time.Second)
		heal()
		healOther()
		r.settle()
	}
	b.callers.stop()
	stop()
	b.close()
}

// rebootsOfFive checks when a rebooted voter of five counts, and that two old disks do not vouch for each other.
func rebootsOfFive(r *run) {
	r.diskSize = 1 << 30
	foundWithFiveCopies(r, 5)
	r.startLoad()
	a, b, c, d, e := r.nodes[0], r.nodes[1], r.nodes[2], r.nodes[3], r.nodes[4]
	r.phase("a voter that three have answered is needed", func() {
		r.inflict(crash, e)
		time.Sleep(3 * time.Second)
		r.inflict(powerCut, b)()
		r.inflict(crash, d)
		time.Sleep(7 * time.Second)
	})
	r.outage(func() {
		r.cutPower(c)
		time.Sleep(2 * time.Second) // Leases last 1.2 s.
		since := r.now()
		c.start()
		r.expectNothingServed("only two voters had answered a disk in doubt", since, 6*time.Second)
		d.start()
		d.awaitReady()
	})
	r.phase("a third voter is back", func() { time.Sleep(6 * time.Second) })
	r.outage(func() {
		r.cutPower(r.nodes...)
		r.restartAll()
	})
	r.phase("all have lost power", func() { time.Sleep(6 * time.Second) })
	r.settle()
	r.expectUnharmed("reboots", r.nodes...)
	r.inflict(crash, d, e)
	time.Sleep(3 * time.Second)
	r.outage(func() {
		setBackB, setBackC := b.snapshot(), c.snapshot()
		time.Sleep(5 * time.Second)
		r.inflict(crash, a, b, c)
		setBackB()
		setBackC()
		b.reboot()
		c.reboot()
		since := r.now()
		for _, n := range r.without(a) {
			n.start()
		}
		r.expectNothingServed("only two old disks and two nodes that were behind ran", since, 8*time.Second)
		a.start()
		a.awaitReady()
	})
	r.phase("the one disk with all writes is back", func() { time.Sleep(7 * time.Second) })
	for _, n := range []*node{b, c} {
		r.within(30*time.Second, "an old disk joins under a new ID", func() bool { return n.ready() && n.metric("drover_node_id") > 5 })
		n.id = int(n.metric("drover_node_id"))
	}
	r.settle()
	r.expectUnharmed("old disks elsewhere", a, d, e)
}

// fiveAcrossZones loses each of three zones in turn. One has three nodes, and so could hold a majority.
func fiveAcrossZones(r *run) {
	zones := map[int][]*node{}
	for host := range 7 {
		r.nodeFlags = []string{"--memory", "1GiB", "--zone", fmt.Sprint("z", host%3)}
		n := r.addNodes(1)[0]
		n.flags, zones[host%3] = r.nodeFlags, append(zones[host%3], n)
	}
	r.nodeFlags = nil
	r.do("wait", "--timeout", "30s")
	r.splitBuckets()
	r.startLoad()
	r.setCopies(5)
	for zone := range len(zones) {
		r.settle()
		heal := r.inflict(crash, zones[zone]...)
		time.Sleep(7 * time.Second)
		r.expect(r.status().Planner != 0, "without zone z%d there is no planner", zone)
		heal()
	}
	r.settle()
}
