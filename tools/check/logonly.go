//go:build linux

package main

import (
	"context"
	"time"
)

const logOnlyBucket = 40 // Each further round takes the next.

// A trio is the nodes of a range that commits with the help of a voter that has only a log.
type trio struct {
	stale, leader, logOnly *node
	unlimit                func() // Lets the snapshot cross at full speed.
}

// leanOnALog lets a node fall behind the log of a range of 160 MiB, and return over a link that needs 40 s for its snapshot.
// It then kills another, so the writes of the next seconds are only on the leader's disk and in that voter's log.
func leanOnALog(r *run, round int) trio {
	const mebibytes = 160
	t := trio{stale: r.nodes[round%3], leader: r.nodes[(round+1)%3], logOnly: r.nodes[(round+2)%3]}
	r.inflict(crash, t.logOnly)
	r.stuff(logOnlyBucket+round, 0, mebibytes)
	turnLogOver(r, logOnlyBucket+round, mebibytes)
	t.unlimit = func() { narrow(r, t.logOnly, 0) }
	narrow(r, t.logOnly, 4<<20)
	startBehind(r, t.logOnly)
	time.Sleep(2 * time.Second)
	r.phase("a voter that has only a log is needed", func() {
		r.inflict(crash, t.stale)
		time.Sleep(8 * time.Second)
	})
	got := t.logOnly.metric("drover_snapshot_received_bytes_total") / (1 << 20)
	r.note("%v has received %.0f MiB of snapshots", t.logOnly, got)
	r.expect(got > 1 && got < mebibytes*3/4, "the scenario missed its aim: no snapshot is on its way")
	return t
}

// turnLogOver writes one key, which it then deletes, until a node that is away has missed 1,150 MiB. The others keep 1 GiB
// of log for it, whatever log-retention says.
func turnLogOver(r *run, bucket, missed int) {
	db, key, value := r.dial(), []byte(keyIn(bucket, "churn")), encodeHuge("churn")
	defer db.Close()
	for range 1150 - missed {
		r.must("turn the log over", db.Put(context.Background(), key, value))
	}
	r.must("turn the log over", db.Delete(context.Background(), key))
	time.Sleep(3 * time.Second)
}

// startBehind waits only until the nodes have opened their stores. One that is behind, or alone, is not ready.
func startBehind(r *run, nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
	for _, n := range nodes {
		r.within(30*time.Second, n.String()+" runs", func() bool { return n.metric("drover_node_id") > 0 })
	}
}

// narrow limits each connection from another node to n to so many bytes a second, or with 0 lifts the limit.
func narrow(r *run, n *node, rate int64) {
	for host := 1; host < maxHosts; host++ {
		r.links[host][n.host].rate.Store(rate)
	}
}

func foundForLogs(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
}

// logOnlyHandsOver loses the leader, and then the leader's disk, while a voter with only a log has the one other copy of the last writes.
func logOnlyHandsOver(r *run) {
	foundForLogs(r)
	for round, wiped := range []bool{false, true} {
		t := leanOnALog(r, round)
		r.outage(func() {
			r.inflict(crash, t.leader)
			if wiped {
				r.inflict(crash, t.logOnly)
				startBehind(r, t.logOnly)
			}
			startBehind(r, t.stale)
		})
		r.phase("the last writes are only in a log without data", func() { time.Sleep(8 * time.Second) })
		t.unlimit()
		if wiped {
			t.leader.replaceDisk("")
		}
		t.leader.start()
		if wiped {
			r.expectNewID(t.leader, "an empty disk")
		}
		r.settle()
	}
}

// logOnlyLosesPower cuts the power of all while a voter has only a log. In the second round a split is waiting too.
func logOnlyLosesPower(r *run) {
	r.diskSize = 6 << 30
	foundForLogs(r)
	for round := range 2 {
		t := leanOnALog(r, round)
		if round == 1 {
			r.phase("a split is asked for", func() {
				end := time.After(7 * time.Second)
				_, err := r.execute(r.binary, 7*time.Second, "split", keyIn(logOnlyBucket+round, "q"))
				r.log("split: %v", err)
				<-end
			})
		}
		r.outage(func() {
			r.cutPower(r.nodes...)
			startBehind(r, r.nodes...)
		})
		r.phase("all have lost power", func() { time.Sleep(7 * time.Second) })
		t.unlimit()
		r.settle()
	}
	r.expectUnharmed("power cuts", r.nodes...)
}

// majorityIsBehind is needSnapshots with the default retention, so that the log may still hold all that C lacks. A is killed before C is ready.
func majorityIsBehind(r *run) {
	r.nodeFlags = nil
	r.found(3)
	r.startLoad()
	a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
	r.inflict(crash, c)
	for _, bucket := range []int{10, 30, 50, 70} {
		r.stuff(bucket, 0, 230)
	}
	time.Sleep(10 * time.Second)
	r.note("%v's log has %.0f MiB", b, b.metric("drover_log_disk_bytes")/(1<<20))
	unlimit := r.filter(packets(r.without(c), []*node{c}, "jump gigabit"))
	r.phase("C is far behind and A is dead", func() {
		startBehind(r, c)
		revive := r.inflict(crash, a)
		time.Sleep(20 * time.Second)
		r.note("%v has received %.0f MiB of snapshots", c, c.metric("drover_snapshot_received_bytes_total")/(1<<20))
		revive()
	})
	unlimit()
	r.settle()
}
