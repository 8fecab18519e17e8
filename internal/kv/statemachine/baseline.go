package statemachine

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// A Baseline tells what a range was just before its first write. It changes nothing. A recovery that has data with the same
// hash can replay the log from there, without the entries that led to the range's birth.
// See journal/bugs/recover-stops-at-a-dropped-split.md.
type Baseline struct {
	Records []engine.Record
	Sum     uint64 // The Hash of those, and of the pairs that are live by their clock. A sweep may have removed any of the others.
}

// maxBaselineBytes bounds the records. Only locks that the range was born with can reach it.
const maxBaselineBytes = 64 << 10

// BaselineRecords returns nil if the range is past its baseline, or if that would be too large.
func (s *State) BaselineRecords() []engine.Record {
	if s.LatestUse() != 0 || s.transactions.HasShelved() {
		return nil
	}
	if c := (Baseline{Records: s.Records()}); len(c.Encode()) <= maxBaselineBytes {
		return c.Records
	}
	return nil
}

// Encode returns c as an entry's payload.
func (c Baseline) Encode() []byte {
	b := codec.AppendFixed([]byte{kindBaseline}, c.Sum)
	for _, r := range c.Records {
		b = codec.AppendBytes(codec.AppendBytes(b, r.Name), r.Value)
	}
	return b
}

func readBaseline(r *codec.Reader) Baseline {
	c := Baseline{Sum: r.Fixed()}
	for r.More() {
		c.Records = append(c.Records, engine.Record{Name: r.Bytes(), Value: r.Bytes()})
	}
	return c
}
