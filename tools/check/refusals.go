//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// rejected makes a node and its peers look dead to each other. Clients still reach all.
var rejected = fault{"rejected", func(n *node) func() { return reject(n.r, n, n.r.without(n)) }}

// reject also ends the connections at both ends. Otherwise the end that only listens to heartbeats would never notice.
func reject(r *run, n *node, others []*node) (undo func()) {
	undo = r.filter(bothWays([]*node{n}, others, "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"))
	var sockets []string
	for _, other := range others {
		sockets = append(sockets, fmt.Sprintf("( src %s and fwmark %d ) or ( src %s and fwmark %d )", n.addr(), other.host, other.addr(), n.host))
	}
	r.must("reset connections", shell("", "ss", "-tK", strings.Join(sockets, " or ")))
	return undo
}

func elections(r *run) (total float64) {
	for _, n := range r.nodes {
		total += max(0, n.metric("drover_elections_total"))
	}
	return total
}

// expectQuickRedis checks that no probe through one of the nodes failed, or took longer than limit.
func expectQuickRedis(r *run, when string, span history.Span, limit time.Duration, nodes []*node) {
	var longest time.Duration
	failed := 0
	for _, op := range r.recorded() {
		through := func(n *node) bool { return strings.HasSuffix(op.Key, fmt.Sprint("/via/", n.host)) }
		if op.Return > span.From && op.Call < span.To && slices.ContainsFunc(nodes, through) {
			longest = max(longest, op.Return-op.Call)
			if op.Outcome != history.Done {
				failed++
			}
		}
	}
	say := r.note
	if failed > 0 || longest > limit {
		say = r.fail
	}
	say("%s: through Redis a bucket failed or waited for at most %v (limit %v), and %d writes failed", when, short(longest), limit, failed)
}

// failoverTimes ends the busiest leader in several ways, and times its ranges through both frontends.
func failoverTimes(r *run) {
	r.found(4)
	r.startRedisProbes()
	r.startLoad()
	r.newFlood().skewed(r.dial(), 10_000)
	const afterAKill, afterSilence = 500 * time.Millisecond, 1500 * time.Millisecond
	restarted := fault{"killed and started at once", func(n *node) func() {
		n.kill()
		n.start()
		return n.awaitReady
	}}
	justReset := fault{"killed after its connections were reset", func(n *node) func() {
		for range 4 {
			r.must("reset connections", shell("", "ss", "-K", "dst", n.listen()))
			time.Sleep(100 * time.Millisecond)
		}
		return crash.strike(n)
	}}
	for range 2 {
		for _, c := range []struct {
			fault
			limit time.Duration
		}{{crash, afterAKill}, {restarted, afterAKill}, {justReset, afterAKill}, {pause, afterSilence}, {blackHole, afterSilence}} {
			victim := r.busiest()
			var heal func()
			span := r.during(func() {
				heal = r.inflict(c.fault, victim)
				time.Sleep(3 * time.Second)
			})
			heal()
			r.settle()
			name := fmt.Sprintf("%v %s", victim, c.name)
			r.expectStalls(name, span, c.limit)
			expectQuickRedis(r, name, span, c.limit, r.without(victim))
			time.Sleep(2 * time.Second)
		}
	}
}

// watchStaleLeader reads counters through n's Redis port and as a client that believes in it, while other nodes take increments.
func watchStaleLeader(r *run, n *node) (stop func()) {
	g, sleeper := newGroup(), r.sleeper()
	for b := r.rand.IntN(4); b < buckets; b += 4 {
		key := keyIn(b, "watched/counter")
		for via, kind := range map[*node]history.Kind{n: history.Get, r.anyOf(r.without(n)): history.Increment} {
			g.Go(func(ctx context.Context) {
				conn, err := via.dialRedis()
				if err != nil {
					return
				}
				defer conn.Close()
				for good := true; good && sleep(ctx, 20*time.Millisecond); {
					ops := []history.Op{{Kind: kind, Key: key}}
					good = r.pipeline(conn, ops)
					r.record(ops...)
				}
			})
		}
		g.Go(func(ctx context.Context) {
			for sleep(ctx, 20*time.Millisecond) {
				r.call(sleeper, history.Op{Kind: history.Get, Key: key})
			}
		})
	}
	return func() { g.stop(); sleeper.Close() }
}

// settleUnknowns sets new keys through each Redis port. If a read after UNKNOWN finds none, the write is recorded as refused, so no later read may see it.
func settleUnknowns(r *run) {
	db := r.dial()
	var applied, absent atomic.Int64
	for _, n := range slices.Concat(r.nodes, r.nodes) {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 50*time.Millisecond) {
				conn, err := n.dialRedis()
				if err != nil {
					continue
				}
				ops := make([]history.Op, 8)
				for i := range ops {
					ops[i] = history.Op{Kind: history.Put, Key: keyIn(rand.N(buckets), fmt.Sprint("settled/", valuesWritten.Add(1))), Value: "set"}
				}
				r.pipeline(conn, ops)
				conn.Close()
				for _, op := range ops {
					if op.Outcome == history.Unknown {
						switch read := r.call(db, history.Op{Kind: history.Get, Key: op.Key}); {
						case read.Outcome != history.Done:
						case read.Value == "":
							op.Outcome = history.Refused
							absent.Add(1)
						default:
							applied.Add(1)
						}
					}
					r.record(op)
				}
			}
		})
	}
	r.atEnd = append(r.atEnd, func() { r.note("a read after UNKNOWN found %d writes, and missed %d", applied.Load(), absent.Load()) })
}

// refuseFalsely has some or all of victim's peers take it for gone, one or more times.
func refuseFalsely(r *run, victim *node) {
	stop := watchStaleLeader(r, victim)
	defer stop()
	others := r.without(victim)
	if r.rand.IntN(4) == 0 {
		others = others[1:]
	}
	for range 1 + r.rand.IntN(3) {
		r.dally(100*time.Millisecond, 400*time.Millisecond)
		r.log("%v and %v reject each other", victim, others)
		undo := reject(r, victim, others)
		r.dally(50*time.Millisecond, 1200*time.Millisecond)
		undo()
	}
	time.Sleep(500 * time.Millisecond)
}

// falseRefusals has live nodes taken for gone, amid moves, splits, expiry and transactions.
func falseRefusals(r *run) {
	r.found(4)
	r.preload()
	r.grace.Store(int64(faultGrace))
	r.startCommands()
	r.startLoad()
	r.startScans()
	settleUnknowns(r)
	b := openBank(r)
	defer b.callers.stop()
	stop := r.shuttle(r.nodes...)
	for round := range 20 {
		if round%4 == 0 {
			r.split(fmt.Sprint("ballast/", 100+round))
		}
		refuseFalsely(r, r.busiest())
		if round%5 == 4 { // Longer than the Redis port retries.
			heal := r.inflict(rejected, r.busiest())
			r.dally(2*time.Second, 3500*time.Millisecond)
			heal()
		}
	}
	r.note("%v elections", elections(r))
	b.callers.stop()
	stop()
	b.close()
}

// refusalsInAnUpgrade does the same to old nodes, and then around the finish.
func refusalsInAnUpgrade(r *run) {
	r.foundOld(4)
	r.grace.Store(int64(upgradeGrace))
	r.startCommands()
	r.startLoad()
	upgrade := func(nodes ...*node) {
		for _, n := range nodes {
			n.install(r.binary, syscall.SIGTERM)
			r.settle()
		}
	}
	upgrade(r.nodes[:2]...)
	for round := range 6 {
		victim := r.nodes[2+round%2]
		if round == 5 {
			victim = r.nodes[0]
		}
		r.do("wait", "--even", "--timeout", "90s")
		refuseFalsely(r, victim)
	}
	upgrade(r.nodes[2:]...)
	finishing := newGroup()
	finishing.Go(func(ctx context.Context) {
		for sleep(ctx, 700*time.Millisecond) {
			_, err := r.drover("upgrade", "finish")
			r.log("finish: %v", err)
		}
	})
	for range 4 {
		refuseFalsely(r, r.busiest())
	}
	finishing.stop()
	r.settle()
	r.do("upgrade", "finish")
}

// flappingLinks breaks a live node's connections for less time than its support lasts. It counts the elections.
func flappingLinks(r *run) {
	r.found(4)
	r.startLoad()
	repeated := func(name string, once func(*node)) fault {
		return fault{name, func(n *node) func() {
			g := newGroup()
			g.Go(func(ctx context.Context) {
				for sleep(ctx, time.Second) {
					once(n)
				}
			})
			return g.stop
		}}
	}
	for _, f := range []fault{
		repeated("has its connections reset each second", func(n *node) {
			for _, peer := range r.nodes {
				r.expect(shell("", "ss", "-K", "dst", peer.listen()) == nil, "the scenario missed its aim: no connection was reset")
			}
		}),
		resets,
		repeated("is rejected for 300 ms at a time", func(n *node) {
			defer rejected.strike(n)()
			time.Sleep(300 * time.Millisecond)
		}),
	} {
		r.do("wait", "--even", "--timeout", "90s")
		before, victim := elections(r), r.busiest()
		span := r.during(func() {
			defer r.inflict(f, victim)()
			time.Sleep(12 * time.Second)
		})
		r.settle()
		r.expectStalls(f.name, span, 5*time.Second)
		s := r.summarize(span)
		r.note("%v %s: %v elections; %d of %d calls failed, p99 %v", victim, f.name, elections(r)-before, len(s.failed), s.count, s.p99)
	}
}

// amidRefusals plays another scenario while, every second or two, some node is briefly taken for gone.
func amidRefusals(play func(*run)) func(*run) {
	return func(r *run) {
		r.load.Go(func(ctx context.Context) {
			attempt(func() {
				for sleep(ctx, time.Second+rand.N(time.Second)) {
					nodes := r.allNodes()
					if len(nodes) == 0 || slices.ContainsFunc(nodes, func(n *node) bool { return n.down.Load() || n.id == 0 }) {
						continue
					}
					undo := rejected.strike(nodes[rand.N(len(nodes))])
					time.Sleep(50*time.Millisecond + rand.N(300*time.Millisecond))
					undo()
				}
			})
		})
		play(r)
		r.note("%v elections", elections(r))
		r.expect(elections(r) >= 20, "the scenario missed its aim: too few elections")
	}
}
