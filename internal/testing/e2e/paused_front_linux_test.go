package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Clients give up on a paused node, and write their keys through another. What they had sent to the first must not undo that.
func TestANodeThatWakesRunsNoRedisWriteWhoseClientHasGivenUp(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.wait("--even")
	for _, pause := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		front := c.others(c.leaderOf("old"))[0]
		other := c.dial(c.others(front)...)
		dial := func() net.Conn {
			conn, err := net.Dial("tcp", front.RESP)
			check(t, err)
			t.Cleanup(func() { conn.Close() })
			check(t, conn.SetDeadline(time.Now().Add(hangTimeout)))
			return conn
		}
		ask := func(conn net.Conn, command string) string {
			fmt.Fprintf(conn, "%s\r\n", command)
			reply, _ := bufio.NewReader(conn).ReadString('\n')
			return reply
		}
		conns, idle := map[string]net.Conn{"closed": dial(), "open": dial()}, dial()
		for _, conn := range []net.Conn{conns["closed"], conns["open"], idle} {
			ask(conn, "SET warm 1")
		}

		front.Pause()
		time.Sleep(100 * time.Millisecond)
		conns["new, closed"], conns["new, open"] = dial(), dial()
		for key, conn := range conns {
			if strings.HasSuffix(key, "open") { // Such a client is still waiting, and is served.
				fmt.Fprintf(conn, "SET %q waited\r\n", fmt.Sprint(key, pause))
				continue
			}
			fmt.Fprintf(conn, "SET %q old\r\n", key)
			conn.Close()
		}
		for key := range conns {
			check(t, other.Put(testContext(t), []byte(key), []byte("new")))
		}
		time.Sleep(pause)
		front.Resume()

		time.Sleep(3 * time.Second) // A command's time.
		for key := range conns {
			if got := strings.TrimSpace(c.run("get", key)); got != "new" {
				t.Errorf("after a pause of %v, the key of the connection that was %s holds %q", pause, key, got)
			}
			if strings.HasSuffix(key, "open") {
				if reply, err := bufio.NewReader(conns[key]).ReadString('\n'); reply != "+OK\r\n" {
					t.Errorf("after a pause of %v, the connection that was %s gets %q: %v", pause, key, reply, err)
				}
				c.prints("waited", "get", fmt.Sprint(key, pause))
			}
		}
		c.wait("--even")
		if reply := ask(idle, "SET warm 2"); reply != "+OK\r\n" {
			t.Errorf("after a pause of %v, a connection that was idle gets %q", pause, reply)
		}
	}
}

// Such a client keeps its socket open until the node has answered its close.
func TestANodeThatWakesRunsNoWriteWhoseClientHasClosedOnlyItsTLS(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	s.run("certs", "client", "worker", "--role", "read-write", "--ca", s.AuthorityDir())
	var conns []*tls.Conn
	for range 10 {
		conn, err := tls.Dial("tcp", s.Node(0).RESP, s.as(t, "worker"))
		check(t, err)
		defer conn.Close()
		check(t, conn.SetDeadline(time.Now().Add(hangTimeout)))
		fmt.Fprint(conn, "PING\r\n")
		_, err = bufio.NewReader(conn).ReadString('\n')
		check(t, err)
		conns = append(conns, conn)
	}
	freeze(t, s.Node(0))
	for i, conn := range conns {
		fmt.Fprintf(conn, "SET %d old\r\n", i)
		if i > 0 {
			check(t, conn.CloseWrite())
		}
	}
	time.Sleep(time.Second)
	s.Node(0).Resume()
	for i, conn := range conns {
		if reply, _ := bufio.NewReader(conn).ReadString('\n'); (reply == "+OK\r\n") != (i == 0) {
			t.Errorf("client %d gets %q, and only the first still waits", i, reply)
		}
	}
}
