package snapshot

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// The chunks of a snapshot, joined, are: the number of records, the records, and
// then pairs up to the end. A record or pair is its two lengths and its two parts.
// The connection's hello carries the version.

// maxRecordBytes bounds a snapshot's records, which are held in memory.
const maxRecordBytes = 256 << 20

// appendOffer sends the sender's load in thousandths.
func appendOffer(b []byte, o wire.Offer, load float64) []byte {
	b = codec.AppendUint(o.Append(b), uint16(min(load*1000, math.MaxUint16)))
	if o.WriteBytesPerS != 0 {
		b = codec.AppendUint(b, o.WriteBytesPerS)
	}
	return b
}

func readOffer(payload []byte) (o wire.Offer, load float64, err error) {
	r := codec.NewReader(payload)
	o = wire.ReadOffer(r)
	o.Bytes = min(max(o.Bytes, 0), 1<<50) // An estimate may be anything; sums of them must not overflow.
	load = float64(codec.Uint[uint16](r)) / 1000
	if r.More() {
		o.WriteBytesPerS = codec.Uint[uint32](r)
	}
	return o, load, r.Close()
}

// writeSnapshot leaves the flush to the caller.
func writeSnapshot(w *bufio.Writer, records []engine.Record, data engine.View) error {
	lengths := make([]byte, 0, 2*binary.MaxVarintLen64)
	_, err := w.Write(codec.AppendCount(lengths, len(records)))
	writePair := func(key, value []byte) bool {
		// A bufio.Writer repeats its first error, so only the last needs a look.
		_, _ = w.Write(codec.AppendCount(codec.AppendCount(lengths, len(key)), len(value)))
		_, _ = w.Write(key)
		_, err = w.Write(value)
		return err == nil
	}
	for _, r := range records {
		writePair(r.Name, r.Value)
	}
	if scanErr := data.Scan(writePair); scanErr != nil {
		return fmt.Errorf("read the range: %w", scanErr)
	}
	return err
}

// A snapshotReader decodes a snapshot: first records, then pair until io.EOF.
type snapshotReader struct {
	r   *bufio.Reader
	buf []byte
}

func (s *snapshotReader) records() ([]engine.Record, error) {
	const overheadBytes = 64
	count, err := binary.ReadUvarint(s.r)
	var records []engine.Record
	for total := 0; err == nil && uint64(len(records)) < count; {
		var name, value []byte
		name, value, err = s.pairOf(statemachine.MaxRecordBytes)
		records = append(records, engine.Record{Name: bytes.Clone(name), Value: bytes.Clone(value)})
		total += overheadBytes + len(name) + len(value)
		if total > maxRecordBytes {
			err = codec.ErrMalformed
		}
	}
	return records, cutShort(err)
}

// pair's slices last until the next call.
func (s *snapshotReader) pair() (key, value []byte, err error) {
	return s.pairOf(statemachine.MaxStoredBytes)
}

func (s *snapshotReader) pairOf(maxValueBytes int) (key, value []byte, err error) {
	keyBytes, err := binary.ReadUvarint(s.r)
	if err != nil {
		return nil, nil, err
	}
	valueBytes, err := binary.ReadUvarint(s.r)
	if err != nil {
		return nil, nil, cutShort(err)
	}
	if keyBytes > wire.MaxKeyBytes || valueBytes > uint64(maxValueBytes) {
		return nil, nil, codec.ErrMalformed
	}
	n := int(keyBytes + valueBytes)
	s.buf = slices.Grow(s.buf[:0], n)[:n]
	_, err = io.ReadFull(s.r, s.buf)
	return s.buf[:keyBytes], s.buf[keyBytes:], cutShort(err)
}

func cutShort(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
