package workload

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func mallocs(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.Mallocs - before.Mallocs)
}

// Whole rounds of operations are open together, so two that shared any memory would get wrong answers.
func TestOperationsThatAreReleasedMakeNoGarbageAndStayRight(t *testing.T) {
	const rounds, warm, atOnce = 120, 20, 200
	s, ws := preloaded(t, Layout{Seed: 1, Depots: 600, Ranges: 4}, Whole)
	w, g := ws[0], ws[0].Generator(0, testRates)
	ops, answers, allocated := make([]*Op, atOnce), make([]wire.Response, atOnce), 0
	for round := range rounds {
		if round == warm {
			allocated = 0
		}
		now := time.Duration(round) * time.Millisecond
		allocated += mallocs(func() {
			for i := range ops {
				ops[i] = g.Next(now)
			}
		})
		for i, op := range ops {
			kept := op.Request
			kept.Value = bytes.Clone(kept.Value)
			answers[i] = s.apply(&kept)
		}
		allocated += mallocs(func() {
			for i, op := range ops {
				w.Finish(op, &answers[i], now+1)
				op.Release()
			}
		})
	}
	eachUnit(w, s, w.ReadBack)
	if v := w.Violations(); v.Count > 0 {
		t.Errorf("a correct store is accused: %+v", v)
	}
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return // The race detector has pools drop things.
	}
	if each := float64(allocated) / ((rounds - warm) * atOnce); each > 0.05 {
		t.Errorf("an operation takes %.2f allocations", each)
	}
}

func TestSkippedOperationsHaveTheClassesOfTheMix(t *testing.T) {
	_, ws := preloaded(t, tiny, Whole)
	for _, c := range ws[0].Generator(0, testRates).mix {
		if op := c.begin(ws[0].Generator(0, testRates), 0); op.Class != c.class {
			t.Errorf("op %d on %s is of class %d, and is skipped as one of %d", op.Request.Op, op.Request.Key, op.Class, c.class)
		}
	}
}
