package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestAFullDiskTakesPops(t *testing.T) {
	if knownbug.ExpectHeavy(t, "full-disk-takes-no-pop", "a pop gets .*no disk space") {
		return
	}
	c := start(t, localcluster.Options{Nodes: 1, Prepare: disksOfSize(t, 384, 0)})
	db := c.port(c.Node(0))
	db.push("jobs")
	c.leaveFree(c.Node(0), 32)
	eventually(t, func() error {
		if err := db.RPush(t.Context(), "jobs", "job").Err(); err == nil || !strings.Contains(err.Error(), "no disk space") {
			return fmt.Errorf("a push gets %v", err)
		}
		return nil
	})
	if err := db.LPop(t.Context(), "jobs").Err(); err != nil {
		t.Errorf("a pop gets %v", err)
	}
}

func TestDeletingLargeValuesAmongSmallKeysFreesAFullDisk(t *testing.T) {
	if knownbug.ExpectHeavy(t, "large-deletes-among-small-keys-free-nothing", "a minute after the deletes") {
		return
	}
	c := start(t, localcluster.Options{Nodes: 1, Flags: []string{"--memory", "1GiB"}, Prepare: disksOfSize(t, 1400, 0)})
	db, large := c.dial(c.Nodes()...), make([]byte, 500<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	scan := func(order int) []byte { return fmt.Appendf(nil, "order/%06d/scan", order) }
	orders := 0
	for ; ; orders++ {
		lines := []client.Pair{{Key: scan(orders), Value: large}}
		for i := range 400 {
			lines = append(lines, client.Pair{Key: fmt.Appendf(nil, "order/%06d/line/%03d", orders, i), Value: large[i : i+20]})
		}
		err := untilAnswered(t, func(ctx context.Context) error { return db.MultiPut(ctx, lines...) })
		if err != nil && strings.Contains(err.Error(), "no disk space") {
			break
		}
		check(t, err)
	}
	time.Sleep(40 * time.Second) // For its compactions, which would otherwise take the deletes along.
	for order := range orders {
		check(t, untilAnswered(t, func(ctx context.Context) error { return db.Delete(ctx, scan(order)) }))
	}
	for began := time.Now(); dataBytes(c.Node(0)) > int64(orders*len(large)/2); time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the files have %d MiB a minute after the deletes", dataBytes(c.Node(0))>>20)
		}
	}
}
