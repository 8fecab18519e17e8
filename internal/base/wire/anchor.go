package wire

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
)

// An Anchor goes with a deadline from key to key, so that moving it adds no time. Package program gives it its meaning.
// A range only keeps it, until the key gets another time to live or none. It is empty, or has AnchorBytes.
type Anchor string

// AnchorBytes is part of the stored formats.
const AnchorBytes = 16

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
