package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// The first node's addresses under Options.FixedPorts, and any node's defaults.
// Each further node takes the next port.
const (
	DefaultAddr = "127.0.0.1:7400"
	DefaultRESP = "127.0.0.1:7500"
	DefaultHTTP = "127.0.0.1:7600"

	firstFixedPort = 7400
	maxFixedNodes  = 100
)

// FixedAddrs returns the Listen addresses of the first nodes under FixedPorts.
func FixedAddrs(nodes int) []string {
	addrs := make([]string, nodes)
	for i := range addrs {
		addrs[i] = loopback(firstFixedPort + i)
	}
	return addrs
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// A portPool finds free TCP ports that stay free while their node is down.
//
// It picks below the range that the kernel hands to outgoing connections, and
// holds the UDP port of the same number, which tells every other pool on this
// machine to keep off.
type portPool struct{ held []io.Closer }

// ReserveAddr returns a loopback address that stays free until release is called.
func ReserveAddr() (addr string, release func(), err error) {
	var p portPool
	addr, err = p.take()
	return addr, p.release, err
}

func (p *portPool) assign(n *Node, fixed bool) (err error) {
	if fixed && n.Index >= maxFixedNodes {
		return fmt.Errorf("the fixed ports have room for %d nodes", maxFixedNodes)
	}
	for i, addr := range []*string{&n.Listen, &n.RESP, &n.HTTP} {
		if fixed {
			*addr = loopback(firstFixedPort + i*maxFixedNodes + n.Index)
			continue
		}
		*addr, err = p.take()
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *portPool) take() (string, error) {
	// Linux's outgoing ports usually begin at 32768, but on some VMs at 16384.
	const low, high = 10000, 16384
	for range 1000 {
		addr := loopback(low + rand.IntN(high-low))
		claim, err := net.ListenPacket("udp", addr)
		if err != nil {
			continue
		}
		// Listening would be no test: a child that another goroutine is forking
		// could inherit the socket for a moment, and the node find it taken.
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			claim.Close()
			continue
		}
		p.held = append(p.held, claim)
		return addr, nil
	}
	return "", errors.New("found no free loopback port")
}

func (p *portPool) release() {
	for _, claim := range p.held {
		claim.Close()
	}
	p.held = nil
}
