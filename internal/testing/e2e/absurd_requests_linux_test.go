package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/resp"
)

var (
	absurdFor  = flag.Duration("absurd", 0, "how long TestAbsurdRequests runs; zero skips it")
	absurdSeed = flag.Uint64("absurd-seed", 1, "its seed")
)

// Well-formed requests with absurd fields go to all three ports of real nodes, while ranges split and
// nodes restart. No node may crash, the replicas must agree afterwards, and nothing that was sent with a read-only
// certificate may have been written.
func TestAbsurdRequests(t *testing.T) {
	needsCores(t, 4)
	if *absurdFor == 0 {
		t.Skip("give -absurd")
	}
	s := besiege(t, 512, 4096, 16)
	ctx, stop := context.WithTimeout(t.Context(), *absurdFor)
	defer stop()
	var ids atomic.Pointer[[]ranges.RangeID]
	listIDs := func() {
		list := []ranges.RangeID{0, ranges.SystemRange, math.MaxUint64}
		for _, r := range s.ranges() {
			list = append(list, r.ID, r.ID)
		}
		ids.Store(&list)
	}
	listIDs()
	var running sync.WaitGroup
	var sent [3]atomic.Int64
	for i := range uint64(12) {
		role, n := []string{"read-write", "read-only"}[i%2], s.Node(int(i%3))
		a := &absurdity{Rand: rand.New(rand.NewPCG(*absurdSeed, i)), readOnly: role == "read-only", ids: &ids}
		cfg := s.as(t, role)
		running.Go(func() {
			for ctx.Err() == nil {
				if i < 6 {
					a.talk(ctx, n.Listen, cfg, nativeHello(), a.nativeFrame, &sent[0])
				} else {
					a.talk(ctx, n.RESP, cfg, nil, a.redisCommands, &sent[1])
				}
			}
		})
	}
	running.Go(func() {
		a := &absurdity{Rand: rand.New(rand.NewPCG(*absurdSeed, 99)), ids: &ids}
		web := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: s.as(t, "admin")}}
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			if answer, err := web.Do(a.httpRequest(ctx, s.Node(a.IntN(3)).URL())); err == nil {
				_, _ = io.Copy(io.Discard, bufio.NewReader(answer.Body))
				answer.Body.Close()
				sent[2].Add(1)
			}
		}
	})
	for round := 0; clock.Sleep(ctx, 8*time.Second); round++ {
		for _, n := range s.Nodes() {
			check(t, n.Crashed())
		}
		n := s.Node(round % 3)
		n.Kill()
		s.startNodes(n)
		_, _ = s.Run(testContext(t), "split", fmt.Sprint("k", round%8))
		listIDs()
	}
	running.Wait()
	t.Logf("sent %d native frames, %d batches of Redis commands and %d HTTP requests", sent[0].Load(), sent[1].Load(), sent[2].Load())
	s.sound()
	keys := 0
	for pair, err := range s.db.Scan(testContext(t), nil, nil, 0) {
		check(t, err)
		keys++
		if bytes.Contains(pair.Value, []byte("by a reader")) {
			t.Errorf("a read-only client wrote %q", pair.Key)
		}
	}
	t.Logf("the cluster holds %d keys in %d ranges", keys, len(s.ranges()))
	for _, n := range s.Nodes() {
		if log, _ := os.ReadFile(n.LogFile); bytes.Contains(log, []byte("panic")) {
			t.Errorf("%v has logged a panic", n)
		}
		eventually(t, func() error { return holdsNothing(t, n) })
	}
	s.checkNodes(t)
}

var absurdityBegan = time.Now()

type absurdity struct {
	*rand.Rand
	readOnly bool
	ids      *atomic.Pointer[[]ranges.RangeID]
	seqs     [4]uint64
}

func anyOf[T any](a *absurdity, choices ...T) T { return choices[a.IntN(len(choices))] }

func (a *absurdity) talk(ctx context.Context, addr string, cfg *tls.Config, first []byte, next func() []byte, sent *atomic.Int64) {
	defer time.Sleep(10 * time.Millisecond)
	conn, err := tls.Dial("tcp", addr, cfg)
	if err != nil {
		return
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	go io.Copy(io.Discard, conn)
	_, err = conn.Write(first)
	for left := a.IntN(300); err == nil && left > 0; left-- {
		_, err = conn.Write(next())
		sent.Add(1)
		time.Sleep(4 * time.Millisecond)
	}
}

func (a *absurdity) number() int64 {
	return anyOf(a, 0, 1, -1, 2, 50, 1e6, 1e9, int64(wire.MaxTTL), int64(wire.MaxTTL)+1, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxInt64-1, math.MinInt64, a.Int64())
}

func (a *absurdity) key() []byte {
	if a.IntN(4) > 0 {
		return fmt.Append(nil, "k", a.IntN(8))
	}
	return bytes.Repeat([]byte{anyOf[byte](a, 0, 'k', 0xff)}, anyOf(a, 0, 1, 2, wire.MaxKeyBytes, wire.MaxKeyBytes+1, wire.MaxKeyBytes+2))
}

func (a *absurdity) value() []byte {
	switch {
	case a.readOnly:
		return []byte("by a reader")
	case a.IntN(400) == 0:
		return make([]byte, wire.MaxValueBytes+anyOf(a, -24, -1, 0, 1))
	case a.IntN(2) == 0:
		return fmt.Append(nil, a.number())
	}
	return make([]byte, anyOf(a, 0, 1, 16, 20, 21, 24, 44, 45, 46, 256, 257, 280, 281, 282, 5000))
}

func (a *absurdity) nativeFrame() []byte {
	const itemCall, itemLocate = 1, 2
	var body []byte
	for range 1 + a.IntN(20) {
		if a.IntN(50) == 0 {
			q := wire.Locate{System: a.IntN(2) == 0, Key: a.key(), Limit: anyOf[uint32](a, 1, 2, wire.MaxLocateRoutes), Fresh: a.IntN(2) == 0}
			body = q.Append(codec.AppendUint(append(body, itemLocate), a.Uint64()))
			continue
		}
		session, now := a.IntN(len(a.seqs)), clock.Now()
		a.seqs[session]++
		req := wire.Request{
			Op: wire.Op(a.IntN(15)), Range: anyOf(a, *a.ids.Load()...), Key: a.key(), Value: a.value(), Expected: a.value(), End: a.key(),
			Delta: a.number(), Limit: uint32(a.number()), Forward: a.IntN(2) == 0, Since: now, Deadline: now.Add(time.Second),
			ID: wire.WriteID{Session: wire.SessionID(1 + session + 4*int(now/2e9)), Seq: a.seqs[session]}, Unanswered: anyOf[uint16](a, 0, 0, 0, 1, 2, 127, 128),
		}
		req.Stamp = time.Since(absurdityBegan).Truncate(time.Millisecond) // About the ranges' clocks.
		if a.IntN(10) == 0 {
			req.Stamp = time.Duration(a.number())
		}
		if a.IntN(3) == 0 {
			req.Options.Flags = wire.Flags(1<<a.IntN(8) | a.IntN(2)<<a.IntN(8))
		}
		if a.IntN(4) == 0 {
			req.Options.TTL = time.Duration(a.number())
		}
		if a.IntN(10) == 0 {
			req.Since, req.Deadline = clock.Time(a.number()), clock.Time(a.number())
		}
		if a.IntN(10) == 0 {
			req.ID = wire.WriteID{Session: wire.SessionID(a.number()), Seq: uint64(a.number())}
		} else if a.IntN(10) == 0 {
			req.ID.Seq -= a.Uint64N(4)
		}
		body = req.Append(codec.AppendUint(append(body, itemCall), a.Uint64()))
	}
	if a.IntN(100) == 0 {
		body[a.IntN(len(body))] = byte(a.Uint32())
	}
	return frame(body)
}

func (a *absurdity) redisCommands() (b []byte) {
	words := strings.Fields("nx xx ifeq get ex px exat pxat keepttl persist gt lt match count type string limit auth setname 3 * [ [^ [a- \\ k* *k?")
	for range 1 + a.IntN(20) {
		args := [][]byte{[]byte(anyOf(a, resp.Commands()...))}
		if name := string(args[0]); (name == "quit" || name == "multi" || name == "auth") && a.IntN(50) > 0 {
			continue
		}
		for i := range anyOf(a, 0, 1, 1, 2, 2, 2, 3, 3, 4, 4, 5, 6) {
			switch choice := a.IntN(4); {
			case i == 0 && choice > 0:
				args = append(args, a.key())
			case choice == 0:
				args = append(args, fmt.Append(nil, a.number()))
			case i == 1:
				args = append(args, anyOf(a, a.value, a.key)())
			default:
				args = append(args, []byte(anyOf(a, words...)))
			}
		}
		b = fmt.Appendf(b, "*%d\r\n", len(args))
		for _, arg := range args {
			b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(arg), arg)
		}
	}
	return b
}

func (a *absurdity) httpRequest(ctx context.Context, node string) *http.Request {
	id := func() uint64 { return anyOf(a, uint64(a.number()), uint64(anyOf(a, *a.ids.Load()...)), a.Uint64N(5)) }
	path := anyOf(a, "status", "timeline", "moves", "settings", "upgrade", "ranges", "ranges", "heat", "events") + "?"
	for range a.IntN(3) {
		path += fmt.Sprintf("%s=%d&", anyOf(a, "id", "bands", "range", "node", "limit", "key"), id())
	}
	method, body := http.MethodGet, ""
	if a.IntN(10) == 0 {
		post := anyOf(a,
			[2]string{"move", fmt.Sprintf(`{"range":%d,"from":%d,"to":%d}`, id(), id(), id())},
			[2]string{"moves/cancel", fmt.Sprintf(`{"range":%d}`, id())},
			[2]string{"drain", fmt.Sprintf(`{"node":%d}`, id())},
			[2]string{"recover", fmt.Sprintf(`{"lost":[{"id":%d},{}]}`, id())},
			[2]string{"split", `{"keys":["","\u0000","\udcff"]}`},
			[2]string{"settings", fmt.Sprintf(`{"name":"keep-whole","value":"%d"}`, id())},
			[2]string{"settings", fmt.Sprintf(`{"name":%q,"value":"2562047h"}`, anyOf(a, "dead-after", "forget-after"))},
			[2]string{"settings", fmt.Sprintf(`{"name":%q,"value":"1PiB"}`, anyOf(a, "range-size", "move-rate", "log-retention"))},
			[2]string{anyOf(a, "init", "upgrade/finish", "recover", "move"), "null"})
		method, path, body = http.MethodPost, post[0], post[1]
	}
	req, _ := http.NewRequestWithContext(ctx, method, node+"/api/"+path, strings.NewReader(body))
	return req
}
