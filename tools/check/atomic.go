//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// A rank is counters in eight ranges that only ever rise together. The first range coordinates.
type rank struct {
	keys       [][]byte
	done, most atomic.Int64 // The steps that have applied, and that may have.
}

func (k *rank) step(ctx context.Context, db *client.Client) {
	var ops []client.Op
	for _, key := range k.keys {
		ops = append(ops, client.Increment(key, 1))
	}
	k.most.Add(1)
	_, err := db.Commit(ctx, client.If().Then(ops...))
	if err == nil {
		k.done.Add(1)
	} else if outcome(err) == history.Refused {
		k.most.Add(-1)
	}
}

// watchRank reads single counters. Whichever it reads, none may be below one that it has read before.
func (b *bank) watchRank(ctx context.Context, db *client.Client, k *rank) {
	var seen int64
	for sleep(ctx, 10*time.Millisecond) {
		key, least := k.keys[rand.N(len(k.keys))], max(seen, k.done.Load())
		if value, _, err := db.Get(ctx, key); err == nil {
			seen, _ = strconv.ParseInt(string(value), 10, 64)
			most := k.most.Load()
			b.expect(least <= seen && seen <= most, "WRONG ANSWER: %s is %d, and must be from %d to %d", key, seen, least, most)
		}
	}
}

// startRanks keeps a transaction of each rank in flight. Every other one has a caller that soon gives up, and so helps nobody to resolve it.
func (b *bank) startRanks() (ranks []*rank) {
	db := b.dial()
	for i := range 6 {
		k := &rank{}
		for bucket := 0; bucket < buckets; bucket += buckets / 8 {
			k.keys = append(k.keys, []byte(keyIn(bucket, fmt.Sprint("txn/rank/", i))))
		}
		ranks = append(ranks, k)
		b.callers.Go(func(ctx context.Context) { b.watchRank(ctx, db, k) })
		b.callers.Go(func(alive context.Context) {
			for sleep(alive, 2*time.Millisecond) {
				ctx, cancel := context.WithTimeout(alive, []time.Duration{callTimeout, 200 * time.Millisecond}[i%2])
				k.step(ctx, db)
				cancel()
			}
		})
	}
	return ranks
}

// setTogether sends MSET, DEL and MGET of the same keys through n. They must always have one value.
func (b *bank) setTogether(ctx context.Context, n *node) {
	for sleep(ctx, 100*time.Millisecond) {
		conn, err := n.dialRedis()
		if err != nil {
			continue
		}
		for err == nil && sleep(ctx, 20*time.Millisecond) {
			command, value := []string{[]string{"MSET", "MSET", "DEL", "MGET", "MGET", "MGET"}[rand.N(6)]}, fmt.Sprint(valuesWritten.Add(1))
			for _, i := range rand.Perm(4) {
				command = append(command, keyIn(i*buckets/4, "txn/together"))
				if command[0] == "MSET" {
					command = append(command, value)
				}
			}
			_ = conn.SetDeadline(time.Now().Add(callTimeout)) // A failure of either shows as a missing reply.
			_, _ = conn.Write(appendCommand(nil, command...))
			var items []string
			items, _, err = conn.readAny()
			if items != nil {
				whole := slices.Min(items) == slices.Max(items) && (command[0] != "DEL" || items[0] == "0" || items[0] == "4")
				b.expect(whole, "WRONG ANSWER: %q got %q", command, items)
			}
		}
		conn.Close()
	}
}

// coordinating returns the nodes of the ranks' first range, its leader first.
func (b *bank) coordinating() (nodes []*node) {
	for _, kr := range b.ranges() {
		if kr.Start != "" || kr.Leader == 0 {
			continue
		}
		leader := b.byID(kr.Leader)
		return append([]*node{leader}, slices.DeleteFunc(b.without(leader), func(n *node) bool { return !kr.isOn(n) })...)
	}
	b.must("drover ranges", fmt.Errorf("the first range has no leader"))
	return nil
}

// coordinatorKilled strikes the node that coordinates, while its transactions have locked keys elsewhere. Then it takes its range's majority.
func coordinatorKilled(r *run) {
	r.proxied = true
	r.found(5)
	r.startLoad()
	b := openBank(r)
	defer b.callers.stop()
	ranks, db := b.startRanks(), r.dial()
	for _, n := range r.nodes {
		b.callers.Go(func(ctx context.Context) { b.setTogether(ctx, n) })
	}
	expectSteps := func(when string) {
		k := ranks[0]
		before := k.done.Load()
		r.within(5*time.Second, when+", transactions commit again", func() bool { return k.done.Load() > before+1 })
	}
	for _, f := range []fault{crash, pause, crash, cutOff, crash} {
		heal := r.inflict(f, b.coordinating()[0])
		expectSteps(f.name)
		heal()
		r.settle()
	}
	for range 2 {
		r.outage(func() {
			lost := b.coordinating()[:2]
			r.inflict(pause, lost...)
			heal := r.inflict(crash, lost...)
			r.within(15*time.Second, "status names a locked key", func() bool {
				out, _ := r.drover("status")
				return strings.Contains(out, "transactions have locked")
			})
			heal()
		})
		expectSteps("with the majority back")
		r.settle()
	}
	b.callers.stop()
	b.expectWhole(db, ranks)
	b.close()
}

// bankAcrossBackups takes backups amid transactions, moves, splits and faults. Each is restored, and judged as one transaction that read everything.
func bankAcrossBackups(r *run) {
	r.proxied = true
	r.found(4)
	r.preload()
	r.do("set", "move-rate", "4MB")
	r.startLoad()
	b := openBank(r)
	defer b.callers.stop()
	ranks, stop := b.startRanks(), r.shuttle(r.nodes...)
	var backups []backup
	for _, f := range []fault{{"spare", func(*node) func() { return func() {} }}, crash, pause, cutOff} {
		time.Sleep(2 * time.Second)
		backups = append(backups, r.backUp(func() {
			r.split("txn/1")
			r.dally(0, 500*time.Millisecond)
			heal := r.inflict(f, r.anyOf(r.nodes))
			time.Sleep(3 * time.Second)
			heal()
		}))
		r.settle()
	}
	b.callers.stop()
	stop()
	r.load.stop()
	for _, saved := range backups {
		saved.audited = true
		r.restore(saved, 1, func(spare *run) func() { return func() { b.auditRestored(spare, saved, ranks) } })
	}
	b.close()
}

func (b *bank) auditRestored(spare *run, saved backup, ranks []*rank) {
	db := spare.dial()
	defer db.Close()
	b.must("audit what was restored", b.audit(context.Background(), db))
	read := history.ListTxn{ID: fmt.Sprint(valuesWritten.Add(1)), Reads: map[string]string{}, Call: saved.From, Return: saved.To, Outcome: history.Done}
	for _, t := range b.txns {
		for _, key := range t.Appends {
			read.Reads[key] = ""
		}
	}
	data := map[string]string{}
	for pair, err := range db.Scan(context.Background(), nil, nil, 0) {
		b.must("scan what was restored", err)
		key := string(pair.Key)
		data[key] = string(pair.Value)
		if strings.Contains(key, "/list/") {
			read.Reads[key] = data[key]
		}
	}
	b.add(read)
	for _, k := range ranks {
		first := data[string(k.keys[0])]
		for _, key := range k.keys {
			b.expect(first != "" && data[string(key)] == first, "WRONG ANSWER: a backup tore a transaction: %s is %q, and %s is %q", k.keys[0], first, key, data[string(key)])
		}
	}
}

func (b *bank) expectWhole(db *client.Client, ranks []*rank) {
	for _, k := range ranks {
		values, err := db.ReadTogether(context.Background(), k.keys...)
		b.must("read a rank", err)
		b.expect(!slices.ContainsFunc(values, func(v []byte) bool { return !slices.Equal(v, values[0]) }), "WRONG ANSWER: a transaction applied in part: %s", values)
	}
}

// bankLosesPower cuts the power of the coordinating node, and of all nodes, amid transactions and moves.
func bankLosesPower(r *run) {
	r.diskSize = 1 << 30
	r.found(4)
	r.startLoad()
	b := openBank(r)
	defer b.callers.stop()
	ranks, stop := b.startRanks(), r.shuttle(r.nodes...)
	for range 4 {
		r.split("txn/1")
		r.inflict(powerCut, b.coordinating()[0])()
		r.settle()
		r.outage(func() {
			r.cutPower(r.nodes...)
			r.restartAll()
		})
		time.Sleep(4 * time.Second)
		r.settle()
	}
	b.callers.stop()
	stop()
	b.expectWhole(r.dial(), ranks)
	b.close()
	r.expectUnharmed("power cuts", r.nodes...)
}

// manyInstants takes one backup after another. Beside the ranks, plain writes go round the ranges, each after the last has returned.
func manyInstants(r *run) {
	r.found(4)
	b, db := &bank{run: r, callers: newGroup()}, r.dial()
	defer b.callers.stop()
	ranks, stop := b.startRanks(), r.shuttle(r.nodes...)
	var chain [][]byte
	for _, bucket := range r.rand.Perm(buckets)[:24] {
		chain = append(chain, []byte(keyIn(bucket, "txn/chain")))
	}
	b.callers.Go(func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; {
			if db.Put(ctx, chain[i%len(chain)], []byte(fmt.Sprint(i))) == nil {
				i++
			}
		}
	})
	time.Sleep(5 * time.Second)
	var backups []backup
	for i := range 30 {
		r.split(fmt.Sprint("txn/", i))
		backups = append(backups, r.backUp(func() {}))
	}
	b.callers.stop()
	stop()
	for _, saved := range backups {
		saved.audited = true
		r.restore(saved, 1, func(spare *run) func() {
			return func() {
				db := spare.dial()
				defer db.Close()
				b.expectWhole(db, ranks)
				values, err := db.ReadTogether(context.Background(), chain...)
				r.must("read the chain", err)
				steps := make([]int, len(values))
				for i, value := range values {
					steps[i], _ = strconv.Atoi(string(value))
				}
				r.expect(slices.Max(steps)-slices.Min(steps) == len(chain)-1, "WRONG ANSWER: a backup has a write without an earlier one: %v", steps)
			}
		})
	}
}
