package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

// A frame is a length, a CRC-32C of the body, and a body of whole items. TCP's
// own checksum misses enough that a log entry cannot be trusted to it.
const (
	headerBytes = 8

	// fullFrameBytes ends a frame; the item that crosses it is included.
	fullFrameBytes = 256 << 10

	// The limits leave room for that, and the largest item of each direction.
	maxHelloFrame     = 1 << 10
	maxHistoryFrame   = 256 << 10 // A Hello or a Welcome with a whole history, which only a node of the cluster is asked for.
	usualRequestFrame = 4 << 20   // Only a transaction is longer.
	maxRequestFrame   = wire.MaxTransactionBytes + 1<<20
	maxResponseFrame  = wire.MaxOutcomeBytes + 2<<20
	maxPeerFrame      = 64 << 20

	readBufferBytes = 32 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("bad frame")
)

// frames is the bytes of one write. Items are appended to buf, each after a call
// to next.
type frames struct {
	buf    []byte
	starts []int

	payer *quota.Account // A client's, if these are answers to it. Otherwise nil.
	paid  int            // Bytes that payer holds until free.
}

// Connections borrow their frames for each write, so that idle ones hold none.
var framePool = sync.Pool{New: func() any { return new(frames) }}

func newFrames() *frames { return framePool.Get().(*frames) }

// newFramesOf returns frames that payer, which may be nil, is charged for.
func newFramesOf(payer *quota.Account) *frames {
	f := newFrames()
	f.payer = payer
	if payer != nil && payer.Pressed() && cap(f.buf) > quota.AllowanceBytes/4 {
		f.buf = nil // A small answer must not have to pay for an earlier, large one's buffer.
	}
	return f
}

// charge follows any growth of buf.
func (f *frames) charge() {
	if f.payer != nil && cap(f.buf) != f.paid {
		f.payer.Hold(cap(f.buf) - f.paid)
		f.paid = cap(f.buf)
	}
}

// next makes room for an item, and reports whether it is the first of its frame.
func (f *frames) next() (first bool) {
	if n := len(f.starts); n > 0 && len(f.buf)-f.starts[n-1] < fullFrameBytes {
		return false
	}
	f.starts = append(f.starts, len(f.buf))
	f.buf = append(f.buf, make([]byte, headerBytes)...)
	return true
}

// writeTo fills in the headers, writes everything at once, and gives f back.
func (f *frames) writeTo(w io.Writer) error {
	f.seal()
	return f.finish(w, 0)
}

// finish writes sealed frames from the given offset on, and gives f back.
func (f *frames) finish(w io.Writer, from int) (err error) {
	if f.payer != nil {
		_, err = f.payer.Write(w, f.buf[from:])
	} else {
		_, err = w.Write(f.buf[from:])
	}
	f.free()
	return err
}

func (f *frames) seal() {
	end := len(f.buf)
	for _, start := range slices.Backward(f.starts) {
		body := f.buf[start+headerBytes : end]
		binary.LittleEndian.PutUint32(f.buf[start:], uint32(len(body)))
		binary.LittleEndian.PutUint32(f.buf[start+4:], crc32.Checksum(body, castagnoli))
		end = start
	}
}

func (f *frames) free() {
	if f.payer != nil {
		f.payer.Hold(-f.paid)
		f.payer, f.paid = nil, 0
	}
	if cap(f.buf) <= usualRequestFrame {
		f.buf, f.starts = f.buf[:0], f.starts[:0]
		framePool.Put(f)
	}
}

// A frameReader reads frames of at most limit bytes, and not a byte beyond them
// unless from is buffered.
type frameReader struct {
	from   io.Reader
	limit  int
	header [headerBytes]byte
}

// read returns the next frame's body, which is the caller's to keep.
func (r *frameReader) read() ([]byte, error) {
	size, err := r.readHeader()
	if err != nil {
		return nil, err
	}
	return r.readBody(size)
}

func (r *frameReader) readHeader() (size int, err error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return 0, err
	}
	return bodySize(r.header[:], r.limit)
}

func (r *frameReader) readBody(size int) (body []byte, err error) {
	if size > 2*fullFrameBytes {
		body, err = readInPieces(r.from, size)
	} else {
		body = make([]byte, size)
		_, err = io.ReadFull(r.from, body)
	}
	if err != nil {
		return nil, err
	}
	return body, checkBody(r.header[:], body)
}

var piecePool = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// readInPieces allocates its result only once all of it has arrived, and until then borrows
// memory as bytes come. So a length alone costs little, and a flood of large frames that are
// never finished makes no garbage. Collecting that would take the cores from new connections.
func readInPieces(from io.Reader, size int) ([]byte, error) {
	var pieces [][]byte
	for left := size; left > 0; left -= readBufferBytes {
		borrowed := piecePool.Get().(*[readBufferBytes]byte)
		defer piecePool.Put(borrowed)
		piece := borrowed[:min(left, readBufferBytes)]
		if _, err := io.ReadFull(from, piece); err != nil {
			return nil, err
		}
		pieces = append(pieces, piece)
	}
	return bytes.Join(pieces, nil), nil
}

// cutFrame returns the body of the frame with which input begins, and what follows it.
// The body is nil if input ends before the frame does.
func cutFrame(input []byte, limit int) (body, rest []byte, err error) {
	if len(input) < headerBytes {
		return nil, input, nil
	}
	size, err := bodySize(input, limit)
	if err != nil || len(input) < headerBytes+size {
		return nil, input, err
	}
	body = input[headerBytes : headerBytes+size]
	return body, input[headerBytes+size:], checkBody(input, body)
}

func bodySize(header []byte, limit int) (int, error) {
	claimed := binary.LittleEndian.Uint32(header)
	if claimed > uint32(limit) {
		return 0, fmt.Errorf("%w: length %d is over the limit of %d", errBadFrame, claimed, limit)
	}
	return int(claimed), nil
}

func checkBody(header, body []byte) error {
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: checksum does not match", errBadFrame)
	}
	return nil
}
