package resp

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/net/admission"
)

// A library that has waited too long closes its connection, and in silence sends its whole batch again on another. The first copy may have applied,
// or have had a WATCH. So a node remembers how each late batch began. If its client closes before the last reply, a new connection or a pipeline of the same
// party that begins alike is taken for the second copy. That is only a guess, so it gets only what is true of any command that is not carried out:
// UNKNOWN, or a null EXEC. See journal/bugs/a-resend-after-a-timeout.md.
//
// A pool may resend a write on any connection, where equal writes are the rule. There only one is refused for each first copy.
// If that is another caller's, the first copy has its effect, and no more writes apply than programs have made.

const (
	// resendTime is how long after the end of a connection its batch may come again.
	resendTime = time.Second

	// So much of each argument counts, and its length.
	openingArgBytes = 256

	sentAgain = "it may repeat a command that a client gave up waiting for"
)

// An opening stands for a batch by its first command that uses the cluster, which may be a whole transaction.
type opening struct {
	party  admission.Party
	digest uint64
}

// A sending is one copy of a batch. The pipeline's lock guards it.
type sending struct {
	opening
	began   clock.Time // Zero until it has its opening, and from its end on.
	watched bool       // A WATCH was open before it.
	applied bool       // Some write of it may have.
	matched bool       // A second copy has been refused for that.
	late    bool       // It is among the server's lateBatches.
}

// An opener is the reader's part in that.
type opener struct {
	hash    maphash.Hash
	args    [][]byte // Of the command that is being built.
	watched bool
	done    bool // The batch has its opening.
	used    bool // So has an earlier one of the connection.
}

// lateBatches has the connections whose batches have taken leastTimeout, or have met a pause. It is safe for concurrent use. Its lock comes after a pipeline's.
type lateBatches struct {
	seed  maphash.Seed
	count atomic.Int64

	mu    sync.Mutex
	pipes map[opening][]*pipeline
}

func (l *lateBatches) find(o opening) []*pipeline {
	if l.count.Load() == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.pipes[o])
}

// setLate needs the lock.
func (p *pipeline) setLate(late bool) {
	l, s := &p.server.late, &p.sent
	if s.late == late || s.began == 0 {
		return
	}
	s.late = late
	l.mu.Lock()
	defer l.mu.Unlock()
	if late {
		l.pipes[s.opening] = append(l.pipes[s.opening], p)
	} else if len(l.pipes[s.opening]) == 1 {
		delete(l.pipes, s.opening)
	} else {
		l.pipes[s.opening] = slices.DeleteFunc(l.pipes[s.opening], func(other *pipeline) bool { return other == p })
	}
	l.count.Store(int64(len(l.pipes)))
}

// forgetBatch is for one whose client has not given up, or will not send it again. The lock must be held.
func (p *pipeline) forgetBatch() {
	p.setLate(false)
	p.sent = sending{}
}

// endBatches follows the last command of a connection.
func (p *pipeline) endBatches() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.sent.late {
		p.forgetBatch()
		return
	}
	time.AfterFunc(resendTime, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.forgetBatch()
	})
}

// beginCommand precedes the building of each.
func (c *conn) beginCommand(args [][]byte) {
	c.opener.args = args
	if c.followed || c.behind || c.transaction != nil {
		return
	}
	p := c.pipe
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.batch.wrote || p.batch.ending {
		p.forgetBatch()
		c.opener.hash.SetSeed(c.server.late.seed)
		c.opener.done, c.opener.watched = false, len(c.watches) > 0
	}
}

// checkResend follows it, and returns what is to be submitted. A command that blocks runs as it is built, and so calls this sooner.
func (c *conn) checkResend(cmd *command) *command {
	o, p := &c.opener, c.pipe
	args := o.args
	o.args = nil
	if o.done {
		return cmd
	}
	for _, arg := range args {
		maphash.WriteComparable(&o.hash, len(arg))
		o.hash.Write(arg[:min(len(arg), openingArgBytes)])
	}
	if cmd.shape == literal {
		if c.transaction == nil {
			o.hash.Reset() // It may be a greeting, which only one of the copies has.
		}
		return cmd
	}
	this := sending{opening: opening{p.party(), o.hash.Sum64()}, began: p.now, watched: o.watched}
	if anew := !o.used || !c.last; anew || cmd.op.Writes() {
		this.applied, this.watched = p.askEarlierCopies(this.opening, anew)
		cmd = c.takeResend(cmd, this)
		this.watched = this.watched || o.watched
	}
	o.done, o.used = true, true
	w := p.wait.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent = this
	p.setLate(w != nil && p.offset.Load() < w.arrived)
	return cmd
}

// runOpening is runBlocked for a command that has opened its batch. Its client means to wait, so only a run can be late.
// After one that has found nothing there is nothing to repeat, and the next run or command opens the batch.
func (c *conn) runOpening(cmd *command, w *waiter) *command {
	o, p := &c.opener, c.pipe
	if !o.done {
		o.done = true
		p.mu.Lock()
		p.sent = sending{opening: opening{p.party(), o.hash.Sum64()}, began: clock.Now(), watched: o.watched}
		p.mu.Unlock()
	}
	last := c.runBlocked(cmd, w)
	if last == nil {
		o.done = false
		p.mu.Lock()
		p.forgetBatch()
		p.mu.Unlock()
	}
	return last
}

// askEarlierCopies returns what holds of any that was given up. Unless the asker is a new connection or a pipeline, that is only of one that it has matched.
func (p *pipeline) askEarlierCopies(o opening, anew bool) (applied, watched bool) {
	others := p.server.late.find(o)
	if len(others) == 0 {
		return false, false
	}
	defer p.readerWaitedSince(p.now)
	p.pause()
	defer p.resume()
	matched := false
	for _, other := range others {
		sent := other.givenUp(o, !matched)
		matched = matched || sent.applied && !sent.matched
		applied, watched = applied || sent.applied, watched || sent.watched
	}
	if !anew {
		return matched, false
	}
	return applied, watched
}

// givenUp returns the connection's batch if its client has left that, and it has this opening. It ends the batch, and
// waits for a write that is under way, since UNKNOWN says that a read now tells for good. It is for another connection's reader,
// which may then match the batch.
func (p *pipeline) givenUp(o opening, match bool) sending {
	p.mu.Lock()
	left := p.sent.late && p.sent.opening == o && p.closing()
	p.mu.Unlock()
	if !left {
		return sending{}
	}
	p.stopSending(clientHasLeft)
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.current != nil && p.current.op.Writes() {
		p.room.Wait()
	}
	found := p.sent
	p.sent.matched = found.matched || match && found.applied
	return found
}

// takeResend takes the first command of what may be a second copy.
func (c *conn) takeResend(cmd *command, first sending) *command {
	switch {
	case first.applied:
		cmd.fail(tryAgain, sentAgain)
		cmd.unknown = true
	case first.watched && cmd.verb.name == "exec":
		null := replying(appendNilArray(nil, c.resp3))
		null.verb = cmd.verb
		return null
	}
	if first.watched && cmd.verb.name != "exec" {
		c.watches = append(c.watches, new(watch))
	}
	return cmd
}
