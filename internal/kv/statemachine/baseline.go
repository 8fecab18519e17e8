package statemachine

// A recovery may have a copy from before a range's birth, and the range's log, but not the entries between them. The log has
// what shows whether it follows from that copy: an Origin, from which a replay can start, and a Seal, which that replay must meet.
// See journal/bugs/recover-stops-at-a-dropped-split.md.

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// An Origin has a range's records, as they were before its first write. From that entry on, the range is Unsealed.
type Origin struct {
	Records    []engine.Record
	OmitsLocks bool // They are too large for an entry. A copy that has missed no write has them too.
}

// A Seal tells what a range held once it had applied entry At. Any leader can take one, at any time after the Origin.
type Seal struct {
	At  ranges.Index
	Sum uint64 // See SealSum.
}

// A Baseline is an Origin and its Seal in one, as cluster version 0.4.0 logs them. Only the leader of the first write can take it.
type Baseline struct {
	Records []engine.Record
	Sum     uint64 // The Hash of those, and of the pairs that are live by their clock. A sweep may have removed any of the others.
}

// maxOriginLockBytes bounds the locks in an Origin or a Baseline. Their other records are small.
const maxOriginLockBytes = 64 << 10

// Origin returns false if the range is past its first write.
func (s *State) Origin() (Origin, bool) {
	if s.LatestUse() != 0 {
		return Origin{}, false
	}
	if s.transactions.HasShelved() || s.transactions.Bytes() > maxOriginLockBytes {
		bare := *s
		bare.transactions = nil
		return Origin{Records: bare.Records(), OmitsLocks: true}, true
	}
	return Origin{Records: s.Records()}, true
}

// BorrowLocks completes the state of an Origin that OmitsLocks, from an earlier state of its keys.
func (s *State) BorrowLocks(from *State) {
	s.transactions = from.transactions.Part(s.Desc.Span, s.Desc.Span.Contains([]byte(from.Desc.Span.Start)))
}

// Unsealed returns the entry that the range's next Seal must not precede, or zero if it needs none.
func (s *State) Unsealed() ranges.Index { return s.unsealed }

// Unseal applies an Origin.
func (s *State) Unseal(b *engine.Batch) {
	s.unsealed = s.Applied
	b.Add(engine.PutRecord, s.Home, unsealedName, codec.AppendUint(nil, s.unsealed))
}

// Seal applies c.
func (s *State) Seal(c Seal, b *engine.Batch) {
	if s.unsealed != 0 && c.At >= s.unsealed {
		s.unsealed = 0
		b.Add(engine.DeleteRecord, s.Home, unsealedName, nil)
	}
}

// SealSum hashes all of a range that depends on its keys' earlier values: its sessions, its locks, and the pairs that are live by its clock.
// A sweep may have removed any of the others.
func SealSum(records []engine.Record, d Decoder, scan func(visit func(key, value []byte) bool) error) (uint64, error) {
	records = slices.DeleteFunc(slices.Clone(records), func(r engine.Record) bool {
		return !bytes.Equal(r.Name, descriptorName) && r.Name[0] != sessionPrefix && !intent.IsRecord(r.Name)
	})
	slices.SortFunc(records, func(a, b engine.Record) int { return bytes.Compare(a.Name, b.Name) })
	return HashLive(records, d, scan)
}

// HashLive is Hash without the pairs that have expired.
func HashLive(records []engine.Record, d Decoder, scan func(visit func(key, value []byte) bool) error) (uint64, error) {
	return Hash(records, func(visit func(key, value []byte) bool) error {
		return scan(func(key, value []byte) bool {
			_, _, live := d.Decode(value)
			return !live || visit(key, value)
		})
	})
}

// Encode returns c as an entry's payload.
func (c Origin) Encode() []byte {
	return appendRecords(codec.AppendBool([]byte{kindOrigin}, c.OmitsLocks), c.Records)
}

// Encode returns c as an entry's payload.
func (c Seal) Encode() []byte {
	return codec.AppendFixed(codec.AppendUint([]byte{kindSeal}, c.At), c.Sum)
}

// Encode returns c as an entry's payload.
func (c Baseline) Encode() []byte {
	return appendRecords(codec.AppendFixed([]byte{kindBaseline}, c.Sum), c.Records)
}

func appendRecords(b []byte, records []engine.Record) []byte {
	for _, r := range records {
		b = codec.AppendBytes(codec.AppendBytes(b, r.Name), r.Value)
	}
	return b
}

func readRecords(r *codec.Reader) (records []engine.Record) {
	for r.More() {
		records = append(records, engine.Record{Name: r.Bytes(), Value: r.Bytes()})
	}
	return records
}
