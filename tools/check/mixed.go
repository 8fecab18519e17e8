//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// tryNewCalls writes three new keys, and sends calls on them that the previous version lacks. It returns how many of those were served.
func tryNewCalls(r *run, db *client.Client) (served int) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	start := keyIn(rand.N(buckets), fmt.Sprint("new/", valuesWritten.Add(1), "/"))
	keys := []string{start + "c", start + "b", start + "a"}
	for _, key := range keys {
		if r.call(db, history.Op{Kind: history.Put, Key: key, Value: "first"}).Outcome != history.Done {
			return 0
		}
	}
	judge := func(what string, err error) history.Outcome {
		if errors.Is(err, client.ErrUnsupported) {
			return history.Refused
		}
		if err == nil {
			served++
		}
		r.expect(outcome(err) != history.Invalid, "%s failed in a way that is not documented: %v", what, err)
		return outcome(err)
	}
	var found []string
	var failure error
	for pair, err := range db.ScanReverse(ctx, []byte(start), []byte(start+"z"), 2) {
		found, failure = append(found, string(pair.Key)), err
	}
	if judge("a reverse scan", failure) == history.Done {
		r.expect(slices.Equal(found, keys[:2]), "WRONG ANSWER: a reverse scan of %q gave %q", keys, found)
	}
	put := history.Op{Kind: history.Put, Key: keys[0], Value: "second", Call: r.now()}
	_, err := db.Commit(ctx, client.If(client.Present([]byte(keys[1]))).Then(client.Put([]byte(put.Key), []byte(put.Value))))
	put.Return, put.Outcome = r.now(), judge("a commit", err)
	del := history.Op{Kind: history.Put, Key: keys[1], Call: r.now()}
	_, err = db.DeleteRange(ctx, []byte(keys[1]), []byte(keys[0]))
	del.Return, del.Outcome = r.now(), judge("the deletion of a span", err)
	r.record(put, del)
	for _, key := range keys {
		r.call(db, history.Op{Kind: history.Get, Key: key})
	}
	return served
}

// newCallsInAnUpgrade sends them while all nodes go forward, back, and forward again, and across the finish.
func newCallsInAnUpgrade(r *run) {
	r.foundOld(3)
	r.startLoad()
	startRereads(r)
	db := r.dial()
	for range 4 {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 20*time.Millisecond) {
				tryNewCalls(r, db)
			}
		})
	}
	for _, program := range []string{r.binary, *old, r.binary} {
		for i, n := range r.nodes {
			n.install(program, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[i%2])
			r.settle()
		}
		_, err := r.drover("set", "replicas", "5")
		r.expect(err != nil, "five replicas were not refused before the finish")
	}
	r.do("upgrade", "finish")
	r.within(10*time.Second, "the new calls are served", func() bool { return tryNewCalls(r, db) == 3 })
	r.inflict(crash, r.busiest())()
	r.settle()
	r.expectUnharmed("going forward and back", r.nodes...)
}
