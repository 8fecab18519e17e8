package workload

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A value is a function of its seed, item and version, so the checker keeps no
// copy of it and yet can check every byte. It starts with its depot, slot, writer
// and version, and goes on with noise that no compression can shrink.
const (
	headerBytes     = 16
	meanValueBytes  = 1024
	smallValueBytes = 96 // In the depots that Layout.Small counts.
	maxValueBytes   = 512 << 10
)

// noise is a fast random stream.
type noise uint64

func (n *noise) next() uint64 {
	*n += 0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(uint64(*n), uint64(*n)^0xd1b54a32d192ed03)
	return hi ^ lo
}

// fraction returns a number in (0, 1].
func (n *noise) fraction() float64 { return float64(n.next()>>11+1) / (1 << 53) }

func noiseOf(seed, a, b uint64) noise {
	n := noise(seed)
	n = noise(n.next() ^ a)
	n = noise(n.next() ^ b)
	return noise(n.next())
}

// shape returns a value's size, a multiple of 8, and the stream of its bytes.
// Most sizes are uniform in 256..1536; the rest have a Pareto tail from 2 KB.
func (w *Workload) shape(it item, v version) (size int, body noise) {
	const tailShare = 0.0256 // Brings the mean to meanValueBytes.
	body = noiseOf(w.layout.Seed, uint64(it.depot)<<32|uint64(it.slot), uint64(v))
	if int64(it.depot) < int64(w.layout.Small) {
		size = smallValueBytes
	} else if body.fraction() > tailShare {
		size = 260 + int(1280*body.fraction())
	} else {
		size = int(min(2048*math.Pow(body.fraction(), -1/1.5), maxValueBytes))
	}
	return size &^ 7, body
}

func (w *Workload) header(it item, v version) (h [headerBytes]byte) {
	binary.BigEndian.PutUint32(h[0:], it.depot)
	binary.BigEndian.PutUint32(h[4:], it.slot)
	binary.BigEndian.PutUint32(h[8:], uint32(w.part.Index))
	binary.BigEndian.PutUint32(h[12:], uint32(v))
	return h
}

func (w *Workload) value(it item, v version) []byte {
	size, body := w.shape(it, v)
	return w.fill(make([]byte, size), it, v, body)
}

// fill makes b the value whose shape is b's length and body.
func (w *Workload) fill(b []byte, it item, v version, body noise) []byte {
	header := w.header(it, v)
	copy(b, header[:])
	for rest := b[headerBytes:]; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, body.next())
	}
	return b
}

// versionOf returns which of its values b is, if it is one of them.
func (w *Workload) versionOf(it item, b []byte) (v version, ok bool) {
	if len(b) < headerBytes {
		return 0, false
	}
	v = version(binary.BigEndian.Uint32(b[12:]))
	size, body := w.shape(it, v)
	if len(b) != size || [headerBytes]byte(b) != w.header(it, v) {
		return 0, false
	}
	var differs uint64
	for rest := b[headerBytes:]; len(rest) >= 8; rest = rest[8:] {
		differs |= binary.LittleEndian.Uint64(rest) ^ body.next()
	}
	return v, differs == 0
}
