//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// noMajority takes two of five nodes away in each way, the system range's majority among them.
func noMajority(r *run) {
	r.diskSize = 2 << 30
	r.found(5)
	r.do("moves", "pause")
	r.do("set", "split-by-load", "false")
	r.startLoad()
	for round, f := range []fault{crash, pause, blackHole, freeze} {
		system := r.systemRange().Replicas
		victims := []*node{r.byID(system[round%3].Node), r.byID(system[(round+1)%3].Node)}
		ranges := r.ranges()
		lost := sharing(ranges, victims...)
		idle, busy := r.sleeper(), r.sleeper()
		r.phase(fmt.Sprintf("%s %v, the %d buckets with a majority", f.name, victims, buckets-len(lost)), func() {
			var heals []func()
			for _, n := range victims {
				heals = append(heals, r.inflict(f, n))
			}
			struck := r.now()
			r.readShared(busy)
			time.Sleep(3 * time.Second) // Leases last 1.2 s.
			var wg sync.WaitGroup
			wg.Go(func() { r.expectRefusals(f.name+", a client that was idle", idle, lost, fmt.Sprint("idle/", round)) })
			wg.Go(func() { r.expectRefusals(f.name+", a client in use", busy, lost, fmt.Sprint("busy/", round)) })
			wg.Go(func() { r.expectRedisRefusals(f.name, r.without(victims...)[0], lost, fmt.Sprint("redis/", round)) })
			wg.Go(func() { r.putAcross(busy, lost, fmt.Sprint("multi/", round)) })
			wg.Go(func() {
				if db, err := client.Dial(context.Background(), r.addrs()); err != nil {
					r.fail("%s: a new client cannot connect: %v", f.name, err)
				} else {
					r.expectRefusals(f.name+", a new client", db, lost, fmt.Sprint("new/", round))
				}
			})
			time.Sleep(8 * time.Second)
			r.logStatus()
			for _, n := range r.without(victims...) {
				out, _ := n.ask(10*time.Second, "status")
				r.expect(!saysHealthy.MatchString(out), "FALSE STATUS: %s: after 11 s, %v calls the cluster healthy", f.name, n)
			}
			_, err := r.drover("wait", "--timeout", "1s")
			r.expect(err != nil, "FALSE STATUS: %s: wait returns", f.name)
			r.expectListedUnavailable(f.name, ranges, victims)
			wg.Wait()
			for _, op := range r.recorded() {
				var b int
				fmt.Sscanf(op.Key, "%d/", &b)
				// A write needs a majority's disks at once. A read needs only its word.
				if op.Outcome == history.Done && slices.Contains(lost, b) && op.Kind != history.Get && op.Call > struck+100*time.Millisecond {
					r.fail("WRONG ANSWER: written without a majority: %v", op)
				}
			}
			for _, heal := range heals {
				heal()
			}
		}, lost...)
		r.phase("after "+f.name, func() {
			time.Sleep(4 * time.Second)
			r.settle()
		})
	}
}

// expectRefusals writes once to each of the buckets, which have had no majority for longer than a lease.
func (r *run) expectRefusals(who string, db *client.Client, lost []int, name string) {
	ops := make([]history.Op, len(lost))
	var wg sync.WaitGroup
	for i, b := range lost {
		wg.Go(func() { ops[i] = r.call(db, history.Op{Kind: history.Put, Key: keyIn(b, name), Value: "never"}) })
	}
	wg.Wait()
	r.expectAllRefused(who, ops, 6*time.Second)
}

func (r *run) expectRedisRefusals(who string, n *node, lost []int, name string) {
	conn, err := n.dialRedis()
	if err != nil {
		r.fail("%s: %v", who, err)
		return
	}
	defer conn.Close()
	ops := make([]history.Op, len(lost))
	for i, b := range lost {
		ops[i] = history.Op{Kind: history.Put, Key: keyIn(b, name), Value: "never"}
	}
	r.pipeline(conn, ops)
	r.record(ops...)
	r.expectAllRefused(who+", Redis", ops, 3*time.Second)
}

func (r *run) expectAllRefused(who string, ops []history.Op, limit time.Duration) {
	var longest time.Duration
	for _, op := range ops {
		longest = max(longest, op.Return-op.Call)
	}
	total := len(ops)
	ops = slices.DeleteFunc(ops, func(op history.Op) bool { return op.Outcome == history.Refused })
	if len(ops) > 0 {
		r.fail("%s: %d of %d writes without a majority were not refused, first %v", who, len(ops), total, ops[0])
	} else {
		r.log("%s: all %d writes without a majority were refused, within %v", who, total, short(longest))
		r.expect(longest <= limit, "%s: a refusal took %v", who, short(longest))
	}
}

// putAcross sets a key of every bucket in one call. If that says that nothing was applied, then no key may appear.
func (r *run) putAcross(db *client.Client, lost []int, name string) {
	var pairs []client.Pair
	for b := range buckets {
		pairs = append(pairs, client.Pair{Key: []byte(keyIn(b, name)), Value: []byte("some")})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	call := r.now()
	err := db.MultiPut(ctx, pairs...)
	r.expect(err != nil || lost == nil, "WRONG ANSWER: MultiPut succeeded without a majority")
	for _, p := range pairs {
		r.record(history.Op{Kind: history.Put, Key: string(p.Key), Value: "some", Call: call, Return: r.now(), Outcome: outcome(err)})
	}
}

// expectListedUnavailable asks each sound node which ranges are unavailable, over 10 s after the victims were struck.
func (r *run) expectListedUnavailable(what string, ranges []keyRange, victims []*node) {
	for _, n := range r.without(victims...) {
		out, err := n.ask(10*time.Second, "ranges", "--unavailable", "--json")
		var listed []keyRange
		if err != nil || json.NewDecoder(strings.NewReader(out)).Decode(&listed) != nil {
			r.fail("%s: %v does not list the unavailable ranges: %v", what, n, err)
			continue
		}
		var hidden, slandered int
		for _, kr := range ranges {
			down := kr.isOn(victims[0]) && kr.isOn(victims[1])
			if said := slices.ContainsFunc(listed, func(l keyRange) bool { return l.ID == kr.ID }); down && !said {
				hidden++
			} else if said && !down {
				slandered++
			}
		}
		r.expect(hidden+slandered == 0, "FALSE STATUS: %s: %v leaves out %d unavailable ranges, and lists %d that serve", what, n, hidden, slandered)
	}
}
