package health

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

func TestALongSyncIsADelayOnlyIfItNeedsTheTimeAndIsThenMeasuredAgain(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct{ trip, sync, want time.Duration }{
		{ms, 600 * ms, 0},
		{ms, 1100 * ms, 2201 * ms},
		{500 * ms, 300 * ms, 1100 * ms},
	} {
		var l Link
		sent := clock.Time(time.Hour)
		now := sent.Add(tc.trip)
		l.Probed(sent)
		l.Answered(now, sent, tc.sync)
		if got := l.Delay(now); got != tc.want || l.Unsettled() != (tc.want > 0) {
			t.Errorf("trip %v, sync %v: the delay is %v, want %v; unsettled: %v", tc.trip, tc.sync, got, tc.want, l.Unsettled())
		}
	}
}
