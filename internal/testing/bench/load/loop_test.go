package load

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// lateLoop runs one writer of 1,000 puts a second, which begins so far behind and stops where it began. It returns how many were sent.
func lateLoop(t *testing.T, behind time.Duration) (sent int64, _ tally.Window, _ *Driver) {
	d, err := NewDriver(senderFunc(func(_ wire.Request, _ time.Duration, done func(wire.Response, error)) {
		sent++
		done(wire.Response{}, nil)
	}), layout, workload.Whole)
	if err != nil {
		t.Fatal(err)
	}
	d.start = d.start.Add(-behind)
	l, end := &Loop{d: d, recorder: tally.NewRecorder(d.start, layout.Ranges)}, new(atomic.Int64)
	l.stopAt.Store(math.MaxInt64)
	end.Store(int64(behind))
	l.write(d.workload.Generator(0, workload.Rates{Writes: 1000, Hot: 1000}), Callers{}, end, func(n int) time.Duration { return time.Duration(n+1) * time.Millisecond })
	series := l.recorder.Series(0)
	return sent, series.Window(series.Bounds()), d
}

func TestAWriterThatIsFarBehindDropsAllThatIsOverdueAsFailed(t *testing.T) {
	sent, w, d := lateLoop(t, 12*time.Second)
	if sent != 0 || w.Dropped != 11_999 || w.Failed != w.Dropped || w.HotP99Ms != 10_000 || w.LagP99Ms < 9900 || d.failure.Load() == nil {
		t.Errorf("%d were sent, and the rest are counted as %+v", sent, w)
	}
}

func TestAWriterThatIsALittleBehindSendsEverything(t *testing.T) {
	if sent, w, _ := lateLoop(t, time.Second); sent != 999 || w.Failed != 0 || w.HotP99Ms < 980 {
		t.Errorf("%d were sent, and are counted as %+v", sent, w)
	}
}
