package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
)

// MaxTTL is the longest time to live. It leaves a range's clock room to add it.
const MaxTTL = 200 * 365 * 24 * time.Hour

// Options vary what an op does.
type Options struct {
	// TTL is the time to live that a put or an Expire gives its key, counted from when the write
	// applies. Zero is none. A negative one has passed already, so the write deletes the key.
	TTL   time.Duration
	Flags Flags

	// Date, unless it is zero, is when the key is to expire. TTL must then be positive, and is only a guess: the leader puts in
	// what is left as it logs the write. The key keeps the date, for IfLater and IfSooner. It waits for version.Dates.
	Date clock.Date

	// Room, unless it is zero, has a write with ReturnOld destroy no value that its client could fail to get.
	// The write applies only if the old value is no longer than this, and then its session keeps that for retries,
	// or if the client has Seen it. Otherwise the answer is TooLong. Only package chain knows what to do then.
	Room uint32
	Seen Digest
}

// NoRoom is the Options.Room for which any value is too long, unless it is empty. Zero would mean no limit.
// Leaders of version 0.2.0 put it in their entries.
const NoRoom = 1

// A Digest stands for a value.
type Digest [16]byte

// DigestOf returns the Digest of value.
func DigestOf(value []byte) Digest {
	sum := sha256.Sum256(value)
	return Digest(sum[:])
}

// AsSeen is the Number of a response to ReturnOld that has no Value, since that was the one in Options.Seen.
const AsSeen = 2

// Flags are the options that are either on or off.
type Flags uint32

const (
	// KeepTTL has a put leave the key's time to live as it is. Increment and Append always do.
	KeepTTL Flags = 1 << iota

	// ReturnOld has a write answer with what the key held, whether or not its condition holds.
	// The response's Number is 1 if the key existed, and its Value is the old value.
	ReturnOld

	// ReturnTTL has a Get answer with no value. The response's Number is the milliseconds
	// that the key has left, or zero if it never expires. With KeysOnly too, the Value is the
	// Number for the condition HasDeadline, as codec.AppendInt writes it, and then the key's Anchor.
	//
	// A node's own backup also sets it on a Scan, which no client may. That response's Value
	// holds such a number for each pair, as codec.AppendInt writes it.
	ReturnTTL

	// The conditions of an Expire. A key with no time to live counts as having an endless one.
	IfNoTTL
	IfTTL
	IfLater  // The key would expire later than it does now.
	IfSooner // The key would expire sooner.

	// withRoom is set only in an encoding, in which Room and Seen then follow.
	withRoom

	// IfPresent has an Increment of a missing key answer No.
	IfPresent

	// ReturnClock has a Get read no key, and answer with Response.Clock. See AskClock.
	ReturnClock

	// KeysOnly has a Get or a Scan answer with empty values.
	KeysOnly

	// ForRestore marks a Get, a Put, a PutIfAbsent, a Scan or a SetGate as a restore's, which passes a closed Gate. Only nodes may set it.
	ForRestore

	// ReturnVersion has a Get answer with a Number. If two answers have the same code and the same
	// Number, other than zero, then the key has not changed between them.
	ReturnVersion

	// Watch has a Get answer with the Number for the condition Untouched.
	Watch

	// PastGate marks a node's own request. A node of 0.4.0 that has yet to hear its cluster's version would refuse a transaction without it.
	PastGate

	// Reverse has a Scan go down from its Key through its End, both included. See ScanBack.
	Reverse

	// Sliced has a Get within a transaction answer with only a Slice of the value. The Number is the length of it all.
	Sliced

	// IfString has a write, or a Get within a transaction, answer No if the key holds the head of a collection, or if an Append
	// would make it seem to. The Number is then HeadNumber, and nothing changes.
	IfString

	// Raw lets a request pass Request.Guard, and so see and write the pages and heads of collections. Only nodes and admins may set it.
	// The port that reads it takes it off, and no node of 0.5.0 is sent it.
	Raw

	// withDate is set only in an encoding, in which Date then follows TTL.
	withDate

	flagLimit
)

// Has reports whether flag is set.
func (o Options) Has(flag Flags) bool { return o.Flags&flag != 0 }

// AsOf returns o with the TTL that its Date leaves on a day.
func (o Options) AsOf(today clock.Date) Options {
	if o.Date > today {
		o.TTL = min(o.Date.Sub(today), MaxTTL)
	} else if o.Date != 0 {
		o.TTL, o.Date = -1, 0
	}
	return o
}

// DateBytes bounds what Date adds to an encoding, or to the lock that holds its Anchor.
func (o Options) DateBytes() int {
	if o.Date == 0 {
		return 0
	}
	return 2 * AnchorBytes
}

// KeepsLong reports whether the write's session may have to keep more than MaxKeptValueBytes for it.
func (o Options) KeepsLong() bool { return o.Room > MaxKeptValueBytes }

// LacksRoomFor reports whether the write may destroy value only if its client has Seen it.
func (o Options) LacksRoomFor(value []byte) bool {
	return o.Room != 0 && len(value) > int(o.Room) || o.Room == NoRoom && len(value) > 0
}

// check reports why o makes no sense with op, if it makes none.
func (o Options) check(op Op) error {
	o.Flags &^= Raw
	var allowed Flags
	takesTTL := false
	switch op {
	case Get:
		allowed = ReturnTTL | ReturnClock | KeysOnly | ReturnVersion | Watch | PastGate
	case Commit, Evaluate:
		allowed = PastGate
	case Scan:
		allowed = KeysOnly | Reverse | PastGate
	case OrderedGet:
		allowed = ReturnTTL
	case Put, PutIfAbsent, PutIfPresent, CompareAndSet:
		allowed, takesTTL = KeepTTL|ReturnOld, !o.Has(KeepTTL)
	case DeleteIfPresent, CompareAndDelete:
		allowed = ReturnOld
	case Increment:
		allowed = IfPresent
	case Expire:
		allowed, takesTTL = ReturnOld|IfNoTTL|IfTTL|IfLater|IfSooner, true
	}
	if op == Get || op == Put || op == PutIfAbsent || op == Scan || op == SetGate {
		allowed |= ForRestore
	}
	if op >= Put && op <= Expire && op != Delete && op != OrderedGet {
		allowed |= IfString
	}
	switch {
	case o.TTL != 0 && !takesTTL, o.Flags&^allowed&KeepTTL != 0:
		return errors.New("only a put can take a new time to live or keep the old one, and none can do both")
	case op == SetGate && !o.Has(ForRestore), o.Flags&^allowed != 0, o.Room != 0 && !o.Has(ReturnOld), o.Room > MaxValueBytes:
		return fmt.Errorf("operation %d does not take the options %+v", op, o)
	case o.Date < 0, o.Date != 0 && o.TTL <= 0:
		return errors.New("a date of expiry must be after 1970, and come with a time to live")
	case o.TTL > MaxTTL:
		return fmt.Errorf("time to live of %v is over the limit of 200 years", o.TTL)
	}
	return nil
}

// OptionsBit is set in an encoded op if the encoding has Options too.
const OptionsBit Op = 0x20

// Append appends o's encoding to b.
func (o Options) Append(b []byte) []byte {
	if o.Room != 0 {
		o.Flags |= withRoom
	}
	if o.Date == 0 {
		b = codec.AppendInt(codec.AppendUint(b, o.Flags), o.TTL)
	} else {
		b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, o.Flags|withDate), o.TTL), o.Date)
	}
	if o.Room == 0 {
		return b
	}
	b = codec.AppendUint(b, o.Room)
	if o.Seen == (Digest{}) {
		return codec.AppendBytes(b, "")
	}
	return codec.AppendBytes(b, o.Seen[:])
}

// ReadOptions reads options.
func ReadOptions(r *codec.Reader) Options {
	o := Options{Flags: codec.Uint[Flags](r), TTL: time.Duration(r.Int())}
	if o.Has(withDate) {
		o.Flags, o.Date = o.Flags&^withDate, clock.Date(r.Int())
		if o.Date == 0 {
			r.Fail()
		}
	}
	if o.Has(withRoom) {
		o.Flags, o.Room = o.Flags&^withRoom, codec.Uint[uint32](r)
		copy(o.Seen[:], r.Bytes())
		if o.Room == 0 {
			r.Fail()
		}
	}
	return o
}
