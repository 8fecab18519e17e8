package resp

import (
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// stopWithReplyUnread begins a shutdown while a client with a small buffer has yet to take the value that its GETDEL removes.
func stopWithReplyUnread(t *testing.T, size int, wait time.Duration) (d *frontend, c *client, reply string) {
	value, begun := strings.Repeat("v", size), make(chan bool, 2)
	d = open(t, func(d *frontend) {
		d.budget = 100 * time.Millisecond
		d.StopBy = func() time.Time { return time.Now().Add(wait) }
		d.fake.data["job"] = []byte(value)
		d.fake.before = func(wire.Request, time.Duration) error {
			begun <- true
			return nil
		}
	})
	c, idle := d.dial(), d.dial()
	c.Conn.(*net.TCPConn).SetReadBuffer(32 << 10)
	idle.script("PING => PONG")
	c.script("PING => PONG") // A late accept counts as a pause.
	c.send("GETDEL job")
	<-begun
	go d.stop()
	idle.expect("closed")
	return d, c, "'" + value + "'"
}

// The shorter value fits the node's kernel, and the longer keeps its writer waiting.
func TestShutdownWaitsForASlowReader(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked what it has yet to deliver")
	}
	t.Parallel()
	for _, size := range []int{100 << 10, 1 << 20} {
		_, c, reply := stopWithReplyUnread(t, size, time.Minute)
		time.Sleep(4 * lingerTime)
		io.WriteString(c.Conn, "PING\r\n")
		if got := c.reply(); got != reply {
			t.Errorf("a value of %d bytes was removed, and its client got %d of them", size, strings.Count(got, "v"))
		}
		c.Close()
	}
}

func TestShutdownLetsAClientFinishSendingItsPipeline(t *testing.T) {
	t.Parallel()
	_, c, reply := stopWithReplyUnread(t, 1<<20, time.Minute)
	c.sendRaw(strings.Repeat(encode("ECHO", strings.Repeat("e", 1<<20)), 16))
	c.expect(reply)
}

func TestShutdownLeavesAClientThatNeverReads(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 1 << 20} {
		began := time.Now()
		d, _, _ := stopWithReplyUnread(t, size, 3*lingerTime)
		d.stop()
		if took := time.Since(began); took >= d.stall {
			t.Errorf("the stop took %v", took)
		}
	}
}
