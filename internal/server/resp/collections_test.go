package resp

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// pushNumbers makes a list of n elements, over many pages.
func (c *client) pushNumbers(key string, n int) {
	c.Helper()
	args := []string{"RPUSH", key}
	for i := range n {
		args = append(args, fmt.Sprintf("%050d", i))
	}
	c.sendRaw(encode(args...))
	c.expect(fmt.Sprint(n))
}

func TestATornCollectionSaysSoUntilItIsDeleted(t *testing.T) {
	d := open(t, nil)
	c := d.dial()
	c.pushNumbers("l", 100)
	d.fake.mu.Lock()
	maps.DeleteFunc(d.fake.data, func(key string, _ []byte) bool { return wire.IsPage([]byte(key)) })
	d.fake.mu.Unlock()
	before := d.fake.contents()
	for _, way := range append(waysToSend([]string{"lpop", "l"}), [][]string{{"lindex", "l", "0"}}, [][]string{{"rename", "l", "m"}}) {
		for _, args := range way {
			c.sendRaw(encode(args...))
		}
		for range way[1:] {
			c.reply()
		}
		if got, _ := c.in.ReadString('\n'); !strings.Contains(got, "is damaged") || !maps.Equal(d.fake.contents(), before) {
			t.Errorf("%q => %q, and leaves %d keys", way, got, len(d.fake.contents()))
		}
	}
	c.script("LLEN l => 100\nDEL l => 1\nRPUSH l a => 1")
}

// A write comes between each read of the head and that of its page.
func TestAReadOfACollectionThatKeepsChangingSeesOneInstant(t *testing.T) {
	var writes atomic.Int64
	d := open(t, nil)
	writer := d.dial()
	writer.pushNumbers("l", 100)
	meddling := &meddler{fake: d.fake, before: func(req wire.Request) {
		if req.Op == wire.Get && wire.IsPage(req.Key) {
			writer.script(fmt.Sprintf("LSET l 0 %d => OK", writes.Add(1)))
		}
	}}
	open(t, func(d *frontend) { d.Backend = meddling }).dial().script(fmt.Sprintf("LINDEX l 0 => '%d'", maxPlainTries))
}

// A meddler acts before each request that a port makes by itself.
type meddler struct {
	*fake
	before func(wire.Request)
}

func (m *meddler) StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	m.before(req)
	m.fake.StartFor(party, req, timeout, done)
}

func TestWhatACommandReadsFollowsWhatItTouches(t *testing.T) {
	var gets, programs atomic.Int64
	d := open(t, func(d *frontend) {
		d.Backend = &meddler{fake: d.fake, before: func(req wire.Request) {
			map[bool]*atomic.Int64{true: &gets, false: &programs}[req.Op == wire.Get].Add(1)
		}}
	})
	c := d.dial()
	c.pushNumbers("long", 5000)
	c.script("HSET small f v => 1")
	for line, want := range map[string][2]int64{"HGETALL small": {1, 0}, "LLEN long": {1, 0}, "LINDEX long 2500": {3, 0}, "LRANGE long 0 -1": {maxPlainReads, 1}} {
		gets.Store(0)
		programs.Store(0)
		c.send(line)
		if reply := c.reply(); reply[0] == '-' || [2]int64{gets.Load(), programs.Load()} != want {
			t.Errorf("%s => %.20s, after %d gets and %d programs", line, reply, gets.Load(), programs.Load())
		}
	}
}

func TestCostlyCommandsOnCollectionsAreRefused(t *testing.T) {
	c, long := open(t, nil).dial(), strings.Repeat("a", 200<<10)
	c.sendRaw(encode("SADD", "s", long))
	c.expect("1")
	for _, args := range [][]string{
		{"SRANDMEMBER", "s", "-4000000000000000000"},
		{"SSCAN", "s", "0", "match", "*" + long + "b"},
		{"SADD", "s", long + long},
		{"RPUSH", strings.Repeat("k", wire.MaxKeyBytes), "e"},
		{"RENAME", "s", strings.Repeat("k", wire.MaxKeyBytes)},
	} {
		c.sendRaw(encode(args...))
		c.expect("-ERR")
	}
	c.script("SCARD s => 1\nDBSIZE => 1")
}
