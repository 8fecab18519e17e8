//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// A watchedReader calls arrived whenever it has read something.
type watchedReader struct {
	io.Reader
	arrived func()
}

func (w watchedReader) Read(b []byte) (int, error) {
	defer w.arrived()
	return w.Reader.Read(b)
}

// pipelinesAcrossARefusal sends deep pipelines, each on one key, while there is no majority. That returns with the first reply.
// No write may then pass one that was refused, since the client is told to send that one again.
func pipelinesAcrossARefusal(r *run) {
	r.found(3)
	r.startLoad()
	refusals := 0
	for round, depths := range [][]int{{3000}, {3000}, {200, 1500, 6000}, {1100, 3000, 3000}} {
		through := r.nodes[round%3]
		r.outage(func() {
			wake := sync.OnceFunc(r.inflict(pause, r.without(through)...))
			time.Sleep(time.Duration(round%2) * 1300 * time.Millisecond) // Its leases have ended, or have not.
			var wg sync.WaitGroup
			sent := make([][]history.Op, len(depths))
			for i, depth := range depths {
				conn, err := through.dialRedis()
				r.must("dial", err)
				defer conn.Close()
				conn.in = bufio.NewReader(watchedReader{conn, wake})
				key := keyIn(r.rand.IntN(buckets), fmt.Sprint("deep/", round, "/", i))
				for j := range depth {
					sent[i] = append(sent[i], history.Op{Kind: history.Put, Key: key, Value: fmt.Sprint("v", j)})
				}
				wg.Go(func() {
					r.pipeline(conn, sent[i])
					time.Sleep(4 * time.Second)
					read := []history.Op{{Kind: history.Get, Key: key}}
					r.pipeline(conn, read)
					r.record(append(sent[i], read...)...)
				})
			}
			wg.Wait()
			for _, ops := range sent {
				refusals += r.expectNonePasses(ops)
			}
			r.settle()
		})
	}
	r.expect(refusals > 0, "the scenario missed its aim: no write was refused")
}

// expectNonePasses checks one pipeline of writes to one key, and returns how many were refused.
func (r *run) expectNonePasses(ops []history.Op) (refused int) {
	passed, why := 0, ""
	for _, op := range ops {
		if op.Outcome == history.Refused {
			refused++
			if passed == 0 {
				why = op.Err
			}
		} else if op.Outcome == history.Done && refused > 0 {
			passed++
		}
	}
	r.log("of a pipeline of %d writes, %d were refused", len(ops), refused)
	r.expect(passed == 0, "in a pipeline of %d writes to one key, %d passed one that got %s", len(ops), passed, why)
	return refused
}

// interleavedPipelines sends small commands that take eight keys in turn, while a node is away. It must then catch up within its memory.
func interleavedPipelines(r *run) {
	const memoryMiB, keys, rounds = 256, 8, 2048
	r.nodeFlags = []string{"--memory", fmt.Sprint(memoryMiB, "MiB")}
	r.found(3)
	r.startLoad()
	db, value := r.dial(), strings.Repeat("v", 256)
	var writes, reads []byte
	for i := range keys {
		key := keyIn(50, fmt.Sprint("k", i))
		r.call(db, history.Op{Kind: history.Put, Key: key, Value: value})
		writes, reads = appendCommand(writes, "SETNX", key, "new"), appendCommand(reads, "GET", key)
	}
	leader := r.byID(r.rangeOf(keyIn(50, "k")).Leader)
	away := r.without(leader)[0]
	away.end(syscall.SIGTERM)
	conn, err := leader.dialRedis()
	r.must("dial", err)
	defer conn.Close()
	go conn.Write(slices.Repeat(append(writes, reads...), rounds))
	refused := 0
	for i := range 2 * keys * rounds {
		r.must("set a deadline", conn.SetReadDeadline(time.Now().Add(callTimeout)))
		reply, refusal, err := conn.readAny()
		r.must("read a reply", err)
		if conn.refuses(refusal) {
			refused++
		} else if refusal != "" {
			r.fail("command %d of the pipeline ended in doubt: %s", i, refusal)
		} else if want := []string{"0", value}[i/keys%2]; !slices.Equal(reply, []string{want}) {
			r.fail("WRONG ANSWER: command %d of the pipeline got %.20q", i, reply)
		}
	}
	r.note("%d of %d commands were refused", refused, 2*keys*rounds)
	away.start()
	r.settle()
	r.expectWithinMemory(memoryMiB)
}

func (r *run) expectWithinMemory(memoryMiB float64) {
	for _, n := range r.nodes {
		peak, say := n.peakMemory()/(1<<20), r.note
		if peak > 1.25*memoryMiB {
			say = r.fail
		}
		say("%v took %.0f MiB, with --memory %.0fMiB", n, peak, memoryMiB)
	}
}

// takeLargeValues has consumers take values of the largest size with GETDEL, in a healthy cluster with ample memory. Each must get its value.
func takeLargeValues(r *run) {
	const bucket = 50
	r.nodeFlags = []string{"--memory", "4GiB"}
	r.found(3)
	r.do("moves", "pause")
	r.startLoad()
	db := r.dial()
	for round, shape := range []struct{ conns, depth int }{{100, 1}, {1, 160}, {25, 4}} {
		var keys []string
		for i := range shape.conns * shape.depth {
			keys = append(keys, keyIn(bucket, fmt.Sprint("taken/", round, "/", i)))
			r.call(db, history.Op{Kind: history.Put, Key: keys[i], Value: fmt.Sprint(huge, valuesWritten.Add(1))})
		}
		through := r.without(r.byID(r.rangeOf(keys[0]).Leader))[round%2]
		var wg sync.WaitGroup
		var lost atomic.Int64
		for keys := range slices.Chunk(keys, shape.depth) {
			conn, err := through.dialRedis()
			r.must("dial", err)
			defer conn.Close()
			wg.Go(func() { lost.Add(r.take(conn, keys)) })
		}
		wg.Wait()
		r.expect(lost.Load() == 0, "with no fault, %d of %d GETDELs on %d connections ended in doubt, and gave no value", lost.Load(), len(keys), shape.conns)
	}
}

// take sends a pipeline of GETDELs, records each as a read and a delete, and returns how many ended in doubt.
func (r *run) take(conn *redisConn, keys []string) (doubts int64) {
	var out []byte
	for _, key := range keys {
		out = appendCommand(out, "GETDEL", key)
	}
	call := r.now()
	go conn.Write(out)
	for _, key := range keys {
		read := history.Op{Kind: history.Get, Key: key, Call: call}
		if err := conn.readReply(&read); err != nil {
			read.Outcome, read.Err = history.Lost, err.Error()
		}
		read.Return = r.now()
		gone := read
		gone.Kind, gone.Value = history.Put, ""
		r.record(read, gone)
		r.expect(read.Outcome != history.Done || read.Value != "", "WRONG ANSWER: GETDEL found no value at %s", key)
		if gone.InDoubt() {
			r.log("%v", read)
			doubts++
		}
	}
	return doubts
}

// overloadOfLargeValues has 100 clients keep eight puts of the largest size open each.
func overloadOfLargeValues(r *run) {
	const memoryMiB = 512
	r.nodeFlags = []string{"--memory", fmt.Sprint(memoryMiB, "MiB")}
	r.found(3)
	r.startLoad()
	writers := newGroup()
	var served atomic.Int64
	for c := range 100 {
		db := r.dial()
		defer db.Close()
		for i := range 8 {
			writers.Go(func(ctx context.Context) {
				for sleep(ctx, 10*time.Millisecond) {
					op := history.Op{Kind: history.Put, Key: keyIn(c%buckets, fmt.Sprint("large/", i/2)), Value: fmt.Sprint(huge, valuesWritten.Add(1))}
					if r.call(db, op).Outcome == history.Done {
						served.Add(1)
					}
				}
			})
		}
	}
	time.Sleep(10 * time.Second)
	r.note("%d large values were written in 10 s", served.Load())
	r.expect(served.Load() >= 100, "the overload left under ten large values a second served")
	writers.stop()
	time.Sleep(3 * time.Second)
	r.expectNoFailure("3 s after the overload", r.during(func() { time.Sleep(2 * time.Second) }))
	r.expectNoDoubt()
	r.expectWithinMemory(memoryMiB)
}
