package resp

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/server/program"
)

// A remembering fake applies each write once, as a range does.
type remembering struct {
	*fake
	answers sync.Map
}

func (r *remembering) Submit(req *wire.Request, done func(wire.Response)) {
	if first, applied := r.answers.Load(req.ID); applied {
		done(first.(wire.Response))
		return
	}
	id := req.ID
	r.fake.Submit(req, func(resp wire.Response) {
		if resp.Code == wire.OK {
			r.answers.Store(id, resp)
		}
		done(resp)
	})
}

// behindALeader returns a port whose programs run at a leader. That is replaced by another, which has only the log, whenever dies says so of an answer.
func behindALeader(t *testing.T, dies func(wire.Response) bool) *frontend {
	node := &remembering{fake: newFake()}
	var leader atomic.Pointer[program.Runner]
	elect := func() { leader.Store(program.NewRunner(node, new(Audience).Interpret, 256<<20)) }
	elect()
	return openRouted(t, func(call *transport.Call) {
		leader.Load().Run(&call.Request, func(resp wire.Response) {
			if dies(resp) {
				elect()
				resp = wire.Response{Code: wire.Unknown}
			}
			call.Reply(resp)
		})
	})
}

func TestALongReplyOutlastsItsLeader(t *testing.T) {
	job := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 700<<10)) }
	for _, lost := range []wire.Code{wire.OK, wire.Locked} {
		bubble.Test(t, func(t *testing.T) {
			var doomed atomic.Bool
			c := behindALeader(t, func(resp wire.Response) bool { return resp.Code == lost && doomed.Swap(false) }).dial()
			for i := range 6 {
				c.sendRaw(encode("RPUSH", "q", job(i)))
				c.expect(fmt.Sprint(i + 1))
			}
			doomed.Store(true)
			c.send("LPOP q")
			c.expect("'" + job(0) + "'")
			doomed.Store(true)
			c.send("LPOP q 3")
			c.expect(fmt.Sprintf("['%s' '%s' '%s']", job(1), job(2), job(3)))
			c.script("RPUSH q last => 3")
			time.Sleep(time.Minute)
		})
	}
}

// Were a run to leave its queue while it waits, all would be offered the same job. One whose reply differs each time would never commit.
func TestEachLongReplyIsOfferedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const workers = 12
		var offers atomic.Int64
		d := behindALeader(t, func(resp wire.Response) bool {
			if resp.OffersReply() {
				offers.Add(1)
			}
			return false
		})
		pusher := d.dial()
		for i := range workers {
			pusher.sendRaw(encode("SADD", "jobs", fmt.Sprint(i, strings.Repeat("x", 100<<10))))
			pusher.expect("1")
		}
		var all []*client
		for range workers {
			all = append(all, d.dial())
		}
		for _, c := range all {
			c.send("SPOP jobs")
		}
		got := map[string]bool{}
		for _, c := range all {
			if head, _ := c.in.ReadString('\n'); head[0] != '$' {
				t.Fatalf("a worker gets %q", head)
			}
			job, _ := c.in.ReadString('\n')
			got[job] = true
		}
		if len(got) != workers || offers.Load() != workers {
			t.Errorf("%d jobs took %d offers", len(got), offers.Load())
		}
	})
}
