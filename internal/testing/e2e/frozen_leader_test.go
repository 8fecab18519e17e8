package e2e

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A leader is cut off from its peers while its clock stands still, or nearly. Another takes a write.
func TestALeaderWhoseClockLosesTimeGivesNoStaleRead(t *testing.T) {
	needsCores(t, 2)
	for name, share := range map[string]float64{"frozen": 1, "slewed": 0.95} {
		t.Run(name, func(t *testing.T) {
			c := startFaulty(t, 3)
			c.wait("--even")
			long := strings.Repeat("old ", 10_000) // It is read by another way.
			c.store(dataset{"k": "old", "long": long})
			old, get := c.leaderOf("k"), wire.Request{Op: wire.Get, Range: c.ranges("--key", "k")[0].ID, Key: []byte("k")}
			steady := dialOne(t, old)
			if resp := askOnce(t, steady, get); string(resp.Value) != "old" {
				t.Fatalf("got %+v", resp)
			}
			c.proxies[old.Index].SlowClock(share)
			time.Sleep(50 * time.Millisecond) // For the node to hear of that.
			defer c.isolate(old)()
			defer c.proxies[old.Index].SlowClock(0)
			eventually(t, func() error { // A Go client would stay with the old leader, which still answers it.
				return replies(t, c.others(old)[0], "MSET k new long new", "+OK")
			})

			for asker, conn := range map[string]*transport.Conn{"an old connection": steady, "a new one": dialOne(t, old)} {
				if resp := askOnce(t, conn, get); string(resp.Value) == "old" {
					t.Errorf("%s reads the old value", asker)
				}
			}
			get.Key = []byte("long")
			if string(askOnce(t, steady, get).Value) == long {
				t.Error("an old connection reads the old long value")
			}
			if reply := askRedis(t, old, "GET k"); reply == "old" {
				t.Error("the leader's own Redis port reads the old value")
			}
		})
	}
}

func dialOne(t *testing.T, n *localcluster.Node) *transport.Conn {
	conn, err := transport.Dial(testContext(t), n.Listen, nil, transport.Identity{})
	check(t, err)
	t.Cleanup(conn.Close)
	return conn
}

type oneAnswer chan wire.Response

func (a oneAnswer) Answered(resp wire.Response) { a <- resp.Clone() }
func (a oneAnswer) Unanswered()                 {}

// askOnce sends req to one node, and takes a silence of two seconds for a refusal.
func askOnce(t *testing.T, conn *transport.Conn, req wire.Request) wire.Response {
	const patience = 2 * time.Second
	answer := make(oneAnswer, 1)
	check(t, conn.Send(&req, clock.Now().Add(patience), answer))
	select {
	case resp := <-answer:
		return resp
	case <-time.After(patience):
		return wire.Response{Code: wire.Unavailable}
	}
}

// askRedis returns a short value, or else the first line of the reply, or nothing if none comes.
func askRedis(t *testing.T, n *localcluster.Node, command string) string {
	conn, err := net.Dial("tcp", n.RESP)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(4*time.Second)))
	_, err = fmt.Fprintf(conn, "%s\r\n", command)
	check(t, err)
	lines := bufio.NewScanner(conn)
	if lines.Scan() && strings.HasPrefix(lines.Text(), "$") {
		lines.Scan()
	}
	return lines.Text()
}
