//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// hog keeps sending commands to n's Redis port. Unless it reads, the replies pile up.
func (n *node) hog(ctx context.Context, reads bool, command func() []string) {
	for sleep(ctx, 10*time.Millisecond) {
		conn, err := n.dialRedis()
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		if reads {
			go io.Copy(io.Discard, conn)
		}
		for err == nil {
			var out []byte
			for len(out) < 16<<10 {
				out = appendCommand(out, command()...)
			}
			_, err = conn.Write(out)
		}
		stop()
		conn.Close()
	}
}

// forwardedHogs sends large, costly and unread commands through one node, which passes most of them on. With a delay, busy nodes keep a beat.
func forwardedHogs(delay time.Duration) func(*run) {
	return func(r *run) {
		const memory = 512 << 20
		r.nodeFlags, r.proxied = []string{"--memory", fmt.Sprint(memory)}, delay > 0
		r.found(3)
		r.preload()
		db := r.dial()
		for b := range buckets {
			r.call(db, history.Op{Kind: history.Put, Key: keyIn(b, "huge"), Value: fmt.Sprint(huge, b)})
		}
		for _, a := range r.nodes {
			for _, b := range r.without(a) {
				r.links[a.host][b.host].delay.Store(int64(delay))
			}
		}
		r.startRedisProbes()
		r.startLoad()
		r.crowded = true
		anyKey := func(name string) string { return keyIn(rand.N(buckets), name) }
		megabyte := strings.Repeat("x", 1<<20)
		getHuge := func() []string { return []string{"GET", anyKey("huge")} }
		scan := func() []string { return []string{"RANGE", anyKey("ballast/"), "", "LIMIT", "7"} }
		many := func(command string) func() []string {
			return func() []string {
				args := []string{command}
				for range 4000 {
					args = append(args, anyKey(fmt.Sprint("ballast/", rand.N(ballasts))))
				}
				return args
			}
		}
		for _, c := range []struct {
			name    string
			reads   bool
			command func() []string
		}{
			{"large reads", true, getHuge},
			{"large reads that nobody takes", false, getHuge},
			{"large writes", true, func() []string { return []string{"SET", anyKey("absent"), megabyte, "XX"} }},
			{"short scans", true, scan},
			{"short scans that nobody takes", false, scan},
			{"reads of many keys", true, many("MGET")},
			{"endless scripts", true, func() []string { return []string{"EVAL", "while true do end", "1", anyKey("absent")} }},
		} {
			before, hogs, beat := elections(r), newGroup(), 0.0
			for range 16 {
				hogs.Go(func(ctx context.Context) { r.nodes[0].hog(ctx, c.reads, c.command) })
			}
			span := r.during(func() { time.Sleep(6 * time.Second) })
			var peaks []int
			for _, n := range r.nodes {
				peaks, beat = append(peaks, int(n.peakMemory())>>20), max(beat, 1e6*n.metric("drover_beat_seconds"))
			}
			hogs.stop()
			time.Sleep(3 * time.Second)
			s := r.summarize(span)
			r.note("%s: %d of %d Go calls failed, p99 %v; %v elections; peaks of %v MiB; a beat of %v µs", c.name, len(s.failed), s.count, s.p99, elections(r)-before, peaks, beat)
			r.expect(len(s.failed)*100 <= s.count, "%s: light clients were not served", c.name)
			r.expect(slices.Max(peaks) <= memory>>20*5/4, "%s: a node passed its memory", c.name)
			expectQuickRedis(r, c.name+", beside them", span, 2500*time.Millisecond, r.nodes[:1])
			expectQuickRedis(r, c.name+", elsewhere", span, 2500*time.Millisecond, r.nodes[1:])
		}
	}
}
