package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

const (
	maxRangeEvents   = 1 << 15
	maxClusterEvents = 1 << 10 // Kept apart, so that a day's moves cannot push them out.
	maxSamples       = 15 * 60
	defaultEvents    = 200

	// paceSamples is how many seconds the rate of moves is averaged over.
	paceSamples = 5
)

// A History is the recent past, in memory. It stays with the node when its
// coordinator stops, so that the next one can ask for it. The zero History is
// empty, and safe for concurrent use.
type History struct {
	mu   sync.Mutex
	past Past
}

// A Past is a History's contents. Each list is oldest first.
type Past struct {
	RangeEvents, ClusterEvents []api.Event
	Samples                    []api.Sample
}

// newest drops the oldest of list. Append frees them when it next grows it.
func newest[T any](list []T, limit int) []T { return list[max(0, len(list)-limit):] }

func (h *History) add(e api.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.Range != 0 {
		h.past.RangeEvents = newest(append(h.past.RangeEvents, e), maxRangeEvents)
	} else {
		h.past.ClusterEvents = newest(append(h.past.ClusterEvents, e), maxClusterEvents)
	}
}

func (h *History) addSample(s api.Sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.past.Samples = newest(append(h.past.Samples, s), maxSamples)
}

// AddVitals adds a sample that covers one node alone.
func (h *History) AddVitals(node ranges.NodeID, v *report.Vitals) {
	s := newSample(&v.Write, &v.Read, v.Failures)
	s.Node = node
	s.WritesPerS, s.ReadsPerS = v.Rates()
	h.addSample(s)
}

// Take empties the history, and returns what it held.
func (h *History) Take() Past {
	h.mu.Lock()
	defer h.mu.Unlock()
	past := h.past
	h.past = Past{}
	return past
}

// Inherit adds what another History's Take returned.
func (h *History) Inherit(p Past) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.past = Past{
		RangeEvents:   newest(interleave(p.RangeEvents, h.past.RangeEvents, eventTime), maxRangeEvents),
		ClusterEvents: newest(interleave(p.ClusterEvents, h.past.ClusterEvents, eventTime), maxClusterEvents),
		Samples:       newest(interleave(p.Samples, h.past.Samples, func(s api.Sample) time.Time { return s.Time }), maxSamples),
	}
}

func eventTime(e api.Event) time.Time { return e.Time }

func interleave[T any](a, b []T, at func(T) time.Time) []T {
	all := append(append([]T{}, a...), b...)
	slices.SortStableFunc(all, func(x, y T) int { return at(x).Compare(at(y)) })
	return all
}

// Events returns the newest events that q picks, oldest first.
func (h *History) Events(q api.EventQuery) []api.Event {
	limit := cmp.Or(max(q.Limit, 0), defaultEvents)
	pick := func(events []api.Event) (picked []api.Event) {
		for _, e := range slices.Backward(events) {
			if len(picked) == limit {
				break
			}
			if (q.Range == 0 || e.Range == q.Range) && (q.Node == 0 || e.Node == q.Node || e.From == q.Node || e.To == q.Node) {
				picked = append(picked, e)
			}
		}
		slices.Reverse(picked)
		return picked
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return newest(interleave(pick(h.past.ClusterEvents), pick(h.past.RangeEvents), eventTime), limit)
}

// Timeline returns the samples.
func (h *History) Timeline() []api.Sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]api.Sample{}, h.past.Samples...)
}

// movesPerS is the recent pace, leaving out the time before moves began.
func (h *History) movesPerS() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	var done, seconds int
	for _, s := range newest(h.past.Samples, paceSamples) {
		done += s.MovesDone
		if done > 0 {
			seconds++
		}
	}
	return float64(done) / float64(max(seconds, 1))
}
