package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// The nodes are 6 ms apart, and sixteen connections begin to pipeline reads of the longest values through one of them.
func TestLargeReadsHoldUpNoOtherClientOfTheirPort(t *testing.T) {
	if knownbug.ExpectHeavy(t, "large-reads-hold-up-a-redis-port", "increments failed beside the readers") {
		return
	}
	const keys, readers = 96, 16
	c := start(t, localcluster.Options{
		Binary: localtest.LabBinary(t), Dir: localtest.MemoryDir(t), Flags: []string{"--memory", "512MiB"},
		Prepare: func(n *localcluster.Node) error {
			proxy, err := faultinject.NewProxy(func(string) faultinject.Link { return faultinject.Link{Delay: 3 * time.Millisecond} }, func(faultinject.Report) {})
			if err == nil {
				t.Cleanup(proxy.Close)
				n.Flags = append(n.Flags, proxy.Flag())
			}
			return err
		},
	})
	split, data, gets := []string{"split"}, dataset{}, ""
	for i := range keys {
		split, data[key(i)], gets = append(split, key(i)), strings.Repeat("x", 1<<20), gets+"GET "+key(i)+"\r\n"
	}
	c.run(split...)
	c.wait("--even")
	c.store(data)
	db := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: keys})
	defer db.Close()
	increment := func(i int) error { return db.Incr(t.Context(), fmt.Sprint(key(i%keys), "/n")).Err() }
	for i := range keys {
		eventually(t, func() error { return increment(i) })
	}

	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	for range readers {
		conn, err := net.Dial("tcp", c.Node(0).RESP)
		check(t, err)
		context.AfterFunc(ctx, func() { conn.Close() })
		reading.Go(func() { _, _ = io.Copy(io.Discard, conn) })
		reading.Go(func() {
			for err == nil {
				_, err = io.WriteString(conn, strings.Repeat(gets, 8))
			}
		})
	}
	var failed atomic.Int64
	for i := range keys {
		reading.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if increment(i) != nil {
					failed.Add(1)
				}
			}
		})
	}
	reading.Wait()
	if failed.Load() > 0 {
		t.Errorf("%d increments failed beside the readers", failed.Load())
	}
}
