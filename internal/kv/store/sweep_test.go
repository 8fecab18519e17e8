package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const lastingKeys = 32 // Of 1 MiB each, so that their range rests for 9 s after a sweep.

// putKeys writes n new keys.
func (l *lone) putKeys(w *writer, n, bytes int, ttl time.Duration) {
	for range n {
		w.session++
		req := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: fmt.Append(nil, w.session), Value: make([]byte, bytes)}
		req.ID, req.Deadline, req.Options.TTL = wire.WriteID{Session: w.session, Seq: 1}, clock.Never, ttl
		w.Submit(req, w.count)
		l.run(w.Store, 2*time.Millisecond)
	}
}

func (w *writer) mustEstimateLastingKeys(t *testing.T) {
	t.Helper()
	size, _ := w.LedSize(ranges.FirstRange)
	if keys, _ := size.EstimateKeys(); keys > lastingKeys+lastingKeys/4+16 {
		t.Errorf("the estimate is %d keys, and there are %d", keys, lastingKeys)
	}
}

func TestARangeRestsLessAfterASweepIfManyKeysExpire(t *testing.T) {
	const life = 3 * time.Second
	for name, c := range map[string]struct {
		before, after, want int // Keys that expire, written before and after the sweep.
	}{
		"found by the sweep": {before: 200, want: lastingKeys},
		"written since":      {after: 200, want: lastingKeys},
		"only a few":         {before: 5, after: 5, want: lastingKeys + 10},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone(t)
			w := l.openWriter(Config{})
			l.putKeys(w, lastingKeys, wire.MaxValueBytes, 0)
			l.putKeys(w, c.before, 1, life)
			l.putKeys(w, 1, 1, time.Millisecond)
			l.run(w.Store, time.Second) // That one is swept.
			l.putKeys(w, c.after, 1, life)
			l.run(w.Store, life+2*time.Second)
			stored, space := 0, w.replicas[ranges.FirstRange].State.Home.Space
			l.must(l.Measure(space, ranges.Span{}, func([]byte, int) bool { stored++; return true }))
			if stored != c.want || len(w.answers) != 1 {
				t.Errorf("%d keys are stored, not %d; the answers were %v", stored, c.want, w.answers)
			}
			w.mustEstimateLastingKeys(t)
		})
	}
}

// Until then it counts them, as Redis does.
func TestTheEstimateLeavesOutExpiredKeysOnceASlowSweepHasEnded(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	l.putKeys(w, lastingKeys, wire.MaxValueBytes, 0)
	l.putKeys(w, 200, 1, 3*time.Second)
	l.afterWork = func() { l.now = l.now.Add(200 * time.Millisecond) }
	l.run(w.Store, 2*time.Minute)
	w.mustEstimateLastingKeys(t)
}

// An election tells the planner of a range's size. If it never heard that the range is empty, it would order no merge.
func TestARangeThatExpiryEmptiesUnderANewLeaderIsReported(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	l.putKeys(w, 1, 32<<10, 5*time.Second)
	l.run(w.Store, 2*time.Second)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	if told, _ := s.Report(ranges.FirstRange); told.Leader == 0 || told.Bytes == 0 {
		t.Fatalf("after the election, the report is %+v", told)
	}
	s.TakeMetered()
	l.run(s, 20*time.Second)
	if now, _ := s.Report(ranges.FirstRange); now.Bytes != 0 || len(s.TakeMetered()) != 1 {
		t.Errorf("the range has %d bytes, or the planner is not told", now.Bytes)
	}
}
