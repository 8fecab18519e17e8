package worker

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
)

func TestALoaderAgesKeysByTheAgreedClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := clock.Now()
		l := newLoader(PartRequest{Age: time.Minute}, func(own clock.Time) clock.Time { return clock.Time(own.Sub(began) / 101 * 100) })
		l.batch = []*put{{ttl: time.Hour}}
		time.Sleep(101 * time.Second)
		l.ageBatch()
		if late := l.batch[0].req.Options.TTL - (time.Hour - time.Minute - 100*time.Second); late < 0 || late > 100*time.Millisecond {
			t.Errorf("the key will be %v late", late)
		}
	})
}
