package transport

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// This file has a Confirmer's questions, at both ends of a connection.

const (
	// A question that comes without any request costs a node about as much as a read, where a leader's questions serve all its clients.
	// So a node that gets loneQuestions of them within loneWindow asks their senders to send no more for crowdedFor.
	loneQuestions = 50
	loneWindow    = 100 * time.Millisecond
	crowdedFor    = 5 * time.Second

	// That is for quiet clients. One with eagerQuestions for a node within loneWindow has callers who wait, and goes on asking.
	// There cannot be many such, since a node answers only so many reads.
	eagerQuestions = 20
)

// The flags of the answer to an itemSupports.
const (
	supportsChanged uint8 = 1 << iota // They follow.
	supportsCrowded
)

// These stand in questions.asked for a question that has no number yet, and will have one that is later than every round so far.
const (
	questionWanted    = math.MaxUint64 - iota // The next send is to have it.
	questionNumbering                         // A send is giving it its number.
)

// questions are a Conn's.
type questions struct {
	confirmer       *Confirmer // Nil unless the client confirms answers itself, and the node knows version.TentativeReads.
	asked, answered atomic.Uint64
	restsUntil      atomic.Int64   // A clock.Time. See restFor.
	crowdedUntil    atomic.Int64   // A clock.Time.
	supports        *wire.Supports // As the node last told them. For whoever takes in answers.

	// While the node is crowded. The Conn's lock guards these.
	countedFrom clock.Time
	wanted      int  // Questions since then.
	eager       bool // In the window before.
}

// ConfirmWith must precede the first request.
func (c *Conn) ConfirmWith(k *Confirmer) {
	if c.runs >= version.TentativeReads {
		c.confirmer = k
	}
}

// confirms reports whether c, which may be nil, carries tentative answers and questions.
func (c *Conn) confirms() bool { return c != nil && c.confirmer != nil }

// hasAsked reports whether c, which may be nil, has sent a question of that round or a later one, or is about to.
func (c *Conn) hasAsked(round uint64) bool { return c != nil && c.asked.Load() >= round }

// rest has no read rely on the word of c's node for a while. c may be nil.
func (c *Conn) rest(now clock.Time) {
	if c != nil {
		c.restsUntil.Store(int64(now.Add(restFor)))
	}
}

// SendRead is SendCosting for a read that goes to the leader of desc. If it can, it also asks the followers, so that the leader
// need not. desc is only a hint: the leader's answer says whose word counts. now is a recent reading of the clock.
func (c *Conn) SendRead(desc *ranges.Descriptor, now clock.Time, claim admission.Claim, req *wire.Request, until clock.Time, w Waiter) error {
	k := c.confirmer
	if k == nil || c.remote.Node == k.Self {
		return c.SendCosting(claim, req, until, w)
	}
	var room [ranges.MaxCopies]*Conn
	followers, need := k.reachFollowers(desc, c.remote.Node, now, room[:0])
	if len(followers) < need {
		return c.SendCosting(claim, req, until, w)
	}
	err := c.sendRequest(itemTentative, claim, req, until, w)
	for i := 0; i < len(followers) && need > 0 && err == nil; i++ {
		if quiet := followers[i].askSupports(); quiet {
			need--
		}
	}
	return err
}

// reachFollowers appends the connections on which desc's other voters can be asked, nearest first, and returns how many must answer.
func (k *Confirmer) reachFollowers(desc *ranges.Descriptor, leader ranges.NodeID, now clock.Time, conns []*Conn) (_ []*Conn, need int) {
	voters := 0
	for _, r := range desc.Replicas {
		if r.Role.InNewSet() {
			voters++
			if r.Node == k.Self {
				need--
			}
		}
	}
	need += voters / 2
	for i := 0; i < len(desc.Replicas) && need > 0; i++ {
		if r := desc.Replicas[i]; r.Role.InNewSet() && r.Node != leader && r.Node != k.Self {
			if conn := k.Reach(r.Node); conn.confirms() && int64(now) >= conn.restsUntil.Load() && conn.takesQuestion(now) {
				conns = append(conns, conn)
			}
		}
	}
	slices.SortFunc(conns, func(a, b *Conn) int { return cmp.Compare(a.member.trip.Load(), b.member.trip.Load()) })
	return conns, need
}

// takesQuestion is false if the node has had too many lone questions, and this would be another from a quiet client.
func (c *Conn) takesQuestion(now clock.Time) bool {
	if int64(now) >= c.crowdedUntil.Load() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if span := now.Sub(c.countedFrom); span >= loneWindow {
		c.countedFrom, c.wanted, c.eager = now, 0, time.Duration(c.wanted)*loneWindow >= eagerQuestions*span
	}
	c.wanted++
	return c.scheduled || c.eager
}

// askSupports has the connection's next send ask which epochs the node is in. It reports whether the connection had
// been quiet. If not, the node is slow or the client busy, and in both cases it is worth asking another too.
func (c *Conn) askSupports() (quiet bool) {
	if c.asked.Load() == questionWanted {
		return false
	}
	last := c.asked.Swap(questionWanted)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used = true
	if !c.scheduled && !c.closed {
		c.scheduled = true
		c.scheduleSend()
	}
	return c.pending.len() == 0 && last == c.answered.Load()
}

// putQuestion precedes each send.
func (c *Conn) putQuestion() {
	if c.asked.CompareAndSwap(questionWanted, questionNumbering) {
		round := c.confirmer.round.Add(1)
		c.asked.CompareAndSwap(questionNumbering, round) // It fails only if another is wanted.
		c.out.put(itemSupports, round, maxUnsentBytes, func(b []byte) []byte { return codec.AppendInt(b, clock.Now()) })
	}
}

// takeSupports takes the answer to an itemSupports.
func (c *Conn) takeSupports(round uint64, r *codec.Reader, now clock.Time) {
	flags, lead := codec.Uint[uint8](r), time.Duration(r.Int())
	if flags&supportsChanged != 0 {
		c.supports = new(wire.ReadSupports(r, nil))
	}
	if r.Err() != nil || c.supports == nil || c.confirmer == nil || round > c.confirmer.round.Load() {
		r.Fail()
		return
	}
	if flags&supportsCrowded != 0 {
		c.crowdedUntil.Store(int64(now.Add(crowdedFor)))
	}
	c.answered.Store(round)
	c.confirmer.hear(c.remote.Node, round, c.supports, lead)
}

// takeTentative takes an itemTentative.
func (c *Conn) takeTentative(id uint64, r *codec.Reader, now clock.Time) {
	claim := claim{leader: c.remote.Node}
	claim.basis.Read(r)
	resp := wire.ReadResponse(r)
	if r.Err() != nil {
		return
	}
	p := c.takePending(id, resp.Code)
	if p.round == 0 {
		p.waiter.Answered(anotherQuestion)
		return
	}
	claim.round, claim.began = p.round, p.sent
	c.confirmer.take(&claim, &resp, p.waiter, now)
}

// putSupports answers an itemSupports.
func (c *servedConn) putSupports(kind itemKind, round uint64, r *codec.Reader, frame *requestFrame) {
	var flags uint8
	var lead time.Duration
	if kind == itemSupports {
		lead = leadOver(clock.Time(r.Int()), clock.Now())
	}
	if lone := len(c.batch) == 0 && frame.users.Load() == 1; lone && c.port.lone.count(c, frame.arrived) {
		flags |= supportsCrowded
	}
	if now := c.supports(); now != c.told {
		c.told, flags = now, flags|supportsChanged
	}
	c.answered = true
	c.out.put(kind, round, math.MaxInt, func(b []byte) []byte {
		b = codec.AppendUint(b, flags)
		if kind == itemSupports {
			b = codec.AppendInt(b, lead)
		}
		if flags&supportsChanged != 0 {
			b = c.told.Append(b)
		}
		return b
	})
}

// noSupports is Services.Supports for a node that has none.
var noSupports = sync.OnceValue(func() *wire.Supports { return new(wire.Supports) })

// A loneCount counts a node's lone questions.
type loneCount struct {
	mu    sync.Mutex
	last  *servedConn
	since clock.Time
	n     int
}

// count reports whether there are too many. One caller alone is no crowd, however fast it asks.
func (l *loneCount) count(from *servedConn, now clock.Time) (crowded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= loneWindow {
		l.since, l.n = now, 0
	}
	if from != l.last {
		l.last, l.n = from, l.n+1
	}
	return l.n > loneQuestions
}
