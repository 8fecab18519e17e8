package e2e

import (
	"context"
	"crypto/tls"
	"flag"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

var lookupFloodOfGets = flag.Bool("lookup-flood-of-gets", false, "for comparison, have TestAFloodOfLookupsSilencesNoRange send as many gets instead")

// If each lookup got a goroutine, the event loop would wait for a processor behind all of them.
// Here read-only clients, within the limit on connections, send nothing but lookups and read every answer.
func TestAFloodOfLookupsSilencesNoRange(t *testing.T) {
	needsCores(t, 4)
	const (
		memoryMiB   = 512
		connections = 900 // For each node, which allows 1,024.
		perFrame    = 32  // As many as a connection may have open.
		interval    = 200 * time.Millisecond
		length      = 15 * time.Second
		itemCall    = 1
		itemLocate  = 2
	)
	s := besiege(t, memoryMiB, 8192, 16)
	secure := s.as(t, "read-only")
	secure.ServerName = "localhost"
	get := wire.Request{Op: wire.Get, Range: s.ranges("--key", "row")[0].ID, Key: []byte("row")}
	var body []byte
	for id := range uint64(perFrame) {
		if *lookupFloodOfGets {
			body = get.Append(codec.AppendUint(append(body, itemCall), id))
		} else {
			body = wire.Locate{Key: []byte("row"), Limit: 2, Fresh: true}.Append(codec.AppendUint(append(body, itemLocate), id))
		}
	}
	requests := frame(body)

	var conns []net.Conn
	for _, n := range s.Nodes() {
		for range connections {
			conn, err := tls.Dial("tcp", n.Listen, secure)
			check(t, err)
			defer conn.NetConn().Close()
			_, err = conn.Write(nativeHello())
			check(t, err)
			go io.Copy(io.Discard, conn)
			conns = append(conns, conn)
		}
	}
	ctx, stop := context.WithTimeout(t.Context(), length)
	defer stop()
	var flood sync.WaitGroup
	for i, conn := range conns {
		_ = conn.SetWriteDeadline(time.Now().Add(length))
		flood.Go(func() {
			for time.Sleep(interval * time.Duration(i) / time.Duration(len(conns))); ctx.Err() == nil; time.Sleep(interval) {
				if _, err := conn.Write(requests); err != nil {
					return // The node is welcome to hang up.
				}
			}
		})
	}

	var longest time.Duration
	var served, failed int
	for last, over := time.Now(), false; !over; time.Sleep(20 * time.Millisecond) {
		over = ctx.Err() != nil
		if err := s.db.Put(testContext(t), []byte("valid"), nil); err != nil {
			t.Logf("after %v: %v", time.Since(last).Round(time.Millisecond), err)
			failed++
			over = over && time.Since(last) > hangTimeout
			continue
		}
		served, longest, last = served+1, max(longest, time.Since(last)), time.Now()
	}
	flood.Wait()
	t.Logf("a valid client had %d writes served, at most %v apart, and %d failed", served, longest.Round(time.Millisecond), failed)
	if timelimit.Exceeded(longest, 5*time.Second) || served == 0 {
		t.Error("a range with a majority took no write for over 5 s")
	}
	if served < 100 { // It has time for about 700.
		t.Error("the valid client was crowded out")
	}
	s.checkNodes(t)
}
