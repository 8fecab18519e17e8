package resp

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

func (p *pipeline) checkInvariants() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch c := p.current; {
	case c == nil:
	case c.finished:
		return errors.New("the command that is under way has finished")
	case !p.lookout.due && !p.lookout.sawClose.Load():
		return errors.New("a command is open, and no look is due")
	}
	return nil
}

func (c *ReplyBatcher) checkInvariant() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) > 0 && c.open == 0 {
		return errors.New("replies are due, and no Close is to come")
	}
	return nil
}

// A checking Backend checks the invariants around each answer. It gives half of the answers within a bracket.
type checking struct {
	*fake
	report func(error)
}

type receiverFunc func(wire.Response, error)

func (f receiverFunc) Receive(r wire.Response, err error) { f(r, err) }

func (b checking) Push(cmd *router.Command, now clock.Time) {
	to := cmd.To.(*part)
	p := to.of.pipe
	cmd.To = receiverFunc(func(r wire.Response, err error) {
		p.mu.Lock()
		if p.current != to.of {
			b.report(errors.New("a command is answered out of its turn"))
		}
		p.mu.Unlock()
		if rand.IntN(2) == 0 {
			p.server.ReplyBatcher.Open()
			defer p.server.ReplyBatcher.Close()
		}
		to.Receive(r, err)
		b.report(errors.Join(p.checkInvariants(), p.server.ReplyBatcher.checkInvariant()))
	})
	b.fake.Push(cmd, now)
}

func TestAnyCommandsAndFailuresKeepThePipelinesInvariants(t *testing.T) {
	var first sync.Once
	d := open(t, func(d *frontend) {
		d.Backend = checking{d.fake, func(err error) {
			if err != nil {
				first.Do(func() { t.Error(err) })
			}
		}}
		d.fake.before = func(wire.Request, time.Duration) error {
			time.Sleep(rand.N(100 * time.Microsecond))
			return map[int]error{0: router.ErrNotApplied, 1: router.ErrUnknown}[rand.IntN(50)]
		}
	})
	rng := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		c, lines := d.dial(), randomCommands(rng, 50)
		c.send(lines...)
		for range lines {
			c.reply()
		}
	}
}
