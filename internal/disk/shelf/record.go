package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Files consist of records, which have no heads: whoever names one knows its length.
//
//	record = content checksum
//
// The checksum also covers where the record belongs, and for a value its key. So a write that the disk lost or put
// in the wrong place shows as damage.

const (
	// formatVersion begins each index, each list and the description's head. They lead to all else.
	formatVersion = 1

	mostSize      = 1 << 48 // Of anything, so that no sum overflows.
	checksumBytes = 4
	pageBytes     = 4 << 10   // The most that one bad sector or torn write is taken to harm.
	extentBytes   = 256 << 10 // How much is read, or handed to the disk, at a time.
)

var (
	// ErrDamaged is in the errors that say that a file is missing, or is not what was written.
	ErrDamaged = errors.New("damaged")
	// ErrVersion reports a format that only a later build can read.
	ErrVersion = errors.New("unknown version of the format")
	// ErrClosed is returned by whatever outlives its store.
	ErrClosed = errors.New("the shelves are closed")

	errChecksum  = fmt.Errorf("%w: a checksum fails", ErrDamaged)
	errMalformed = fmt.Errorf("%w: a record is malformed", ErrDamaged)
	errCutShort  = fmt.Errorf("%w: the file is too short", ErrDamaged)

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A ReadError says which keys cannot be told. If it is not ErrDamaged the disk has refused, and may yet recover.
type ReadError struct {
	Span ranges.Span
	Path string
	Err  error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read the keys %v from %s: %v", e.Span, e.Path, e.Err)
}

func (e *ReadError) Unwrap() error { return e.Err }

// An address is where a record belongs: the number of a tray or a base, and an offset within that.
type address struct {
	owner  uint64
	offset int64
}

func (a address) checksum(key, content []byte) uint32 {
	const odd = 0x9e3779b97f4a7c15 // It spreads each bit over the higher ones.
	where := uint32((a.owner*odd + uint64(a.offset)) * odd >> 32)
	return crc32.Update(crc32.Update(where, castagnoli, key), castagnoli, content)
}

// seal makes a record of b[from:].
func (a address) seal(b []byte, from int, key []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, a.checksum(key, b[from:]))
}

// unseal returns the content of a record.
func (a address) unseal(record, key []byte) ([]byte, error) {
	n := len(record) - checksumBytes
	if n < 0 || a.checksum(key, record[:n]) != binary.LittleEndian.Uint32(record[n:]) {
		return nil, errChecksum
	}
	return record[:n:n], nil
}

// Twins are two copies of a record, which share no page. Both have the address of the first.
type twins struct {
	address
	length, distance int64
}

func (t twins) appendTo(b []byte) []byte {
	return appendSizes(codec.AppendUint(b, t.owner), t.offset, t.length, t.distance)
}

func readTwins(r *codec.Reader) (t twins) {
	t.owner = codec.Uint[uint64](r)
	readSizes(r, &t.offset, &t.length, &t.distance)
	return t
}

// readCopy returns the content of the first or the second, less its version. Its owner begins at origin in f.
func (t twins) readCopy(f *file, origin int64, second bool) ([]byte, error) {
	if second {
		origin += t.distance
	}
	record, err := f.read(origin+t.offset, t.length, new([]byte))
	if err != nil {
		return nil, err
	}
	content, err := t.unseal(record, nil)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 || content[0] != formatVersion {
		return nil, ErrVersion
	}
	return content[1:], nil
}

// read is readCopy for whichever is sound. It reports damage only if both have it.
func (t twins) read(f *file, origin int64) ([]byte, error) {
	content, first := t.readCopy(f, origin, false)
	if first == nil {
		return content, nil
	}
	content, err := t.readCopy(f, origin, true)
	if !errors.Is(first, ErrDamaged) {
		f.refused(first)
		if err != nil {
			return nil, first
		}
	}
	return content, err
}

func appendSizes(b []byte, sizes ...int64) []byte {
	for _, n := range sizes {
		b = codec.AppendUint(b, uint64(n))
	}
	return b
}

func readSizes(r *codec.Reader, sizes ...*int64) {
	for _, to := range sizes {
		n := codec.Uint[uint64](r)
		if n > mostSize {
			r.Fail()
			n = 0
		}
		*to = int64(n)
	}
}

func toPage(n int64) int64 { return (n + pageBytes - 1) &^ (pageBytes - 1) }

// only returns the span of one key.
func only(key []byte) ranges.Span { return ranges.Span{Start: string(key), End: string(key) + "\x00"} }
