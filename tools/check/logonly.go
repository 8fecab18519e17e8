//go:build linux

package main

import "time"

const logOnlyBucket = 40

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
	r.stuff(logOnlyBucket, 0, mebibytes)
	time.Sleep(3 * time.Second)
	t.unlimit = func() { narrow(r, t.logOnly, 0) }
	narrow(r, t.logOnly, 4<<20)
	t.logOnly.start()
	t.logOnly.awaitReady()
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

// narrow limits each connection from another node to n to so many bytes a second, or with 0 lifts the limit.
func narrow(r *run, n *node, rate int64) {
	for host := 1; host < maxHosts; host++ {
		r.links[host][n.host].rate.Store(rate)
	}
}

func foundForLogs(r *run) {
	r.proxied, r.diskSize = true, 3<<30
	r.found(3)
	r.do("set", "log-retention", "64MiB")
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
				t.logOnly.start()
			}
			t.stale.start()
			t.stale.awaitReady()
			t.logOnly.awaitReady()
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
	foundForLogs(r)
	for round := range 2 {
		t := leanOnALog(r, round)
		if round == 1 {
			r.phase("a split is asked for", func() {
				end := time.After(7 * time.Second)
				_, err := r.execute(r.binary, 7*time.Second, "split", keyIn(logOnlyBucket, "q"))
				r.log("split: %v", err)
				<-end
			})
		}
		r.outage(func() {
			r.cutPower(r.nodes...)
			r.restartAll()
		})
		r.phase("all have lost power", func() { time.Sleep(7 * time.Second) })
		t.unlimit()
		r.settle()
	}
	r.expectUnharmed("power cuts", r.nodes...)
}
