package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	// A piece ends once it has read this much, or found this many expired keys. Every replica
	// deletes those in one step of its loop.
	pieceBytes, pieceKeys = 4 << 20, 1024

	// Reading keys that have not expired is wasted work. So the next sweep waits for
	// minSweepRest, and for a second more for each sweepBytesPerS of such keys that this one read.
	minSweepRest   = time.Second
	sweepBytesPerS = 4 << 20

	// Keys count towards a range's size until they are swept. So once this part of them may
	// have expired, and fewExpired at least, the wait is cut to as little as this part of itself.
	expiredShare, fewExpired = 8, 16
)

// A sweep is a leader's scan of its range for expired keys. It goes piece by piece, at the host's
// pace, and proposes the deletes of each piece before it reads the next. Its last entry says when
// the range is next due.
//
// Writes go on meanwhile, and a piece may or may not see them. So the sweep is told of every write
// that was not applied when it began, and allows for both.
type sweep struct {
	span ranges.Span // Of the range. A split voids the sweep.
	next string      // The first key of the next piece.

	left      statemachine.Expiring // The deadlines that will remain after the sweep.
	keptBytes int64                 // Of the keys that it has read and left.
	freed     bool                  // It has proposed deletes.

	// written has the keys that may have changed since the piece that is being read began.
	// It is nil between pieces.
	written map[string]struct{}
}

// A piece is what one step of a sweep has read.
type piece struct {
	expired   []string
	left      statemachine.Expiring // Of the keys that have not expired.
	keptBytes int64
	dues      dues
	resume    string // Empty at the end of the range.
}

// dues counts the deadlines in each second after a sweep began, for longer than a full range rests.
// One that a later write has replaced still counts.
type dues struct {
	from   time.Duration // On the range's clock.
	counts [256]int32
}

func (d *dues) add(deadline time.Duration) {
	if i := max(deadline-d.from, 0) / time.Second; int(i) < len(d.counts) {
		d.counts[i]++
	}
}

// passed returns when n of the deadlines will have passed, if there are that many.
func (d *dues) passed(n int64) (at time.Duration, found bool) {
	for i, count := range &d.counts {
		n -= int64(count)
		if n <= 0 {
			return d.from + time.Duration(i+1)*time.Second, true
		}
	}
	return 0, false
}

// restEnd returns the time before which no sweep of keys that are due begins.
func (r *Replica) restEnd() clock.Time {
	l := r.lead
	if l.dues != nil {
		if at, found := l.dues.passed(max(r.state.Size.Keys()/expiredShare, fewExpired)); found {
			return min(max(l.origin.when(at), l.earlySweep), l.nextSweep)
		}
	}
	return l.nextSweep
}

func (r *Replica) startSweep() {
	if l := r.lead; l.sweep == nil && r.maySweep() {
		span := r.state.Desc.Span
		l.sweep = &sweep{span: span, next: span.Start}
		l.dues = &dues{from: l.origin.estimate(r.env.Now())}
		r.env.WantSweep(r)
	}
}

// maySweep reports whether the leader knows all that its unapplied entries will do to the data.
func (r *Replica) maySweep() bool {
	return r.lead.split == nil && (r.lead.givenUp <= r.state.Applied || mutant.On("sweep-misses-write-given-up"))
}

// noteWrite tells s of a write whose entry leaves the range's clock at now.
func (s *sweep) noteWrite(req *wire.Request, now time.Duration) {
	if s.written != nil {
		s.written[string(req.Key)] = struct{}{}
	}
	if ttl := req.Options.TTL; ttl > 0 && !mutant.On("sweep-misses-new-deadline") {
		s.left.Add(statemachine.Deadline(now, ttl))
	}
	s.left.AtLeast--
}

// Sweep returns the work that WantSweep asked for, if it is still wanted, and what to
// do back on the replica's goroutine.
func (r *Replica) Sweep() (work func() error, done func(), wanted bool) {
	l := r.lead
	if l == nil || l.sweep == nil || l.sweep.written != nil || l.sweepEntry > r.state.Applied {
		return nil, nil, false // An earlier term asked.
	}
	s := l.sweep
	if !r.maySweep() || s.span != r.state.Desc.Span {
		l.sweep = nil
		r.schedule()
		return nil, nil, false
	}
	s.written = map[string]struct{}{}
	for _, p := range l.proposals {
		if mutant.On("sweep-misses-write-in-flight") {
			break
		}
		for _, c := range p.calls {
			s.noteWrite(c.req, l.origin.estimate(p.at))
		}
	}
	// The entry that deletes the keys will bring the range's clock this far at least.
	decoder := r.state.Decoder()
	decoder.Clock = l.origin.estimate(r.env.Now())
	db, space, span := r.env.Engine, r.state.Home.Space, ranges.Span{Start: s.next, End: s.span.End}
	p := piece{dues: dues{from: l.dues.from}}
	work = func() error { return db.Scan(space, span, p.visitor(decoder)) }
	done = func() {
		if r.mayPropose() == nil && r.lead == l && l.split == nil && s.span == r.state.Desc.Span {
			r.finishPiece(s, &p, decoder.Clock)
		} else {
			l.sweep = nil
		}
	}
	return work, done, true
}

func (p *piece) visitor(decoder statemachine.Decoder) func(key, stored []byte) bool {
	read, expiredBytes := 0, 0
	return func(key, stored []byte) bool {
		if read >= pieceBytes || len(p.expired) == pieceKeys || expiredBytes >= maxEntryBytes {
			p.resume = string(key)
			return false
		}
		read += len(key) + len(stored)
		_, ttl, live := decoder.Decode(stored)
		if !live {
			p.expired, expiredBytes = append(p.expired, string(key)), expiredBytes+len(key)
			return true
		}
		p.keptBytes += int64(len(key) + len(stored))
		if ttl != 0 {
			p.left.Add(decoder.Clock + ttl)
			p.left.AtLeast++
			p.dues.add(decoder.Clock + ttl)
		}
		return true
	}
}

// finishPiece proposes the deletes of a piece that was read when the range's clock was at readAt.
func (r *Replica) finishPiece(s *sweep, p *piece, readAt time.Duration) {
	l, c := r.lead, statemachine.Swept{Last: p.resume == ""}
	for _, key := range p.expired {
		if _, written := s.written[key]; written && !mutant.On("sweep-deletes-rewritten-key") {
			s.left.Add(readAt) // The write may have changed nothing, so the next sweep looks again.
		} else {
			c.Keys = append(c.Keys, key)
		}
	}
	if p.left.Due != 0 {
		s.left.Add(p.left.Due)
	}
	s.left.AtLeast += p.left.AtLeast
	for i, count := range &p.dues.counts {
		l.dues.counts[i] += count
	}
	s.next, s.written, s.keptBytes, s.freed = p.resume, nil, s.keptBytes+p.keptBytes, s.freed || len(c.Keys) > 0
	if !c.Last && len(c.Keys) == 0 {
		r.env.WantSweep(r)
		return
	}
	if c.Last {
		c.Left = statemachine.Expiring{Due: s.left.Due, AtLeast: max(s.left.AtLeast, 0)}
	}
	c.Timing = r.timing(r.env.Now())
	l.sweepEntry = r.propose(c.Encode())
}

func (r *Replica) applySwept(c statemachine.Swept) {
	r.noteClocked()
	r.state.Sweep(c, &r.env.batch)
	r.store(&r.env.batch)
	l := r.lead
	if l == nil || l.sweepEntry != r.state.Applied {
		return
	}
	if !c.Last {
		r.env.WantSweep(r)
		return
	}
	s := l.sweep
	least, more := r.env.Now().Add(minSweepRest), time.Duration(s.keptBytes/(sweepBytesPerS/1000))*time.Millisecond
	l.sweep, l.earlySweep, l.nextSweep = nil, least.Add(more/expiredShare), least.Add(more)
	if more < time.Second {
		l.dues = nil // Too little could be cut.
	}
	// The estimate of the size takes no account of how much a delete frees. And a range with long values
	// passes for steady however many short ones it has lost.
	size := &r.state.Size
	l.size.shrunk = l.size.shrunk || s.freed && (size.FarAbove(s.keptBytes) || l.dues != nil && size.Stale())
}
