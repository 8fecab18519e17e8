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

func TestAWriteThatHasWaitedOutALongPauseIsRefused(t *testing.T) {
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.send("SET a old", "GET a", "GET b", "DEL b") })
	c.expect("-TRYAGAIN", "-TRYAGAIN", "nil", "-TRYAGAIN")
	c.script("GET a => nil\nSET a new => OK")
}

func TestAWriteThatEndsAfterALongPauseIsRefusedToo(t *testing.T) {
	set := encode("SET", "a", strings.Repeat("v", wire.MaxValueBytes))
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(set[:100]) })
	c.sendRaw(set[100:])
	c.expect("-TRYAGAIN")
}

// The rest stands for what a full socket has held back on the client's machine.
func TestWritesThatFollowWithoutABreakAfterALongPauseAreRefusedToo(t *testing.T) {
	sets := encode("SET", "a", "old") + encode("SET", "b", "old") + encode("SET", "c", "old")
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(sets[:10]) })
	c.sendRaw(sets[10 : len(sets)/2])
	c.expect("-TRYAGAIN")
	c.sendRaw(sets[len(sets)/2:])
	c.expect("-TRYAGAIN", "-TRYAGAIN")
	c.script("SET d new => OK\nGET b => nil\nGET c => nil")
}

func TestAShortPauseRefusesOnlyTheWritesOfAClientThatHasGone(t *testing.T) {
	_, c := afterAPause(t, 2*leastPause, func(c *client) { c.send("SET a 1") })
	c.expect("OK")
	d, c := afterAPause(t, 2*leastPause, func(c *client) {
		c.send("SET a 1")
		c.Conn.(*net.TCPConn).CloseWrite() // The node cannot tell this from Close.
	})
	c.expect("-TRYAGAIN", "closed")
	d.dial().script("GET a => nil")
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
		const writes = 3 * maxPipelineRequests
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
	for pause, closes := range map[time.Duration]bool{2 * leastPause: true, 2 * time.Second: false} {
		opened := make(chan struct{})
		d := open(t, func(d *frontend) { d.port = latePort{d.port, opened} })
		c := d.dial()
		c.send("SET a old")
		if closes {
			c.Conn.(*net.TCPConn).CloseWrite()
		}
		time.Sleep(leastPause / 2)
		d.wakeFrom(pause)
		close(opened)
		c.expect("-TRYAGAIN")
	}
}

func TestNoScriptIsFlushedOrLoadedAfterALongPause(t *testing.T) {
	const source = "return 'loaded too late'"
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(encode("SCRIPT", "FLUSH") + encode("SCRIPT", "LOAD", source)) })
	c.expect("-TRYAGAIN", "-TRYAGAIN")
	c.script("EVALSHA " + script.Name(source) + " 0 => -NOSCRIPT\n" + loading(source) + "\nSCRIPT FLUSH => OK")
}

func TestAFlushOfScriptsEndsAtALongPause(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked about a connection's state")
	}
	const source = "return 77"
	c := open(t, func(d *frontend) {
		d.fake.data[string(putOf([]byte(source)).Key)] = []byte(source)
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if req.Options.Has(wire.KeysOnly) {
				d.wakeFrom(2 * time.Second)
			}
			return nil
		}
	}).dial()
	c.script("SCRIPT FLUSH => -TRYAGAIN")
	c.script("EVALSHA " + script.Name(source) + " 0 => 77")
}

// What a slow link has held back has the same bytes as a new command. So a pause counts for all that had reached the node, and for no more.
func TestAPauseRefusesOnlyWhatHadReachedTheNode(t *testing.T) {
	_, c := afterAPause(t, 2*time.Second, func(c *client) { c.sendRaw(encode("SET", "a", strings.Repeat("v", 32<<10))) })
	c.expect("-TRYAGAIN")
	c.script("SET b late => OK\nGET a => nil\nGET b => 'late'")
}
