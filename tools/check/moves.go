//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// spreadOut puts a delay on every link between nodes, so that each step of a move lasts long enough to be struck.
func (r *run) spreadOut(d time.Duration) {
	for a := 1; a < maxHosts; a++ {
		for b := 1; b < maxHosts; b++ {
			if a != b {
				r.links[a][b].delay.Store(int64(d))
			}
		}
	}
}

// strikeBoth inflicts two faults within a moment of each other.
func (r *run) strikeBoth(a, b *node, faults []fault) (name string, heal func()) {
	fa, fb := faults[r.rand.IntN(len(faults))], faults[r.rand.IntN(len(faults))]
	healA := r.inflict(fa, a)
	r.dally(0, 60*time.Millisecond)
	healB := r.inflict(fb, b)
	return fmt.Sprintf("%s %v and %s %v", fa.name, a, fb.name, b), func() {
		var wg sync.WaitGroup // A node that has rebooted is not ready until the other is back.
		wg.Go(func() { attempt(healA) })
		defer wg.Wait()
		healB()
	}
}

// bothEndsOfAMoveFail moves replicas to and fro between C and D, and strikes both. A and B are a majority of every voter set.
func bothEndsOfAMoveFail(r *run) {
	r.proxied = true
	r.found(3)
	r.do("moves", "pause")
	r.addNodes(1)
	r.spreadOut(15 * time.Millisecond)
	r.startLoad()
	c, d := r.nodes[2], r.nodes[3]
	stop := r.shuttle(c, d)
	for range 8 {
		for _, n := range r.nodes[:2] { // This gives C and D leaderships again.
			wake := r.inflict(pause, n)
			time.Sleep(1600 * time.Millisecond)
			wake()
			time.Sleep(500 * time.Millisecond)
		}
		r.dally(500*time.Millisecond, 1500*time.Millisecond)
		var name string
		span := r.during(func() {
			var heal func()
			name, heal = r.strikeBoth(c, d, []fault{crash, pause, cutOff, deaf, mute})
			time.Sleep(7 * time.Second)
			heal()
			time.Sleep(time.Second)
		})
		r.expectStalls(name, span, 5*time.Second)
	}
	stop()
	r.spreadOut(0)
	r.expectEvenOnceWell(120 * time.Second)
}

// twoFaultsAmidMoves strikes any two of five nodes. The ranges that had at most one of them must go on.
func twoFaultsAmidMoves(r *run) {
	r.proxied, r.diskSize = true, 2<<30
	r.found(5)
	r.preload()
	r.spreadOut(10 * time.Millisecond)
	r.startLoad()
	r.startScans()
	stop := r.shuttle(r.nodes...)
	for round := range 7 {
		r.split(fmt.Sprint("ballast/", 100+round))
		a := r.planner()
		b := r.anyOf(r.without(a))
		seen := r.ranges()
		var name string
		span := r.during(func() {
			var heal func()
			name, heal = r.strikeBoth(a, b, []fault{powerCut, pause, cutOff, deaf, mute, freeze})
			time.Sleep(7 * time.Second)
			seen = append(seen, r.ranges()...)
			heal()
		})
		r.outages = append(r.outages, span)
		time.Sleep(time.Second)
		r.expectStalls(name, span, 5*time.Second, sharing(append(seen, r.ranges()...), a, b)...)
		time.Sleep(4500 * time.Millisecond)
	}
	stop()
	r.spreadOut(0)
	r.expectUnharmed("two faults at once", r.nodes...)
	r.expectEvenOnceWell(120 * time.Second)
}

// plannerKilledAmidSplits makes thousands of ranges while one planner after another dies, and scans go on.
func plannerKilledAmidSplits(r *run) {
	r.found(4)
	r.preload()
	r.startLoad()
	r.startScans()
	var promised []string
	for round := range 8 {
		var keys []string
		for b := range buckets {
			for i := range 3 {
				keys = append(keys, keyIn(b, fmt.Sprint("ballast/", 10+3*round+i)))
			}
		}
		victim := r.planner()
		ended := make(chan error)
		go func() {
			_, err := r.execute(r.binary, time.Minute, append([]string{"split"}, keys...)...)
			ended <- err
		}()
		r.dally(10*time.Millisecond, 120*time.Millisecond)
		heal := r.inflict([]fault{crash, crash, pause, blackHole}[round%4], victim)
		r.dally(time.Second, 4*time.Second)
		heal()
		err := <-ended
		r.log("split: %v", err)
		if err == nil {
			promised = append(promised, keys...)
		}
		r.expect(err == nil || !strings.Contains(err.Error(), "signal: killed"), "split hung for a minute")
		r.settle()
	}
	ranges := r.expectEven(r.nodes, 120*time.Second)
	r.note("split promised %d ranges", len(promised))
	for _, key := range promised {
		r.expect(slices.ContainsFunc(ranges, func(kr keyRange) bool { return kr.Start == key }), "split succeeded, but no range starts at %s", key)
	}
	for i := 1; i < len(ranges); i++ {
		r.expect(ranges[i].Start == ranges[i-1].End, "the ranges do not meet: %+v, %+v", ranges[i-1], ranges[i])
	}
}

// twoZombies pauses one node and then another, each until its replicas are replaced. They wake together, as a majority
// of many old voter sets. At first they reach only each other, and the clients that still believe in them.
func twoZombies(r *run) {
	r.found(5)
	r.preload()
	r.do("set", "dead-after", "10s")
	r.startLoad()
	zombies := []*node{r.planner()}
	zombies = append(zombies, r.anyOf(r.without(zombies[0])))
	var sleepers []*client.Client
	var wake []func()
	for _, z := range zombies {
		sleepers = append(sleepers, r.sleeper(), r.sleeper(), r.sleeper())
		wake = append(wake, r.inflict(pause, z))
		long := time.After(15 * time.Second)
		r.within(40*time.Second, "the paused node's replicas are replaced", func() bool {
			s := r.status()
			return s.healthy() && s.of(z).Replicas == 0
		})
		<-long
	}
	ask := func(i int) {
		for _, db := range []*client.Client{sleepers[i], sleepers[i+3]} {
			r.readShared(db)
			for slot := range sharedKeys {
				r.load.wg.Go(func() {
					r.call(db, history.Op{Kind: history.Increment, Key: keyIn(slot*buckets/sharedKeys+1, "counter")})
				})
			}
		}
	}
	rejoin := r.filter(bothWays(zombies, r.without(zombies...), "drop"))
	ask(0) // These wait in the zombies' sockets.
	time.Sleep(50 * time.Millisecond)
	woken := r.during(func() {
		wake[0]()
		wake[1]()
		ask(1)
		time.Sleep(4 * time.Second)
		ask(2)
		time.Sleep(4 * time.Second)
		rejoin()
		time.Sleep(5 * time.Second)
	})
	r.expectStalls("after the zombies woke", woken, time.Second)
	r.expectEvenOnceWell(90 * time.Second)
}

// stuff writes incompressible megabytes to a bucket.
func (r *run) stuff(bucket, from, to int) {
	db := r.dial()
	defer db.Close()
	var wg sync.WaitGroup
	for worker := range 4 {
		wg.Go(func() {
			for i := from + worker; i < to; i += 4 {
				key := keyIn(bucket, fmt.Sprint("stuffing/", i))
				r.call(db, history.Op{Kind: history.Put, Key: key, Value: huge + key})
			}
		})
	}
	wg.Wait()
}

func (r *run) rangeOf(key string) keyRange {
	for _, kr := range r.ranges() {
		if kr.Start <= key && (kr.End == "" || key < kr.End) {
			return kr
		}
	}
	r.must("find a range", fmt.Errorf("none holds %s", key))
	return keyRange{}
}

// hotRangeMoves moves a range of 200 MiB while it takes 20,000 writes a second: its leader, a follower, and while its leader dies.
func hotRangeMoves(r *run) {
	const hot = 50
	r.found(4)
	r.do("moves", "pause")
	r.do("set", "split-by-load", "false")
	r.stuff(hot, 0, 200)
	r.startLoad()
	f, db := r.newFlood(), r.dial()
	f.atRate(20_000, func() {
		f.increment(db, &f.counters[hot*countersPerBucket+rand.N(countersPerBucket)], func(history.Outcome) {})
	})
	time.Sleep(2 * time.Second)
	for round, what := range []string{"its leader", "a follower", "a follower, while its leader is killed", "its leader, while the target is paused"} {
		kr := r.rangeOf(keyIn(hot, "x"))
		leader, to := r.byID(kr.Leader), slices.DeleteFunc(r.allNodes(), kr.isOn)[0]
		from := leader
		if round == 1 || round == 2 {
			from = r.without(leader, to)[0]
		}
		ended, before := make(chan error), f.served.Load()
		var err error
		span := r.during(func() {
			go func() {
				_, err := r.execute(r.binary, time.Minute, "move", fmt.Sprint("r", kr.ID), "--from", from.String(), "--to", to.String(), "--wait")
				ended <- err
			}()
			time.Sleep(time.Second)
			if round == 2 {
				r.inflict(crash, leader)()
			} else if round == 3 {
				heal := r.inflict(pause, to)
				time.Sleep(7 * time.Second)
				heal()
			}
			err = <-ended
		})
		r.note("moving %s took %v, at %.0f writes a second, with the others' p99 at %v: %v", what, short(span.Length()),
			float64(f.served.Load()-before)/span.Length().Seconds(), r.summarize(span).p99, err)
		r.settle()
		now := r.rangeOf(keyIn(hot, "x"))
		r.expect(err != nil || now.isOn(to) && !now.isOn(from), "move --wait succeeded, but the range is %+v", now)
		if round < 2 {
			r.expect(err == nil, "the hot range did not move")
			r.expectStalls("while it moved", span, time.Second)
			r.expect(r.summarize(span).p99 < time.Second, "the move held up other ranges")
		}
		r.expect(err == nil || !strings.Contains(err.Error(), "signal: killed"), "the move neither ended nor was abandoned in a minute")
	}
	f.stop()
	r.note("flood: %d served, %d refused, %d in doubt", f.served.Load(), f.refused.Load(), f.unknown.Load())
}

func majorityNeedsASnapshot(r *run) { r.needSnapshots(false, 20, 40, 60) }
func majorityNeedsSnapshots(r *run) { r.needSnapshots(false, 10, 30, 50, 70, 90) }
func readyAfterSnapshots(r *run)    { r.needSnapshots(true, 10, 30, 50, 70, 90) }

// needSnapshots lets C fall behind the log in some ranges of 230 MiB. It returns, and A is killed at once, or when C is ready.
// C's link carries 1 Gbit/s.
func (r *run) needSnapshots(onceReady bool, large ...int) {
	r.found(3)
	r.do("set", "log-retention", "64MiB")
	r.startLoad()
	a, c := r.nodes[0], r.nodes[2]
	r.inflict(crash, c)
	for _, b := range large {
		r.stuff(b, 0, 230)
	}
	turnLogOver(r, 0, 230*len(large))
	unlimit := r.filter(packets(r.without(c), []*node{c}, "jump gigabit"))
	span := r.phase("C is back and A is dead", func() {
		startBehind(r, c)
		if onceReady {
			c.awaitReady()
		}
		revive := r.inflict(crash, a)
		before := c.metric("drover_snapshot_received_bytes_total")
		time.Sleep(20 * time.Second)
		r.expect(onceReady || c.metric("drover_snapshot_received_bytes_total") > before+200<<20, "the scenario missed its aim: no large snapshot came while A was dead")
		revive()
	})
	r.expectStalls("the small ranges alone", span, 5*time.Second, large...)
	unlimit()
	r.settle()
}

// spareANodeAfterWait follows the recipe for restarts with SIGKILL. Then the majority is lost, and one of
// its disks returns under another address.
func spareANodeAfterWait(r *run) {
	r.found(3)
	r.preload()
	r.startLoad()
	r.newFlood().skewed(r.dial(), 10_000)
	for round := range 4 {
		heal := r.inflict(crash, r.nodes[round%3])
		time.Sleep(3 * time.Second)
		heal()
		time.Sleep(5 * time.Second)
		r.do("wait", "--timeout", "60s")
	}
	a, b := r.nodes[0], r.nodes[1]
	r.outage(func() {
		r.inflict(crash, a, b)
		time.Sleep(6 * time.Second)
		b.flags = []string{"--listen", b.ip + ":17410", "--advertise", b.ip + ":17410"}
		b.start()
		b.down.Store(true)
		b.awaitReady()
	})
	r.phase("one disk is back under another address", func() { time.Sleep(10 * time.Second) })
	a.start()
	r.settle()
	r.expectUnharmed("a change of address", r.nodes...)
}

// quietCluster checks zones, the traffic of idle ranges, and the space of expired keys.
func quietCluster(r *run) {
	for host := range 6 {
		r.nodeFlags = []string{"--memory", "1GiB", "--zone", fmt.Sprint("z", host%3)}
		r.addNodes(1)[0].flags = r.nodeFlags
	}
	r.do("wait", "--timeout", "30s")
	r.splitBuckets()
	for _, kr := range r.expectEven(r.nodes, 60*time.Second) {
		zones := map[int]bool{}
		for _, replica := range kr.Replicas {
			zones[r.byID(replica.Node).host%3] = true
		}
		r.expect(len(zones) == 3, "a range has two replicas in one zone: %+v", kr)
	}
	messages := func() (perSecond float64) {
		time.Sleep(3 * time.Second)
		for _, sign := range []float64{-1, 1} {
			for _, n := range r.nodes {
				perSecond += sign * n.metric("process_network_transmit_bytes_total") / 3 / float64(len(r.nodes)) // All nodes count the same network.
			}
			time.Sleep(3 * time.Second * time.Duration(1-sign) / 2)
		}
		return perSecond
	}
	few := messages()
	var keys []string
	for i := range 3000 {
		keys = append(keys, keyIn(i%buckets, fmt.Sprint("zz/", i)))
	}
	r.do(append([]string{"split"}, keys...)...)
	r.expectEven(r.nodes, 90*time.Second)
	many := messages()
	r.note("idle, the nodes send %.0f bytes a second with 96 ranges, and %.0f with 3,096", few, many)
	r.expect(many < 4*few, "idle traffic grows with the ranges")

	db := r.dial()
	var stored atomic.Int64
	for i := range 2000 {
		if db.PutWithTTL(context.Background(), []byte(keyIn(7, fmt.Sprint("brief/", i))), encode(fmt.Sprint(i), bulky), 8*time.Second) == nil {
			stored.Add(1)
		}
	}
	r.within(8*time.Second, "the range's size shows the keys", func() bool { return r.rangeOf(keyIn(7, "brief")).Bytes > 1e6 })
	r.within(60*time.Second, "the expired keys' space is back", func() bool { return r.rangeOf(keyIn(7, "brief")).Bytes < 1e5 })
	r.startLoad()
	heal := r.inflict(crash, r.nodes[0], r.nodes[3]) // One zone.
	time.Sleep(7 * time.Second)
	heal()
	r.settle()
}

// checksCanFail breaks the assumptions, so that the promises cannot hold, and expects the checks to say so.
func checksCanFail(r *run) {
	var mu sync.Mutex
	caught := map[string]int{"the longest gap": 0, "a stale read, or a write lost": 0, "an increment was lost": 0, "calls the cluster healthy": 0, "through n1's Redis port": 0}
	r.forgive = func(failure string) bool {
		mu.Lock()
		defer mu.Unlock()
		for sign := range caught {
			if strings.Contains(failure, sign) {
				caught[sign]++
				return true
			}
		}
		return strings.HasPrefix(failure, "the record:")
	}
	r.found(3)
	r.startRedisProbes()
	r.startLoad()
	r.staySick("no fault at all", 11*time.Second, r.nodes[:1])
	var copies []string
	span := r.during(func() {
		wake := r.inflict(pause, r.nodes...)
		for _, n := range r.nodes {
			copies = append(copies, n.dir+".then")
			r.must("copy a disk", shell("", "cp", "-a", n.dir, n.dir+".then"))
		}
		time.Sleep(6 * time.Second)
		wake()
		time.Sleep(4 * time.Second)
	})
	r.expectRedisServes("all nodes paused", span, r.nodes[:1])
	r.inflict(crash, r.nodes...)
	for i, n := range r.nodes {
		n.replaceDisk(copies[i])
		n.reboot()
		n.start()
	}
	time.Sleep(8 * time.Second)
	r.atEnd = append(r.atEnd, func() {
		r.forgive = nil
		r.note("caught: %v", caught)
		for sign, count := range caught {
			r.expect(count > 0, "the checks never said %q", sign)
		}
	})
}
