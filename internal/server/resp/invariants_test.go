package resp

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	if p.first != nil && p.first.finished {
		return errors.New("the first command has finished")
	}
	if p.first != nil && !p.lookout.due && !p.lookout.sawClose.Load() {
		return errors.New("a command is open, and no look is due")
	}
	requests, forecast := 0, 0
	for c := p.first; c != nil; c = c.next {
		requests += max(len(c.parts), 1)
		if !c.finished {
			forecast += c.forecast
			if err := checkOrderAfter(c); err != nil {
				return err
			}
		}
	}
	if requests != p.requests || forecast != p.forecast {
		return fmt.Errorf("the queue has %d requests that expect %d bytes, but counts %d and %d", requests, forecast, p.requests, p.forecast)
	}
	return p.keys.checkInvariant(p.first)
}

// checkOrderAfter checks that an unfinished command keeps back those that a scan orders behind it.
func checkOrderAfter(c *command) error {
	for later := c.next; later != nil; later = later.next {
		switch {
		case c.shape == pairList && later.shape == pairList:
			if later.finished && later.failed == "" && c.touches(later.scan) {
				return errors.New("a RANGE has succeeded before an earlier one of its keys has finished")
			}
		case later.finished:
		case later.scan != nil && later.started && c.touches(later.scan):
			return errors.New("a scan has started before an earlier command on its keys has finished")
		case later.scan == nil && c.scan != nil && later.touches(c.scan) && !later.parts[0].Held.Load():
			return errors.New("a command is not held behind an earlier scan of its keys")
		}
	}
	return nil
}

// checkInvariant compares the table with the queue of commands that begins at first.
func (ks *keys) checkInvariant(first *command) error {
	unfinished := map[*keyState]int{}
	for _, k := range ks.undecided {
		unfinished[k] = 0
	}
	for c := first; c != nil; c = c.next {
		for i := range c.parts {
			if k := c.parts[i].state; k != nil {
				unfinished[k]++
			}
		}
	}
	for k, parts := range unfinished {
		if found, _ := ks.find(k.key); found != k || k.unfinished != parts || k.undecided != slices.Contains(ks.undecided, k) {
			return fmt.Errorf("%q has %d unfinished parts and counts %d; it is in the table: %v, and undecided: %v", k.key, parts, k.unfinished, found == k, k.undecided)
		}
	}
	if listed := len(ks.all()); listed != len(unfinished) || listed != ks.count {
		return fmt.Errorf("%d keys are in use, but the table has %d and counts %d", len(unfinished), listed, ks.count)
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

func (b checking) Push(cmd *router.Command, now clock.Time) <-chan struct{} {
	to := cmd.To.(*part)
	p := to.of.pipe
	cmd.To = receiverFunc(func(r wire.Response, err error) {
		if rand.IntN(2) == 0 {
			p.server.ReplyBatcher.Open()
			defer p.server.ReplyBatcher.Close()
		}
		to.Receive(r, err)
		b.report(errors.Join(p.checkInvariants(), p.server.ReplyBatcher.checkInvariant()))
	})
	return b.fake.Push(cmd, now)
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
