//go:build linux

package main

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

const (
	// faultGrace is how much later a key may expire for the changes of leader while it lives. The
	// documents allow each the time that the range's last write took to reach another replica.
	faultGrace = time.Second

	// upgradeGrace also allows for the time without a leader, as an unfinished upgrade does.
	upgradeGrace = 10 * time.Second
)

// split cuts some buckets in two, amid the keys with the given name. It does not wait, since a split waits for its range's move.
func (r *run) split(name string) {
	for range 8 {
		key := keyIn(r.rand.IntN(buckets), name)
		r.splitsAsked.Add(1)
		r.load.Go(func(ctx context.Context) {
			_, err := r.executeUntil(ctx, r.binary, "split", key)
			r.log("split at %s: %v", key, err)
			if err == nil {
				r.splitsDone.Add(1)
			}
		})
	}
}

// expiryUnderFaults runs all commands through moves, splits, faults, and the death of all nodes at once.
func expiryUnderFaults(r *run) {
	r.proxied = true
	r.found(4)
	r.preload()
	r.do("set", "move-rate", "400KB")
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	r.startLoad()
	added := r.addNodes(1)
	r.split("lease/30")
	r.strikeDuringMoves(added)
	r.split(fmt.Sprintf("mixed/%03d", int(r.now().Seconds())))
	r.outages = append(r.outages, r.during(r.restartAll))
	time.Sleep(6 * time.Second)
	r.do("wait", "--even", "--timeout", "60s")
	r.grace.Store(0)
	time.Sleep(8 * time.Second)
	r.load.stop()
	r.note("a watched key outlived its deadline by at most %v", short(r.latest))
}

// expiryInOutages stops all nodes for longer than many keys live: their processes, and then their machines.
func expiryInOutages(r *run) {
	r.offsetClocks = true
	r.found(3)
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	r.startLoad()
	for _, rebooted := range []bool{false, true, true} {
		time.Sleep(6 * time.Second)
		r.outage(func() { r.stopAll(7*time.Second, rebooted) })
	}
	time.Sleep(8 * time.Second)
	r.load.stop()
	r.note("a watched key outlived its deadline by at most %v", short(r.latest))
}

// stopAll kills all nodes, and starts them again after a while.
func (r *run) stopAll(d time.Duration, rebooted bool) {
	r.inflict(crash, r.nodes...)
	time.Sleep(d)
	for _, n := range r.nodes {
		if rebooted {
			n.reboot()
		}
		n.start()
	}
	for _, n := range r.nodes {
		n.awaitReady()
	}
}

func (r *run) restartAll() { r.restart(r.nodes) }

// restart kills the nodes at once, and starts them again.
func (r *run) restart(nodes []*node) {
	r.log("kill %v at once", nodes)
	for _, n := range nodes {
		n.ending.Store(true)
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.kill()
		n.start()
	}
	for _, n := range nodes {
		n.awaitReady()
	}
}
