package health

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

func TestLatenessShowsWhatRecursAndNotOnePause(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		queue      func(at time.Duration) time.Duration
		sync, want time.Duration
	}{
		"stopped for a quarter of the time": {func(at time.Duration) time.Duration { return max(5*ms-at%(20*ms), 0) }, 0, 5 * ms},
		"one pause":                         {func(at time.Duration) time.Duration { return max(350*ms-at, ms) }, 0, ms},
		"a slow disk":                       {func(time.Duration) time.Duration { return ms }, 80 * ms, 11 * ms},
	} {
		var l Lateness
		began := clock.Time(time.Hour)
		for at := time.Duration(0); at < time.Second; at += ProbeGap {
			l.Note(began.Add(at), c.queue(at), c.sync)
		}
		if got, idle := l.At(began.Add(time.Second)), l.At(began.Add(2*time.Second)); got != c.want || idle != 0 {
			t.Errorf("%s: it is %v, and %v after an idle second", name, got, idle)
		}
	}
}
