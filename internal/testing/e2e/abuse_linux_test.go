package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// An abuse is what each of many hostile clients does with its connection. Whenever
// the node closes one, the client connects again.
type abuse struct {
	name    string
	clients int  // In the long form.
	short   bool // The short form has it too.
	do      func(h *hostile) error
}

var abuses = []abuse{
	{"unfinished handshakes on the Redis port", 8192, true, func(h *hostile) error { return h.stallHandshake(h.leader.RESP) }},
	{"unfinished handshakes on the native port", 8192, false, func(h *hostile) error { return h.stallHandshake(h.leader.Listen) }},
	{"unfinished handshakes on the HTTP port", 8192, false, func(h *hostile) error { return h.stallHandshake(h.leader.HTTP) }},
	{"idle native connections", 4000, true, func(h *hostile) error { return h.sendAndIdle(h.leader.Listen, nativeHello()) }},
	{"idle Redis connections", 4000, false, func(h *hostile) error { return h.sendAndIdle(h.leader.RESP, []byte("PING\r\n")) }},
	{"unread native scans", 150, true, func(h *hostile) error { return h.neverRead(h.leader.Listen, nativeHello(), h.scans(false)) }},
	{"unread forwarded scans", 150, true, func(h *hostile) error { return h.neverRead(h.follower.Listen, nativeHello(), h.scans(true)) }},
	{"unread native gets", 1000, false, func(h *hostile) error { return h.neverRead(h.leader.Listen, nativeHello(), h.gets(false)) }},
	{"unread forwarded gets", 150, false, func(h *hostile) error { return h.neverRead(h.follower.Listen, nativeHello(), h.gets(true)) }},
	{"unread Redis scans", 150, true, func(h *hostile) error {
		return h.neverRead(h.follower.RESP, nil, bytes.Repeat([]byte("RANGE row row~ LIMIT 1000\r\n"), 100))
	}},
	{"unread Redis gets", 150, false, func(h *hostile) error { return h.neverRead(h.leader.RESP, nil, largeGets) }},
	{"many unread Redis gets", 1000, false, func(h *hostile) error { return h.neverRead(h.leader.RESP, nil, largeGets) }},
	{"half-sent native requests", 1000, true, func(h *hostile) error { return h.sendAndIdle(h.leader.Listen, halfSentFrame) }},
	{"half-sent Redis commands", 1000, false, func(h *hostile) error { return h.sendAndIdle(h.leader.RESP, halfSentCommand) }},
	{"unfinished HTTP headers", 4000, false, func(h *hostile) error { return h.sendAndIdle(h.leader.HTTP, unfinishedHeaders) }},
	{"unread HTTP answers", 1000, false, func(h *hostile) error {
		return h.neverRead(h.leader.HTTP, nil, []byte("GET /api/timeline HTTP/1.1\r\nHost: x\r\n\r\nGET /metrics HTTP/1.1\r\nHost: x\r\n\r\n"))
	}},
}

var (
	largeGets       = bytes.Repeat([]byte("GET large0\r\nGET large1\r\nGET large2\r\nGET large3\r\n"), 25)
	halfSentFrame   = append(nativeHello(), frame(make([]byte, 1<<20))[:1<<20]...)
	halfSentCommand = fmt.Appendf(nil, "*2\r\n$4\r\nECHO\r\n$%d\r\n%s", 1<<20, make([]byte, 1<<20-1))

	// Each header costs the server far more than its few bytes.
	unfinishedHeaders = func() []byte {
		text := []byte("GET /healthz HTTP/1.1\r\n")
		for i := 0; len(text) < 8000; i++ {
			text = fmt.Appendf(text, "%x:\n", i)
		}
		return text
	}()

	// All but the last record of a TLS 1.2 Certificate message of 256 KiB.
	unfinishedCertificate = func() (records []byte) {
		message := append([]byte{11, 4, 0, 0}, make([]byte, 240<<10-4)...)
		for ; len(message) > 0; message = message[16<<10:] {
			records = append(append(records, 22, 3, 3, 0x40, 0), message[:16<<10]...)
		}
		return records
	}()

	// A recorded ClientHello costs its sender nothing to repeat.
	clientHello = func() []byte {
		near, far := net.Pipe()
		defer far.Close()
		go tls.Client(near, &tls.Config{ServerName: "localhost", MaxVersion: tls.VersionTLS12}).Handshake()
		hello := make([]byte, 4096)
		n, _ := far.Read(hello)
		return hello[:n]
	}()
)

// A hostile client has at most a read-only certificate.
type hostile struct {
	ctx              context.Context
	tls              *tls.Config
	target           ranges.RangeID     // Holds the rows and the large values.
	leader, follower *localcluster.Node // Of that range.
	connected        func()             // Called when a connection has sent what it is going to, or has failed.
}

func (h *hostile) dial(addr string, use func(net.Conn) error) error {
	conn, err := new(net.Dialer).DialContext(h.ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	return use(conn)
}

func (h *hostile) stallHandshake(addr string) error {
	return h.dial(addr, func(conn net.Conn) error {
		if _, err := conn.Write(clientHello); err != nil {
			return err
		}
		// Every other client stops here, and so never passes any limit on bytes.
		if time.Now().UnixMicro()%2 == 0 {
			return h.idle(conn, nil)
		}
		return h.idle(conn, unfinishedCertificate)
	})
}

func (h *hostile) sendAndIdle(addr string, text []byte) error {
	return h.dial(addr, func(conn net.Conn) error { return h.idle(tls.Client(conn, h.tls), text) })
}

func (h *hostile) idle(conn net.Conn, first []byte) error {
	if _, err := conn.Write(first); err != nil {
		return err
	}
	h.connected()
	_, err := io.Copy(io.Discard, conn)
	return err
}

func (h *hostile) neverRead(addr string, first, requests []byte) error {
	return h.dial(addr, func(conn net.Conn) error {
		// Small buffers leave the answers with the node, and not with this machine's kernel.
		_ = conn.(*net.TCPConn).SetReadBuffer(16 << 10)
		_ = conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
		secure := tls.Client(conn, h.tls)
		_, err := secure.Write(first)
		for h.connected(); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = secure.Write(requests)
		}
		return err
	})
}

func (h *hostile) scans(forward bool) []byte {
	return calls(wire.Request{Op: wire.Scan, Range: h.target, Key: []byte("row"), Forward: forward})
}

func (h *hostile) gets(forward bool) []byte {
	return calls(wire.Request{Op: wire.Get, Range: h.target, Key: []byte("large0"), Forward: forward})
}

// The rest speaks the native protocol by hand, since every real client reads its answers.

func calls(req wire.Request) []byte {
	const itemCall = 1
	var body []byte
	for id := range uint64(50) {
		body = req.Append(codec.AppendUint(append(body, itemCall), id))
	}
	return frame(body)
}

func nativeHello() []byte {
	hello := wire.Hello{Lane: wire.LaneClient, Versions: wire.Versions{Binary: version.Binary}}
	return append(append([]byte("DRV\n"), wire.Version), frame(hello.Append(nil))...)
}

func frame(body []byte) []byte {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	return append(header, body...)
}
