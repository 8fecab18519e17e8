package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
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

// However long the range has been quiet, and whatever it has forgotten meanwhile.
func TestAListedClockStampsAWriteThatIsTaken(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	for i, quiet := range []time.Duration{0, 10 * time.Second, 80 * time.Second, 5 * time.Minute, 0} {
		l.run(w.Store, quiet)
		leads := w.ListLeads(l.now)
		if len(leads) != 1 || leads[0].Range != ranges.FirstRange {
			t.Fatalf("the leads are %v", leads)
		}
		if ahead := leads[0].Clock - w.replicas[ranges.FirstRange].State.Clock(); ahead <= 0 || ahead > wire.LeadsLast+time.Millisecond {
			t.Errorf("after %v, the reading is %v ahead of what a restart would keep", quiet, ahead)
		}
		var stamper wire.Stamper
		stamper.List(leads[0].Clock, l.now)
		w.write(wire.Request{Op: wire.Delete}) // Another client's, with which the clock leaps.
		l.run(w.Store, wire.LeadsLast-time.Second)
		w.write(wire.Request{Op: wire.Delete, Stamp: stamper.Stamp(l.now)})
		l.run(w.Store, 100*time.Millisecond)
		if w.answers[wire.OK] != 2*(i+1) {
			t.Fatalf("after %v, the answers are %v", quiet, w.answers)
		}
	}
}
