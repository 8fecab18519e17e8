package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A part's file is one S2 stream. It holds partMagic, and then records in the order of their keys.
// A record is three varints (the key's length, the value's length, and the time to live in
// milliseconds or else zero), the key and the value.

const (
	partMagic = "drover backup part\n"

	// PartBytes is where a part is full, before compression. A part is held in memory and stored
	// with one request, so its size depends on neither the size of ranges nor their number.
	PartBytes = 16 << 20

	// blockBytes are compressed together. That takes a core for about a tenth of a millisecond.
	blockBytes = 64 << 10
)

// A Record is one key of a backup.
type Record struct {
	Key, Value []byte
	TTL        time.Duration // From its part's date to its deadline. Zero if it does not expire.
}

func (c *Counts) count(r Record) {
	c.Keys++
	c.Bytes += int64(len(r.Key) + len(r.Value))
	if r.TTL > 0 {
		c.Expiring++
	}
}

// A Part is a file that holds all the keys of some spans.
type Part struct {
	File
	Counts
	Spans []Span `json:"spans"` // In order.

	// Date is when the part was begun, or a little later. Version 0.2.0 neither writes nor reads it. See Manifest.DateOf.
	Date time.Time `json:"date,omitzero"`
}

// A PartWriter encodes one part. It checksums as it goes, so that no call takes long.
type PartWriter struct {
	part    Part
	content *bytes.Buffer
	sum     hash.Hash
	stream  *s2.Writer
	written int // Before compression.
	lengths []byte
}

// NewPartWriter begins a part of the given backup, and appends its file's content to an empty buffer.
func NewPartWriter(backup ID, content *bytes.Buffer) *PartWriter {
	w := &PartWriter{content: content, sum: sha256.New()}
	w.part.Name = fmt.Sprintf("part-%s-%016x", backup, rand.Uint64())
	w.stream = s2.NewWriter(io.MultiWriter(content, w.sum), s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
	w.write([]byte(partMagic))
	return w
}

func (w *PartWriter) write(b []byte) {
	_, _ = w.stream.Write(b) // Neither a buffer nor a hash can fail.
	w.written += len(b)
}

// Add appends a record. Keys must ascend. A time to live is rounded up, so that no key expires early.
func (w *PartWriter) Add(r Record) {
	milliseconds := uint64((r.TTL + time.Millisecond - 1) / time.Millisecond)
	w.lengths = codec.AppendUint(codec.AppendCount(codec.AppendCount(w.lengths[:0], len(r.Key)), len(r.Value)), milliseconds)
	w.write(w.lengths)
	w.write(r.Key)
	w.write(r.Value)
	w.part.count(r)
}

// Cover declares that all the keys of span have been added. Spans must ascend.
func (w *PartWriter) Cover(span Span) { w.part.Spans = append(w.part.Spans, span) }

// Full reports whether the part should end. One more page of a scan always fits.
func (w *PartWriter) Full() bool { return w.written >= PartBytes }

// Finish completes the content, and returns its description.
func (w *PartWriter) Finish() Part {
	_ = w.stream.Close() // As in write.
	w.part.Size, w.part.SHA256 = int64(w.content.Len()), hex.EncodeToString(w.sum.Sum(nil))
	return w.part
}

// Read checks content against p, and passes each record to visit until that fails. A record's slices
// last only for its visit. Nothing is visited unless the checksum matches.
func (p Part) Read(content []byte, visit func(Record) error) error {
	if err := p.Check(content); err != nil {
		return err
	}
	in := partReader{Reader: bufio.NewReader(s2.NewReader(bytes.NewReader(content), s2.ReaderMaxBlockSize(blockBytes)))}
	if magic, err := in.take(len(partMagic)); err != nil || string(magic) != partMagic {
		return damaged("%s is not a part", p.Name)
	}
	var seen Counts
	var previous []byte
	for spans := p.Spans; ; {
		if _, err := in.Peek(1); err == io.EOF {
			break
		}
		r, err := in.record()
		if err != nil {
			return damaged("%s: %v", p.Name, err)
		}
		for len(spans) > 0 && !spans[0].plain().Contains(r.Key) {
			spans = spans[1:]
		}
		if len(spans) == 0 || (seen.Keys > 0 && bytes.Compare(r.Key, previous) <= 0) {
			return damaged("%s holds %q, which is out of order or outside its spans", p.Name, r.Key)
		}
		previous = append(previous[:0], r.Key...)
		seen.count(r)
		if err := visit(r); err != nil {
			return err
		}
	}
	if seen != p.Counts {
		return damaged("%s holds %d keys of %d bytes, and should hold %d of %d", p.Name, seen.Keys, seen.Bytes, p.Keys, p.Bytes)
	}
	return nil
}

type partReader struct {
	*bufio.Reader
	buf []byte
}

// take returns the next n bytes, which last until it is called again.
func (r *partReader) take(n int) ([]byte, error) {
	r.buf = slices.Grow(r.buf[:0], n)[:n]
	_, err := io.ReadFull(r, r.buf)
	return r.buf, err
}

func (r *partReader) record() (Record, error) {
	var fields [3]uint64
	for i, limit := range [...]uint64{wire.MaxKeyBytes, wire.MaxValueBytes, uint64(math.MaxInt64 / time.Millisecond)} {
		n, err := binary.ReadUvarint(r)
		if err != nil || n > limit {
			return Record{}, codec.ErrMalformed
		}
		fields[i] = n
	}
	keyBytes, valueBytes, milliseconds := int(fields[0]), int(fields[1]), time.Duration(fields[2])
	pair, err := r.take(keyBytes + valueBytes)
	return Record{Key: pair[:keyBytes], Value: pair[keyBytes:], TTL: milliseconds * time.Millisecond}, err
}
