package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/latency"
)

func TestATimingCountsAsAHistogramDoes(t *testing.T) {
	registry := prometheus.NewRegistry()
	ours := &timing{desc: prometheus.NewDesc("ours", "", nil, nil)}
	theirs := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "theirs", Buckets: prometheus.ExponentialBuckets(25e-6, 2, timingBuckets)})
	registry.MustRegister(ours, theirs)
	for _, d := range []time.Duration{0, firstBucket, firstBucket + 1, 4*firstBucket - 1, 4*firstBucket + 1, time.Second, time.Hour} {
		ours.recordN(d, 2)
		theirs.Observe(d.Seconds())
		theirs.Observe(d.Seconds())
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	got, want := families[0].Metric[0].Histogram, families[1].Metric[0].Histogram
	if got.GetSampleCount() != want.GetSampleCount() || int(got.GetSampleSum()) != int(want.GetSampleSum()) {
		t.Fatalf("got %v, want %v", got, want)
	}
	for i, bucket := range want.Bucket {
		if got.Bucket[i].GetCumulativeCount() != bucket.GetCumulativeCount() {
			t.Errorf("got %v, want %v", got.Bucket[i], bucket)
		}
	}
}

func TestATransactionCountsAsOneWrite(t *testing.T) {
	var planner latency.Recorder
	m := newMeter(prometheus.NewRegistry())
	m.write.planner = &planner
	for _, op := range []wire.Op{wire.Weigh, wire.Prepare, wire.Prepare, wire.Decide, wire.Commit, wire.Resolve, wire.Ask} {
		m.served(op, wire.OK, time.Millisecond)
	}
	if got := planner.Take(); got.Count() != 1 {
		t.Errorf("it counts as %d", got.Count())
	}
}
