package statemachine

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestASessionTableAgreesWithAMap(t *testing.T) {
	for _, ids := range []uint64{1, 5, 100, 3 * maxFlatSessions} {
		random := rand.New(rand.NewPCG(ids, 1))
		pool := make([]wire.SessionID, ids) // The first is zero.
		for i := 1; i < len(pool); i++ {
			pool[i] = wire.SessionID(random.Uint64())
		}
		var table sessionTable
		want := map[wire.SessionID]session{}
		for step := range uint64(100_000) {
			id, fills := pool[random.Uint64N(ids)], step/(4*ids)%2 == 0
			table.prefetch(id)
			if got := table.get(id); got != want[id] {
				t.Fatalf("of %d IDs, at step %d, session %d is %+v, want %+v", ids, step, id, got, want[id])
			}
			if fills == (random.IntN(10) > 0) {
				table.set(id, session{seq: step})
				want[id] = session{seq: step, exists: true}
			} else {
				table.delete(id)
				delete(want, id)
			}
			if table.len() != len(want) || 4*table.used > 3*len(table.slots) || table.used > maxFlatSessions {
				t.Fatalf("of %d IDs, at step %d, it has %d in %d slots and %d in all, want %d", ids, step, table.used, len(table.slots), table.len(), len(want))
			}
			if step%1000 == 0 && !maps.Equal(maps.Collect(table.all), want) {
				t.Fatalf("of %d IDs, at step %d, it yields other sessions than it was given", ids, step)
			}
		}
		if overflowed := table.overflow != nil; overflowed != (ids > maxFlatSessions) {
			t.Errorf("with %d IDs it has overflowed: %v", ids, overflowed)
		}
	}
}
