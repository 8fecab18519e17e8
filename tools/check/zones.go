//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// zoneReturns keeps a zone away until its replicas are rebuilt in the other two. Once it is back and wait has returned, the next zone is stopped.
func zoneReturns(r *run) {
	for range 6 {
		r.nodeFlags = []string{"--memory", "1GiB", "--zone", fmt.Sprint("z", (len(r.nodes)+1)%3)}
		r.addNodes(1)[0].flags = r.nodeFlags
	}
	r.do("wait", "--timeout", "30s")
	r.splitBuckets()
	r.preload()
	r.do("wait", "--even", "--timeout", "60s")
	r.startLoad()
	zone := func(z int) []*node {
		return slices.DeleteFunc(r.allNodes(), func(n *node) bool { return n.host%3 != z })
	}
	crowded := func() int {
		return len(slices.DeleteFunc(r.ranges(), func(kr keyRange) bool { _, is := r.crowdedZone(kr); return !is }))
	}
	r.do("set", "dead-after", "10s")
	r.do("set", "zone-dead-after", "1s")
	heal := r.inflict(crash, zone(0)...)
	r.within(60*time.Second, "the zone's voters are replaced", func() bool {
		s := r.status()
		return s.healthy() && s.of(zone(0)[0]).Replicas+s.of(zone(0)[1]).Replicas == 0
	})
	r.do("set", "dead-after", "5m")
	r.do("moves", "pause")
	heal()
	time.Sleep(5 * time.Second)
	r.expect(crowded() > 0, "the scenario missed its aim: no range is crowded")
	_, err := r.drover("wait", "--timeout", "3s")
	r.expect(err != nil, "FALSE STATUS: wait returns while ranges are crowded")
	said := r.status().Crowded
	r.expect(said >= crowded(), "FALSE STATUS: status counts %d of %d crowded ranges", said, crowded())
	r.do("moves", "resume")
	r.do("wait", "--timeout", "90s")
	r.phase("without the next zone", func() {
		heal := r.inflict(crash, zone(1)...)
		time.Sleep(8 * time.Second)
		heal()
	})
	r.settle()
	for _, flags := range [][]string{nil, {"--zone", "Z1"}} {
		dir := r.nodes[0].dir + ".stray"
		_, err := r.execute(r.binary, 15*time.Second, append([]string{"node", "--dir", dir, "--listen", r.ipOf(9) + ":17400", "--resp", "", "--http", "", "--join", r.nodes[0].addr()}, flags...)...)
		r.expect(err != nil && strings.Contains(err.Error(), "exit status") && strings.Contains(err.Error(), "zone"), "a new node with the zone %q did not exit and say why: %v", flags, err)
		os.RemoveAll(dir)
	}
}

// startsWithoutVolumes starts two of five nodes on empty directories, and later gives both their own back.
// Only the ranges that had replicas on both may stop, and only until then.
func startsWithoutVolumes(r *run) {
	r.found(5)
	r.preload()
	r.do("wait", "--even", "--timeout", "60s")
	r.startLoad()
	victims := slices.DeleteFunc(r.allNodes(), r.systemRange().isOn)
	lost := sharing(r.ranges(), victims...)
	r.expect(len(lost) > 0, "the scenario missed its aim: the two share no range")
	r.phase("two nodes lack their volumes, the other buckets", func() {
		r.inflict(crash, victims...)
		for _, n := range victims {
			r.must("hide a volume", os.Rename(n.dir, n.dir+".volume"))
			n.start()
		}
		r.within(15*time.Second, "status warns of the empty nodes", func() bool {
			out, _ := r.drover("status")
			return strings.Contains(out, "came back empty")
		})
		time.Sleep(15 * time.Second)
		r.logStatus()
		r.inflict(crash, victims...)
		time.Sleep(7 * time.Second)
		for _, n := range victims {
			n.replaceDisk(n.dir + ".volume")
			n.start()
		}
		for _, n := range victims {
			n.awaitReady()
		}
	}, lost...)
	r.phase("the volumes are back", func() { time.Sleep(7 * time.Second) })
	r.settle()
}
