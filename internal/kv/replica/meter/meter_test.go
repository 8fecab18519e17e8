package meter

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/clock"
)

func TestMeter(t *testing.T) {
	for _, c := range []struct {
		name       string
		writesPerS []int64 // In each period. A negative number stands for a split into that many parts.
		want       float64
		changed    bool // Since the first period, which is reported.
	}{
		{"the first period gives the rate", []int64{90}, 90, false},
		{"a later period has a third of the weight", []int64{90, 180}, 120, true},
		{"noise is not reported", []int64{90, 120}, 100, false},
		{"the parts of a split are guessed to be equally busy", []int64{90, -3}, 30, true},
		{"the next period replaces that guess", []int64{90, -3, 84}, 84, false},
		{"a range without requests goes idle", []int64{1, 0, 0, 0, 0, 0, 0}, 0, true},
	} {
		var m Meter
		now := clock.Time(1)
		for i, perS := range c.writesPerS {
			if perS < 0 {
				m.Divide(now, int(-perS))
				continue
			}
			m.writes = perS * int64(Period.Seconds())
			m.wake(now, new(Traffic))
			now = m.periodEnd()
			m.endPeriod(now, 0)
			if i == 0 {
				m.reported = m.now
			}
		}
		if m.now.writesPerS != c.want || m.changed() != c.changed || m.idle() != (c.want == 0) {
			t.Errorf("%s: the rate is %v, changed is %v and idle is %v", c.name, m.now.writesPerS, m.changed(), m.idle())
		}
	}
}

// A job that sweeps the keys is in each range for a moment. What is reported of it must add up to what it did.
func TestAMeterCountsABurstOnce(t *testing.T) {
	const burst = 50_000
	now := clock.Time(Period)
	m, reported := Meter{since: now, writes: burst}, 0.0
	for !m.idle() {
		now = now.Add(Period)
		m.endPeriod(now, 0)
		reported += m.now.writesPerS * Period.Seconds()
	}
	if reported != burst {
		t.Errorf("%d writes were reported as %.0f", burst, reported)
	}
}
