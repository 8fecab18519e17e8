package store

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A recovery may need the log of a working range, to carry a copy from before a split into the part that is dead.
// That range goes on writing and moving, so its log cannot be kept. As a recovery begins, the store therefore reads
// through each log, and copies the entries up to the last split to a history: a log that belongs to no replica,
// and that nothing truncates until some recovery has ended. Until its turn has come, a log is neither truncated nor reset.
//
// Histories are numbered from 1, and each has consecutive entries of the range that its State.Commit names. The log with
// the number 0 has no entries. Its State.Term is the last recovery for which all is copied, so a restart copies no more.
// See journal/bugs/full-log-loses-a-write-during-recovery.md.
type histories struct {
	node  *replica.Shared
	env   Env
	store interface {
		clock() clock.Time
		isAside(ranges.RangeID) bool
	}

	pending map[ranges.RangeID]*pendingLog
	queue   []*pendingLog // All of those, and some that are done.
	awaited *pendingLog   // It goes first, since something waits for it.
	reading bool
	readAt  clock.Time

	all []*raftlog.Group // Those that have entries, in the order of their numbers.
}

// A pendingLog has yet to be searched or copied.
type pendingLog struct {
	*raftlog.Group
	copying   bool
	done, end ranges.Index // The search, or else the copying, has come through done, and stops at end.
	split     ranges.Index // The last that the search has found.
}

const (
	// These bound one read, and the copies that wait to be synced.
	historyPieceEntries = 4096
	historyPieceBytes   = 1 << 20

	// mostHistories bounds those that one log is cut into, since a plan looks through them for each entry.
	mostHistories = 64

	historyRetry = 100 * time.Millisecond
)

// BeginRecovery has the store keep histories until Settings.Recovered shows that recovery r, or a later one, has ended.
func (s *Store) BeginRecovery(r ranges.Recovery) {
	if r > s.node.Recovery {
		s.node.Recovery = r
		s.histories.begin(func(id ranges.RangeID) *statemachine.State { state, _ := s.Holding(id); return state })
	}
}

// load must precede the opening of the replicas, whose states are given.
func (h *histories) load(states map[ranges.RangeID]*statemachine.State) {
	for g := h.node.Log.Lookup(historyBit | 1); hasEntries(g); g = h.node.Log.Lookup(g.ID() + 1) {
		h.all = append(h.all, g)
	}
	if h.copiedFor() >= h.node.Recovery {
		return
	}
	h.begin(func(id ranges.RangeID) *statemachine.State { return states[id] })
	for _, p := range h.queue {
		if state := states[p.ID()]; state != nil { // A snapshot may have arrived just before a crash.
			if self, _ := state.Desc.On(h.node.ID); self.ID != p.State().Replica || !extends(p.Group, state) {
				h.finish(p.ID())
			}
		}
	}
}

func (h *histories) copiedFor() ranges.Recovery {
	if g := h.node.Log.Lookup(historyBit); g != nil {
		return ranges.Recovery(g.State().Term)
	}
	return 0
}

func (h *histories) noteAllCopied() {
	h.pending, h.queue, h.awaited = nil, nil, nil
	if h.copiedFor() < h.node.Recovery {
		h.node.Log.Group(historyBit).Reset(raftlog.State{Term: ranges.Term(h.node.Recovery)}, 0, 0)
	}
}

// begin makes each log pending. stateOf returns the data that the store has of a range, or nil.
//
// A replica that lags may have missed a split. If no tail would keep what it has yet to apply, all its log is copied.
func (h *histories) begin(stateOf func(ranges.RangeID) *statemachine.State) {
	h.pending, h.queue, h.awaited = map[ranges.RangeID]*pendingLog{}, nil, nil
	for g := range h.node.Log.Groups() {
		id, copied := RangeOfLog(g)
		if copied || id == ranges.SystemRange || h.store.isAside(id) || !hasEntries(g) {
			continue
		}
		p, state := &pendingLog{Group: g, end: g.Last()}, stateOf(id)
		p.copying = state == nil || !extends(g, state) || g.BytesAfter(state.Applied) > maxTailBytes/2
		h.pending[id], h.queue = p, append(h.queue, p)
	}
}

// end empties them, the last first, so that a crash leaves no gap in their numbers.
func (h *histories) end() {
	for _, g := range slices.Backward(h.all) {
		g.Reset(raftlog.State{}, 0, 0)
	}
	h.all = nil
	h.noteAllCopied()
}

// awaits reports whether a range's log must be left as it is for now.
func (h *histories) awaits(id ranges.RangeID) bool {
	if h.awaited == nil {
		h.awaited = h.pending[id]
	}
	return h.pending[id] != nil
}

// finish is for a log whose reset cannot wait. It reads the disk on the loop.
func (h *histories) finish(id ranges.RangeID) {
	for p := h.pending[id]; p != nil; {
		lo, hi := h.nextPiece(p)
		if lo == hi {
			return
		}
		entries, err := p.Entries(lo, hi, historyPieceBytes)
		if err != nil && !errors.Is(err, raftlog.ErrLostEntry) {
			p.end = p.done // The disk does not read.
		}
		h.takePiece(p, entries)
	}
}

// tick reads one piece of a pending log.
func (h *histories) tick(now clock.Time) clock.Time {
	switch {
	case h.pending == nil || h.reading:
		return clock.Never
	case now < h.readAt:
		return h.readAt
	}
	p := h.nextPending()
	if len(h.pending) == 0 {
		h.noteAllCopied()
		return clock.Never
	}
	if p == nil {
		h.readAt = now.Add(historyRetry)
		return h.readAt
	}
	lo, hi := h.nextPiece(p)
	if lo == hi {
		return now
	}
	if p.copying && !h.mayCopy() {
		return now // Its search has just ended.
	}
	fetch := p.Fetch(lo, hi, historyPieceBytes)
	if fetch == nil {
		entries, _ := p.Entries(lo, hi, historyPieceBytes) // They are in memory.
		h.takePiece(p, entries)
		return now
	}
	h.reading = true
	h.env.Run(Read, func() error { fetch.Do(); return nil }, func() {
		h.reading = false
		if entries, err := p.FinishFetch(fetch); err != nil {
			h.readAt = h.store.clock().Add(historyRetry)
		} else if h.pending[p.ID()] == p {
			h.takePiece(p, entries)
		}
	})
	return clock.Never
}

// mayCopy is false while the log is behind, or has no room to spare. The logs that are to be copied then stay as they are.
func (h *histories) mayCopy() bool {
	return !h.node.Settings.LowReserve && h.node.Log.Unsynced() < 4*historyPieceBytes
}

// nextPending returns a log with which the store can go on, or nil.
func (h *histories) nextPending() *pendingLog {
	mayCopy := h.mayCopy()
	ready := func(p *pendingLog) bool { return p != nil && h.pending[p.ID()] == p && (mayCopy || !p.copying) }
	if ready(h.awaited) {
		return h.awaited
	}
	h.awaited = nil
	for len(h.queue) > 0 && h.pending[h.queue[0].ID()] == nil {
		h.queue = h.queue[1:]
	}
	if i := slices.IndexFunc(h.queue, ready); i >= 0 {
		return h.queue[i]
	}
	return nil
}

// nextPiece returns the entries [lo, hi) to read next. If there are none, p is no longer pending.
func (h *histories) nextPiece(p *pendingLog) (lo, hi ranges.Index) {
	for {
		p.done, p.end = max(p.done, p.Truncated()), min(p.end, p.Last())
		if into := h.historyAt(p); into != nil && into.Last() > p.done {
			p.done = into.Last() // An earlier run has copied these.
			continue
		}
		lo, hi = p.done+1, min(p.end, p.done+historyPieceEntries)+1
		lost := p.AllLost()
		i, isLost := slices.BinarySearch(lost, lo)
		switch {
		case lo >= hi && p.copying:
			delete(h.pending, p.ID())
			return lo, lo
		case lo >= hi:
			p.copying, p.done, p.end = true, 0, p.split
		case isLost:
			p.done, p.split = lo, lo // It may be one, which another node can read.
		case i < len(lost):
			return lo, min(hi, lost[i])
		default:
			return lo, hi
		}
	}
}

// takePiece takes some of the entries that nextPiece has named.
func (h *histories) takePiece(p *pendingLog, entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if !p.copying {
		for _, e := range entries {
			if _, splits := commandOf(e).(statemachine.Split); splits {
				p.split = ranges.Index(e.GetIndex())
			}
		}
	} else if into := h.historyAt(p); into != nil && into.BytesAfter(0) < p.historyBytes() {
		into.Append(into.State(), entries)
		into.Evict(into.Last())
	} else {
		h.all = append(h.all, copyEntries(h.node.Log, historyBit|ranges.RangeID(len(h.all)+1), p.Group, entries))
	}
	p.done += ranges.Index(len(entries))
}

// historyBytes returns the size at which a history of p ends, and the next begins. A log relocates a history
// as a whole, so a full disk would lack the room to move a large one out of its oldest segment.
func (p *pendingLog) historyBytes() int64 {
	return max(historyPieceBytes/2, p.BytesAfter(0)/mostHistories)
}

// historyAt returns the longest history that reaches p.done, and agrees with p from there on. It may be nil.
func (h *histories) historyAt(p *pendingLog) (longest *raftlog.Group) {
	for _, g := range h.all {
		if id, _ := RangeOfLog(g); id != p.ID() || p.done < g.Truncated() || p.done > g.Last() {
			continue
		}
		own, _ := g.Term(g.Last())
		if term, ok := p.Term(g.Last()); ok && term == own && (longest == nil || g.Last() > longest.Last()) {
			longest = g
		}
	}
	return longest
}
