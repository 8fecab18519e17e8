package poll

import (
	"slices"
	"testing"
	"time"
)

func TestASignalIsReadyFromRaiseUntilClear(t *testing.T) {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	var signals [2]*Signal
	for i := range signals {
		signals[i], err = NewSignal()
		if err != nil || p.Add(signals[i].FD()) != nil {
			t.Fatal("cannot watch a signal: ", err)
		}
	}
	expect := func(timeout time.Duration, want ...int) {
		t.Helper()
		ready := p.Wait(timeout)
		for len(ready) == 0 && len(want) > 0 && timeout > 0 { // Wait may return early.
			ready = p.Wait(timeout)
		}
		if !slices.Equal(ready, want) {
			t.Fatalf("%v are ready, not %v", ready, want)
		}
	}
	expect(time.Millisecond)
	go signals[1].Raise()
	expect(time.Hour, signals[1].FD())
	signals[1].Await(time.Hour)
	expect(0, signals[1].FD())
	signals[1].Clear()
	expect(0)

	p.Remove(signals[0].FD())
	signals[0].Raise()
	expect(0)
}

// A lost wake-up would make this test hang.
func TestAnIdlePollerMissesNoSignalAndKeepsItsTimeout(t *testing.T) {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	signal, err := NewSignal()
	if err != nil || p.Add(signal.FD()) != nil {
		t.Fatal("cannot watch a signal: ", err)
	}
	for range 2000 {
		go signal.Raise()
		for woken := false; !woken; {
			p.meanWait = longWait
			woken = len(p.Wait(time.Hour)) > 0
		}
		signal.Clear()
	}
	p.meanWait = longWait
	if ready := p.Wait(time.Millisecond); len(ready) > 0 {
		t.Fatalf("%v are ready", ready)
	}
}
