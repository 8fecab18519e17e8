// Package tally keeps latencies second by second, in histograms that merge
// without loss. So any stretch of time can be cut out afterwards, from the
// records of any number of machines.
package tally

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// GiveUp is when a request has failed, and what it then counts as.
const GiveUp = 10 * time.Second

// A Histogram holds durations to within 1%. The zero Histogram is empty.
type Histogram struct{ micros *hdrhistogram.Histogram }

func (h *Histogram) ready() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, GiveUp.Microseconds(), 2)
	}
	return h.micros
}

func (h *Histogram) record(d time.Duration) {
	_ = h.ready().RecordValue(min(max(d, 0), GiveUp).Microseconds()) // Fails only out of range.
}

func (h *Histogram) merge(other Histogram) {
	if other.micros != nil {
		h.ready().Merge(other.micros)
	}
}

func (h Histogram) count() int64 {
	if h.micros == nil {
		return 0
	}
	return h.micros.TotalCount()
}

func (h Histogram) ms(percentile float64) float64 {
	if h.count() == 0 {
		return 0
	}
	return Round(float64(min(h.micros.ValueAtPercentile(percentile), GiveUp.Microseconds())) / 1000)
}

// MarshalText writes HdrHistogram's own compressed form, which other tools read.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.ready().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.micros, err = hdrhistogram.Decode(text)
	if err != nil {
		return fmt.Errorf("histogram: %w", err)
	}
	return nil
}

// Round keeps three significant digits, or all those before the point.
func Round(x float64) float64 {
	if x == 0 || math.IsNaN(x) || math.IsInf(x, 0) {
		return 0
	}
	scale := math.Pow10(max(0, 2-int(math.Floor(math.Log10(math.Abs(x))))))
	return math.Round(x*scale) / scale
}

// A Second holds the requests that were due in one second.
type Second struct {
	Reads   Histogram `json:"reads,omitzero"`
	Writes  Histogram `json:"writes,omitzero"` // Without the hot range's.
	Hot     Histogram `json:"hot,omitzero"`
	Lag     Histogram `json:"lag,omitzero"` // From when a request was due until it was handed to the client.
	Failed  int64     `json:"failed,omitempty"`
	Dropped int64     `json:"dropped,omitempty"` // Those of Failed that were never sent, since the load was too far behind.

	Refused Histogram `json:"refused,omitzero"` // As overload. They are in none of the above but Lag.

	Stall      time.Duration `json:"stall_ns,omitempty"` // The longest that one of the writes ended.
	StallRange int           `json:"stall_range,omitempty"`
}

func (s *Second) merge(other *Second) {
	s.Reads.merge(other.Reads)
	s.Writes.merge(other.Writes)
	s.Hot.merge(other.Hot)
	s.Lag.merge(other.Lag)
	s.Refused.merge(other.Refused)
	s.Failed += other.Failed
	s.Dropped += other.Dropped
	if other.Stall > s.Stall {
		s.Stall, s.StallRange = other.Stall, other.StallRange
	}
}

// A Series is seconds by their Unix time.
type Series map[int64]*Second

func (s Series) at(unix int64) *Second {
	if s[unix] == nil {
		s[unix] = new(Second)
	}
	return s[unix]
}

// Merge adds other's requests to s.
func (s Series) Merge(other Series) {
	for unix, second := range other {
		s.at(unix).merge(second)
	}
}

// Bounds returns the first second, and the one after the last.
func (s Series) Bounds() (from, to int64) {
	if len(s) == 0 {
		return 0, 0
	}
	from = math.MaxInt64
	for unix := range s {
		from, to = min(from, unix), max(to, unix+1)
	}
	return from, to
}

// A Window sums up a stretch of seconds.
type Window struct {
	Seconds    int64   `json:"seconds"`
	WritesPerS float64 `json:"writes_per_s"` // Hot and failed ones included.
	ReadsPerS  float64 `json:"reads_per_s"`
	Failed     int64   `json:"failed"`
	Dropped    int64   `json:"dropped,omitempty"`

	WriteP50Ms  float64 `json:"write_p50_ms"`
	WriteP99Ms  float64 `json:"write_p99_ms"`
	WriteP999Ms float64 `json:"write_p999_ms"`
	WriteMaxMs  float64 `json:"write_max_ms"`
	Worst10sMs  float64 `json:"worst_10s_write_p99_ms"`
	HotP99Ms    float64 `json:"hot_write_p99_ms"`
	ReadP50Ms   float64 `json:"read_p50_ms"`
	ReadP99Ms   float64 `json:"read_p99_ms"`
	ReadP999Ms  float64 `json:"read_p999_ms"`

	// MedianSecondMs is the median of the seconds' own write p99. A few bad seconds decide WriteP99Ms, but not this.
	MedianSecondMs float64 `json:"median_second_write_p99_ms"`

	StallMs    float64 `json:"longest_stall_ms"`
	StallRange int     `json:"stall_range"` // Counting from 0 in key order, as preloaded.
	LagP99Ms   float64 `json:"lag_p99_ms"`

	RefusedPerS  float64 `json:"refused_per_s,omitempty"`
	RefusalP99Ms float64 `json:"refusal_p99_ms,omitempty"`
}

// Window sums up the seconds from from up to but not including to.
func (s Series) Window(from, to int64) Window {
	var sum Second
	for unix := from; unix < to; unix++ {
		if second := s[unix]; second != nil {
			sum.merge(second)
		}
	}
	length := float64(max(1, to-from))
	return Window{
		Seconds: to - from, Failed: sum.Failed, Dropped: sum.Dropped,
		WritesPerS: math.Round(float64(sum.Writes.count()+sum.Hot.count()) / length),
		ReadsPerS:  math.Round(float64(sum.Reads.count()) / length),
		WriteP50Ms: sum.Writes.ms(50), WriteP99Ms: sum.Writes.ms(99), WriteP999Ms: sum.Writes.ms(99.9), WriteMaxMs: sum.Writes.ms(100),
		Worst10sMs: s.worstWriteP99(from, to), MedianSecondMs: s.medianWriteP99(from, to), HotP99Ms: sum.Hot.ms(99),
		ReadP50Ms: sum.Reads.ms(50), ReadP99Ms: sum.Reads.ms(99), ReadP999Ms: sum.Reads.ms(99.9),
		StallMs: Round(sum.Stall.Seconds() * 1000), StallRange: sum.StallRange, LagP99Ms: sum.Lag.ms(99),
		RefusedPerS: math.Ceil(float64(sum.Refused.count()) / length), RefusalP99Ms: sum.Refused.ms(99),
	}
}

// AnsweredP99Ms returns p99 of those seconds' reads and writes together.
func (s Series) AnsweredP99Ms(from, to int64) float64 {
	var all Histogram
	for unix := from; unix < to; unix++ {
		if second := s[unix]; second != nil {
			all.merge(second.Reads)
			all.merge(second.Writes)
			all.merge(second.Hot)
		}
	}
	return all.ms(99)
}

// SlowestMs returns the longest that any request of those seconds took.
func (s Series) SlowestMs(from, to int64) (slowest float64) {
	for unix := from; unix < to; unix++ {
		if second := s[unix]; second != nil {
			slowest = max(slowest, second.Reads.ms(100), second.Writes.ms(100), second.Hot.ms(100))
		}
	}
	return slowest
}

// medianWriteP99 leaves out seconds without writes. Of two in the middle, it takes the worse.
func (s Series) medianWriteP99(from, to int64) float64 {
	var each []float64
	for unix := from; unix < to; unix++ {
		if second := s[unix]; second != nil && second.Writes.count() > 0 {
			each = append(each, second.Writes.ms(99))
		}
	}
	if len(each) == 0 {
		return 0
	}
	slices.Sort(each)
	return each[len(each)/2]
}

// worstWriteP99 slides its window a second at a time, so that no boundary can
// cut a bad spell in two.
func (s Series) worstWriteP99(from, to int64) (worst float64) {
	const length = 10
	for start := from; start == from || start+length <= to; start++ {
		var sum Histogram
		for unix := start; unix < min(start+length, to); unix++ {
			if second := s[unix]; second != nil {
				sum.merge(second.Writes)
			}
		}
		worst = max(worst, sum.ms(99))
	}
	return worst
}
