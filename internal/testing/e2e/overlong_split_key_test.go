package e2e

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A scan may begin at a bound that is one byte longer than any key. Such bounds are sampled for
// split-by-load like any other, so a client that may only read can have a range begin at one. Whatever
// the cluster makes of that, its backups must still restore.
func TestAReadOnlyClientCannotMakeBackupsUnrestorable(t *testing.T) {
	needsCores(t, 2)
	s := secured{start(t, localcluster.Options{TLS: true}), nil}
	s.run("certs", "client", "reader", "--role", "read-only", "--ca", s.AuthorityDir())
	s.run("put", "precious", "kept")

	reader, err := client.Dial(testContext(t), s.Addrs(), client.WithCerts(s.dir("reader")))
	check(t, err)
	defer reader.Close()
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	var scanning sync.WaitGroup
	began := time.Now()
	for i := range 32 {
		from := append(bytes.Repeat([]byte("z"), wire.MaxBoundBytes-1), byte(i))
		scanning.Go(func() {
			for ctx.Err() == nil {
				for range reader.Scan(ctx, from, nil, 1) {
				}
			}
		})
	}
	for ctx.Err() == nil && len(s.ranges()) == 1 {
		time.Sleep(500 * time.Millisecond)
	}
	stop()
	scanning.Wait()
	for _, r := range s.ranges()[1:] {
		t.Logf("after %v of scans, %v begins at a key of %d bytes", time.Since(began).Round(time.Second), r.ID, len(r.Start))
	}

	place := "file://" + t.TempDir()
	s.run("backup", "--to", place)
	s.run("restore", "--from", place, "--check")

	spare := s.another(localcluster.Options{Nodes: 1})
	spare.run("restore", "--from", place)
	spare.prints("kept", "get", "precious")
}
