//go:build linux

package main

import (
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// restartWithOneDown restarts the process of one node, and then of both, while the third is down. The tokens are where they are by default.
func restartWithOneDown(r *run) {
	r.usualTokens = true
	r.found(3)
	r.startLoad()
	revive := r.inflict(crash, r.nodes[2])
	for _, restart := range []func(){
		func() { r.restart(r.nodes[:1]) },
		func() { r.nodes[1].install(r.binary, syscall.SIGTERM) },
		func() { r.restart(r.nodes[:2]) },
	} {
		time.Sleep(2 * time.Second)
		r.outage(restart)
		r.phase("after a restart with one node down", func() { time.Sleep(6 * time.Second) })
	}
	revive()
	r.settle()
	r.expectUnharmed("restarts", r.nodes...)
}

// rebootOfAnOnlyNode has nobody to ask, and must serve. Then its directory is put back beside its token, and it must not.
func rebootOfAnOnlyNode(r *run) {
	n := r.addNodes(1)[0]
	db := r.dial()
	r.everyBucket(db, "saved", history.Op{Kind: history.Put, Value: "old"})
	r.stopAll(0, true)
	read := r.everyBucket(db, "saved", history.Op{Kind: history.Get})
	r.expect(read == buckets, "after a reboot, the only node served %d of %d reads", read, buckets)
	copied := n.copyDisk()
	r.everyBucket(db, "saved", history.Op{Kind: history.Put, Value: "new"})
	n.kill()
	n.replaceDisk(copied)
	n.start()
	time.Sleep(3 * time.Second)
	r.everyBucket(db, "saved", history.Op{Kind: history.Get})
}

// expectNothingServed lets d pass, in which no range has a majority.
func (r *run) expectNothingServed(why string, since, d time.Duration) {
	time.Sleep(d)
	for _, op := range r.recorded() {
		if op.Call > since && op.Outcome == history.Done {
			r.fail("WRONG ANSWER: served although %s: %v", why, op)
			return
		}
	}
}

// expectWaitNamed checks that status says whose disk is in doubt, and for whom its ranges wait.
func (r *run) expectWaitNamed(doubted, missing *node) {
	warning := regexp.MustCompile(`\b` + doubted.String() + `\b.*in doubt.*\b` + missing.String() + `\b`)
	r.within(10*time.Second, "status names the disk in doubt and the missing node", func() bool {
		out, _ := r.drover("status")
		return warning.MatchString(out)
	})
}

// rebootWithOneDown cuts the power of B while C is down, until C returns. It does so again with all up, and kills A once B is ready.
// Then all lose power, C stays down, and the operator trusts the others.
func rebootWithOneDown(r *run) {
	r.diskSize = 1 << 30
	r.found(3)
	r.startLoad()
	a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
	const why = "a disk was in doubt and a voter was down"
	r.inflict(crash, c)
	time.Sleep(3 * time.Second)
	r.outage(func() {
		r.cutPower(b)
		time.Sleep(2 * time.Second) // Leases last 1.2 s.
		since := r.now()
		b.start()
		for r.now() < since+2*time.Second && !b.ready() {
			time.Sleep(20 * time.Millisecond)
		}
		r.expect(r.now() >= since+2*time.Second, "in doubt, /readyz passed before the node had waited for the missing voter")
		r.expectWaitNamed(b, c)
		r.within(5*time.Second, "in doubt, /readyz passes once only a node that is down is awaited", b.ready)
		r.expectRefusals(why, r.dial(), []int{0, buckets / 2, buckets - 1}, "waiting")
		r.expectRedisRefusals(why, a, []int{0, buckets / 2, buckets - 1}, "waiting-too")
		b.kill() // A restart ends no doubt.
		b.start()
		r.expectNothingServed(why, since, 5*time.Second)
		c.start()
		c.awaitReady()
	})
	r.phase("the missing node is back", func() { time.Sleep(6 * time.Second) })
	r.settle()
	r.phase("a node is killed as soon as a rebooted one is ready", func() {
		r.inflict(powerCut, b)()
		revive := r.inflict(crash, a)
		time.Sleep(7 * time.Second)
		revive()
		r.settle()
	})
	for range 2 { // Trust counts only for the present doubt.
		r.outage(func() {
			r.cutPower(a, b)
			c.kill()
			since := r.now()
			a.start()
			b.start()
			r.expectWaitNamed(a, c)
			r.expectNothingServed(why, since, 4*time.Second)
			out, err := r.drover("trust", a.String(), b.addr())
			r.must("trust", err)
			r.expect(strings.Contains(out, c.String()), "trust does not say for whom the ranges waited: %.200s", out)
		})
		r.phase("the disks are trusted", func() { time.Sleep(6 * time.Second) })
	}
	c.start()
	r.settle()
	r.expectUnharmed("reboots", r.nodes...)
}

// oldImageAfterAReboot has A and B take writes that C lacks. A stops, and B returns from a snapshot of its blocks that
// nobody saw it pass, on a machine that has rebooted. If all have rebooted, B's old ID may never answer A, and the operator must then trust A and C.
func oldImageAfterAReboot(all bool) func(*run) {
	return func(r *run) {
		r.diskSize = 1 << 30
		r.found(3)
		r.startLoad()
		a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
		r.inflict(crash, c)
		time.Sleep(3 * time.Second)
		r.outage(func() {
			setBack := b.snapshot()
			time.Sleep(5 * time.Second)
			r.inflict(crash, a, b)
			setBack()
			b.reboot()
			if all {
				r.cutPower(a, c)
			}
			since := r.now()
			b.start()
			c.start()
			r.expectNothingServed("only an old disk and a node that was behind ran", since, 10*time.Second)
			a.start()
			if _, err := r.drover("wait", "--timeout", "20s"); all && err != nil {
				r.logStatus()
				r.note("with all three nodes up the ranges wait, so A and C are trusted: %v", err)
				r.do("trust", a.addr(), c.addr())
			}
			r.expectNewID(b, "the old disk")
		})
		r.phase("all three nodes are back", func() { time.Sleep(6 * time.Second) })
		r.settle()
		r.expectUnharmed("an old disk elsewhere", a, c)
	}
}

// unconfirmedReads cuts off a leader, and reads through its own Redis port while its lease lasts.
// No follower can confirm those reads, so none may be served.
func unconfirmedReads(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
	for range 4 {
		leader := r.busiest()
		conn, err := leader.dialRedis()
		r.must("dial", err)
		read := func() (served int) {
			ops := make([]history.Op, buckets)
			for b := range ops {
				ops[b] = history.Op{Kind: history.Get, Key: keyIn(b, "counter")}
			}
			r.pipeline(conn, ops)
			r.record(ops...)
			for _, op := range ops {
				if op.Outcome == history.Done {
					served++
				}
			}
			return served
		}
		r.expect(read() == buckets, "with no fault, %v refused reads", leader)
		heal := r.inflict(cutOff, leader)
		time.Sleep(100 * time.Millisecond)
		served := read()
		r.expect(served == 0, "%v served %d reads by its own clock alone", leader, served)
		conn.Close()
		heal()
		r.settle()
	}
}
