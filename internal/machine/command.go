package machine

import (
	"fmt"
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// A Command is what an entry holds when it does not hold Writes: a Split, Measured
// or Checksum, or a MoveStep inside one of Raft's changes of membership.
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
)

// decidedBit is set in the op of a write that its result follows.
const decidedBit wire.Op = 0x40

// Writes is a batch of client writes. It stays encoded, as most entries are one.
type Writes struct {
	Elapsed time.Duration // Since the same leader's previous batch.
	encoded []byte
}

// A Write is one of them. Its slices point into the entry.
type Write struct {
	Op                   wire.Op
	ID                   wire.WriteID
	Key, Value, Expected []byte
	Delta                int64

	// A conditional write is decided if its leader has tested the key already. Value
	// is then what the key is to hold, if the result is OK.
	decided bool
	result  Result
}

// tests reports whether applying w takes its key's value.
func (w *Write) tests() bool { return w.Op.Conditional() && !w.decided }

func (w *Write) append(b []byte) []byte {
	op := w.Op
	if w.decided {
		op |= decidedBit
	}
	b = codec.AppendUint(b, op)
	b = codec.AppendUint(b, w.ID.Session)
	b = codec.AppendUint(b, w.ID.Seq)
	b = codec.AppendBytes(b, w.Key)
	b = codec.AppendBytes(b, w.Value)
	if w.decided {
		return codec.AppendInt(codec.AppendUint(b, w.result.Code), w.result.Number)
	}
	return codec.AppendInt(codec.AppendBytes(b, w.Expected), w.Delta)
}

// WriteBytes bounds how much req adds to an entry.
func WriteBytes(req *wire.Request) int {
	return len(req.Key) + len(req.Value) + len(req.Expected) + 48
}

// EncodeWrites returns the command that carries the requests. Time is counted in
// whole milliseconds, rounded down.
//
// It decides the conditional writes whose keys are in known, which must be what they
// hold just before this entry. It uses known up.
func EncodeWrites(elapsed time.Duration, requests []*wire.Request, known Values) []byte {
	size := 16
	for _, req := range requests {
		size += WriteBytes(req)
	}
	b := codec.AppendInt(append(make([]byte, 0, size), kindWrites), elapsed.Milliseconds())
	for _, req := range requests {
		w := Write{Op: req.Op, ID: req.ID, Key: req.Key, Value: req.Value, Expected: req.Expected, Delta: req.Delta}
		known.decide(&w)
		if b = w.append(b); w.decided {
			b[0] = kindDecidedWrites
		} else if w.tests() && b[0] == kindWrites {
			b[0] = kindConditionalWrites
		}
	}
	return b
}

// All yields the writes in order.
func (c Writes) All() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for r := codec.NewReader(c.encoded); r.More(); {
			w := Write{
				Op:  codec.Uint[wire.Op](r),
				ID:  wire.WriteID{Session: codec.Uint[wire.SessionID](r), Seq: codec.Uint[uint64](r)},
				Key: r.Bytes(), Value: r.Bytes(),
			}
			if w.decided = w.Op&decidedBit != 0; w.decided {
				w.Op, w.result = w.Op&^decidedBit, Result{Code: codec.Uint[wire.Code](r), Number: r.Int()}
			} else {
				w.Expected, w.Delta = r.Bytes(), r.Int()
			}
			if r.Err() != nil || !yield(w) {
				return
			}
		}
	}
}

// A Split cuts the range at Keys.
type Split struct {
	Generation ranges.Generation
	FirstID    ranges.RangeID
	Keys       []string
}

// Encode returns c as an entry's payload.
func (c Split) Encode() []byte {
	b := codec.AppendUint(codec.AppendUint([]byte{kindSplit}, c.Generation), c.FirstID)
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
	if kind := codec.Uint[uint8](r); kind != kindWrites && kind != kindConditionalWrites && kind != kindDecidedWrites {
		return Writes{}, false
	}
	return Writes{Elapsed: time.Duration(r.Int()) * time.Millisecond, encoded: r.Rest()}, r.Err() == nil
}

// Decode reads a Command.
func Decode(data []byte) (Command, error) {
	var c Command
	r := codec.NewReader(data)
	switch kind := codec.Uint[uint8](r); kind {
	case kindSplit:
		split := Split{Generation: codec.Uint[ranges.Generation](r), FirstID: codec.Uint[ranges.RangeID](r)}
		for r.More() {
			split.Keys = append(split.Keys, string(r.Bytes()))
		}
		c = split
	case kindMeasured:
		c = Measured{End: string(r.Bytes()), Bytes: r.Int(), Keys: r.Int(), Mark: readMark(r)}
	case kindChecksum:
		c = Checksum{Nonce: codec.Uint[uint64](r)}
	case kindMoveStep:
		c = MoveStep{Step: codec.Uint[ranges.Step](r), Desc: ranges.ReadDescriptor(r), Reason: string(r.Bytes())}
	default:
		return nil, fmt.Errorf("unknown command %d: written by a newer version?", kind)
	}
	return c, r.Close()
}
