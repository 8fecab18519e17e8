package transport

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// maxUnpromptedBytes bounds what TLS may write by itself between two sends. It does so
// to answer the other end's change of keys, in a few dozen bytes.
const maxUnpromptedBytes = 4 << 10

// handshakeBytes covers one end's part of a TLS handshake. That goes in small packets, or a node
// whose large ones are lost could never replace a connection. See Peers.Narrow.
const handshakeBytes = 8 << 10

var errUnprompted = errors.New("the other end changes its TLS keys too often")

// A diverter lies between TLS and a socket. Once it is on, what TLS writes goes to memory.
// So encrypting never blocks, and the result can be sent like any other bytes: in one
// system call, and by a goroutine that must not wait for the socket.
type diverter struct {
	net.Conn
	certificate *quota.CertificateWatch // Of the other end, if this node has dialed it for anything but a link.

	mu         sync.Mutex
	on         bool
	encrypting bool
	output     []byte
	passed     int // The bytes written before it was on, until they reach handshakeBytes. See also inPieces.
}

// NetConn returns the connection beneath, as tls.Conn's does.
func (d *diverter) NetConn() net.Conn { return d.Conn }

// Close implements net.Conn.
func (d *diverter) Close() error {
	d.certificate.Stop()
	return d.Conn.Close()
}

// divert turns on and returns the diverter beneath conn, or nil if there is none.
func divert(conn net.Conn) *diverter {
	d := diverterOf(conn)
	if d != nil {
		d.mu.Lock()
		d.on = true
		d.mu.Unlock()
	}
	return d
}

// inPieces returns a writer that sends the next size bytes of a handshake to w in small packets, with or without TLS.
func inPieces(w io.Writer, size int) io.Writer {
	if raw, ok := w.(*rawio.Conn); ok {
		w = &diverter{Conn: raw}
	}
	if d := diverterOf(w); d != nil {
		d.mu.Lock()
		d.passed = -size
		d.mu.Unlock()
	}
	return w
}

func diverterOf(conn io.Writer) *diverter {
	for {
		switch layer := conn.(type) {
		case *diverter:
			return layer
		case interface{ NetConn() net.Conn }:
			conn = layer.NetConn()
		default:
			return nil
		}
	}
}

// Write implements net.Conn.
func (d *diverter) Write(b []byte) (int, error) {
	d.mu.Lock()
	if raw, ok := d.Conn.(*rawio.Conn); ok && !d.on && d.passed < handshakeBytes {
		d.passed += len(b)
		d.mu.Unlock()
		return raw.WriteInPieces(b)
	}
	if !d.on {
		d.mu.Unlock()
		return d.Conn.Write(b)
	}
	defer d.mu.Unlock()
	if !d.encrypting && len(d.output)+len(b) > maxUnpromptedBytes {
		return 0, errUnprompted
	}
	d.output = append(d.output, b...)
	return len(b), nil
}

// encrypt appends to dst what must be sent for plain. secure is the TLS connection above d.
func (d *diverter) encrypt(secure net.Conn, dst, plain []byte) ([]byte, error) {
	const recordBytes, recordOverhead = 16 << 10, 32
	dst = slices.Grow(dst, len(plain)+(1+len(plain)/recordBytes)*recordOverhead)
	d.mu.Lock()
	d.output, d.encrypting = append(dst, d.output...), true
	d.mu.Unlock()
	_, err := secure.Write(plain)
	d.mu.Lock()
	defer d.mu.Unlock()
	dst, d.output, d.encrypting = d.output, nil, false
	return dst, err
}
