// Package codec holds the primitives of every binary format, on disk and on the
// wire: varints and length-prefixed bytes.
//
// A Reader never panics and never allocates more than its input could justify,
// whatever the input. Callers read all their fields and then check Close once.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed encoding")

// Unsigned is any ID, index or count.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendUint appends v as a varint.
func AppendUint[T Unsigned](b []byte, v T) []byte { return binary.AppendUvarint(b, uint64(v)) }

// AppendInt appends v as a zigzag varint.
func AppendInt[T ~int | ~int64](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// AppendFixed appends v as eight bytes, which for a random number is shorter and
// quicker than a varint.
func AppendFixed[T ~uint64](b []byte, v T) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(v))
}

// AppendCount appends the length of a list, to be read by Reader.Count.
func AppendCount(b []byte, n int) []byte { return AppendUint(b, uint64(n)) }

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(AppendCount(b, len(v)), v...)
}

// sizeBytes is the width of a section's length.
const sizeBytes = 3

// BeginSection starts a part of an encoding that a reader can skip without understanding it. The
// caller appends the part, which must be shorter than 16 MiB, and passes start to EndSection.
func BeginSection(b []byte) (_ []byte, start int) { return append(b, 0, 0, 0), len(b) }

// EndSection fills in the length of the section that ends where b does.
func EndSection(b []byte, start int) []byte {
	n := len(b) - start - sizeBytes
	b[start], b[start+1], b[start+2] = byte(n), byte(n>>8), byte(n>>16)
	return b
}

// A Reader consumes an encoding. After the first error every read yields zero.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads b, which it neither copies nor changes.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Uint reads a varint that must fit T.
func Uint[T Unsigned](r *Reader) T {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || uint64(T(v)) != v {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return T(v)
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v, n := binary.Varint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Fixed reads what AppendFixed wrote.
func (r *Reader) Fixed() uint64 {
	if len(r.rest) < 8 {
		r.Fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(r.rest)
	r.rest = r.rest[8:]
	return v
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return Uint[uint8](r) != 0 }

// Count reads the length of a list whose items take at least a byte each.
func (r *Reader) Count() int {
	n := Uint[uint64](r)
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads length-prefixed bytes. The result aliases the input.
func (r *Reader) Bytes() []byte {
	n := r.Count()
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Section reads what lies between BeginSection and EndSection. The result aliases the input.
func (r *Reader) Section() []byte {
	if len(r.rest) >= sizeBytes {
		end := sizeBytes + (int(r.rest[0]) | int(r.rest[1])<<8 | int(r.rest[2])<<16)
		if end <= len(r.rest) {
			v := r.rest[sizeBytes:end:end]
			r.rest = r.rest[end:]
			return v
		}
	}
	r.Fail()
	return nil
}

// Len returns how much input is left.
func (r *Reader) Len() int { return len(r.rest) }

// More reports whether input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed, for checks that only the caller can make.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err reports whether a read has failed so far.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close is Err for a reader that should have consumed all its input.
func (r *Reader) Close() error {
	if r.More() {
		r.Fail()
	}
	return r.Err()
}

// Rest reads all the input that is left. The result aliases it.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}
