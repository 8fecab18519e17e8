package metronome

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a running metronome on a machine where one wake-up in lateEvery is late.
type rig struct {
	*Metronome
	stop             context.CancelFunc
	lateEvery, wakes atomic.Int64
}

func newRig(t *testing.T) *rig {
	ctx, stop := context.WithCancel(t.Context())
	r := &rig{Metronome: New(), stop: stop}
	go r.run(ctx, func(d time.Duration) {
		if n, every := r.wakes.Add(1), r.lateEvery.Load(); every > 0 && n%every == 0 {
			d += 2 * late
		}
		time.Sleep(d)
	})
	t.Cleanup(func() { time.Sleep(2 * slowest) })
	return r
}

// offer queues an item every 100 µs for a while, and returns how many each send had.
// It fails if any is left behind.
func (r *rig) offer(t *testing.T, class Class, length time.Duration) (perSend float64) {
	var queued, sends atomic.Int64
	send := func() {
		if queued.Swap(0) > 0 {
			sends.Add(1)
		}
	}
	const apart = 100 * time.Microsecond
	s := r.Sender(class, send)
	for range length / apart {
		if queued.Add(1) > int64((slowest+2*late)/apart)+1 {
			t.Fatal("an item has waited for longer than a period and a late wake-up")
		}
		if !s.Hold() {
			send()
		}
		time.Sleep(apart)
	}
	if time.Sleep(slowest + 3*late); queued.Load() > 0 {
		t.Fatal("the last items were never sent")
	}
	return float64(length/apart) / float64(sends.Load())
}

func TestSendsAreGatheredOnlyWhileWakeUpsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, step := range []struct {
			name           string
			lateEvery      int64
			requests, raft bool
		}{
			{"cores to spare", 0, false, false},
			{"the odd late wake-up", 50, false, false},
			{"short of CPU", 9, true, false},
			{"very short", 4, true, true},
			{"recovered", 0, false, false},
		} {
			r.lateEvery.Store(step.lateEvery)
			r.offer(t, Requests, time.Second)
			for class, want := range []bool{Requests: step.requests, Raft: step.raft} {
				if got := r.offer(t, Class(class), time.Second); want && got < 15 || !want && got != 1 {
					t.Errorf("%s: class %d has %.1f items in a send", step.name, class, got)
				}
			}
		}
	})
}

func TestAQuietNodeDoesNotTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.lateEvery.Store(2)
		r.offer(t, Raft, time.Second)
		time.Sleep(time.Second)
		wakes := r.wakes.Load()
		if r.offer(t, Raft, 10*time.Millisecond) != 1 {
			t.Error("a few sends were held")
		}
		if time.Sleep(time.Minute); r.wakes.Load() != wakes {
			t.Error("it went on waking")
		}
		if r.offer(t, Raft, time.Second) < 2 {
			t.Error("it did not start again")
		}
	})
}

func TestStoppingLeavesNothingHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.lateEvery.Store(2)
		time.AfterFunc(time.Second, r.stop)
		r.offer(t, Requests, 2*time.Second)
		if r.Period(Requests) != 0 {
			t.Error("it still holds")
		}
	})
}

func TestTheAlarmSleepsItsTime(t *testing.T) {
	a := newAlarm()
	defer a.close()
	for _, d := range []time.Duration{0, 300 * time.Microsecond, slowest} {
		began := time.Now()
		if a.sleep(d); time.Since(began) < d {
			t.Errorf("woke before %v", d)
		}
	}
}
