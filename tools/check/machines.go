//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// A boot is what a machine forgets when it reboots.
type boot struct {
	memory string // A directory that holds the node's token, and the kernel's boot ID.
	ahead  int64  // How many seconds its boot clock is ahead of this machine's.
}

// machine returns the command that starts n on a machine of its own, and its environment. Without root the machines
// differ only in their tokens. With it each has a boot ID, and with offsetClocks a boot clock that is up to a year ahead.
func (n *node) machine() (command, env []string) {
	if n.r.usualTokens {
		return nil, nil
	}
	if n.boot == nil {
		memory, err := os.MkdirTemp("/dev/shm", "drover-check-boot-")
		n.r.must("boot a machine", err)
		n.boot = &boot{memory: memory, ahead: rand.N(int64(1) << rand.N(26))}
		id := fmt.Sprintf("%08x-%04x-4000-8000-%012x\n", rand.Uint32(), rand.N(1<<16), rand.N(int64(1)<<48))
		n.r.must("boot a machine", os.WriteFile(filepath.Join(memory, "boot_id"), []byte(id), 0o444))
	}
	if n.r.isolated {
		command = []string{"unshare", "--mount", "--propagation", "slave", "sh", "-c", `mount --bind "$0"/boot_id /proc/sys/kernel/random/boot_id && exec "$@"`, n.boot.memory}
	}
	if n.r.offsetClocks {
		ahead := fmt.Sprint(n.boot.ahead)
		n.r.log("the clock of host %d is %s s ahead", n.host, ahead)
		command = append(command, "unshare", "--time", "--boottime", ahead, "--monotonic", ahead)
	}
	return command, []string{"DROVER_TOKEN_DIR=" + n.boot.memory}
}

// reboot makes the machine of a stopped node forget all but its disk.
func (n *node) reboot() {
	if n.boot != nil {
		os.RemoveAll(n.boot.memory)
	}
	n.boot = nil
}

// clocksThatDisagree reboots a machine within its lease, and cuts it off once it leads again, while keys expire and replicas move.
func clocksThatDisagree(r *run) {
	r.proxied, r.offsetClocks = true, true
	r.found(3)
	r.addNodes(1)
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	r.startLoad()
	for round := range 8 {
		victim := r.busiest()
		victim.end([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[round%2])
		victim.reboot()
		victim.start()
		victim.awaitReady()
		for began := time.Now(); r.status().of(victim).Leaders < 5 && time.Since(began) < 8*time.Second; {
			time.Sleep(200 * time.Millisecond)
		}
		if round%4 >= 2 {
			victim = r.anyOf(r.without(victim))
		}
		sleepers := []*client.Client{r.sleeper(), r.sleeper()}
		heal := r.inflict([]fault{cutOff, deaf}[round/4], victim)
		for _, db := range sleepers {
			time.Sleep(1600 * time.Millisecond)
			r.readShared(db)
		}
		heal()
		r.settle()
	}
	r.outage(func() { r.stopAll(0, true) })
	time.Sleep(6 * time.Second)
	r.expectUnharmed("restarts", r.nodes...)
}

// manyRanges gives each node as many replicas as in the original requirements, about 4,400, and strikes while a new node is filled.
func manyRanges(r *run) {
	r.found(4)
	var keys []string
	for i := range 5800 {
		keys = append(keys, keyIn(i%buckets, fmt.Sprint("ballast/", 100+i/buckets)))
	}
	r.do(append([]string{"split"}, keys...)...)
	r.preload()
	r.do("wait", "--even", "--timeout", "120s")
	r.startLoad()
	r.startScans()
	r.addNodes(1)
	r.startRedisProbes()
	for _, f := range []fault{crash, pause, blackHole} {
		r.endure(f, r.planner(), 11*time.Second, true)
	}
	r.outage(r.restartAll)
	time.Sleep(8 * time.Second)
	r.expectEvenOnceWell(180 * time.Second)
}

// powerCutsAtBirth founds one cluster after another, and cuts the power in its first moments.
func powerCutsAtBirth(r *run) {
	r.diskSize = 1 << 30
	r.addNodes(3)
	for round := range 12 {
		for _, n := range r.nodes {
			n.kill()
			n.reboot()
			n.dropDisk()
			r.must("make a disk", n.makeDisk())
			n.start()
		}
		_, err := r.nodes[0].ask(20*time.Second, "init")
		r.must("init", err)
		db, writers := r.dial(), newGroup()
		var keys [4][]string
		for w := range keys {
			writers.wg.Go(func() {
				for i := 0; writers.ctx.Err() == nil; i++ {
					keys[w] = append(keys[w], fmt.Sprintf("%d/%d/%d", round, w, i))
					r.call(db, history.Op{Kind: history.Put, Key: keys[w][i], Value: "once"})
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		r.dally(0, 1500*time.Millisecond)
		r.log("power cut of all nodes")
		r.cutPower(r.nodes...)
		writers.cancel()
		for _, n := range r.nodes {
			n.start()
		}
		writers.stop()
		r.do("wait", "--timeout", "30s")
		for _, keys := range keys {
			for _, key := range keys {
				op := r.call(db, history.Op{Kind: history.Get, Key: key})
				r.expect(op.Outcome == history.Done, "after the power cut: %v", op)
			}
		}
		for _, n := range r.nodes {
			_, err := os.Stat(n.dir + "/set-aside-1")
			r.expect(err != nil, "a power cut cost host %d its store", n.host)
		}
		db.Close()
	}
}
