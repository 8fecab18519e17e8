package program

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

func TestATimeToLiveIsCarriedOnlyWhileItIsSure(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		ttl, after time.Duration
		retimed    bool
		want       time.Duration // Negative if it must be read again.
	}{{500 * ms, 100 * ms, false, 400 * ms}, {0, time.Hour, false, 0}, {100 * ms, 100 * ms, false, -1}, {time.Hour, 2 * time.Second, false, -1}, {time.Hour, ms, true, -1}} {
		s := state{Held: statemachine.Held{Found: true, TTL: c.ttl}, timed: true, retimed: c.retimed}
		s = s.carried(clock.Time(c.after / 3)).carried(clock.Time(c.after))
		if s.timed != (c.want >= 0) || s.timed && s.TTL != c.want {
			t.Errorf("%+v gives %+v", c, s)
		}
	}
}
