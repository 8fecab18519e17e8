//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// ask sends one command. It fails unless the reply is free of errors.
func (c *redisConn) ask(command ...string) ([]string, error) {
	_ = c.SetDeadline(time.Now().Add(callTimeout)) // A failure of either shows as a missing reply.
	_, _ = c.Write(appendCommand(nil, command...))
	items, refusal, err := c.readAny()
	if refusal != "" {
		err = errors.New(refusal)
	}
	return items, err
}

// forbiddenKey returns a new key, and records that no write of it may ever be seen.
func forbiddenKey(r *run) string {
	key := keyIn(rand.N(buckets), fmt.Sprint("never/", valuesWritten.Add(1)))
	r.record(history.Op{Kind: history.Put, Key: key, Value: "never", Call: r.now(), Return: r.now(), Outcome: history.Refused})
	return key
}

// spoilAWatch watches a key through n, and lets db change it in a way that leaves it as it was. It reports whether EXEC was answered.
func spoilAWatch(r *run, db *client.Client, n *node) bool {
	conn, err := n.dialRedis()
	if err != nil {
		return false
	}
	defer conn.Close()
	key := keyIn(rand.N(buckets), fmt.Sprint("watch/", rand.N(10), "/", valuesWritten.Add(1)))
	// The first value is from before the WATCH, and an empty one deletes.
	values := [][]string{{"a", "a"}, {"a", "b", "a"}, {"", "a", ""}, {"a", "", "a"}}[rand.N(4)]
	// The record's model needs each value to be written once. So it gets only the last confirmed write, and one that failed after it.
	var last []history.Op
	defer func() { r.record(last...) }()
	unrecorded := &run{began: r.began}
	for i, value := range values {
		op := unrecorded.call(db, history.Op{Kind: history.Put, Key: key, Value: value})
		if op.Outcome != history.Done {
			if i == 0 || value != values[i-1] {
				last = append(last, op)
			}
			return false
		}
		last = []history.Op{op}
		if i == 0 {
			if _, err := conn.ask("WATCH", key); err != nil {
				return false
			}
		}
		time.Sleep(rand.N(1500 * time.Millisecond))
	}
	var items []string
	for _, command := range [][]string{{"MULTI"}, {"SET", forbiddenKey(r), "never"}, {"EXEC"}} {
		items, err = conn.ask(command...)
		if err != nil {
			return false
		}
	}
	r.expect(strings.Join(items, "") == "", "WRONG ANSWER: EXEC got %q through %v, although the watched %s was set to %q", items, n, key, values[1:])
	return true
}

// failHalfway sends a transaction that writes to other ranges, and cannot commit. It reports whether that was the answer.
func failHalfway(r *run, db *client.Client, text []byte) bool {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	put := func() client.Op { return client.Put([]byte(forbiddenKey(r)), []byte("never")) }
	txn := client.If(client.Absent(text)).Then(put(), put())
	if rand.N(2) == 0 {
		txn = client.If().Then(put(), client.Increment(text, 1), put())
	}
	res, err := db.Commit(ctx, txn)
	r.expect(err != nil || !res.OK, "WRONG ANSWER: a transaction committed, although %s holds text", text)
	return err == nil || errors.Is(err, client.ErrNotInteger)
}

// watchesAcrossFaults keeps transactions in flight that must not commit, amid moves, splits and faults.
func watchesAcrossFaults(r *run) {
	r.proxied = true
	r.found(4)
	r.startLoad()
	db, text := r.dial(), keyIn(buckets/2, "text")
	if op := r.call(db, history.Op{Kind: history.Put, Key: text, Value: "text"}); op.Outcome != history.Done {
		r.must("put", errors.New(op.Err))
	}
	var spoiled, failed atomic.Int64
	keep := func(count *atomic.Int64, try func() bool) {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 20*time.Millisecond) {
				if try() {
					count.Add(1)
				}
			}
		})
	}
	for i := range 200 {
		keep(&spoiled, func() bool { return spoilAWatch(r, db, r.nodes[i%len(r.nodes)]) })
	}
	keep(&failed, func() bool { return failHalfway(r, db, []byte(text)) })
	stop := r.shuttle(r.nodes...)
	for round, f := range []fault{crash, pause, cutOff, crash} {
		r.split(fmt.Sprint("watch/", 2*round+1))
		heal := r.inflict(f, r.busiest())
		r.dally(time.Second, 4*time.Second)
		heal()
		r.settle()
	}
	stop()
	r.note("%d watches were spoiled, and %d transactions failed halfway", spoiled.Load(), failed.Load())
	r.expect(min(spoiled.Load(), failed.Load()) > 100, "the scenario missed its aim: too few transactions were answered")
}
