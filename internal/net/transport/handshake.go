package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/rawio"
)

const (
	// Each side opens with magic, one byte of wire.Version, and one frame.
	// It ends a line so that an HTTP or Redis port, dialed by mistake, answers.
	magic = "DRV\n"

	// connectTimeout allows TCP one retransmission. Its later ones are so far
	// apart that dialing again notices a healed network sooner.
	connectTimeout = 1250 * time.Millisecond
	helloTimeout   = 5 * time.Second

	// A connection whose bytes go unacknowledged for this long is closed. TCP
	// would keep trying for minutes, at intervals that outlast the partition.
	// The timeout also runs while the other end is not reading, so lanes that
	// are paced by their reader get the long one.
	shortAckTimeout = 2 * time.Second
	longAckTimeout  = time.Minute
)

var (
	// errRefused means that the other end is a node, and will not talk to this one.
	errRefused = errors.New("refused")

	// errDisowned is a refusal of the dialer's history. See PeerConfig.Vouch.
	errDisowned = errors.New("disowned")

	errNotDrover = errors.New("the other end does not speak Drover's native protocol; check the port")
)

// ownVersions are what this program says of itself where the cluster's version is of no concern.
var ownVersions = wire.Versions{Binary: version.Binary, Revision: version.Formats}

// disowned marks an error as errDisowned, and leaves its text alone.
type disowned struct{ error }

func (d disowned) Unwrap() []error { return []error{errDisowned, d.error} }

func writeOpening(w io.Writer, appendBody func([]byte) []byte) error {
	f := newFrames()
	f.buf = append(append(f.buf, magic...), wire.Version)
	f.next()
	f.buf = appendBody(f.buf)
	if len(f.buf) > maxHelloFrame { // It has a whole history, without which not even heartbeats pass.
		w = inPieces(w, len(f.buf))
	}
	return f.writeTo(w)
}

func readOpening[T any](from io.Reader, limit int, read func(*codec.Reader) T) (opening T, err error) {
	var preamble [len(magic) + 1]byte
	if _, err := io.ReadFull(from, preamble[:]); err != nil {
		return opening, err
	}
	if string(preamble[:len(magic)]) != magic {
		return opening, errNotDrover
	}
	if theirs := preamble[len(magic)]; theirs != wire.Version {
		return opening, fmt.Errorf("%w: protocol version %d cannot talk to version %d", errRefused, theirs, wire.Version)
	}
	body, err := (&frameReader{from: from, limit: limit}).read()
	if err != nil {
		return opening, err
	}
	r := codec.NewReader(body)
	opening = read(r)
	if err := r.Close(); err != nil {
		return *new(T), err
	}
	return opening, nil
}

// A Dialer opens the connection on which a handshake then takes place, and gives up when
// ctx ends. The nil Dialer uses TCP.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

func (d Dialer) connect(ctx context.Context, addr string) (net.Conn, error) {
	if d == nil {
		d = d.Within(nil, new(atomic.Int64))
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return d(ctx, addr)
}

// DialControl opens a connection for HTTP to a node's --listen address.
func DialControl(ctx context.Context, addr string, tlsConfig *tls.Config) (net.Conn, error) {
	return Dialer(nil).DialControl(ctx, 0, addr, tlsConfig)
}

// DialMember is DialControl for a caller that must know whose node answers. One that has yet to join has no cluster.
func DialMember(ctx context.Context, addr string, tlsConfig *tls.Config) (net.Conn, Member, error) {
	conn, welcome, err := Dialer(nil).dial(ctx, addr, tlsConfig, wire.Hello{Lane: wire.LaneControl}, "")
	return conn, Member{Addr: addr, Cluster: welcome.Cluster}, err
}

// DialControl is the function of that name, through d. A node gives its ID in from, if it has one,
// so that its connection does not count against the other end's limit for clients. The result may then be Multiplexed: see multiplexed.
func (d Dialer) DialControl(ctx context.Context, from ranges.NodeID, addr string, tlsConfig *tls.Config) (net.Conn, error) {
	conn, welcome, err := d.dial(ctx, addr, tlsConfig, wire.Hello{Lane: wire.LaneControl, From: from}, "")
	if err != nil || !multiplexed(from, welcome.Versions) {
		return conn, err
	}
	limitUnacknowledged(socket(conn), shortAckTimeout)
	return multiplexedConn{conn}, nil
}

// dial also returns the welcome that brought a refusal. whole is the history that hello offers, if any.
func (d Dialer) dial(ctx context.Context, addr string, tlsConfig *tls.Config, hello wire.Hello, whole string) (net.Conn, wire.Welcome, error) {
	raw, err := d.connect(ctx, addr)
	if err != nil {
		return nil, wire.Welcome{}, err
	}
	if hello.Lane == wire.LaneSnapshot || hello.Lane == wire.LaneControl {
		limitUnacknowledged(raw, longAckTimeout)
	} else {
		limitUnacknowledged(raw, shortAckTimeout)
	}
	raw = rawio.Wrap(raw)
	conn := raw
	if tlsConfig != nil {
		if tlsConfig.ServerName == "" {
			tlsConfig = tlsConfig.Clone()
			tlsConfig.ServerName, _, _ = net.SplitHostPort(addr)
		}
		conn = tls.Client(&diverter{Conn: raw}, tlsConfig)
	}
	welcome, err := greetInTime(ctx, conn, hello, whole)
	if err != nil {
		return nil, welcome, fmt.Errorf("%s: %w", addr, err)
	}
	// A link is watched once the loop has it.
	if lower := diverterOf(conn); lower != nil && (!hello.Lane.BetweenNodes() || hello.Lane == wire.LaneSnapshot) {
		lower.certificate = watchNode(conn, tlsConfig, func() { raw.Close() })
	}
	return conn, welcome, nil
}

// greetInTime closes conn if the handshake fails.
func greetInTime(ctx context.Context, conn net.Conn, hello wire.Hello, whole string) (wire.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { socket(conn).Close() })
	welcome, err := greet(conn, hello)
	if err == nil && welcome.Asks {
		hello.History = cmp.Or(whole, hello.History)
		welcome, err = greet(conn, hello)
	}
	if !keep() {
		err = fmt.Errorf("no answer to the hello: %w", ctx.Err())
	}
	if err != nil {
		socket(conn).Close()
	}
	return welcome, err
}

func greet(conn net.Conn, hello wire.Hello) (wire.Welcome, error) {
	hello.Versions = cmp.Or(hello.Versions, ownVersions)
	if err := writeOpening(conn, hello.Append); err != nil {
		if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(notTLS.RecordHeader[:len(magic)]) == magic {
			err = fmt.Errorf("%w: the node does not use TLS; connect without certificates", errRefused)
		}
		return wire.Welcome{}, err
	}
	limit := maxHelloFrame
	if hello.Awaits != 0 {
		limit = maxHistoryFrame
	}
	welcome, err := readOpening(conn, limit, wire.ReadWelcome)
	if err == nil && welcome.Disowned {
		err = disowned{fmt.Errorf("%w: %s", errRefused, welcome.Refusal)}
	} else if err == nil && welcome.Refusal != "" {
		err = fmt.Errorf("%w: %s", errRefused, welcome.Refusal)
	}
	return welcome, err
}

// limitUnacknowledged is best effort: without it, recovery is slower but as safe.
func limitUnacknowledged(conn net.Conn, d time.Duration) {
	if sock, ok := conn.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = setAckTimeout(int(fd), d) })
		}
	}
}
