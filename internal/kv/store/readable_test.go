package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

func TestReplicaTableAgreesWithAMap(t *testing.T) {
	var table replicaTable
	const steadyID = 1 << 40
	steady, done := new(replica.Replica), atomic.Bool{}
	table.set(steadyID, steady)
	var reader sync.WaitGroup
	reader.Go(func() {
		for !done.Load() {
			if table.get(steadyID) != steady {
				t.Error("a reader lost a replica while others came and went")
				return
			}
		}
	})
	defer reader.Wait()
	defer done.Store(true)

	rng, model := rand.New(rand.NewPCG(1, 2)), map[ranges.RangeID]*replica.Replica{}
	for step := range 50_000 {
		id := ranges.RangeID(1 + step/10 + rng.IntN(100))
		if got := table.get(id); got != model[id] {
			t.Fatalf("step %d: %v is %p, want %p", step, id, got, model[id])
		}
		model[id] = []*replica.Replica{nil, new(replica.Replica)}[rng.IntN(2)]
		table.set(id, model[id])
		if step%100 != 0 {
			continue
		}
		if _, err := table.check(); err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
	}
	if table.get(0) != nil {
		t.Error("found a replica of no range")
	}
}
