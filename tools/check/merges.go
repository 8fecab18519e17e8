//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// A trail is neighbouring ranges that are nearly empty.
type trail struct {
	*run
	db *client.Client
}

const trailKeys = 1000

func trailKey(i int) string { return fmt.Sprintf("trail/%04d/counter", i) }

// layTrail makes many ranges by their size, and then leaves only some counters in each.
func layTrail(r *run, db *client.Client) trail {
	r.do("set", "range-size", "2MiB")
	r.do("set", "merge", "false")
	each := func(f func(key string) error) {
		g := newGroup()
		for worker := range 4 {
			g.wg.Go(func() {
				for i := worker; i < trailKeys; i += 4 {
					err := f(trailKey(i))
					r.expect(err == nil, "lay the trail: %v", err)
				}
			})
		}
		g.stop()
	}
	each(func(key string) error {
		r.call(db, history.Op{Kind: history.Increment, Key: key})
		return db.Put(context.Background(), []byte(key+"/filler"), make([]byte, 128<<10))
	})
	r.within(60*time.Second, "the trail has split", func() bool { return len(r.ranges()) > buckets+60 })
	each(func(key string) error { return db.Delete(context.Background(), []byte(key+"/filler")) })
	time.Sleep(65 * time.Second) // Only ranges that have not been written for a minute merge.
	return trail{r, db}
}

// scan expects every counter once, in either order.
func (t trail) scan(ctx context.Context, reverse bool) {
	scan := t.db.Scan
	if reverse {
		scan = t.db.ScanReverse
	}
	var keys []string
	for pair, err := range scan(ctx, []byte("trail/"), []byte("trail0"), 0) {
		if err != nil {
			return
		}
		keys = append(keys, string(pair.Key))
	}
	if reverse {
		slices.Reverse(keys)
	}
	t.expect(len(keys) == trailKeys && slices.IsSorted(keys) && len(slices.Compact(keys)) == trailKeys, "WRONG ANSWER: a scan gave %d of %d keys, or not in order", len(keys), trailKeys)
}

// mergesUnderFaults waits until emptied ranges begin to merge. It then strikes nodes, and writes now and then to those ranges.
func mergesUnderFaults(r *run) {
	r.proxied = true
	r.found(4)
	db := r.dial()
	t := layTrail(r, db)
	r.startLoad()
	sleeper, before := r.sleeper(), len(r.ranges())
	r.load.Go(func(ctx context.Context) {
		for i := 0; sleep(ctx, 100*time.Millisecond); i++ {
			t.scan(ctx, i%2 == 0)
		}
	})
	use := func(op history.Op, pause time.Duration) {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, pause) {
				op.Key = trailKey(rand.N(trailKeys))
				waited := r.during(func() {
					for r.call(db, op).Outcome != history.Done && sleep(ctx, 10*time.Millisecond) {
					}
				})
				r.expect(waited.Length() <= 5*time.Second, "%s gave no answer for %v, from %v", op.Key, short(waited.Length()), short(waited.From))
			}
		})
	}
	for range 16 {
		use(history.Op{Kind: history.Get}, 20*time.Millisecond)
	}
	r.do("set", "merge", "true")
	left := before
	for _, f := range []fault{crash, pause, cutOff, crash, pause} {
		t.awaitMerge(left)
		use(history.Op{Kind: history.Increment}, 3*time.Second)
		heal := r.inflict(f, r.anyOf(r.nodes))
		time.Sleep(6 * time.Second)
		left = len(r.ranges())
		r.note("%s with %d of %d ranges left", f.name, left, before)
		heal()
		r.do("wait", "--timeout", "60s")
	}
	r.expect(left < before-10, "the scenario missed its aim: too few merges")
	for i := range trailKeys {
		op := r.call(sleeper, history.Op{Kind: history.Increment, Key: trailKey(i)})
		r.expect(op.Outcome == history.Done, "a client that knew the ranges before they merged: %v", op)
	}
	r.expectEvenOnceWell(90 * time.Second)
}

// awaitMerge reports whether there are soon fewer ranges than left.
func (t trail) awaitMerge(left int) bool {
	for began := t.now(); t.now() < began+10*time.Second; time.Sleep(20 * time.Millisecond) {
		if ranges := t.ranges(); ranges != nil && len(ranges) < left {
			return true
		}
	}
	return false
}

// mergesLosePower cuts the power of all nodes whenever ranges with five replicas have begun to merge, and then takes a backup.
func mergesLosePower(r *run) {
	r.diskSize = 2 << 30
	foundWithFiveCopies(r, 5)
	db := r.dial()
	t := layTrail(r, db)
	r.startLoad()
	r.do("set", "merge", "true")
	amid := 0
	for began := r.now(); amid < 4 && r.now() < began+90*time.Second; {
		if left := len(r.ranges()); t.awaitMerge(left) {
			amid++
			r.note("the power is cut with under %d ranges left", left)
			r.outage(func() {
				r.cutPower(r.nodes...)
				r.restartAll()
			})
			r.within(5*time.Second, "the whole trail answers", func() bool {
				for i := range trailKeys {
					if r.call(db, history.Op{Kind: history.Get, Key: trailKey(i)}).Outcome != history.Done {
						return false
					}
				}
				return true
			})
		}
	}
	r.expect(amid >= 2, "the scenario missed its aim: too few power cuts amid merges")
	t.awaitMerge(len(r.ranges()))
	saved := r.backUp(func() {})
	r.settle()
	t.scan(context.Background(), true)
	r.expectUnharmed("power cuts", r.nodes...)
	r.load.stop()
	r.restore(saved, 1, func(*run) func() { return func() {} })
}
