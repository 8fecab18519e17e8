package chain

import (
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Receiver is told how a command ended.
type Receiver interface {
	Receive(wire.Response, error)
}

// A Keeper is the Receiver of a command that has Options.Room, or of a Commit or an Evaluate.
type Keeper interface {
	// MakeRoom reports whether the receiver can hold a value of so many bytes until the command
	// has ended, in place of any that it has made room for before. It must not block, or use the chain.
	MakeRoom(bytes int) bool
}

// A Command is one read or write of a chain's key. Its owner sets the exported fields,
// pushes it once, and then leaves it alone until it has ended. The chain may change Options.Room, Options.Seen and the Delta of a Commit or an Evaluate.
type Command struct {
	Key, Value, Expected []byte // As in wire.Request.
	Delta                int64
	Options              wire.Options
	Op                   wire.Op // Any but wire.Scan and wire.OrderedGet.

	// Arrival, unless it is zero, is equal for commands that had all come from their
	// client before any of them was pushed.
	Arrival uint64

	// These two are for whoever drives the chain.
	Deadline clock.Time
	To       Receiver

	next    *Command
	sharers *Command // Reads that get this one's outcome, linked by next.

	stage     stage
	failed    bool // Its latest attempt has come back without an answer.
	moved     bool // Its range has said wire.Moved, which speaks for every attempt.
	answered  bool
	undecided bool // It ended without an answer, and may have applied or may yet.

	restarts uint8  // How often it has met wire.TooLong.
	seen     []byte // What Options.Seen stands for.

	offered map[int64][]byte // The replies of a program, by their receipts.

	attempts int           // Made so far, and so the number of the latest.
	void     int           // Attempts up to this one were made at another range.
	open     int           // Attempts at a link that have not been refused.
	since    clock.Time    // No later than the sending of any of those.
	stamp    time.Duration // Of all of those.
	seq      uint64

	code   wire.Code
	number int64
	read   []byte
	detail string
}

type stage uint8

const (
	waiting stage = iota // Not sent, or only to a range that will never apply it.
	leased               // Sent as a plain read, which a leader serves under its lease.
	linked               // Sent as a link: it has a number in the session, and goes through the log.
	ended
)

func (c *Command) size() int { return len(c.Key) + len(c.Value) + len(c.Expected) }

// mayApply reports whether c is a link of which some attempt has applied, or still could.
func (c *Command) mayApply() bool {
	return c.stage == linked && !c.tooLong() && (c.answered || c.open > 0 && !c.moved)
}

func (c *Command) tooLong() bool { return c.answered && c.code == wire.TooLong }

// restart makes c as if it had not been sent. No attempt at it may be able to change anything.
func (c *Command) restart() {
	c.stage, c.answered, c.failed, c.void, c.open, c.moved = waiting, false, false, c.attempts, 0, false
}

// Stamp returns the wire.Request.Stamp of those attempts.
func (c *Command) Stamp() time.Duration { return c.stamp }

// An Outcome is what may be said of a command that has ended.
type Outcome uint8

const (
	Answered   Outcome = iota
	NotApplied         // It has changed nothing, and never will.
	Unknown            // It is a write that may have applied, or may yet, or one whose answer is lost for good.
)

// Outcome says how c ended. The response is set only with Answered. If c was the head when it was
// answered, the response's Value is the very slice that Hear was given.
//
// Outcome hands the value over, and so may be called only once. The command's owner may keep
// it for long, and must not thereby keep a value that it has copied or dropped.
func (c *Command) Outcome() (wire.Response, Outcome) {
	value := c.read
	c.read = nil
	switch {
	case c.answered && c.code != wire.ValueLost && c.code != wire.TooLong:
		return wire.Response{Code: c.code, Value: value, Number: c.number, Detail: c.detail}, Answered
	case c.undecided, c.answered && c.code == wire.ValueLost && c.Op.Writes():
		return wire.Response{}, Unknown
	}
	return wire.Response{}, NotApplied
}

// Ended is commands that have left their chain, which no longer touches them.
type Ended struct{ first, last *Command }

// Any reports whether there are some.
func (e Ended) Any() bool { return e.first != nil }

// All yields the commands in the order in which they were pushed.
func (e Ended) All() iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		for c := e.first; c != nil; {
			next := c.next
			c.next = nil
			if !yield(c) {
				return
			}
			c = next
		}
	}
}

// add ends c and the reads that share its request.
func (e *Ended) add(c *Command) {
	// An attempt on a silent connection may keep c alive for long.
	c.stage, c.Value, c.Expected, c.seen, c.offered = ended, nil, nil, nil, nil
	c.next = nil
	last := c
	for sharer := c.sharers; sharer != nil; { // The latest comes first, so each goes in right behind c.
		earlier := sharer.next
		sharer.stage, sharer.answered = ended, c.answered
		sharer.code, sharer.number, sharer.read, sharer.detail = c.code, c.number, c.read, c.detail
		if c.next == nil {
			last = sharer
		}
		sharer.next, c.next, sharer = c.next, sharer, earlier
	}
	c.sharers = nil
	if e.first == nil {
		e.first = c
	} else {
		e.last.next = c
	}
	e.last = last
}
