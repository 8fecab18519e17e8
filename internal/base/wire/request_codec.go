package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// MaxBoundBytes limits the bounds of a scan. The least key after a key is one
// byte longer, and a scan must be able to go on from there.
const MaxBoundBytes = MaxKeyBytes + 1

// Size is the number of bytes that q's slices hold.
func (q *Request) Size() int { return len(q.Key) + len(q.Value) + len(q.Expected) + len(q.End) }

// Size is the number of bytes in the keys and values that p carries.
func (p *Response) Size() int {
	size := len(p.Value)
	for _, pair := range p.Pairs {
		size += len(pair.Key) + len(pair.Value)
	}
	return size
}

// Clone returns a copy of p whose keys and values share no memory with p's.
func (p *Response) Clone() Response {
	clone, space := *p, make([]byte, 0, p.Size())
	keep := func(b []byte) []byte {
		if len(b) == 0 {
			return nil
		}
		space = append(space, b...)
		return slices.Clip(space[len(space)-len(b):])
	}
	clone.Value, clone.Pairs, clone.Resume = keep(p.Value), slices.Clone(p.Pairs), slices.Clone(p.Resume)
	for i, pair := range p.Pairs {
		clone.Pairs[i] = Pair{Key: keep(pair.Key), Value: keep(pair.Value)}
	}
	return clone
}

// CheckSizes is the part of Validate that does not depend on routing: it checks
// the op and its options, and the lengths of keys and values.
func (q *Request) CheckSizes() error { return q.checkSizes(false) }

func (q *Request) checkSizes(forwarded bool) error {
	keyLimit := MaxKeyBytes
	if q.Op == Scan || q.Op == SetGate || q.Op == Merge || q.Op.Unlocks() {
		keyLimit = MaxBoundBytes
	}
	switch key, value := max(len(q.Key), len(q.End)), max(len(q.Value), len(q.Expected)); {
	case q.Op < Get || q.Op >= opLimit:
		return fmt.Errorf("unknown operation %d", q.Op)
	case key > keyLimit:
		return fmt.Errorf("key of %d bytes is over the limit of %d", key, MaxKeyBytes)
	case q.Op == Commit:
		return cmp.Or(q.Options.check(q.Op), q.checkCommit(forwarded))
	case value > MaxTransactionBytes && q.Op == Evaluate:
		return fmt.Errorf("program of %d bytes is over the limit of %d", value, MaxTransactionBytes)
	case value > MaxValueBytes && q.Op != Prepare && q.Op != Merge && q.Op != Evaluate:
		return fmt.Errorf("value of %d bytes is over the limit of %d", value, MaxValueBytes)
	case q.Options != Options{}, q.Op == SetGate:
		return q.Options.check(q.Op)
	}
	return nil
}

// Validate reports why a store must not be given q, if it must not.
func (q *Request) Validate() error { return q.validate(false) }

// ValidateForwarded is Validate for a request from another node's store. That node may have made it, and so have given it anchors.
func (q *Request) ValidateForwarded() error { return q.validate(true) }

func (q *Request) validate(forwarded bool) error {
	switch {
	case q.Range == 0:
		return errors.New("request names no range")
	case q.Op.Writes() && (q.ID.Session == 0 || q.ID.Seq == 0):
		return errors.New("write has no ID")
	case q.Op.Writes() && uint64(q.Unanswered) >= min(q.ID.Seq, MaxChain):
		return fmt.Errorf("write %d cannot follow %d unanswered ones", q.ID.Seq, q.Unanswered)
	case q.Op == Decide, q.Op.OfTransaction() && (q.Unanswered > 0 || q.Range == ranges.SystemRange):
		return errors.New("a transaction cannot be sent in this way")
	case q.Unanswered > 0 && q.Options.KeepsLong():
		return errors.New("only the head of a chain may have a long value kept")
	}
	return q.checkSizes(forwarded)
}

func (op Op) hasValue() bool {
	return op == Put || op == PutIfAbsent || op == PutIfPresent || op == CompareAndSet || op == Append || op.OfTransaction()
}

// longestInSection is the longest Value of a Commit or an Evaluate that lies within the request's section, which could not hold
// every one. A longer one follows the section, and an empty one stands in its place.
const longestInSection = 8 << 20

// stampBit is set in the encoded op of a write that has a Stamp.
const stampBit Op = 0x40

// readClock reads a time on a range's clock, which is never zero.
func readClock(r *codec.Reader) time.Duration {
	millis := codec.Uint[uint64](r)
	if millis == 0 || millis > uint64(MaxStamp/time.Millisecond) {
		r.Fail()
		return 0
	}
	return time.Duration(millis) * time.Millisecond
}

// Append appends q's encoding to b, leaving out the fields that its op ignores.
func (q *Request) Append(b []byte) []byte {
	b, start := codec.BeginSection(b)
	op := q.Op
	if q.Stamp != 0 && op.Writes() {
		op |= stampBit
	}
	if q.Options == (Options{}) {
		b = codec.AppendUint(b, op)
	} else {
		b = q.Options.Append(codec.AppendUint(b, op|OptionsBit))
	}
	b = codec.AppendBool(b, q.Forward)
	b = codec.AppendUint(b, q.Range)
	b = codec.AppendBytes(b, q.Key)
	b = codec.AppendInt(b, q.Deadline)
	if q.Op.Writes() {
		b = codec.AppendFixed(b, q.ID.Session)
		b = codec.AppendUint(b, q.ID.Seq)
		b = codec.AppendUint(b, q.Unanswered)
		b = codec.AppendInt(b, q.Deadline-q.Since)
	}
	if op != q.Op {
		b = codec.AppendUint(b, uint64(q.Stamp.Milliseconds()))
	}
	if (q.Op == Commit || q.Op == Evaluate) && (len(q.Value) == 0 || len(q.Value) > longestInSection) {
		return codec.AppendBytes(codec.EndSection(q.appendRoom(codec.AppendBytes(b, "")), start), q.Value)
	}
	if q.Op.hasValue() {
		b = codec.AppendBytes(b, q.Value)
	}
	switch q.Op {
	case Scan:
		b = codec.AppendUint(codec.AppendBytes(b, q.End), q.Limit)
	case CompareAndSet, CompareAndDelete:
		b = codec.AppendBytes(b, q.Expected)
	case Increment, SetGate:
		b = codec.AppendInt(b, q.Delta)
	case Commit, Evaluate:
		b = q.appendRoom(b)
	}
	return codec.EndSection(b, start)
}

func (q *Request) appendRoom(b []byte) []byte {
	if q.Delta != 0 {
		return codec.AppendInt(b, q.Delta)
	}
	return b
}

// ReadRequest reads a request, whose slices alias the input. It is left to
// Validate to find fault with it, so that the sender can be told what is wrong.
func ReadRequest(outer *codec.Reader) Request {
	r := codec.NewReader(outer.Section())
	q := Request{Op: codec.Uint[Op](r)}
	if q.Op&OptionsBit != 0 {
		q.Op, q.Options = q.Op&^OptionsBit, ReadOptions(r)
	}
	stamped := q.Op&stampBit != 0
	q.Op &^= stampBit
	if q.Op >= opLimit || q.Options.Flags >= flagLimit || stamped && !q.Op.Writes() {
		return Request{Newer: true}
	}
	q.Forward, q.Range, q.Key = r.Bool(), codec.Uint[ranges.RangeID](r), readBytes(r)
	q.Deadline = clock.Time(r.Int())
	if q.Op.Writes() {
		q.ID = WriteID{Session: SessionID(r.Fixed()), Seq: codec.Uint[uint64](r)}
		q.Unanswered = codec.Uint[uint16](r)
		q.Since = q.Deadline - clock.Time(r.Int())
	}
	if stamped {
		q.Stamp = readClock(r)
	}
	if q.Op.hasValue() {
		q.Value = readBytes(r)
	}
	switch q.Op {
	case Scan:
		q.End, q.Limit = readBytes(r), codec.Uint[uint32](r)
	case CompareAndSet, CompareAndDelete:
		q.Expected = readBytes(r)
	case Increment, SetGate:
		q.Delta = r.Int()
	case Commit, Evaluate:
		if q.Value == nil {
			q.Value = readBytes(outer)
		}
		if r.More() {
			q.Delta = r.Int()
		}
	}
	if r.Err() != nil {
		outer.Fail()
	} else if r.More() {
		return Request{Newer: true}
	}
	return q
}

// readBytes yields nil for no bytes, as an empty slice would keep the input alive.
func readBytes(r *codec.Reader) []byte {
	if b := r.Bytes(); len(b) > 0 {
		return b
	}
	return nil
}

// A response says which of its fields follow. Most have one or none.
const (
	withValue uint8 = 1 << iota
	withNumber
	withPage
	withDetail
	withRoute
	withClock
	withUnknownField
)

// Append appends p's encoding to b.
func (p *Response) Append(b []byte) []byte {
	b = append(codec.AppendUint(b, p.Code), 0)
	fields := len(b) - 1
	if len(p.Value) > 0 {
		b[fields] |= withValue
		b = codec.AppendBytes(b, p.Value)
	}
	if p.Number != 0 {
		b[fields] |= withNumber
		b = codec.AppendInt(b, p.Number)
	}
	if len(p.Pairs) > 0 || len(p.Resume) > 0 {
		b[fields] |= withPage
		b = codec.AppendCount(b, len(p.Pairs))
		for _, pair := range p.Pairs {
			b = codec.AppendBytes(codec.AppendBytes(b, pair.Key), pair.Value)
		}
		b = codec.AppendBytes(b, p.Resume)
	}
	if p.Detail != "" {
		b[fields] |= withDetail
		b = codec.AppendBytes(b, p.Detail)
	}
	if p.Route != nil {
		b[fields] |= withRoute
		b = p.Route.Append(b)
	}
	if p.Clock != 0 {
		b[fields] |= withClock
		b = codec.AppendUint(b, uint64(p.Clock.Milliseconds()))
	}
	return b
}

// ReadResponse reads a response, whose slices alias the input.
func ReadResponse(r *codec.Reader) Response {
	p := Response{Code: codec.Uint[Code](r)}
	fields := codec.Uint[uint8](r)
	if fields >= withUnknownField {
		r.Fail()
		return Response{}
	}
	if fields&withValue != 0 {
		p.Value = readBytes(r)
	}
	if fields&withNumber != 0 {
		p.Number = r.Int()
	}
	if fields&withPage != 0 {
		if n := r.Count(); n > 0 {
			p.Pairs = make([]Pair, n)
		}
		for i := range p.Pairs {
			p.Pairs[i] = Pair{Key: readBytes(r), Value: readBytes(r)}
		}
		p.Resume = readBytes(r)
	}
	if fields&withDetail != 0 {
		p.Detail = string(r.Bytes())
	}
	if fields&withRoute != 0 {
		route := ranges.ReadRoute(r)
		p.Route = &route
	}
	if fields&withClock != 0 {
		p.Clock = readClock(r)
	}
	if p.Code >= codeLimit {
		return Response{Code: Unknown, Detail: fmt.Sprintf("the answer has code %d, which version %v does not know", p.Code, version.Binary)}
	}
	return p
}
