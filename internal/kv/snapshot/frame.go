package snapshot

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
)

// A frame is [checksum, 4 bytes][kind][length, 4 bytes][payload]. The checksum
// covers the rest, and continues that of the frame before in the same direction,
// so a lost or repeated frame is caught as surely as a changed one.
type kind byte

const (
	kindOffer     kind = iota + 1 // The offer, and the sender's load.
	kindWait                      // Alive, but held up. From either end.
	kindAccept                    // The sender may open its data.
	kindGrant                     // The sender may send one more chunk. It carries a stamp, and then the latest chunk's queueing.
	kindChunk                     // The stamp of its grant, and the next bytes of the snapshot.
	kindEnd                       // All chunks have been sent.
	kindInstalled                 // The snapshot is durable and in use.
	kindDeclined                  // The receiver has no need of it.
	kindRefused                   // Why not, for people. The connection then closes.
)

const (
	headerBytes = 9
	stampBytes  = 8
	chunkBytes  = flow.ChunkBytes
)

var (
	errChecksum = errors.New("a frame of the snapshot was damaged on its way")
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// A link frames one connection. One goroutine may read while any others write.
type link struct {
	conn      net.Conn
	reader    *bufio.Reader
	timeout   time.Duration // The limit on the read that is under way.
	in        []byte
	inSum     uint32
	opened    time.Time
	leastTrip time.Duration // The shortest round trip so far. Only the receiver uses it: see queueing.
	heard     atomic.Bool   // Bytes have been read since keepAlive last looked.

	writing sync.Mutex
	out     []byte
	outSum  uint32
}

func newLink(conn net.Conn) *link {
	l := &link{conn: conn, opened: time.Now(), leastTrip: math.MaxInt64}
	l.reader = bufio.NewReader(l)
	return l
}

// Read applies the timeout to each read of the connection, and not to a whole frame, which may
// take long on a slow network.
func (l *link) Read(p []byte) (int, error) {
	if err := l.conn.SetReadDeadline(time.Now().Add(l.timeout)); err != nil {
		return 0, err
	}
	defer l.heard.Store(true)
	return l.conn.Read(p)
}

func (l *link) write(k kind, payload ...[]byte) error { return l.repeat(1, k, payload...) }

// repeat sends a frame so many times, with one system call.
func (l *link) repeat(times int, k kind, payload ...[]byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.out = l.out[:0]
	for range times {
		start := len(l.out)
		l.out = append(l.out, 0, 0, 0, 0, byte(k), 0, 0, 0, 0)
		for _, part := range payload {
			l.out = append(l.out, part...)
		}
		frame := l.out[start:]
		binary.BigEndian.PutUint32(frame[5:], uint32(len(frame)-headerBytes))
		l.outSum = crc32.Update(l.outSum, castagnoli, frame[4:])
		binary.BigEndian.PutUint32(frame, l.outSum)
	}
	if err := l.conn.SetWriteDeadline(time.Now().Add(DiskTimeout)); err != nil {
		return err
	}
	_, err := l.conn.Write(l.out)
	return err
}

func (l *link) sayWait() error { return l.write(kindWait, nil) }

// read returns the next frame. The payload lasts until the next call.
func (l *link) read(timeout time.Duration) (kind, []byte, error) {
	l.timeout = timeout
	var header [headerBytes]byte
	if err := l.fill(header[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[5:])
	if length > stampBytes+chunkBytes {
		return 0, nil, errChecksum
	}
	if int(length) > cap(l.in) {
		l.in = make([]byte, length)
	}
	payload := l.in[:length]
	if err := l.fill(payload); err != nil {
		return 0, nil, err
	}
	l.inSum = crc32.Update(crc32.Update(l.inSum, castagnoli, header[4:]), castagnoli, payload)
	if l.inSum != binary.BigEndian.Uint32(header[:]) {
		return 0, nil, errChecksum
	}
	return kind(header[4]), payload, nil
}

// fill never returns io.EOF, which would pass for the end of a snapshot.
func (l *link) fill(b []byte) error {
	_, err := io.ReadFull(l.reader, b)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// A stamp measures a round trip without comparing two clocks. The receiver puts its time
// into a grant. The sender adds how long it held the grant, and returns that with the chunk.
type stamp time.Duration

// now returns this end's time.
func (l *link) now() stamp { return stamp(time.Since(l.opened)) }

func (s stamp) bytes() []byte { return binary.BigEndian.AppendUint64(nil, uint64(s)) }

// cutStamp splits the payload of a grant or a chunk.
func cutStamp(payload []byte) (s stamp, rest []byte, err error) {
	if len(payload) < stampBytes {
		return 0, nil, codec.ErrMalformed
	}
	return stamp(binary.BigEndian.Uint64(payload)), payload[stampBytes:], nil
}

// queueing returns how long a chunk that has just arrived, and its grant, spent in queues.
// That is their round trip less the shortest so far, so distance does not count.
func (l *link) queueing(s stamp) time.Duration {
	trip := max(time.Duration(l.now()-s), 0)
	l.leastTrip = min(l.leastTrip, trip)
	return trip - l.leastTrip
}

func unexpected(k kind) error { return fmt.Errorf("a frame of kind %d was not expected", k) }
