package statemachine

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A key with a time to live has a deadline on its range's clock. The key is absent from the first
// entry that brings the clock to that deadline, although it stays in the engine until it is swept.
//
// The engine holds the deadline in a header before the value: the range's Marker, eight bytes, and its wire.Anchor if it has one.
// Any other value is stored as it is. So a key without a time to live costs nothing, and a plain put
// removes a deadline without reading the old value. See journal/decisions/expiry.md.

// A Marker begins every header in a range. It is zero until the range's first write with a time to
// live, for which the leader draws it at random. So no value that is stored by then begins with it,
// and a later one that does is given a header with no deadline.
type Marker [16]byte

const headerBytes = len(Marker{}) + 8

// MaxStoredBytes is the longest value that a range puts into the engine.
const MaxStoredBytes = wire.MaxValueBytes + headerBytes + wire.AnchorBytes

// Encode returns the payload of the entry that gives a range this marker, unless it has one.
func (m Marker) Encode() []byte { return append([]byte{kindMarker}, m[:]...) }

func readMarker(r *codec.Reader) (m Marker) {
	if copy(m[:], r.Rest()) != len(m) || m == (Marker{}) {
		r.Fail()
	}
	return m
}

// begins reports whether b begins with the marker.
func (m *Marker) begins(b []byte) bool {
	return *m != Marker{} && len(b) >= len(m) && Marker(b) == *m
}

// cut splits what the engine holds into the value and its deadline, which is zero if there is none.
func (m *Marker) cut(stored []byte) (value []byte, deadline time.Duration) {
	if !m.begins(stored) {
		return stored, 0
	}
	deadline, hasAnchor := intent.LoadDeadline(time.Duration(binary.BigEndian.Uint64(stored[len(m):])))
	if hasAnchor {
		return stored[headerBytes+wire.AnchorBytes:], deadline
	}
	return stored[headerBytes:], deadline
}

// Anchor returns the one in what the engine holds, if any.
func (m *Marker) Anchor(stored []byte) wire.Anchor {
	if value, _ := m.cut(stored); len(stored)-len(value) > headerBytes {
		return wire.Anchor(stored[headerBytes:][:wire.AnchorBytes])
	}
	return ""
}

// join is the inverse of cut.
func (m *Marker) join(value []byte, deadline time.Duration, anchor wire.Anchor) []byte {
	if deadline == 0 && !m.begins(value) {
		return value
	}
	if *m == (Marker{}) {
		panic("a deadline in a range that has no marker")
	}
	stored := append(make([]byte, 0, headerBytes+len(anchor)+len(value)), m[:]...)
	stored = binary.BigEndian.AppendUint64(stored, uint64(intent.StoreDeadline(deadline, anchor)))
	return append(append(stored, anchor...), value...)
}

// A Decoder reads a range's stored values as of one reading of the range's clock.
type Decoder struct {
	Marker Marker
	Clock  time.Duration
}

// Decoder returns the Decoder for the data as it is now.
func (s *State) Decoder() Decoder { return Decoder{Marker: s.expiry.marker, Clock: s.clock} }

// Decode returns the value within stored, and the time that it has left, which is zero if it
// never expires. If it is not live, it has expired.
func (d *Decoder) Decode(stored []byte) (value []byte, ttl time.Duration, live bool) {
	value, deadline := d.Marker.cut(stored)
	if deadline == 0 {
		return value, 0, true
	}
	return value, deadline - d.Clock, deadline > d.Clock
}

// rounding is added to each time to live. A leader carries a fraction of a millisecond from
// entry to entry, so the range's clock can gain that much on real time between two of them.
const rounding = time.Millisecond

// Deadline returns the deadline of a key that is given ttl by an entry that leaves the clock at now, without its margin.
func Deadline(now, ttl time.Duration) time.Duration { return now + wholeMillis(ttl) + rounding }

func wholeMillis(d time.Duration) time.Duration {
	return (d + time.Millisecond - 1).Truncate(time.Millisecond)
}

// WithMargin adds whole milliseconds to a deadline or a time to live, for what a clock may gain. Clients are not told of them.
// So that they can be taken off again, the result falls short of a whole millisecond by a microsecond for each.
// No reading of a range's clock lies in between.
func WithMargin(d, margin time.Duration) time.Duration {
	return wholeMillis(d) + wholeMillis(margin) - min(wholeMillis(margin)/1000, 999*time.Microsecond)
}

// MarginOf returns the margin in what WithMargin has returned, also after a reading of the clock has been taken off that.
func MarginOf(d time.Duration) time.Duration {
	return ((wholeMillis(d) - d) * 1000).Truncate(time.Millisecond)
}

func withoutMargin(d time.Duration) time.Duration { return wholeMillis(d) - MarginOf(d) }

// newDeadline returns that of a key which w gives a time to live. That of a renamed key includes the margin that it had.
func (s *State) newDeadline(w *Write) time.Duration {
	ttl, margin := w.Options.TTL, min(clock.MostGained(w.Options.TTL), s.margin)
	if w.renames && s.margin != 0 {
		ttl, margin = withoutMargin(ttl), margin+MarginOf(ttl)
	}
	if mutant.On("deadline-has-no-margin") {
		margin = 0
	}
	return WithMargin(Deadline(s.clock, ttl), margin)
}

// MillisLeft is the answer to wire.ReturnTTL for a live key of which Decode returns ttl.
func MillisLeft(ttl time.Duration) int64 {
	if ttl == 0 {
		return 0
	}
	return max((withoutMargin(ttl) - rounding).Milliseconds(), 1)
}

// Expiring sums up a range's keys that have deadlines, whether or not those have passed.
type Expiring struct {
	Due     time.Duration // No deadline is earlier. It is zero only if there are none.
	AtLeast int64         // A lower bound on their number. At zero, only a sweep can tell if any are left.
}

// Add accounts for a write that may give its key deadline.
func (e *Expiring) Add(deadline time.Duration) {
	if e.Due == 0 || deadline < e.Due {
		e.Due = wholeMillis(deadline)
	}
}

// wrote accounts for a write that has left its key with deadline, or with none. What the key had
// before is not known, since most writes do not look.
func (e *Expiring) wrote(deadline time.Duration) {
	if deadline != 0 {
		e.Add(deadline)
		e.AtLeast = max(e.AtLeast, 1)
	} else if e.AtLeast > 0 {
		e.AtLeast--
	}
}

// expiry is the part of a State that is about times to live.
//
// Invariant: Due is zero while marker is. Marker.join checks it, for each deadline that is stored.
type expiry struct {
	marker Marker
	Expiring
	lastWrite Position // See Wrote. Zero while Due is.
}

// A Position is an entry's place in its range's log.
type Position struct {
	Term  ranges.Term
	Index ranges.Index
}

// Before reports whether p is earlier than q, which need not be in the same replica's log.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Birth is the position of a range that has applied nothing of its own.
var Birth = Position{Term: birthTerm, Index: BirthIndex}

// Wrote returns a position that no write which gave a deadline is later than, if the range is Dated.
func (s *State) Wrote() Position { return s.expiry.lastWrite }

// Dated reports whether the range has deadlines, and has had a Timing.Reading with the last write that gave one, or since.
func (s *State) Dated() bool { return s.expiry.lastWrite != Position{} }

// noteBatch follows a batch that leaves the range with deadlines.
func (s *State) noteBatch(c Writes) {
	switch mayGive := len(c.encoded) > 0 && !c.NoDeadlines; {
	case c.Reading != 0 && (mayGive || !s.Dated()):
		s.expiry.lastWrite = Position{Term: s.AppliedTerm, Index: s.Applied}
	case mayGive:
		s.expiry.lastWrite = Position{}
	}
}

// Expiring returns the summary of the range's deadlines.
func (s *State) Expiring() Expiring { return s.expiry.Expiring }

// Clock returns the range's clock, as of the last entry applied.
func (s *State) Clock() time.Duration { return s.clock }

// Marked reports whether the range has a marker.
func (s *State) Marked() bool { return s.expiry.marker != Marker{} }

// SetMarker applies m.
func (s *State) SetMarker(m Marker, b *engine.Batch) {
	if !s.Marked() {
		s.expiry.marker = m
		b.Add(engine.PutRecord, s.Home, markerName, s.expiry.marker[:])
	}
}

// Inherit prepares a new state to take over some or all of the data of another. It copies what
// gives that data its meaning: the clock, the marker and the transactions.
func (s *State) Inherit(from *State) {
	s.clock, s.expiry = from.clock, from.expiry
	s.expiry.AtLeast = 0
	if from.transactions != nil && !mutant.On("split-drops-locks") {
		s.transactions = from.transactions.Part(s.Desc.Span, s.Desc.Span.Contains([]byte(from.Desc.Span.Start)))
	}
	if s.Dated() {
		s.expiry.lastWrite = Birth
	}
}

// open returns what a key holds for a write, and its deadline, given what the engine has of it.
func (s *State) open(stored Value) (_ Value, deadline time.Duration) {
	stored.anchor = s.expiry.marker.Anchor(stored.Bytes)
	stored.Bytes, deadline = s.expiry.marker.cut(stored.Bytes)
	if deadline != 0 && deadline <= s.clock {
		return Value{}, 0
	}
	return stored, deadline
}

func (w *Write) keepsTTL() bool {
	return w.Options.Has(wire.KeepTTL) || w.Op == wire.Increment || w.Op == wire.Append
}

// deadlineAfter returns the deadline that w gives a key that has old, for oldDate or none, and whether the conditions
// of w allow that. Zero is none.
func (s *State) deadlineAfter(w *Write, old time.Duration, oldDate clock.Date) (next time.Duration, allowed bool) {
	o := w.Options
	switch {
	case mutant.On("expire-early") && o.TTL > 0:
		next = Deadline(s.clock, o.TTL*9/10)
	case mutant.On("expire-late") && o.TTL > 0:
		next = Deadline(s.clock, o.TTL+1500*time.Millisecond)
	case o.TTL > 0:
		next = s.newDeadline(w)
	case o.TTL < 0:
		next = s.clock
	case w.keepsTTL():
		next = old
	}
	const never = time.Duration(math.MaxInt64)
	from, to := cmp.Or(withoutMargin(old), never), cmp.Or(withoutMargin(next), never)
	from = max(from, s.clock+time.Millisecond) // A key that lives on in its margin has not expired.
	order := cmp.Compare(to, from)
	if o.Date != 0 && oldDate != 0 { // Deadlines for one date differ, by the way in which each was worked out.
		order = cmp.Compare(o.Date, oldDate)
	}
	return next, (!o.Has(wire.IfNoTTL) || from == never) && (!o.Has(wire.IfTTL) || from != never) &&
		(!o.Has(wire.IfLater) || order > 0) && (!o.Has(wire.IfSooner) || order < 0)
}

// writeExpiring is what applying w takes in a range that has a marker, or if w has options. It returns
// the result, and what the engine is to hold if that is OK.
func (s *State) writeExpiring(w *Write, stored Value) (Value, Result) {
	old, deadline := s.open(stored)
	value, deadline, result := s.evaluateExpiring(w, old, deadline)
	if result.Code != wire.OK {
		return stored, result
	}
	value.Bytes = s.expiry.marker.join(value.Bytes, deadline, value.anchor)
	s.expiry.wrote(deadline)
	return value, result
}

// evaluateExpiring is evaluate with w.Options, for a key that has a deadline or none. It also returns the next deadline.
func (s *State) evaluateExpiring(w *Write, old Value, deadline time.Duration) (Value, time.Duration, Result) {
	if meetsHead(w.Options, old) {
		return old, deadline, noString(old)
	}
	tooLong := w.Options.LacksRoomFor(old.Bytes)
	if tooLong && (w.Options.Seen == wire.Digest{} || w.Options.Seen != wire.DigestOf(old.Bytes)) {
		return old, deadline, Result{Code: wire.TooLong, Value: old.Bytes}
	}
	value, result := evaluate(w, old)
	if w.Op == wire.Append && meetsHead(w.Options, value) {
		return old, deadline, noString(value)
	}
	deadline, allowed := s.deadlineAfter(w, deadline, old.anchor.Date())
	if tooLong {
		result.Number = wire.AsSeen
	} else if w.Options.Has(wire.ReturnOld) && old.Found {
		result.Number, result.Value = 1, old.Bytes
	}
	if !allowed || w.Options.Has(wire.IfPresent) && !old.Found {
		result.Code = wire.No
	}
	if !value.Found || w.Options.TTL < 0 {
		return Value{}, 0, result
	}
	value.anchor = wire.AnchorOf(w.Options.Date)
	if w.keepsTTL() {
		value.anchor = old.anchor
	}
	return value, deadline, result
}

// KeepUndecided removes from known the keys that have deadlines, so that AppendWrites decides
// no write to them. A decided write, whose result the leader has worked out beforehand, is applied
// as a plain put, which would drop the deadline.
func (s *State) KeepUndecided(known Values) {
	if !s.Marked() {
		return
	}
	for key, v := range known {
		if s.expiry.marker.begins(v.Bytes) {
			delete(known, key)
			if mutant.On("expiry-lost-by-decided-write") {
				v.Bytes = v.Bytes[headerBytes:]
				known[key] = v
			}
		}
	}
}

// Swept deletes keys that have expired. Like a decided write it reads nothing: its leader vouches
// that, with all earlier entries applied, these keys have deadlines that this entry's clock has reached.
type Swept struct {
	Timing
	Keys []string

	// Last says that a sweep of the whole range ends with this entry, and that Left is true after it.
	Last bool
	Left Expiring
}

// Encode returns c as an entry's payload.
func (c Swept) Encode() []byte {
	b := c.Left.append(codec.AppendBool(c.Timing.append([]byte{kindSwept}), c.Last))
	for _, key := range c.Keys {
		b = codec.AppendBytes(b, key)
	}
	return b
}

func readSwept(r *codec.Reader) Swept {
	c := Swept{Timing: readTiming(r), Last: r.Bool(), Left: readExpiring(r)}
	for r.More() {
		c.Keys = append(c.Keys, string(r.Bytes()))
	}
	return c
}

// Sweep applies c.
func (s *State) Sweep(c Swept, b *engine.Batch) {
	s.advanceClock(c.Timing, b)
	for _, key := range c.Keys {
		if key := []byte(key); s.Desc.Span.Contains(key) {
			s.change(key, Value{}, b)
			s.expiry.wrote(0)
		}
	}
	if c.Last {
		s.expiry.Expiring = c.Left
		for in := range s.transactions.Intents() {
			s.expiry.expect(in)
		}
	}
	if s.expiry.Due == 0 {
		s.expiry.lastWrite = Position{}
	}
}

func (e Expiring) append(b []byte) []byte { return codec.AppendInt(appendMillis(b, e.Due), e.AtLeast) }

func readExpiring(r *codec.Reader) Expiring { return Expiring{Due: readMillis(r), AtLeast: r.Int()} }
