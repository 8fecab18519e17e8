package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A node rereads its passwords only when one is needed. So on a quiet node, commands that arrive
// together find another caller doing so, and passwords that were read long ago.
func TestARemovedPasswordFailsForAllWhoComeTogether(t *testing.T) {
	needsCores(t, 2)
	s := secured{start(t, localcluster.Options{TLS: true, Nodes: 1}), nil}
	for round := range 5 {
		password := strings.TrimSpace(s.run("certs", "password", "leaver", "--role", "read-write", "--ca", s.AuthorityDir()))
		time.Sleep(2 * time.Second)
		var conns []*bufio.ReadWriter
		for range 64 {
			raw, err := tls.Dial("tcp", s.Node(0).RESP, s.as(t, ""))
			check(t, err)
			defer raw.Close()
			conn := bufio.NewReadWriter(bufio.NewReader(raw), bufio.NewWriter(raw))
			fmt.Fprintf(conn, "AUTH %s\r\n", password)
			check(t, conn.Flush())
			if reply, err := conn.ReadString('\n'); reply != "+OK\r\n" {
				t.Fatalf("AUTH got %q, %v", reply, err)
			}
			conns = append(conns, conn)
		}

		s.run("certs", "password", "leaver", "--remove", "--ca", s.AuthorityDir())
		time.Sleep(5 * time.Second)
		for _, conn := range conns {
			fmt.Fprint(conn, "SET k too-late\r\n")
			check(t, conn.Flush())
		}
		applied := 0
		for _, conn := range conns {
			if reply, _ := conn.ReadString('\n'); reply == "+OK\r\n" {
				applied++
			}
		}
		if applied > 0 {
			t.Errorf("round %d: %d of %d writes were applied, 5 s after their password was removed", round, applied, len(conns))
		}
	}
}
