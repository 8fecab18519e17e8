package faultinject

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
)

// NameServerFlag has a node call UseNameServer.
const NameServerFlag = "name-server"

// UseNameServer has the whole process put its queries to addr. It must be called before any is made.
func UseNameServer(addr string) {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", addr)
	}
}

// A NameServer says that every name stands for 127.0.0.1.
type NameServer struct {
	net.PacketConn
	Silent atomic.Bool
}

// NewNameServer returns one that serves on the loopback interface until it is closed.
func NewNameServer() (*NameServer, error) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &NameServer{PacketConn: conn}
	go func() {
		for query := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(query)
			if err != nil {
				return
			}
			if !s.Silent.Load() {
				_, _ = conn.WriteTo(answerQuery(query[:n]), from) // A resolver asks again.
			}
		}
	}()
	return s, nil
}

// answerQuery follows RFC 1035, section 4.1.
func answerQuery(query []byte) []byte {
	const headerBytes = 12
	name, rest, _ := bytes.Cut(query[min(headerBytes, len(query)):], []byte{0})
	if len(rest) < 4 {
		return nil
	}
	answer := append([]byte{query[0], query[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, name...)
	answer = append(append(answer, 0), rest[:4]...)
	if wantsIPv4 := rest[0] == 0 && rest[1] == 1; wantsIPv4 {
		answer[7] = 1
		answer = append(answer, 0xc0, headerBytes, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	return answer
}
