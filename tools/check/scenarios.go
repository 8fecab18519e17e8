//go:build linux

package main

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// A scenario starts a cluster and its load, and inflicts faults. The checks of run.finish and run.judge follow each.
type scenario struct {
	name    string
	seconds int // Roughly; the longest start first.
	play    func(*run)
}

var scenarios = []scenario{
	{"faults-grow", 70, faultsDuringGrowth},
	{"faults-drain", 70, faultsDuringDrain},
	{"faults-truth", 60, truthUnderFaults},
	{"faults-zombie", 50, zombie},
	{"faults-flipped-bit", 40, flippedBit},
	{"rolling-restart", 50, rollingRestart},
	{"grow-skewed", 250, skewedGrowth},
	{"grow-time-ordered", 70, timeOrderedGrowth},
	{"slow-one", 80, oneSlowNode},
	{"slow-two", 45, twoSlowNodes},
	{"slow-all", 35, allSlowAlike},
	{"slow-and-dead", 40, slowAndDead},
	{"slow-in-turn", 45, slowInTurn},
	{"overload-one-client", 35, overloadByOneClient},
	{"overload-many-clients", 40, overloadByManyClients},
	{"overload-redis", 35, overloadByRedis},
	{"overload-retries", 35, overloadByRetries},
	{"overload-grow", 60, growthInOverload},
	{"expiry", 75, expiryUnderFaults},
	{"upgrade", 75, rollingUpgrade},
	{"backup", 60, backupUnderFaults},
	{"recover", 80, recoverWithLateDisk},
	{"recover-in-upgrade", 60, recoverDuringUpgrade},
	{"recover-old-copy", 45, recoverFromAnOldCopy},
	{"recover-damage", 35, recoverFromDamage},
	{"recover-through-absent", 80, recoverThroughANodeThatWasAway},
	{"recover-missed-split", 60, recoverAfterAMissedSplit},
	{"backup-longest-keys", 30, backupOfTheLongestKeys},
	{"drain-zones", 60, drainAcrossZones},
	{"planner-wakes", 100, plannerWakes},
	{"pipeline-refused", 50, pipelinesAcrossARefusal},
	{"pipeline-interleaved", 20, interleavedPipelines},
	{"pipeline-ranges", 35, overlappingRanges},
	{"pipeline-large-values", 20, takeLargeValues},
	{"overload-large-values", 40, overloadOfLargeValues},
	{"restart-one-down", 40, restartWithOneDown},
	{"reboot-alone", 20, rebootOfAnOnlyNode},
	{"init-whole", 60, wholeAtBirth},
	{"restore-race", 50, writesRaceARestore},
	{"redis-paused-node", 30, writesWaitForAPausedNode},
	{"redis-multi", 15, transactionsAreDiscarded},
	{"transactions", 50, transactionsUnderFaults},
	{"transactions-coordinator", 80, coordinatorKilled},
	{"backup-bank", 80, bankAcrossBackups},
	{"five-change", 110, replicasChangeUnderFaults},
	{"five-two-lost", 100, twoOfFiveLost},
	{"reads-cached", 60, cachedReads},
	{"merges", 140, mergesUnderFaults},
	{"upgrade-new-calls", 70, newCallsInAnUpgrade},
	{"backup-instants", 60, manyInstants},
	{"transactions-watch", 60, watchesAcrossFaults},
	{"five-zones", 50, fiveAcrossZones},
	{"zones-crowded", 70, zoneReturns},
	{"grow-figures", 50, figuresOfAGrowth},
	{"volumes-missing", 60, startsWithoutVolumes},
}

// strikeDuringMoves inflicts each kind of fault twice, on one node at a time, so that every range keeps a majority.
func (r *run) strikeDuringMoves(involved []*node) {
	amidMoves := 0
	for i, f := range []fault{cutOff, crash, pause, crash, pause, cutOff} {
		s := r.status()
		if s.Moves.Running+s.Moves.Remaining > 0 {
			amidMoves++
		}
		victim := r.nodes[r.rand.IntN(len(r.nodes))]
		if planner := slices.IndexFunc(r.nodes, func(n *node) bool { return n.id == s.Planner }); i%3 == 0 && planner >= 0 {
			victim = r.nodes[planner]
		} else if i%3 == 1 {
			victim = involved[r.rand.IntN(len(involved))]
		}
		heal := r.inflict(f, victim)
		time.Sleep(2*time.Second + time.Duration(r.rand.IntN(4000))*time.Millisecond)
		heal()
		time.Sleep(time.Second)
		r.do("wait", "--timeout", "60s")
	}
	r.note("%d of 6 faults struck amid moves", amidMoves)
	r.expect(amidMoves >= 3, "the scenario missed its aim: the moves ended too soon")
	r.do("set", "move-rate", "auto")
}

func faultsDuringGrowth(r *run) {
	r.proxied = true
	r.found(4)
	r.preload()
	r.do("set", "move-rate", "300KB")
	r.startLoad()
	r.strikeDuringMoves(r.addNodes(3))
	r.expectEven(r.nodes, 90*time.Second)
}

func faultsDuringDrain(r *run) {
	r.proxied = true
	r.found(6)
	r.preload()
	r.do("set", "move-rate", "200KB")
	r.startLoad()
	staying, leaving := r.nodes[:4], r.nodes[4:]
	r.do("drain", leaving[0].String(), leaving[1].String())
	r.strikeDuringMoves(leaving)
	r.do("drain", leaving[0].String(), leaving[1].String(), "--wait")
	r.inflict(crash, leaving...)
	r.expectEven(staying, 90*time.Second)
}

// truthUnderFaults checks status, wait and /readyz, the loss of a majority, and the death of all nodes at once.
func truthUnderFaults(r *run) {
	r.proxied = true
	r.found(3)
	r.startLoad()
	for i, f := range []fault{cutOff, pause, crash} {
		victim, other := r.nodes[i], r.nodes[(i+1)%3]
		heal := r.inflict(f, victim)
		if f.name == cutOff.name {
			checked := newGroup()
			checked.wg.Go(func() { r.expectSick(f.name) })
			r.within(6*time.Second, "/readyz fails on the node that is cut off", func() bool {
				code, _ := victim.get("/readyz")
				return code >= http.StatusBadRequest
			})
			checked.stop()
		} else {
			r.expectSick(f.name)
		}
		r.expect(other.ready(), "/readyz fails on %v, which can serve", other)
		heal()
		time.Sleep(time.Second)
		r.do("wait", "--timeout", "30s")
		r.within(5*time.Second, "/readyz succeeds again", victim.ready)
	}
	r.outages = append(r.outages, r.during(r.loseMajority))
	time.Sleep(6 * time.Second)
	r.outages = append(r.outages, r.during(r.restartAll))
	time.Sleep(6 * time.Second)
}

// loseMajority cuts three nodes off from each other, though not from clients.
func (r *run) loseMajority() {
	heal := r.inflict(cutOff, r.nodes[:2]...)
	defer heal()
	time.Sleep(2 * time.Second) // Leases last 1.2 s.
	db, probes := r.dial(), newGroup()
	lost := r.during(func() {
		for b := range buckets {
			probes.wg.Go(func() {
				op := r.call(db, history.Op{Kind: history.Put, Key: keyIn(b, "without-majority"), Value: "never"})
				r.expect(op.Outcome == history.Refused, "without a majority, a write was not refused: %v", op)
			})
		}
		r.expectSick("the lost majority")
		probes.stop()
	})
	for _, op := range r.recorded() {
		if op.Call > lost.From && op.Outcome == history.Done {
			r.fail("WRONG ANSWER: served without a majority: %v", op)
		}
	}
}

// zombie pauses a node for 30 s, in which all its replicas are replaced.
func zombie(r *run) {
	r.found(4)
	r.do("set", "dead-after", "10s")
	r.startLoad()
	victim := r.nodes[r.rand.IntN(4)]
	heal, wake := r.inflict(pause, victim), time.After(30*time.Second)
	r.within(29*time.Second, "the paused node's replicas are replaced", func() bool {
		s := r.status()
		return s.healthy() && s.of(victim).Replicas == 0
	})
	<-wake
	woken := r.during(func() {
		heal()
		time.Sleep(5 * time.Second)
	})
	r.expectStalls("after the zombie woke", woken, time.Second) // An election takes longer.
	r.expectNoFailure("after the zombie woke", woken)
	r.expectEven(r.nodes, 60*time.Second)
}

func flippedBit(r *run) {
	r.found(3)
	r.preload()
	for _, n := range r.nodes { // A node that stops gracefully writes its data to files.
		n.end(syscall.SIGTERM)
		n.start()
		n.awaitReady()
		r.do("wait", "--timeout", "30s")
	}
	r.do("set", "scrub-rate", "64MiB")
	r.startLoad()
	for _, n := range r.nodes[:2] {
		r.must("flip a bit", n.flipBit())
		r.within(60*time.Second, fmt.Sprintf("%v finds the damage", n), func() bool { return n.metric("drover_damage_found_total") > 0 })
		time.Sleep(5 * time.Second)
		r.do("wait", "--timeout", "60s")
		r.expect(int(n.metric("drover_node_id")) == n.id, "%v did not keep its ID", n)
	}
}

// rollingRestart follows the recipe in docs/operating.md.
func rollingRestart(r *run) {
	r.found(4)
	r.startLoad()
	f := r.newFlood()
	f.skewed(r.dial(), 20_000)
	for _, n := range r.nodes {
		r.log("restart %v", n)
		n.end(syscall.SIGTERM)
		n.start()
		n.awaitReady()
		time.Sleep(5 * time.Second)
		r.do("wait", "--timeout", "60s")
	}
	r.expectStalls("during the restarts", r.sinceLoaded(), time.Second) // An election takes longer.
	r.load.stop()
	f.stop()
	r.expectNoFailure("during the restarts", r.sinceLoaded())
	r.expect(f.refused.Load() == 0, "%d of the flood's calls were refused", f.refused.Load())
	// A node answers all that it has read, so what it left unanswered must not have applied.
	for i, op := range r.ops {
		if op.Outcome == history.Lost {
			r.ops[i].Outcome = history.Refused
		}
	}
	r.expectNoDoubt()
}

func skewedGrowth(r *run) {
	r.found(4)
	r.preload()
	f := r.newFlood()
	f.skewed(r.dial(), 20_000)
	r.startLoad()
	steady := time.After(135 * time.Second) // Requests count once they have stayed put for two minutes.
	time.Sleep(20 * time.Second)
	r.addNodes(3)
	time.Sleep(2 * time.Second)
	r.expectEven(r.nodes, 100*time.Second)
	<-steady
	r.expectEvenRequests(r.expectEven(r.nodes, 150*time.Second), f)
	r.expectNoFailure("during the growth", r.sinceLoaded())
}

func timeOrderedGrowth(r *run) {
	r.found(3)
	r.do("set", "range-size", "2MiB")
	r.startLoad()
	tail := r.appendInOrder()
	time.Sleep(15 * time.Second)
	added := r.addNodes(3)
	time.Sleep(25 * time.Second)
	s := r.status()
	for _, n := range added {
		r.expect(s.of(n).Replicas > buckets/4, "%v has only %d replicas after 25 s", n, s.of(n).Replicas)
	}
	tail.stop()
	time.Sleep(3 * time.Second)
	ranges := r.expectEven(r.nodes, 90*time.Second)
	r.expect(len(ranges) > buckets+10, "the tail did not split: %d ranges", len(ranges))
	r.expectNoFailure("during the growth", r.sinceLoaded())
}
