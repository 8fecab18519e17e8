package resp

import (
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/server/script"
)

// Real processes are paused in package e2e. Here the watch is made to find that time has passed.
func (d *frontend) wakeFrom(pause time.Duration) {
	d.pauses.mu.Lock()
	d.pauses.seen.Add(-int64(pause))
	d.pauses.mu.Unlock()
	d.pauses.catchUp()
}

// afterAPause returns a client for which meanwhile has run while its node stood still.
func afterAPause(t *testing.T, pause time.Duration, meanwhile func(*client)) (*frontend, *client) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked about a connection's state")
	}
	stands, wake := make(chan bool), make(chan bool)
	d := open(t, func(d *frontend) {
		d.port = tappedPort{d.port, func(_ *rawio.Conn, read []byte) {
			if string(read) == "PING\r\n" {
				close(stands)
				<-wake
			}
		}}
	})
	c := d.dial()
	c.send("PING")
	<-stands
	meanwhile(c)
	time.Sleep(moment)
	d.wakeFrom(pause)
	close(wake)
	c.expect("PONG")
	return d, c
}

// A worker that has popped a job pushes it on, and does not send that again after an error.
func TestNoPauseRefusesAClientThatStillWaits(t *testing.T) {
	for _, pause := range []time.Duration{2 * leastPause, 2 * time.Second, time.Hour} {
		_, c := afterAPause(t, pause, func(c *client) { c.send("SET a 1", "GET a", "RPUSH queue job", "DEL a") })
		c.expect("OK", "'1'", "1", "1")
	}
}

func TestALongValueThatEndsAfterAPauseIsRefusedOnlyIfItsClientHasGone(t *testing.T) {
	set := encode("SET", "a", strings.Repeat("v", wire.MaxValueBytes))
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(set[:fullSocketBytes]) })
	c.sendRaw(set[fullSocketBytes:])
	c.expect("OK")

	set = set[:strings.Index(set, "$1048576")] + "$40000\r\n" + strings.Repeat("v", 40000) + "\r\n"
	d, c := afterAPause(t, 2*time.Second, func(c *client) {
		c.sendRaw(set)
		c.Conn.(*net.TCPConn).CloseWrite()
	})
	c.expect("-TRYAGAIN", "closed")
	d.dial().script("GET a => nil")
}

// The rest stands for what a full socket has held back on the client's machine.
func TestWritesThatFollowWithoutABreakAfterALongPauseAreRefusedToo(t *testing.T) {
	old := strings.Repeat("v", fullSocketBytes)
	sets := encode("SET", "a", old) + encode("SET", "b", old) + encode("SET", "c", old)
	d, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(sets[:fullSocketBytes]) })
	c.sendRaw(sets[fullSocketBytes : len(sets)/2])
	c.expect("-TRYAGAIN")
	c.sendRaw(sets[len(sets)/2 : len(sets)-10])
	c.expect("-TRYAGAIN")
	c.sendRaw(sets[len(sets)-10:])
	c.Conn.(*net.TCPConn).CloseWrite()
	c.expect("-TRYAGAIN")
	d.dial().script("EXISTS a b c => 0")
}

func TestAPauseRefusesTheWritesOfAClientThatHasGone(t *testing.T) {
	for _, pause := range []time.Duration{2 * leastPause, 2 * time.Second} {
		d, c := afterAPause(t, pause, func(c *client) {
			c.send("SET a 1", "INCR b")
			c.Conn.(*net.TCPConn).CloseWrite() // The node cannot tell this from Close.
		})
		c.expect("-TRYAGAIN", "-TRYAGAIN", "closed")
		d.dial().script("EXISTS a b => 0")
	}
}

func TestAPauseCostsAnIdleConnectionNothing(t *testing.T) {
	d := open(t, nil)
	c := d.dial()
	c.script("SET a 1 => OK")
	d.wakeFrom(time.Hour)
	c.script("SET a 2 => OK")
	d.dial().script("SET a 3 => OK")
}

func TestWaitingBehindOtherCommandsIsNoPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes = 3 * maxPackedKeys
		c := open(t, func(d *frontend) {
			d.pauses = newPauseWatch()
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if string(req.Value) == "slow" {
					time.Sleep(d.budget * 3 / 4)
				}
				return nil
			}
		}).dial()
		c.sendRaw("SET a slow\r\n" + strings.Repeat("SET a 1\r\n", writes))
		c.expect(slices.Repeat([]string{"OK"}, 1+writes)...)
	})
}

// A latePort accepts nothing until it is opened.
type latePort struct {
	net.Listener
	opened chan struct{}
}

func (p latePort) Accept() (net.Conn, error) {
	<-p.opened
	return p.Listener.Accept()
}

func TestAConnectionThatOpensLateInAPauseHasMetAllOfIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked about a connection's state")
	}
	for _, pause := range []time.Duration{2 * leastPause, 2 * time.Second} {
		opened := make(chan struct{})
		d := open(t, func(d *frontend) { d.port = latePort{d.port, opened} })
		c := d.dial()
		c.send("SET a old")
		c.Conn.(*net.TCPConn).CloseWrite()
		time.Sleep(leastPause / 2)
		d.wakeFrom(pause)
		close(opened)
		c.expect("-TRYAGAIN")
	}
}

func TestNoScriptIsFlushedOrLoadedAfterALongPause(t *testing.T) {
	const source = "return 'loaded too late'"
	d, c := afterAPause(t, 2*time.Second, func(c *client) {
		c.sendRaw(encode("SCRIPT", "FLUSH") + encode("SCRIPT", "LOAD", source))
		c.Conn.(*net.TCPConn).CloseWrite()
	})
	c.expect("-TRYAGAIN", "-TRYAGAIN")
	d.dial().script("EVALSHA " + script.Name(source) + " 0 => -NOSCRIPT\n" + loading(source) + "\nSCRIPT FLUSH => OK")
}

func TestAFlushOfScriptsEndsAtALongPause(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked about a connection's state")
	}
	const source = "return 77"
	closed := make(chan struct{})
	d := open(t, func(d *frontend) {
		d.fake.data[string(putOf([]byte(source)).Key)] = []byte(source)
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if req.Options.Has(wire.KeysOnly) {
				<-closed
				d.wakeFrom(2 * time.Second)
			}
			return nil
		}
	})
	c := d.dial()
	c.send("SCRIPT FLUSH")
	c.Conn.(*net.TCPConn).CloseWrite()
	time.Sleep(moment)
	close(closed)
	c.expect("-TRYAGAIN")
	d.dial().script("EVALSHA " + script.Name(source) + " 0 => 77")
}
