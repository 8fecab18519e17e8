package valkey

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/bench/peak"
)

func program(t testing.TB) string {
	path, err := exec.LookPath("valkey-server")
	if err != nil {
		t.Skip("valkey-server is not installed")
	}
	return path
}

func TestARunMeasuresAndChecksValkey(t *testing.T) {
	plan := peak.Plan{Seed: 1, Keys: 500, Connections: 3, Callers: []int{16}, Measure: 2 * time.Second}
	out, err := Drive(t.Context(), program(t), t.TempDir(), plan, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	if best := out.Writes.Best(); out.Violations > 0 || best.ServerMicros <= 0 {
		t.Errorf("%d violations, and the step of writes is %+v", out.Violations, best)
	}
}

func TestAWriteThatNoReplicaHasSyncedDoesNotCount(t *testing.T) {
	c := &cluster{program: program(t), dir: t.TempDir()}
	ctx, cancel := context.WithCancel(t.Context())
	defer c.close()
	defer cancel()
	alone, err := c.start(ctx, 1)
	if err != nil {
		t.Fatal(err)
	}
	if err := newClient(ctx, []*redis.Client{alone.Client}, 1).Put(ctx, []byte("k"), []byte("v")); err == nil {
		t.Error("a write with one copy was confirmed")
	}
}
