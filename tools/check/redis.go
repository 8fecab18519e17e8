//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// writesWaitForAPausedNode sends writes to a node that stands still, on old connections and new ones. None may
// apply whose connection was closed, and all others must.
func writesWaitForAPausedNode(r *run) {
	r.found(3)
	r.startLoad()
	db := r.dial()
	for round, c := range []struct {
		pause  time.Duration
		closed bool
	}{{1500, false}, {1500, true}, {4000, false}, {4000, true}, {400, true}, {800, true}} {
		n, name := r.nodes[round%3], fmt.Sprint("waited/", round)
		used, err := n.dialRedis()
		r.must("dial", err)
		r.pipeline(used, []history.Op{{Kind: history.Get, Key: keyIn(0, name)}})
		wake := r.inflict(pause, n)
		time.Sleep(50 * time.Millisecond)
		fresh, err := n.dialRedis()
		r.must("dial", err)
		conns := []*redisConn{used, fresh}
		var ops []history.Op
		for b := range buckets {
			op := history.Op{Kind: history.Put, Key: keyIn(b, name), Value: "waited", Call: r.now(), Return: r.now(), Outcome: history.Refused}
			_, err := conns[b%2].Write(appendCommand(nil, "SET", op.Key, op.Value))
			r.must("send", err)
			ops = append(ops, op)
		}
		if c.closed {
			used.Close()
			fresh.Close()
		}
		time.Sleep(c.pause * time.Millisecond)
		wake()
		for b, op := range ops {
			if !c.closed {
				err := conns[b%2].readReply(&op)
				op.Return = r.now()
				r.expect(err == nil && op.Outcome == history.Done, "a write that waited out a pause of %d ms was not served: %s %s %v", c.pause, op.Outcome, op.Err, err)
			}
			r.record(op)
		}
		used.Close()
		fresh.Close()
		r.settle()
		r.everyBucket(db, name, history.Op{Kind: history.Get})
	}
}

// transactionsAreDiscarded spoils or discards a MULTI, and expects nothing of it to apply, and the connection to stay in step.
func transactionsAreDiscarded(r *run) {
	r.found(3)
	r.startLoad()
	key := keyIn(0, "in-multi")
	r.record(history.Op{Kind: history.Put, Key: key, Value: "queued", Call: r.now(), Return: r.now(), Outcome: history.Refused})
	for _, n := range r.nodes {
		conn, err := n.dialRedis()
		r.must("dial", err)
		defer conn.Close()
		r.must("set a deadline", conn.SetDeadline(time.Now().Add(callTimeout)))
		for end, reply := range map[string]string{"EXEC": "EXECABORT", "DISCARD": "OK"} {
			var out []byte
			for _, command := range []string{"MULTI", "SET " + key + " queued", "GET " + key, "NOSUCH", end, "EXISTS " + key, "PING"} {
				out = appendCommand(out, strings.Fields(command)...)
			}
			_, err := conn.Write(out)
			r.must("send", err)
			want, got := []string{"OK", "QUEUED", "QUEUED", "ERR", reply, "0", "PONG"}, []string{}
			for range want {
				items, refusal, err := conn.readAny()
				r.must("read a reply", err)
				word, _, _ := strings.Cut(refusal, " ")
				got = append(got, strings.Join(items, "")+word)
			}
			r.expect(slices.Equal(got, want), "a transaction that ends with %s got %q", end, got)
		}
	}
}
