package raftlog

import (
	"errors"
	"hash/crc32"
	"slices"
)

// In format 3 a segment holds the same frames as in format 2, cut into sectors that each say which write they are from:
//
//	file   = page parity parity page...
//	page   = 8 sectors
//	sector = body stamp
//	stamp  = start sectors checksum       the Position of a frame, and how many sectors it has
//
// The checksum is salted with the file and the sector's place in it, and a file is filled with stamped sectors before
// a frame goes there. So after a power cut a sector is new, old or damaged, and none passes for another.
// That tells a torn frame from a rotten one, for which format 2 needs a second sync.
//
// A frame begins in a fresh sector, and a Position counts only bodies. The same sync writes one of the two pages of parity,
// in turn, with the frame's stamp. It is the exclusive or of the segment's pages up to the end of that frame.
//
// That is a second request to the disk, so a frame of over a page is balanced instead: it ends with a page's worth of sectors that
// bring its own exclusive or to zero. It then mends itself, and changes no parity. See journal/decisions/one-sync.md.
// Early builds of 0.3.0 balanced no frame, which its stamps show: see noteUnbalanced.
const (
	sectorBytes = 512
	bodyBytes   = sectorBytes - 16
	sectorSumAt = sectorBytes - 4

	pageSectors   = pageBytes / sectorBytes
	paritySectors = 2 * pageSectors

	// leastBalanced is how many sectors the smallest balanced frame has.
	leastBalanced = 2*pageSectors + 1

	// So many old sectors must follow the last frame, for one to show that it is the last although a page is bad.
	endSectors = pageSectors + 1

	// leastFileBytes reaches to the end of the parity.
	leastFileBytes = 3 * pageBytes

	// Files are in format 3 from this number on, so no damage to a file hides its format.
	firstStampedFile fileNumber = 1_000_000_000
)

func (n fileNumber) stamped() bool { return n >= firstStampedFile }

// alignment returns the distance between the places at which a frame may begin.
func (n fileNumber) alignment() Position {
	if n.stamped() {
		return bodyBytes
	}
	return headerBytes
}

// span returns the distance from the start of a frame of so many bytes to that of the next.
func (f file) span(start Position, bytes int) Position {
	if f.number.stamped() && start >= f.balancesFrom {
		return Position(frameSectors(bytes)) * bodyBytes
	}
	return roundUp(Position(bytes), f.number.alignment())
}

// offsetOf returns where the file has the byte that lies so far into its segment.
func (n fileNumber) offsetOf(distance Position) int64 {
	if !n.stamped() {
		return int64(distance)
	}
	return int64(placeOf(int(distance/bodyBytes)))*sectorBytes + int64(distance%bodyBytes)
}

// placeOf returns which sector of its file is sector i of a segment.
func placeOf(i int) int {
	if i < pageSectors {
		return i
	}
	return i + paritySectors
}

func isParity(place int) bool { return pageSectors <= place && place < pageSectors+paritySectors }

// ParityOf returns which bytes of the named file are parity, for tests that damage it.
func ParityOf(name string) (from, to int) {
	if n, ok := parseFileName(name); ok && n.stamped() {
		return pageBytes, leastFileBytes
	}
	return 0, 0
}

// BalanceOf returns where the named file has sectors that balance a frame, for tests that damage them.
func BalanceOf(name string, content []byte) (offsets []int) {
	n, _ := parseFileName(name)
	stampOf := func(i int) stamp { return readStamp(content[placeOf(i)*sectorBytes:]) }
	for i := leastBalanced; n.stamped() && (placeOf(i)+1)*sectorBytes <= len(content); i++ {
		for back := 1; back <= pageSectors && stampOf(i-1).balanced() && stampOf(i-1) != stampOf(i); back++ {
			if first := i - stampOf(i-1).sectors; first >= 0 && stampOf(first) == stampOf(i-1) {
				offsets = append(offsets, placeOf(i-back)*sectorBytes)
			}
		}
	}
	return offsets
}

func roundUp[T ~int | ~int64 | ~uint64](n, unit T) T { return (n + unit - 1) / unit * unit }

// sectorsFor returns how many sectors hold so many bytes of frames.
func sectorsFor[T int | Position](bytes T) int { return int(roundUp(bytes, bodyBytes) / bodyBytes) }

// frameSectors is sectorsFor one frame, with those that balance it.
func frameSectors(bytes int) int {
	n := sectorsFor(bytes)
	if n+pageSectors >= leastBalanced {
		n += pageSectors
	}
	return n
}

// A stamp names the frame with which a sector was written. That of filler is zero.
type stamp struct {
	start   Position
	sectors int
}

func (f *frame) stamp() stamp { return stamp{f.start, frameSectors(len(f.bytes))} }

func (st stamp) balanced() bool { return st.sectors >= leastBalanced }

// A stamper makes and checks the stamps of one file.
type stamper uint32

func (s salt) stamper(n fileNumber) stamper {
	const spread = 0x9e3779b1 // So that no small change of the place makes up for one of the number.
	return stamper(uint32(s) ^ uint32(n)*spread)
}

func (s stamper) sum(sector []byte, place int) uint32 {
	return crc32.Update(uint32(s)^uint32(place), castagnoli, sector[:sectorSumAt])
}

// put makes a sector at the front of b, from as much of body as fits.
func (s stamper) put(b []byte, place int, body []byte, st stamp) {
	clear(b[copy(b[:bodyBytes], body):bodyBytes])
	le.PutUint64(b[bodyBytes:], uint64(st.start))
	le.PutUint32(b[bodyBytes+8:], uint32(st.sectors))
	le.PutUint32(b[sectorSumAt:], s.sum(b, place))
}

// read returns the stamp of the sector at the front of b, unless that is damaged.
func (s stamper) read(b []byte, place int) (_ stamp, sound bool) {
	if le.Uint32(b[sectorSumAt:]) != s.sum(b, place) {
		return stamp{}, false
	}
	return readStamp(b), true
}

func readStamp(sector []byte) stamp {
	return stamp{Position(le.Uint64(sector[bodyBytes:])), int(le.Uint32(sector[bodyBytes+8:]))}
}

// allSound reports whether no sector is damaged in b, which was read at offset.
func (s stamper) allSound(b []byte, offset int64) bool {
	for at := 0; at < len(b); at += sectorBytes {
		if _, sound := s.read(b[at:], int((offset+int64(at))/sectorBytes)); !sound {
			return false
		}
	}
	return true
}

// A write is some bytes, and where in a file they belong.
type write struct {
	bytes  []byte
	offset int64
}

// writeAll makes the writes durable with one sync.
func writeAll(f File, writes []write) error {
	for _, w := range writes {
		if _, err := f.WriteAt(w.bytes, w.offset); err != nil {
			return err
		}
	}
	return f.Sync()
}

// parityPage makes the first or the second page of parity in page.
func (s stamper) parityPage(page []byte, turn int, p *parity, st stamp) write {
	first := (1 + turn) * pageSectors
	for i := range pageSectors {
		s.put(page[i*sectorBytes:], first+i, p[i*sectorBytes:], st)
	}
	return write{page[:pageBytes], int64(first) * sectorBytes}
}

// stampedWrites returns the batch's frame as sectors, with filler to the end of the page, and the parity if that changes.
func (b *Batch) stampedWrites() []write {
	buf, s, st := b.buffers, b.mark.salt.stamper(b.file.number), b.frame.stamp()
	first := int(b.offset / bodyBytes)
	size := (roundUp(first+st.sectors, pageSectors) - first) * sectorBytes
	if room := (frameSectors(cap(b.frame.bytes)) + pageSectors) * sectorBytes; cap(buf.sectors) < size || cap(buf.sectors) > max(2*room, 2*maxIdleBufferBytes) {
		buf.sectors = make([]byte, room)
	}
	out, own := buf.sectors[:size], sectorsFor(len(b.frame.bytes))
	for i := range size / sectorBytes {
		body, its := []byte(nil), stamp{}
		if i < own {
			body, its = b.frame.bytes[i*bodyBytes:], st
		} else if i < st.sectors {
			body, its = buf.frame[(first+i)%pageSectors*sectorBytes:], st
		}
		s.put(out[i*sectorBytes:], placeOf(first+i), body, its)
		buf.frame.add(out[i*sectorBytes:][:bodyBytes], int64(first+i)*sectorBytes)
	}

	writes := buf.writes[:0]
	if before := (pageSectors - first) * sectorBytes; 0 < before && before < size { // The parity lies between.
		writes = append(writes, write{out[:before], int64(first) * sectorBytes})
		out, first = out[before:], pageSectors
	}
	writes = append(writes, write{out, int64(placeOf(first)) * sectorBytes})
	if st.balanced() {
		return writes
	}
	buf.segment.add(buf.frame[:], 0)
	buf.turn = 1 - buf.turn
	return append(writes, s.parityPage(buf.segment[:], buf.turn, &buf.segment, st))
}

// readSectors returns the sectors of f that hold so many bytes from that distance into its segment, and where they begin.
func readSectors(f file, distance Position, bytes int) (sectors []byte, offset int64, err error) {
	offset = f.number.offsetOf(distance) &^ (sectorBytes - 1)
	sectors = make([]byte, roundUp(f.number.offsetOf(distance+Position(bytes)-1)+1, sectorBytes)-offset)
	return sectors, offset, readAt(f, sectors, offset)
}

// readBodies fills b from that distance into f's segment. It passes each stretch of sectors to check, unless that is nil.
func readBodies(f file, b []byte, distance Position, check func(sectors []byte, offset int64) bool) error {
	if before := pageSectors*bodyBytes - int(distance); 0 < before && before < len(b) { // Bad parity must not fail the read.
		return errors.Join(readBodies(f, b[:before], distance, check), readBodies(f, b[before:], distance+Position(before), check))
	}
	sectors, offset, err := readSectors(f, distance, len(b))
	if err != nil {
		return err
	} else if check != nil && !check(sectors, offset) {
		return errBadChecksum
	}
	skip := distance % bodyBytes
	for sector := range slices.Chunk(sectors, sectorBytes) {
		b, skip = b[copy(b, sector[skip:bodyBytes]):], 0
	}
	return nil
}

// fill writes filler over a stretch of f, a step at a time, and syncs it. In format 2 that is zeros.
// Blocks that fallocate had only reserved would still change metadata at their first sync.
func (s salt) fill(f file, from, to, stepBytes int64) error {
	step := make([]byte, min(to-from, stepBytes))
	for ; from < to; from += stepBytes {
		step = step[:min(stepBytes, to-from)]
		for at := 0; at < len(step) && f.number.stamped(); at += sectorBytes {
			s.stamper(f.number).put(step[at:], int((from+int64(at))/sectorBytes), nil, stamp{})
		}
		if from+stepBytes >= to {
			return writeSynced(f, step, from)
		}
		if _, err := f.WriteAt(step, from); err != nil {
			return err
		}
		if err := writeBack(f.File, from, stepBytes); err != nil {
			return err
		}
	}
	return nil
}

// createFilled creates f, and fills it to its size. In format 3 its first pages come last, and so vouch for the rest.
func (s salt) createFilled(fs FS, f *file) error {
	var last int64
	if f.number.stamped() {
		last = leastFileBytes
	}
	if err := create(fs, f); err != nil {
		return err
	}
	if err := s.fill(*f, last, f.size, fillStepBytes); err != nil {
		return err
	}
	return s.fill(*f, 0, last, fillStepBytes)
}
