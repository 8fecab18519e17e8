package clock

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestNowIsTheUnslewedClockAndTheTimeSuspended(t *testing.T) {
	asleep := measureSuspended()
	before, now, after := read(unix.CLOCK_MONOTONIC_RAW), Now(), read(unix.CLOCK_MONOTONIC_RAW)
	if raw := now.Add(-asleep); raw < before.Add(-Precision) || raw > after.Add(Precision) {
		t.Errorf("read %d between %d and %d, after %v of suspension", now, before, after, asleep)
	}
}

func TestNowNeverGoesBackBetweenGoroutines(t *testing.T) {
	var seen atomic.Int64
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 100_000 {
				earlier, now := Time(seen.Load()), Now()
				if now < earlier {
					t.Errorf("%d follows %d", now, earlier)
					return
				}
				seen.Store(int64(now))
			}
		})
	}
	readers.Wait()
}

func TestAReadingServesOnlyWhileItIsPrecise(t *testing.T) {
	r := &rawReading{raw: 1000, before: time.Second, after: time.Second}
	if !r.serves(r.after+Precision/16) || r.serves(r.after+Precision/2) {
		t.Error("a reading serves for too short or too long a time")
	}
	r.after += Precision
	if r.serves(r.after) {
		t.Error("a reading serves although its thread was held up")
	}
}

func TestSuspensionsAreMeasuredWhenTheWallClockLeaps(t *testing.T) {
	var s suspensions
	for _, step := range []struct {
		name                 string
		lead, measured, want time.Duration
	}{
		{"at the start", time.Hour, time.Second, time.Second},
		{"with nothing changed", time.Hour + time.Microsecond, time.Minute, time.Second},
		{"after a suspension", time.Hour + 5*time.Second, 6 * time.Second, 6 * time.Second},
		{"after the date was set back, with a low measurement", time.Minute, 5 * time.Second, 6 * time.Second},
	} {
		if got := s.total(int64(step.lead), func() time.Duration { return step.measured }); got != step.want {
			t.Errorf("%s: got %v, want %v", step.name, got, step.want)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
