package statemachine

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Command is what an entry holds when it does not hold Writes: a Split, Measured, Checksum, Origin, Seal, Baseline,
// Marker, Swept, Keep, Freeze, Renew, Merge or End, or a MoveStep inside one of Raft's changes of membership.
type Command any

// The first byte of a command. A new format takes a new number.
const (
	kindWrites uint8 = iota + 1
	kindConditionalWrites
	kindSplit
	kindMeasured
	kindChecksum
	kindMoveStep
	kindDecidedWrites // Conditional writes, of which some or all are decided.
	kindBaseline
	kindOrigin
	kindSeal
)

// The commands of expiry.
const (
	kindMarker uint8 = iota + 16
	kindSwept
)

// Batches of writes of which some are a transaction's.
const (
	kindTransactionWrites uint8 = iota + 32
	kindBulkWrites              // One has more than MostWholeValues.
)

// The commands of merges.
const (
	kindFreeze uint8 = iota + 48
	kindRenew
	kindMerge
	kindEnd
	kindKeptSplit
	kindKeep
)

func isWrites(kind uint8) bool {
	return kind == kindWrites || kind == kindConditionalWrites || kind == kindDecidedWrites || kind == kindTransactionWrites || kind == kindBulkWrites
}

// FetchesAlone reports whether the entry with this payload must have Needs of its own. Not all of its values may find
// room, and every replica must go without the same ones.
func FetchesAlone(data []byte) bool { return len(data) > 0 && data[0] == kindBulkWrites }

// decidedBit is set in the op of a write that its result follows.
const decidedBit wire.Op = 0x40

// Writes is a batch of client writes. It stays encoded, as most entries are one.
// An empty batch only lets time pass, so that keys expire and an idle range forgets its sessions.
type Writes struct {
	Timing
	encoded []byte
}

// Timing is what a batch says of the range's clock and its sessions.
type Timing struct {
	// The clock advances by Elapsed, or else to Reading, in whole milliseconds. A replica can make sense of a reading
	// before it has applied the entries before it. That is encoded as a negative Elapsed.
	Elapsed, Reading time.Duration

	Retention time.Duration // For which idle sessions must be kept, in whole seconds. Zero keeps all.

	// Margin is the most that the clock will ever have gained since this entry, in whole milliseconds. Only one that
	// may give deadlines has it, from version.Margins on. It follows a Retention that is encoded as its complement.
	Margin time.Duration

	// NoDeadlines says that the batch gives none, from version.NoDeadlines on. It is encoded as a Margin of zero.
	NoDeadlines bool
}

func (t Timing) append(b []byte) []byte {
	b = appendMillis(b, cmp.Or(-t.Reading, t.Elapsed))
	if t.Margin == 0 && !t.NoDeadlines {
		return codec.AppendInt(b, t.Retention/time.Second)
	}
	return appendMillis(codec.AppendInt(b, ^(t.Retention/time.Second)), t.Margin)
}

func readTiming(r *codec.Reader) Timing {
	first, seconds := readMillis(r), r.Int()
	t := Timing{Elapsed: max(first, 0), Reading: max(-first, 0), Retention: time.Duration(max(seconds, ^seconds)) * time.Second}
	if seconds < 0 {
		t.Margin = readMillis(r)
		t.NoDeadlines = t.Margin == 0
	}
	return t
}

func appendMillis(b []byte, d time.Duration) []byte { return codec.AppendInt(b, d.Milliseconds()) }

func readMillis(r *codec.Reader) time.Duration { return time.Duration(r.Int()) * time.Millisecond }

// A Write is one write of a batch. Its slices point into the entry.
type Write struct {
	Op         wire.Op
	decided    bool   // See result.
	renames    bool   // It is a step with a wire.Anchor.
	Unanswered uint16 // See wire.Request.
	ID         wire.WriteID
	Age        time.Duration // Since its first attempt. Only earlier versions propose one, and their entries must apply as they did.
	Stamp      time.Duration // See wire.Request. A write that has one has no Age, and it is encoded as a negative one.

	Key, Value, Expected []byte
	Delta                int64
	Options              wire.Options

	// A conditional write is decided if its leader has tested the key already. Value
	// is then what the key is to hold, if the result is OK.
	result Result
}

// began returns what is held against the latest use of a forgotten session, when the range's clock reads now.
func (w *Write) began(now time.Duration) time.Duration {
	if w.Stamp != 0 {
		return w.Stamp
	}
	return now - w.Age
}

// tests reports whether applying w takes its key's value.
func (w *Write) tests() bool {
	return (w.Op.Conditional() || w.Options.Flags&^wire.ForRestore != 0) && !w.decided
}

// NeedsWhole reports whether applying a write takes all of its key's value, however long that is.
// An entry of a few such writes can take many megabytes to apply, so leaders limit them.
func NeedsWhole(op wire.Op, o wire.Options) bool {
	return op == wire.Append || op == wire.Expire || o.Has(wire.ReturnOld)
}

// Decidable reports whether a leader may decide a write. All that a decided write
// can say is which value its key is to hold, with no deadline.
func Decidable(op wire.Op, o wire.Options) bool {
	return op.Conditional() && op < wire.OrderedGet && o == wire.Options{Flags: o.Flags & wire.IfString}
}

func (w *Write) append(b []byte) []byte {
	op := w.Op
	if w.decided {
		op |= decidedBit
	}
	if w.Options == (wire.Options{}) {
		b = codec.AppendUint(b, op)
	} else {
		b = w.Options.Append(codec.AppendUint(b, op|wire.OptionsBit))
	}
	b = codec.AppendFixed(b, w.ID.Session)
	b = codec.AppendUint(b, w.ID.Seq)
	b = appendMillis(codec.AppendUint(b, w.Unanswered), cmp.Or(-w.Stamp, w.Age))
	b = codec.AppendBytes(b, w.Key)
	b = codec.AppendBytes(b, w.Value)
	if w.decided {
		return w.result.append(b)
	}
	return codec.AppendInt(codec.AppendBytes(b, w.Expected), w.Delta)
}

// WriteBytes bounds how much req adds to an entry.
func WriteBytes(req *wire.Request) int {
	bytes := len(req.Key) + len(req.Value) + len(req.Expected) + req.Options.DateBytes() + 48
	if req.Options.Room != 0 {
		bytes += len(req.Options.Seen) + 8
	}
	return bytes
}

// AppendWrites appends the command that carries the requests.
//
// It decides the conditional writes whose keys are in known, which must be what they
// hold just before this entry. It removes from known the keys that it writes.
func AppendWrites(b []byte, t Timing, requests []*wire.Request, known Values) []byte {
	kind := len(b)
	b = t.append(append(b, kindWrites))
	for _, req := range requests {
		w := Write{Op: req.Op, ID: req.ID, Key: req.Key, Value: req.Value, Expected: req.Expected, Delta: req.Delta}
		w.Options, w.Unanswered, w.Stamp = req.Options, req.Unanswered, req.Stamp
		known.decide(&w)
		b = w.append(b)
		switch {
		case w.Op.OfTransaction() && WholeValues(req) > MostWholeValues:
			b[kind] = kindBulkWrites
		case w.Op.OfTransaction():
			b[kind] = max(b[kind], kindTransactionWrites)
		case w.decided:
			b[kind] = max(b[kind], kindDecidedWrites)
		case w.tests():
			b[kind] = max(b[kind], kindConditionalWrites)
		}
	}
	return b
}

// All yields the writes in order.
func (c Writes) All() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for r := codec.NewReader(c.encoded); r.More(); {
			var w Write
			w.Op = codec.Uint[wire.Op](r)
			if w.Op&wire.OptionsBit != 0 {
				w.Op, w.Options = w.Op&^wire.OptionsBit, wire.ReadOptions(r)
			}
			w.ID.Session, w.ID.Seq = wire.SessionID(r.Fixed()), codec.Uint[uint64](r)
			w.Unanswered, w.Age = codec.Uint[uint16](r), readMillis(r)
			if w.Age < 0 && w.Age >= -wire.MaxStamp { // One that is lower has overflowed, and must apply as in version 0.1.0.
				w.Age, w.Stamp = 0, -w.Age
			}
			w.Key, w.Value = r.Bytes(), r.Bytes()
			w.decided = w.Op&decidedBit != 0
			if w.decided {
				w.Op, w.result = w.Op&^decidedBit, readResult(r)
			} else {
				w.Expected, w.Delta = r.Bytes(), r.Int()
			}
			if r.Err() != nil || !yield(w) {
				return
			}
		}
	}
}

// A Split splits the range at Keys.
type Split struct {
	Generation ranges.Generation
	FirstID    ranges.RangeID
	Elapsed    time.Duration // As in Timing. The new ranges start with the clock after it.
	Keep       Keep          // For the new ranges' Edges.
	Keys       []string
}

// Encode returns c as an entry's payload.
func (c Split) Encode() []byte {
	b := codec.AppendUint(codec.AppendUint([]byte{kindSplit}, c.Generation), c.FirstID)
	b = appendMillis(b, c.Elapsed)
	if c.Keep != (Keep{}) {
		b = c.Keep.append(b)
		b[0] = kindKeptSplit
	}
	for _, key := range c.Keys {
		b = codec.AppendBytes(b, key)
	}
	return b
}

// Measured tells every replica what the leader found by scanning the range.
type Measured struct {
	End         string // Of the span scanned. A split since then voids the count.
	Bytes, Keys int64
	Mark        Mark // When the scan began.
}

// Encode returns c as an entry's payload.
func (c Measured) Encode() []byte {
	b := codec.AppendBytes([]byte{kindMeasured}, c.End)
	return c.Mark.append(codec.AppendInt(codec.AppendInt(b, c.Bytes), c.Keys))
}

// A Checksum has every replica hash its state at this point of the log.
type Checksum struct{ Nonce uint64 }

// Encode returns c as an entry's payload.
func (c Checksum) Encode() []byte { return codec.AppendUint([]byte{kindChecksum}, c.Nonce) }

// A MoveStep rides in a change of membership, and gives the descriptor after it.
type MoveStep struct {
	Step   ranges.Step
	Desc   *ranges.Descriptor
	Reason string // Why, for Abandon.
}

// Encode returns c as a change's context.
func (c MoveStep) Encode() []byte {
	return codec.AppendBytes(c.Desc.Append([]byte{kindMoveStep, byte(c.Step)}), c.Reason)
}

// DecodeWrites reads data if it is a batch of writes.
func DecodeWrites(data []byte) (Writes, bool) {
	r := codec.NewReader(data)
	if !isWrites(codec.Uint[uint8](r)) {
		return Writes{}, false
	}
	return Writes{Timing: readTiming(r), encoded: r.Rest()}, r.Err() == nil
}

// Decode reads a Command.
func Decode(data []byte) (Command, error) {
	var c Command
	r := codec.NewReader(data)
	switch kind := codec.Uint[uint8](r); kind {
	case kindSplit, kindKeptSplit:
		split := Split{Generation: codec.Uint[ranges.Generation](r), FirstID: codec.Uint[ranges.RangeID](r), Elapsed: readMillis(r)}
		if kind == kindKeptSplit {
			split.Keep = readKeep(r)
		}
		for r.More() {
			split.Keys = append(split.Keys, string(r.Bytes()))
		}
		c = split
	case kindMeasured:
		c = Measured{End: string(r.Bytes()), Bytes: r.Int(), Keys: r.Int(), Mark: readMark(r)}
	case kindChecksum:
		c = Checksum{Nonce: codec.Uint[uint64](r)}
	case kindBaseline:
		c = Baseline{Sum: r.Fixed(), Records: readRecords(r)}
	case kindOrigin:
		c = Origin{OmitsLocks: r.Bool(), Records: readRecords(r)}
	case kindSeal:
		c = Seal{At: codec.Uint[ranges.Index](r), Sum: r.Fixed()}
	case kindMoveStep:
		c = MoveStep{Step: codec.Uint[ranges.Step](r), Desc: ranges.ReadDescriptor(r), Reason: string(r.Bytes())}
	case kindMarker:
		c = readMarker(r)
	case kindSwept:
		c = readSwept(r)
	case kindKeep:
		c = readKeep(r)
	case kindFreeze:
		c = readFreeze(r)
	case kindRenew:
		c = Renew{}
	case kindMerge:
		c = readMerge(r)
	case kindEnd:
		c = End{ranges.ReadRoute(r)}
	default:
		return nil, fmt.Errorf("unknown command %d: written by a newer version?", kind)
	}
	return c, r.Close()
}
