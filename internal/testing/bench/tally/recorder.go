package tally

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/testing/workload"
)

// A Recorder times requests from many goroutines. All its times are durations
// since its start.
type Recorder struct {
	start  time.Time
	stalls []stall // By range.

	// Requests are spread over shards, so that few wait when a thread that holds
	// a lock loses its core.
	shards [16]struct {
		mu            sync.Mutex
		recent        Series
		writes, reads int64    // Answered.
		_             [32]byte // Keeps the locks on separate cache lines.
	}

	mu     sync.Mutex
	series Series
}

// A stall is the time that a range has had a write outstanding and none succeeding.
type stall struct {
	mu          sync.Mutex
	outstanding int
	since       time.Duration
}

// NewRecorder returns a recorder for requests to so many ranges.
func NewRecorder(start time.Time, ranges int) *Recorder {
	r := &Recorder{start: start, stalls: make([]stall, ranges), series: Series{}}
	for i := range r.shards {
		r.shards[i].recent = Series{}
	}
	return r
}

// Begin notes that op is being sent. End must follow.
func (r *Recorder) Begin(op *workload.Op) {
	if op.Class == workload.Read {
		return
	}
	s := &r.stalls[op.Range]
	s.mu.Lock()
	s.outstanding++
	if s.outstanding == 1 {
		s.since = max(s.since, op.Due)
	}
	s.mu.Unlock()
}

// End counts op from when it was due, or as GiveUp if it failed.
func (r *Recorder) End(op *workload.Op, sent, now time.Duration, failed bool) {
	latency, stalled := now-op.Due, time.Duration(0)
	if failed {
		latency = GiveUp
	}
	if op.Class != workload.Read {
		stalled = r.stalls[op.Range].end(now, failed)
	}
	shard := &r.shards[shardOf(op.Due)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	s := shard.recent.at(r.start.Add(op.Due).Unix())
	s.of(op.Class).record(latency)
	s.Lag.record(sent - op.Due)
	if failed {
		s.Failed++
	} else if op.Class == workload.Read {
		shard.reads++
	} else {
		shard.writes++
	}
	if stalled > s.Stall {
		s.Stall, s.StallRange = stalled, op.Range
	}
}

// Refuse is End for an op that was turned away as overload.
func (r *Recorder) Refuse(op *workload.Op, sent, now time.Duration) {
	if op.Class != workload.Read {
		r.stalls[op.Range].end(now, true)
	}
	shard := &r.shards[shardOf(op.Due)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	s := shard.recent.at(r.start.Add(op.Due).Unix())
	s.Refused.record(now - op.Due)
	s.Lag.record(sent - op.Due)
}

// Drop counts a request that the load was too late to send. It has failed, but says nothing of any range's stall.
func (r *Recorder) Drop(class workload.Class, due, now time.Duration) {
	shard := &r.shards[shardOf(due)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	s := shard.recent.at(r.start.Add(due).Unix())
	s.of(class).record(GiveUp)
	s.Lag.record(now - due)
	s.Failed++
	s.Dropped++
}

func (s *Second) of(class workload.Class) *Histogram {
	switch class {
	case workload.Read:
		return &s.Reads
	case workload.HotWrite:
		return &s.Hot
	}
	return &s.Writes
}

func shardOf(due time.Duration) uint64 { return uint64(due) * 0x9e3779b97f4a7c15 >> 60 }

// Served returns how many writes and reads have been answered so far. A Series
// cannot tell a throughput, since it files each request under when it was due.
func (r *Recorder) Served() (writes, reads int64) {
	for i := range r.shards {
		shard := &r.shards[i]
		shard.mu.Lock()
		writes, reads = writes+shard.writes, reads+shard.reads
		shard.mu.Unlock()
	}
	return writes, reads
}

func (s *stall) end(now time.Duration, failed bool) (length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outstanding--
	length = now - s.since
	if !failed {
		s.since = max(s.since, now)
	}
	return length
}

// Collect empties the shards. Calling it every few seconds keeps memory down to
// one set of histograms a second.
func (r *Recorder) Collect() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.shards {
		shard := &r.shards[i]
		shard.mu.Lock()
		recent := shard.recent
		shard.recent = Series{}
		shard.mu.Unlock()
		r.series.Merge(recent)
	}
}

// Series returns a copy of the seconds from a Unix time on. Requests that have
// not ended yet are not in it.
func (r *Recorder) Series(from int64) Series {
	r.Collect()
	r.mu.Lock()
	defer r.mu.Unlock()
	series := Series{}
	for unix, second := range r.series {
		if unix >= from {
			series.at(unix).merge(second)
		}
	}
	return series
}
