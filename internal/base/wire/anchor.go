package wire

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
)

// An Anchor goes with a deadline from key to key, so that moving it adds no time. Package program gives it its meaning, but for AnchorOf.
// A range only keeps it, until the key gets another time to live or none. It is empty, or has AnchorBytes.
type Anchor string

// AnchorBytes is part of the stored formats.
const AnchorBytes = 16

// dateMark begins the Anchor of a date. Package program never sets all those bits.
const dateMark = ^uint64(0)

// AnchorOf returns the Anchor of a deadline that was given for a date, or none for zero.
func AnchorOf(date clock.Date) Anchor {
	if date == 0 {
		return ""
	}
	return Anchor(codec.AppendFixed(codec.AppendFixed(make([]byte, 0, AnchorBytes), dateMark), uint64(date)))
}

// Date is the inverse of AnchorOf. It returns zero for any other Anchor.
func (a Anchor) Date() clock.Date {
	if a == "" {
		return 0
	}
	if r := codec.NewReader([]byte(a)); r.Fixed() == dateMark {
		return clock.Date(r.Fixed())
	}
	return 0
}

// anchorBit is set in the encoded op of a step that has an Anchor.
const anchorBit Op = 0x40

// ReadAnchor reads one that is not empty, as codec.AppendBytes has written it.
func ReadAnchor(r *codec.Reader) Anchor {
	a := Anchor(r.Bytes())
	if len(a) != AnchorBytes {
		r.Fail()
	}
	return a
}

// RefuseAnchors returns an error if t has any. Only a node's own transactions may.
func (t *Transaction) RefuseAnchors() error {
	if slices.ContainsFunc(t.Conditions, func(c Condition) bool { return c.Test == HasAnchor }) ||
		slices.ContainsFunc(t.Steps, func(s Step) bool { return s.Anchor != "" }) {
		return errors.New("a client cannot set or test the anchor of a deadline")
	}
	return nil
}
