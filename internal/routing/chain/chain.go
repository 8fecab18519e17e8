// Package chain is the client's side of pipelining: it lets many commands on one key be in
// flight together, and yet take effect in order and at most once. Package statemachine has
// the range's side. Nothing here does I/O or reads a clock, so the router and the
// simulator drive the same code.
//
// Writes become links: they take consecutive numbers in one session, and a range applies a
// link only after the one before it, unless it is the head. A read behind an unanswered write
// is a link too. Any other read is served under the leader's lease, and travels alone,
// since nothing would keep a later command from passing it.
//
// A write that destroys a value and returns it is made again, with all behind it, if that is too long: see oldvalue.go.
//
// The router's chains have one command. Nodes of 0.5.0 send longer ones, which the simulator therefore drives too.
//
// The driver's duties are these:
//   - Push commands, and Send whatever Next offers, all to the one range that Aim named.
//   - Pass every answer to Hear, and then take the commands that have ended from Collect.
//   - When NeedsRoute, choose a node and call Aim. While Pinned, the range must stay the same.
//   - Give the chain a stamp of that range before each Send. If it NeedsStamp, that must not be one that is due.
//   - When the head is out of time or cannot succeed, or the chain LacksRoom, call GiveUp.
//   - While Undecided, keep the chain for the key's next command. Any command decides the write.
package chain

import (
	"bytes"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// maxBytes bounds the keys and values in flight behind the head. All of them may
// have to be sent again, and the range's other keys wait behind them in its log.
const maxBytes = 1 << 20

// A Chain is one client's unanswered commands on one key. The zero Chain is empty. It is
// not safe for concurrent use.
//
// Invariants:
//  1. The commands that have been sent come first. They are one leased read, or else
//     links with consecutive numbers in session, which belongs to the range home.
//  2. No number of a session is given out twice, since a late attempt could apply under it.
//  3. The head has no answer, except between Hear and Collect.
//
// The simulator checks the second itself, and the others with CheckInvariants.
type Chain struct {
	head, tail *Command
	unsent     *Command // The first that has not been sent since Aim.

	home    ranges.RangeID
	session wire.WriteID // With the last number given out. Zero until there is a link.

	// stamp is the least for the next link. It does not fall while an earlier link may be open. Otherwise a late attempt at
	// that could outlast the session, and apply after the later one, or bring the session back without it.
	stamp time.Duration

	offered time.Duration // By SetStamp. Only a link takes it, since a leased read comes with one that may be long due.

	links, writes, bytes int // Of the links.
	failures             int // Commands that have failed.
	limited              int // Links with Options.Room.

	long      bool // The latest of those has met a long value, so the next probably will.
	lacksRoom bool

	// undecided is set when a write has ended as Unknown, and no link has applied since. Until one
	// has, that write may still apply, even after a leased read or a write of another session.
	undecided bool
}

// Head returns the oldest command, or nil if there is none.
func (ch *Chain) Head() *Command { return ch.head }

// Undecided reports whether a write that has ended could still take effect.
func (ch *Chain) Undecided() bool { return ch.undecided }

// Pinned reports whether the head may have applied, which only its own range can tell.
// If it never does, then neither does any link behind it.
func (ch *Chain) Pinned() bool {
	return ch.head != nil && ch.head.mayApply() && !mutant.On("chain-follows-a-split")
}

// NeedsStamp reports whether the head would take a new stamp if it were sent to a range.
func (ch *Chain) NeedsStamp(to ranges.RangeID) bool {
	head := ch.head
	return ch.wouldLink(head) && (head.open == 0 || to != ch.home)
}

// SetStamp gives the stamp for links that are first sent from now on.
func (ch *Chain) SetStamp(stamp time.Duration) { ch.offered = stamp }

// NeedsRoute reports whether the head may be sent, and nothing is in flight that would answer it.
func (ch *Chain) NeedsRoute() bool {
	head := ch.head
	return head != nil && (head.failed || head.stage == waiting)
}

// Push adds a command behind the others.
func (ch *Chain) Push(c *Command) {
	switch {
	case ch.tail == nil:
		ch.head = c
	case ch.tail.canServe(c):
		c.next, ch.tail.sharers = ch.tail.sharers, c
		return
	default:
		ch.tail.next = c
	}
	ch.tail = c
	if ch.unsent == nil {
		ch.unsent = c
	}
}

// canServe reports whether c's answer will do for the command right behind it. Both must be
// reads, and the later one must have come before c was sent, or the answer could be stale.
func (c *Command) canServe(later *Command) bool {
	return c.Op == wire.Get && later.Op == wire.Get && c.Options == later.Options &&
		(c.stage == waiting || later.Arrival != 0 && later.Arrival == c.Arrival)
}

// Aim makes Next start again from the head, and says to which range the attempts will go.
//
// A new range must be one that a split has since given the key to, so that nothing undecided can
// still apply at the old one. The commands start afresh, and Aim returns the session of the
// old range, if there was one, for others to use.
func (ch *Chain) Aim(to ranges.RangeID) (released wire.WriteID) {
	moving := to != ch.home || (mutant.On("renumber-a-resent-pipeline") && ch.links > 1)
	if moving && ch.Pinned() && !mutant.On("renumber-a-resent-pipeline") {
		panic("chain: it leaves a range in which its head may have applied")
	}
	for c := ch.head; c != nil && c.stage != waiting; c = c.next {
		c.failed = false
		if moving {
			c.stage, c.void, c.open, c.moved = waiting, c.attempts, 0, false
		}
	}
	ch.unsent, ch.failures = ch.head, 0
	if moving {
		released, ch.session, ch.home, ch.stamp = ch.session, wire.WriteID{}, to, 0
		ch.links, ch.writes, ch.bytes, ch.limited = 0, 0, 0, 0
	}
	return released
}

// Next returns the command to send now, or nil if there is none.
func (ch *Chain) Next() *Command {
	for ch.unsent != nil && ch.unsent.answered {
		ch.unsent = ch.unsent.next
	}
	switch c := ch.unsent; {
	case c == nil:
	case ch.failures > 0: // Nothing would apply behind the gap.
	case c.stage != waiting, c == ch.head:
		return c
	case ch.long && ch.limited > 0: // It would only have to be sent again.
	case ch.undecided && ch.writes == 0 && c.Op.Writes(): // Only reads find out whether the range is back. Unsent, it can still be refused.
	case ch.head.stage == linked && ch.wouldLink(c) && ch.links < wire.MaxChain && ch.bytes+c.size()-ch.head.size() <= maxBytes:
		return c
	}
	return nil
}

func (ch *Chain) wouldLink(c *Command) bool {
	return c.Op.Writes() || ch.writes > 0 || (ch.undecided && !mutant.On("lease-read-while-undecided"))
}

// An Attempt is one sending of a command.
type Attempt struct {
	command *Command
	number  int
}

// Send makes an attempt at the command that Next has just returned, and writes it into req, all
// but Deadline and Forward. now is a past reading of the clock on which req.Since is to be.
//
// If the chain needs a session, Send calls open. That must return a session of the range that
// no other chain has, with the last number that was given out in it.
func (ch *Chain) Send(req *wire.Request, now clock.Time, open func() wire.WriteID) Attempt {
	c := ch.unsent
	ch.unsent = c.next
	if c.stage == waiting && ch.wouldLink(c) {
		ch.link(c, open)
	} else if c.stage == waiting {
		c.stage = leased
	}
	*req = wire.Request{Op: c.Op, Range: ch.home, Key: c.Key, Value: c.Value, Expected: c.Expected, Delta: c.Delta, Options: c.Options}
	if c.stage == linked {
		if c.open == 0 {
			ch.stamp = max(ch.stamp, ch.offered)
			c.since, c.stamp = now, ch.stamp
		}
		c.open++
		req.ID = wire.WriteID{Session: ch.session.Session, Seq: c.seq}
		req.Unanswered, req.Since, req.Stamp = uint16(c.seq-ch.head.seq), c.since, c.stamp
		if c.Op == wire.Get {
			req.Op = wire.OrderedGet
		}
	}
	c.attempts++
	return Attempt{command: c, number: c.attempts}
}

func (ch *Chain) link(c *Command, open func() wire.WriteID) {
	if ch.session.Session == 0 {
		ch.session = open()
	}
	ch.session.Seq++
	c.stage, c.seq = linked, ch.session.Seq
	ch.count(c, +1)
}

func (ch *Chain) count(link *Command, sign int) {
	ch.links += sign
	ch.bytes += sign * link.size()
	if link.Op.Writes() {
		ch.writes += sign
	}
	if link.Options.Room != 0 {
		ch.limited += sign
	}
}

// Hear takes the answer to an attempt, and reports whether that has made the head fail.
//
// An attempt that could not be sent must be heard as a refusal. One that has gone unanswered
// must be heard as wire.Unknown, and may still be heard once more, with its true answer.
func (ch *Chain) Hear(a Attempt, resp *wire.Response) (headFailed bool) {
	c := a.command
	if c.stage == ended || c.answered || a.number <= c.void {
		return false
	}
	switch code := resp.Code; {
	case c.stage == linked && code.Rejected():
		c.open-- // It does not come from the log, so it only refuses the attempt.
	case code.Final(), code == wire.ValueLost, code == wire.TooLong:
		ch.answer(c, resp)
		return false
	case code == wire.Moved:
		c.moved = true
	case code != wire.Unknown && c.stage == linked:
		c.open--
		c.makeRoomFor(resp.RoomNeeded())
		if resp.OffersReply() {
			c.takeOffer(resp)
		}
	}
	if a.number != c.attempts || c.failed || ch.awaitsResend(c) {
		return false
	}
	c.failed = true
	ch.failures++
	return c == ch.head
}

// awaitsResend reports whether c is among the commands that Aim has made due again.
func (ch *Chain) awaitsResend(c *Command) bool {
	first := ch.unsent
	return first != nil && first.stage != waiting && (first == c || c.stage == linked && first.seq < c.seq)
}

func (ch *Chain) answer(c *Command, resp *wire.Response) {
	c.answered, c.code, c.number, c.read, c.detail = true, resp.Code, resp.Number, resp.Value, resp.Detail
	if c != ch.head {
		c.read = bytes.Clone(c.read) // It has to wait for those before it.
	}
	if c.seen != nil && c.number == wire.AsSeen {
		c.number, c.read = 1, c.seen
	} else if c.Op == wire.Evaluate && c.code == wire.OK && c.number < 0 {
		c.addOffered()
	}
	if c.failed {
		c.failed = false
		ch.failures--
	}
}

// Collect ends the commands at the head that have been answered. A read whose value was lost
// starts afresh instead, if nothing has been sent behind it. So does a write that met too long a value. The chain then NeedsRoute.
func (ch *Chain) Collect() (done Ended) {
	for c := ch.head; c != nil && c.answered; c = ch.head {
		if c.stage == linked {
			ch.count(c, -1)
			ch.undecided = false // The session has passed the number of every undecided write.
		}
		if c.code == wire.TooLong {
			ch.restartAll()
			break
		} else if c.Options.Room != 0 {
			ch.long = c.restarts > 0
		}
		if c.code == wire.ValueLost && c.stage == linked && !c.Op.Writes() && (c.next == nil || c.next.stage == waiting) {
			c.restart()
			ch.unsent = c
			break
		}
		if ch.unsent == c {
			ch.unsent = c.next
		}
		ch.head = c.next
		done.add(c)
	}
	if ch.head == nil {
		ch.tail = nil
	}
	return done
}

// GiveUp ends every command. Were only the head to end, the next would be sent as the new
// head, and could apply without it.
func (ch *Chain) GiveUp() (done Ended) {
	ch.inferAnswers()
	mayApply, pinned := true, ch.Pinned()
	for c := ch.head; c != nil; c = ch.head {
		mayApply = mayApply && c.mayApply()
		c.undecided = mayApply && c.Op.Writes() && !c.answered
		ch.undecided = ch.undecided || c.undecided
		ch.head = c.next
		if mutant.On("head-gives-up-alone") && ch.head != nil {
			return ch.goOnWithout(c)
		}
		done.add(c)
	}
	if (pinned && !ch.undecided) || mutant.On("unknown-spends-the-session") {
		ch.session = wire.WriteID{} // A read is still open, and the session's next user could have a lower stamp.
	}
	*ch = Chain{home: ch.home, session: ch.session, stamp: ch.stamp, undecided: ch.undecided}
	return done
}

// inferAnswers answers the links that can only succeed, if a later one has been answered. That applied only after them.
func (ch *Chain) inferAnswers() {
	earlier := ch.head
	for c := ch.head; c != nil && c.mayApply(); c = c.next {
		for ; c.answered && earlier != c; earlier = earlier.next {
			if !earlier.answered && earlier.Op == wire.Put && earlier.Options.Flags&^wire.PastGate == 0 {
				ch.answer(earlier, &wire.Response{})
			}
		}
	}
}

// goOnWithout is the mistake of letting the command behind a head that has given up take its place.
func (ch *Chain) goOnWithout(old *Command) (done Ended) {
	if old.stage == linked {
		ch.count(old, -1)
	}
	if old.failed {
		ch.failures--
	}
	if !ch.head.failed {
		ch.head.failed = true
		ch.failures++
	}
	done.add(old)
	return done
}

// Release takes the session from a chain that is empty and not undecided, for others to use.
// It returns zero if the chain has none.
func (ch *Chain) Release() (session wire.WriteID) {
	if ch.head != nil || ch.undecided {
		panic("chain: its session is still in use")
	}
	session, ch.session, ch.stamp = ch.session, wire.WriteID{}, 0
	return session
}
