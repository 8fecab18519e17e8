package e2e

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// redis-py would take its own timeout for a failed WATCH, and apply the transaction again.
func TestAWatchedExecThatIsSentInStepFailsInTime(t *testing.T) {
	needsCores(t, 2)
	// A node's first write to a range waits for a confirmed reading of its clock, and so is never sent. A later one enters the log.
	t.Run("the node's first write", func(t *testing.T) { execFailsInTime(t, "WATCH k", "MULTI", "INCR k") })
	t.Run("a later write", func(t *testing.T) { execFailsInTime(t, "SET k 1", "WATCH k", "MULTI", "INCR k") })
}

// execFailsInTime sends commands to the leader of k, and then EXEC once that has lost its followers.
func execFailsInTime(t *testing.T, commands ...string) {
	c := start(t, localcluster.Options{})
	c.store(dataset{"k": "1"})
	leader := c.leaderOf("k")
	conn, err := net.Dial("tcp", leader.RESP)
	check(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	ask := func(command string) string {
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, command+"\r\n")
		line, err := replies.ReadString('\n')
		check(t, err)
		return strings.TrimSpace(line)
	}
	for _, command := range commands {
		ask(command)
	}
	for _, n := range c.others(leader) {
		freeze(t, n)
	}
	began := time.Now()
	reply := ask("*1\r\n$4\r\nEXEC")
	took := time.Since(began)
	for _, n := range c.others(leader) {
		n.Resume()
	}
	c.wait()
	const clientTimeout = 5 * time.Second
	if code, _, _ := strings.Cut(reply, " "); code != "-UNKNOWN" && code != "-TRYAGAIN:" || took >= clientTimeout {
		t.Errorf("EXEC got %s after %v", reply, took)
	}
	if got := c.contents()["k"]; got != "1" && (got != "2" || !strings.HasPrefix(reply, "-UNKNOWN")) {
		t.Errorf("EXEC got %s, and the key has gone from 1 to %s", reply, got)
	}
}
