package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// leastStop is the shortest stop of the clock that counts. Readings differ by less for all sorts of reasons.
	leastStop = 50 * time.Millisecond

	// maxReadingGap is how far apart two readings may be, and still vouch for the time between
	// them. Drift can hide a stop of a thirtieth of that.
	maxReadingGap = time.Minute

	// maxOvertaking is how far a reading may be behind one that came another way. Beyond it, the node has a new clock.
	maxOvertaking = time.Second

	// witnessWait is how long a retry waits for a witness. All of them may be dead.
	witnessWait = 500 * time.Millisecond
)

// Witnesses uses the nodes' clocks to notice that a client's has stood still, as that of a paused virtual machine may.
// A write that was in flight would be retried as younger than it is, and could apply again after its range had
// forgotten it. So the time that was lost is added to its age. A false alarm only makes a write seem older.
// A node does the same for the writes that were on their way to it, or waited in it, while its own clock stood still.
//
// The zero Witnesses is ready for use. It is safe for concurrent use.
type Witnesses struct {
	// Self is the node that the client is part of, if any. Its clock stops with the client's, so it is no witness.
	Self ranges.NodeID

	lastStop atomic.Int64 // A clock.Time: when one was last noticed.

	mu    sync.Mutex
	nodes map[ranges.NodeID]*witness
}

// A witness is what one node's clock has shown.
type witness struct {
	from   clock.Time    // Since when it has been read without a gap.
	latest clock.Reading // Of those that came promptly.
	boot   wire.Boot     // Of its latest heartbeat.
	stops  []stop        // Within a write's lifetime.
}

type stop struct {
	noticed clock.Time
	length  time.Duration
	doubted bool // The node has restarted, and may have moved to a machine whose clock is ahead.
}

// note takes a reading of a node's clock. The first of a connection is believed even if it has gone back.
func (ws *Witnesses) note(node ranges.NodeID, r clock.Reading, first bool) {
	if node == ws.Self {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.nodes[node]
	if w == nil {
		if ws.nodes == nil {
			ws.nodes = map[ranges.NodeID]*witness{}
		}
		ws.nodes[node] = &witness{from: r.Ours, latest: r}
		return
	}
	ours, theirs := max(r.Ours.Sub(w.latest.Ours), 0), r.Theirs.Sub(w.latest.Theirs)
	switch lost := theirs - clock.AtMost(ours); {
	case lost >= leastStop:
		w.stops = slices.DeleteFunc(w.stops, func(s stop) bool { return r.Ours.Sub(s.noticed) > 2*wire.RetryWindow })
		w.stops = append(w.stops, stop{r.Ours, lost, first})
		ws.lastStop.Store(max(ws.lastStop.Load(), int64(r.Ours)))
	case theirs < clock.AtLeast(ours)-leastStop && !first:
		return // It was held up, and would make the next look like a stop.
	case theirs < 0 && theirs > -maxOvertaking:
		return
	case theirs < 0, ours > maxReadingGap:
		w.from = r.Ours
	}
	w.latest = r
}

// ThawReceived does that for the Since of a write that Self has received. Its sender may have
// counted on from a reading of Self's clock while that stood still, for as long as it trusts one.
// A doubted stop does not count, or the restart of any peer could have the writes in doubt of all clients end as unknown.
func (ws *Witnesses) ThawReceived(since clock.Time) clock.Time {
	return ws.thawBy(since, staleAfter, func(s stop) bool { return !s.doubted && s.noticed.Add(min(s.length, staleAfter)) > since })
}

// thawBy goes by the stops that count. None does that was noticed over overshoot before since.
func (ws *Witnesses) thawBy(since clock.Time, overshoot time.Duration, counts func(stop) bool) clock.Time {
	if ws == nil || clock.Time(ws.lastStop.Load()).Add(overshoot) <= since {
		return since
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	var most time.Duration
	for _, w := range ws.nodes {
		var lost time.Duration
		for _, s := range w.stops {
			if counts(s) {
				lost += s.length
			}
		}
		most = max(most, lost)
	}
	return since.Add(-most)
}

// Testimony is what the witnesses can say of the age of a write that is to be retried.
type Testimony uint8

const (
	Vouched   Testimony = iota // Any stop of the clock since the write began has been noticed.
	Awaited                    // The retry should wait until another node has been heard.
	Unvouched                  // None has been. The write may be of any age.
)

// Hear takes a heartbeat that Self has received just now. It must be called before Self acts on that.
func (ws *Witnesses) Hear(from ranges.NodeID, b *wire.Heartbeat, now clock.Time) {
	ws.mu.Lock()
	w := ws.nodes[from]
	first, overtaken := w == nil || w.boot != b.Boot, w != nil && b.Boot < w.boot
	ws.mu.Unlock()
	if overtaken {
		return // It would set the reading back, and make the next look like a stop.
	}
	ws.note(from, clock.Reading{Theirs: b.Sent, Ours: now}, first)
	if first {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if w := ws.nodes[from]; w != nil {
			w.boot = b.Boot
		}
	}
}
