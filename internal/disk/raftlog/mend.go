package raftlog

// maxMendedBytes bounds the bytes of a frame, apart from its payloads, among which a flipped bit is looked
// for. Each is another eight tries, and each try has one chance in 2^32 to pass for the right one.
const maxMendedBytes = 16 << 10

// A mend is one byte of a segment as it was written.
type mend struct {
	at   Position
	byte byte
}

// mendBit looks for one flipped bit in the frame at the front of b, which was synced and fails its
// checks. It puts the bit right in b. The checksum tells one flipped bit from any two.
func (s salt) mendBit(b []byte, at Position) (_ mend, ok bool) {
	for _, offset := range s.suspects(b, at) {
		for bit := range 8 {
			b[offset] ^= 1 << bit
			if f, _, ok := s.readFrame(b, at); ok && len(s.badPayloads(f)) == 0 {
				return mend{at + Position(offset), b[offset]}, true
			}
			b[offset] ^= 1 << bit
		}
	}
	return mend{}, false
}

// suspects returns the offsets at which that bit may be. The frame parses as it should up to the
// bit, so the bit is not in what passes for a payload.
func (s salt) suspects(b []byte, at Position) (offsets []int) {
	add := func(from, to int) {
		for ; from < min(to, len(b)) && len(offsets) < maxMendedBytes; from++ {
			offsets = append(offsets, from)
		}
	}
	if !s.isHeader(b, at) {
		add(0, headerBytes)
		return offsets
	}
	b = b[:min(claimedBytes(b), uint64(len(b)))]
	f, from := frame{start: at, bytes: b}, headerBytes
	f.findEntries()
	for _, offset := range f.entries {
		add(from, offset+entryHeaderBytes)
		from = offset + len(readEntry(b[offset:]))
	}
	add(from, len(b))
	return offsets
}

// mendFrame reports whether it has mended the frame at which replay has stopped. It does so
// once: a log with more damage than that is not to be trusted.
func (r *recovery) mendFrame() bool {
	if r.mended != nil || r.pending.start >= r.mark.synced {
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
	return writeSynced(s, []byte{r.mended.byte}, int64(r.mended.at-s.start))
}
