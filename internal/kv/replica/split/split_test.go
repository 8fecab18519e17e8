package split

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/strain"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

func TestASplitWaitsForFollowersThatCanCatchUp(t *testing.T) {
	for name, c := range map[string]struct {
		third  wire.Heartbeat
		lacks  int
		waited time.Duration
		due    bool
	}{
		"all have caught up":   {viewtest.Well, 1, 0, true},
		"one lags":             {viewtest.Well, 2 << 20, splitTimeout - 1, false},
		"one has lagged long":  {viewtest.Well, 2 << 20, splitTimeout, true},
		"its disk has stalled": {wire.Heartbeat{Stalled: true}, 2 << 20, 0, true},
	} {
		r := viewtest.New(t, viewtest.Voters(), viewtest.Well, c.third)
		r.Append(c.lacks)
		r.Apply(2)
		s := New(&r.Leader)
		if err := s.Request([]string{"m"}, "requested", nil); err != nil {
			t.Fatal(err)
		}
		r.Wait(c.waited)
		if due := s.Next(lag(0)) != nil; due != c.due || !s.Busy() {
			t.Errorf("%s: the split is due: %v", name, due)
		}
	}
}

func TestALeaderKeepsOnlyTheFirstPartOfAProposedSplit(t *testing.T) {
	r := viewtest.New(t, viewtest.Voters())
	s, ends := New(&r.Leader), 0
	if s.Request([]string{"t", "m"}, "requested", nil) == nil || s.Request(nil, "requested", nil) == nil || s.Active() {
		t.Fatal("keys that do not divide the range were taken")
	}
	if err := s.Request([]string{"m", "t"}, "requested", func([]*ranges.Descriptor, error) { ends++ }); err != nil || s.Keeps().End != "" {
		t.Fatalf("%v, and the range keeps %v", err, s.Keeps())
	}
	s.Proposed(r.Append(1))
	if s.Keeps().End != "m" || s.Next(lag(0)) != nil {
		t.Errorf("it keeps %v, and proposes %q", s.Keeps(), s.Next(lag(0)))
	}
	_, finish := s.Applied()
	finish(nil)
	s.Fail(errors.New("deposed"))
	if ends != 1 {
		t.Errorf("the request ended %d times", ends)
	}
}

func TestAScanSplitsARangeThatIsTooLarge(t *testing.T) {
	for name, c := range map[string]struct {
		settings view.Settings
		splits   bool
	}{
		"too large":     {view.Settings{RangeBytes: 100}, true},
		"small enough":  {view.Settings{RangeBytes: 200}, false},
		"without limit": {view.Settings{}, false},
		"kept whole":    {view.Settings{RangeBytes: 100, KeepWhole: []ranges.RangeID{ranges.FirstRange}}, false},
	} {
		r := viewtest.New(t, viewtest.Voters())
		*r.Settings = c.settings
		s := New(&r.Leader)
		s.Shrunk()
		if s.BeginScan() != nil || !s.WantsScan() || s.WantsScan() {
			t.Fatalf("%s: it does not want exactly one scan", name)
		}
		scan := s.BeginScan()
		for _, key := range []byte("abcd") {
			scan.Add([]byte{key}, 49)
		}
		if splits := s.Scanned(scan); splits != c.splits || s.Active() != splits {
			t.Errorf("%s: it splits: %v", name, splits)
		}
	}
}

func lag(d time.Duration) func() strain.Reading {
	return func() strain.Reading { return strain.Reading{Lag: d} }
}

func TestASplitGivesWayToLaggingLoopsForAWhile(t *testing.T) {
	r := viewtest.New(t, viewtest.Voters())
	s := New(&r.Leader)
	if err := s.Request([]string{"m"}, "size", nil); err != nil || s.Next(lag(time.Second)) != nil || s.Next(lag(0)) == nil {
		t.Errorf("it does not wait for the loops alone: %v", err)
	}
	r.Wait(splitTimeout)
	if s.Next(lag(time.Second)) == nil {
		t.Error("it waits for ever")
	}
}
