package raftlog

import (
	"math/bits"
	"slices"
)

const (
	// maxRecordBytes bounds the fields of a record.
	maxRecordBytes  = 80 + maxReceiptBytes
	maxReceiptBytes = 64

	// A flipped bit that changes how a frame parses shows within so many records.
	suspectRecords = 3
)

// A mend is one byte of a segment as it was written.
type mend struct {
	at   Position
	byte byte
}

// mendBit looks for one flipped bit in the frame at the front of b, which was synced and fails its
// checks. It puts the bit right in b. Finding the bit uses up the first checksum, to which three flipped
// bits can look like one. So the second, which had no part in that, must vouch for the result.
func (s salt) mendBit(b []byte, at Position) (_ mend, ok bool) {
	for _, offset := range s.suspects(b, at) {
		for bit := range 8 {
			b[offset] ^= 1 << bit
			if f, _, ok := s.readFrame(b, at); ok && len(s.badPayloads(f)) == 0 && f.secondSum() == le.Uint32(b[28:]) {
				return mend{at + Position(offset), b[offset]}, true
			}
			b[offset] ^= 1 << bit
		}
	}
	return mend{}, false
}

// suspects returns the offsets at which that bit may be, which are few however large the frame is.
func (s salt) suspects(b []byte, at Position) (offsets []int) {
	add := func(from, bytes int) []int {
		for offset := from; offset < min(from+bytes, len(b)); offset++ {
			offsets = append(offsets, offset)
		}
		return offsets
	}
	if !s.isHeader(b, at) {
		return add(0, headerBytes)
	}
	b = b[:min(claimedBytes(b), uint64(len(b)))]
	var records, summed []int
	// The frame parses as it should up to the bit, and hardly any further if the bit matters to that.
	around := func(offset int) []int {
		for _, start := range records[max(len(records)-suspectRecords, 0):] {
			add(start, maxRecordBytes)
		}
		return add(offset, entryHeaderBytes)
	}
	pass := func(from, bytes int) {
		for offset := from; offset < from+bytes; offset++ {
			summed = append(summed, offset)
		}
	}
	for offset := headerBytes; offset < len(b); {
		records = append(records, offset)
		rec, size, ok := readRecord(b[offset:])
		if !ok {
			return around(offset)
		}
		pass(offset, size)
		offset += size
		for range rec.entries {
			e := readEntry(b[offset:])
			if e == nil || !e.intact(s, at+Position(offset)) {
				return around(offset)
			}
			pass(offset, entryHeaderBytes)
			offset += len(e)
		}
	}
	// Otherwise the checksum says where it is.
	f := frame{start: at, bytes: b}
	f.findEntries()
	difference := le.Uint32(b[4:]) ^ s.sumAroundPayloads(f)
	for _, offset := range slices.Backward(summed) {
		difference = rewind(difference)
		if difference <= 0xff && bits.OnesCount32(difference) == 1 {
			return add(offset, 1)
		}
	}
	return around(len(b))
}

// mendFrame reports whether it has mended the frame at which replay has stopped. It does so
// once: a log with more damage than that is not to be trusted.
func (r *recovery) mendFrame() bool {
	if r.mended != nil || r.pending.start+headerBytes > r.mark.synced && !r.mayBeSynced() {
		return false
	}
	m, ok := r.salt.mendBit(r.rest(), r.pending.start)
	if ok {
		r.mended = &m
		r.markDamaged(r.head())
	}
	return ok
}

// saveMend writes the mended byte, which may be part of an entry that will be read from the disk.
func (r *recovery) saveMend() error {
	if r.mended == nil {
		return nil
	}
	s := r.locate(r.mended.at)
	return writeSynced(s, []byte{r.mended.byte}, s.number.offsetOf(r.mended.at-s.start))
}
