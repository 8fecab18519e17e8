package resp

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// bracketed answers on one goroutine, within a bracket, as a node's connection does.
type bracketed struct {
	*fake
	work chan func()
}

func (b bracketed) StartFor(_ admission.Party, req wire.Request, _ time.Duration, done func(wire.Response, error)) {
	b.work <- func() { done(b.apply(req), nil) }
}

func (b bracketed) Push(cmd *router.Command, _ clock.Time) {
	b.StartFor(0, wire.Request{Op: cmd.Op, Key: cmd.Key}, cmd.Timeout, cmd.To.Receive)
}

func TestAClientThatDoesNotReadHoldsUpNoAnswersAndLosesNoBytes(t *testing.T) {
	const count = 1000
	work := make(chan func(), 2*count)
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d", i), 5000) }
	d := open(t, func(d *frontend) {
		d.Backend = bracketed{d.fake, work}
		for i := range count {
			d.fake.data[fmt.Sprint(i)] = []byte(value(i))
		}
	})
	go func() {
		for answer := range work {
			d.ReplyBatcher.Open()
			answer()
			d.ReplyBatcher.Close()
		}
	}()
	defer close(work)
	defer d.stop()
	// Each reply is short enough to be offered, and all are more than the sockets hold.
	slow, other := d.dial(), d.dial()
	slow.Conn.(*net.TCPConn).SetReadBuffer(256 << 10)
	for i := range count {
		slow.send(fmt.Sprint("GET ", i))
		other.script("GET missing => nil")
	}
	for i := range count {
		slow.expect("'" + value(i) + "'")
	}
}

func TestLongValuesAndPagesKeepTheirPlaceAmongShortOnes(t *testing.T) {
	long := strings.Repeat("v", leastPieceBytes)
	c := open(t, func(d *frontend) {
		d.fake.data = map[string][]byte{"a": []byte("1"), "b": []byte(long), "c": []byte("3"), "d": []byte("4"), "e": []byte(long)}
	}).dial()
	c.script(strings.ReplaceAll(`
		GET a => '1'
		GET b => 'LONG'
		MGET b a x e => ['LONG' '1' nil 'LONG']
		RANGE a z => ['a' '1' 'b' 'LONG' 'c' '3' 'd' '4' 'e' 'LONG']
		GET c => '3'`, "LONG", long))
}

func TestABulkLoadIsSlowedNotRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := routertest.New(t, 3)
		r := router.New(router.Config{Seeds: cluster.Addrs(1), Dialer: bubble.Dial})
		defer r.Close()
		cluster.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			time.AfterFunc(50*time.Millisecond, func() { call.Reply(wire.Response{}) })
			return true
		})
		d := open(t, func(d *frontend) { d.Backend, d.budget = r, time.Minute })
		defer d.stop()
		// Together they have far more than the node gives credit for.
		const conns, depth = 40, 1000
		var pipeline strings.Builder
		for i := range depth {
			pipeline.WriteString(encode("SET", fmt.Sprint(i), "v"))
		}
		var clients []*client
		for range conns {
			clients = append(clients, d.dial())
		}
		for _, c := range clients {
			c.sendRaw(pipeline.String())
		}
		for _, c := range clients {
			c.expect(slices.Repeat([]string{"OK"}, depth)...)
		}
	})
}

// The node is so slow that a command has to wait for credit for longer than a client would.
func TestABulkLoadIsNotRefusedByAStarvedNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := routertest.New(t, 3)
		r := router.New(router.Config{Seeds: cluster.Addrs(1), Dialer: bubble.Dial})
		defer r.Close()
		cluster.Congest(1)
		cluster.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			time.AfterFunc(1500*time.Millisecond, func() { call.Reply(wire.Response{}) })
			return true
		})
		d := open(t, func(d *frontend) { d.Backend = r })
		defer d.stop()
		const depth = 1000
		var pipeline strings.Builder
		for i := range depth {
			pipeline.WriteString(encode("SET", fmt.Sprint(i), "v"))
		}
		c := d.dial()
		c.sendRaw(pipeline.String())
		c.expect(slices.Repeat([]string{"OK"}, depth)...)
	})
}

func TestWhileACommandIsUnderWayEarlierOnesAreAnsweredAndNoLaterOneBegins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, proceed := &counting{fake: newFake()}, make(chan struct{})
		backend.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Key) == "late" {
				<-proceed
			}
			return nil
		}
		c := open(t, func(d *frontend) { d.Backend, d.budget = backend, time.Hour }).dial()
		c.send("SET z 1", "GETSET late 2", "GET z")
		c.expect("OK")
		time.Sleep(moment)
		if n := backend.pushed.Load(); n != 2 {
			t.Errorf("%d commands have begun", n)
		}
		close(proceed)
		c.expect("nil", "'1'")
	})
}
