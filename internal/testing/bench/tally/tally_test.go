package tally

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/workload"
)

const ms = time.Millisecond

func request(r *Recorder, class workload.Class, due, latency time.Duration, failed bool) {
	op := &workload.Op{Class: class, Due: due}
	r.Begin(op)
	r.End(op, due, due+latency, failed)
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/100 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestMachinesMergeThroughFiles(t *testing.T) {
	all := Series{}
	// The slow machine has 2% of the requests: a mean of two p99s would be wrong.
	for latency, count := range map[time.Duration]int{2 * ms: 980, 50 * ms: 20} {
		r := NewRecorder(time.Unix(100, 0), 1)
		for i := range count {
			request(r, workload.Write, time.Duration(i)*ms, latency, false)
			request(r, workload.HotWrite, time.Duration(i)*ms, 7*ms, false)
		}
		file, err := json.Marshal(r.Series(0))
		var read Series
		if err != nil || json.Unmarshal(file, &read) != nil {
			t.Fatal(err, string(file))
		}
		all.Merge(read)
	}
	w := all.Window(all.Bounds())
	near(t, "p50", w.WriteP50Ms, 2)
	near(t, "p99", w.WriteP99Ms, 50)
	near(t, "hot p99", w.HotP99Ms, 7)
	near(t, "writes a second", w.WritesPerS, 2000)
}

func TestAFailureCountsAsGiveUpInTheSecondItWasDue(t *testing.T) {
	r := NewRecorder(time.Unix(100, 0), 1)
	request(r, workload.Read, 1500*ms, 3*time.Second, true)
	if w := r.Series(0).Window(101, 102); w.Failed != 1 || w.ReadP50Ms != 10_000 {
		t.Errorf("got %+v", w)
	}
}

func TestWorstWindowSlides(t *testing.T) {
	r := NewRecorder(time.Unix(0, 0), 1)
	for due := time.Duration(0); due < time.Minute; due += 10 * ms {
		latency := 2 * ms
		if due >= 19_920*ms && due < 20_080*ms {
			latency = 40 * ms
		}
		request(r, workload.Write, due, latency, false)
	}
	w := r.Series(0).Window(0, 60)
	near(t, "p99", w.WriteP99Ms, 2)
	near(t, "the worst p99", w.Worst10sMs, 40)
}

func TestStall(t *testing.T) {
	r := NewRecorder(time.Unix(0, 0), 3)
	write := func(rng int, due time.Duration) *workload.Op {
		op := &workload.Op{Class: workload.Write, Range: rng, Due: due}
		r.Begin(op)
		return op
	}
	end := func(op *workload.Op, at time.Duration, failed bool) { r.End(op, op.Due, at, failed) }

	// A range with nothing outstanding is not stalled, and a success ends a stall.
	end(write(1, 0), 5*ms, false)
	slow := write(1, 500*ms)
	end(write(1, 690*ms), 700*ms, false)
	end(slow, 900*ms, false)
	near(t, "the stall", r.Series(0).Window(0, 1).StallMs, 200)

	// Neither a failure nor another range's success ends one.
	first, second := write(2, 1000*ms), write(2, 1100*ms)
	end(first, 1200*ms, true)
	end(write(1, 1250*ms), 1255*ms, false)
	end(second, 1400*ms, false)
	if w := r.Series(0).Window(1, 2); w.StallMs != 400 || w.StallRange != 2 {
		t.Errorf("got %+v", w)
	}
}

func TestOneBadSecondLeavesTheMedianSecondAlone(t *testing.T) {
	r := NewRecorder(time.Unix(100, 0), 1)
	for second, latency := range []time.Duration{2 * ms, 900 * ms, 4 * ms, 3 * ms, 5 * ms} {
		request(r, workload.Write, time.Duration(second)*time.Second, latency, false)
	}
	w := r.Series(0).Window(100, 110)
	near(t, "the pooled p99", w.WriteP99Ms, 900)
	near(t, "the median second's", w.MedianSecondMs, 4)
}
