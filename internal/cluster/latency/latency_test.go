package latency

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
)

func TestADurationComesBackWithinASixteenth(t *testing.T) {
	for d := 8 * time.Microsecond; d < time.Minute; d += d / 7 {
		var r Recorder
		r.Observe(d)
		h := r.Take()
		if got := h.Quantile(0.99); (got - d).Abs() > d/16 {
			t.Errorf("%v came back as %v", d, got)
		}
	}
}

func TestHistogramsAddUpAcrossTheWire(t *testing.T) {
	var quick, slow Recorder
	quick.ObserveN(time.Millisecond, 98)
	slow.ObserveN(time.Hour, 2)
	sum, other := quick.Take(), slow.Take()
	sent := Read(codec.NewReader(other.Append(nil)))
	sum.Add(&sent)
	if p50, p99 := sum.Quantile(0.5), sum.Quantile(0.99); p50 > 2*time.Millisecond || p99 < time.Minute {
		t.Errorf("p50 is %v and p99 %v", p50, p99)
	}
	if again := quick.Take(); again.Count() != 0 {
		t.Error("Take left counts behind")
	}
}
