package router

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/routing/chain"
)

var (
	errAbandoned = errors.New("the connection is closing")
	errNoRoom    = errors.New("there is no room for the value that it would return")
	errValueLost = errors.New("the value was too long to be kept for another attempt")
)

// A Command is a read or a write that its caller can abandon, and for whose long answer it can make room: see chain.Keeper.
// Its To is told once how it ended, as by Submit.
type Command struct {
	chain.Command

	// Timeout is how long it had until its Deadline at first.
	Timeout time.Duration

	// GivesWay is for a write that its caller can make in smaller parts. Unless it may have applied, an attempt has only half of
	// the time that is left, so that its answer comes even in an overload, and a refusal for others' sake ends it with ErrGaveWay.
	GivesWay bool

	// Party is as for StartFor.
	Party admission.Party

	// Unwanted, if it is set, is asked just before each attempt. True is as Abandon. It must not block, or use the router.
	Unwanted func() bool

	call      atomic.Pointer[chainCall] // Nil until it is pushed.
	abandoned atomic.Bool
}

// Refuse ends a command that has not been pushed.
func (cmd *Command) Refuse(why error) {
	cmd.To.Receive(wire.Response{}, &callError{outcome: ErrNotApplied, cause: why})
}

// Abandon has cmd sent no more, not even again. An attempt that is in flight may still get its answer.
// It may be called at any time, also before Push.
func (cmd *Command) Abandon() {
	cmd.abandoned.Store(true)
	switch c := cmd.call.Load(); {
	case c == nil || !c.lock():
	case c.routing:
		c.fail(errAbandoned)
	default:
		c.mu.Unlock()
	}
}

// Push starts cmd, and never blocks. now is a recent reading of the clock. cmd.Deadline must be within wire.RetryWindow of it.
func (r *Router) Push(cmd *Command, now clock.Time) {
	c := &chainCall{of: cmd, routing: true}
	c.chained, c.req, c.credit.party = c, requestOf(&cmd.Command), cmd.Party
	if err := c.req.CheckSizes(); err != nil {
		cmd.To.Receive(wire.Response{Code: wire.Invalid, Detail: err.Error()}, nil)
		return
	}
	home, ok := r.find(cmd.Key, false)
	c.chain.Push(&cmd.Command)
	c.begin(r, now, max(cmd.Deadline.Sub(now), 1))
	c.lastAlarm = true
	cmd.call.Store(c)
	if cmd.abandoned.Load() {
		c.fail(errAbandoned)
	} else if c.enter() {
		c.attemptAt(home, ok)
	}
}

func requestOf(cmd *chain.Command) wire.Request {
	return wire.Request{Op: cmd.Op, Key: cmd.Key, Value: cmd.Value, Expected: cmd.Expected, Delta: cmd.Delta, Options: cmd.Options}
}
