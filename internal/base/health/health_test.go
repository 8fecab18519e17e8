package health

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const tick = 100 * time.Millisecond

// A follower is a Meter on a log that grows by ten entries in each tick.
type follower struct {
	Meter
	now          clock.Time
	done, wanted uint64
}

// run has the follower take perTick entries for d, and returns the verdicts that it got.
func (f *follower) run(d time.Duration, perTick uint64) (verdicts []Verdict) {
	for range d / tick {
		f.now = f.now.Add(tick)
		f.done = min(f.done+perTick, f.wanted)
		f.wanted += 10
		f.Observe(f.now, f.done, f.wanted, Limit)
		if v := f.Verdict(f.now); len(verdicts) == 0 || verdicts[len(verdicts)-1] != v {
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

func expect(t *testing.T, got []Verdict, want ...Verdict) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("the verdicts were %v, want %v", got, want)
	}
}

func TestAShortPauseChangesNoVerdict(t *testing.T) {
	var f follower
	expect(t, f.run(time.Minute, 10), Unproven, OK)
	expect(t, f.run(Limit-2*tick, 0), OK)
	expect(t, f.run(time.Minute, 1000), OK)
}

func TestAFollowerThatFallsEverFurtherBehindIsLagging(t *testing.T) {
	var f follower
	expect(t, f.run(10*time.Minute, 9), Unproven, OK, Lagging)
}

func TestAFollowerIsMissingUntilItHasCaughtUp(t *testing.T) {
	var f follower
	expect(t, f.run(time.Minute, 0), Unproven, Silent)
	expect(t, f.run(50*time.Second, 20), Lagging) // It is still ten seconds behind.
	expect(t, f.run(time.Minute, 20), Lagging, OK)
}

func TestNothingIsDueWhileNothingIsOwed(t *testing.T) {
	var m Meter
	m.Observe(1, 7, 7, Limit)
	if later := clock.Time(time.Hour); m.Due() != 0 || m.Silence(later) != 0 || m.Verdict(later) != OK {
		t.Errorf("got %+v", m)
	}
}

func TestAConditionNeitherCriesWolfNorFlaps(t *testing.T) {
	var c Condition
	now := clock.Time(time.Hour)
	observe := func(d time.Duration, trouble, want Verdict) {
		t.Helper()
		for range d / tick {
			now = now.Add(tick)
			c.Observe(now, trouble)
		}
		if c.Verdict() != want {
			t.Fatalf("after %v of %v, the verdict is %v", d, trouble, c.Verdict())
		}
	}
	for range 3 {
		observe(Limit-tick, DiskStalled, OK)
		observe(Recovery, OK, OK)
	}
	observe(Limit-tick, DiskStalled, OK)
	for range 3 { // A sync ends now and then.
		observe(tick, OK, c.Verdict())
		observe(time.Second, DiskStalled, DiskStalled)
	}
	observe(Recovery-tick, OK, DiskStalled)
	observe(tick, OK, OK)
}

func TestBackoffsGrowWhileTriesFail(t *testing.T) {
	var a Backoff
	now := clock.Time(time.Hour)
	for _, step := range []struct{ after, lasts time.Duration }{{0, 10}, {5, 20}, {5, 40}, {5, 80}, {5, 80}, {100, 10}} {
		now = now.Add(step.after * time.Second)
		a.Begin(now)
		now = now.Add(step.lasts * time.Second)
		if !a.Holds(now-1) || a.Holds(now) {
			t.Fatalf("got %+v, want %d s", a, step.lasts)
		}
	}
}
