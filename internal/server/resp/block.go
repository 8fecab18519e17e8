package resp

import (
	"bytes"
	"container/list"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/collection"
)

// A command blocks in its connection's reader, and nowhere else. It runs as it would within MULTI, and while that finds nothing, waits until
// a poll of its keys shows that it is worth running again. A poll looks at what is there, not at what has changed, so no wake-up can be lost.

const (
	// A key is polled after firstPollGap, and then ever less often, down to once in lastPollGap. A node makes about one poll in pollSpacing at most.
	firstPollGap, lastPollGap, pollSpacing = time.Millisecond, 20 * time.Millisecond, time.Second / 5000

	// The socket is asked whether the client has left just before each attempt at a run, and so often between two runs.
	lookBetweenRuns = 100 * time.Millisecond

	// claimBytes is about what the node keeps for each key of a blocked command, besides a copy of that.
	claimBytes = 512
)

// block carries out a command that may wait. Each run goes through the pipeline, which writes its reply unless that is nil.
func (c *conn) block(cmd *command, wait *collection.Wait) *command {
	p, began := c.pipe, time.Now()
	run := (*conn).runBlocked
	if !c.opener.done {
		run, cmd.verb = (*conn).runOpening, cmd.atom.call.verb
	}
	if c.checkResend(cmd).unknown {
		return &command{failed: cmd.failed, why: cmd.why, unknown: true}
	}
	cmd.atom.behindWrite = p.amidBatch()
	if c.last { // A run has its reply before the command is submitted, and that reply may end the batch.
		p.atBreak()
	}
	if err := wait.Pin(c.readKey); err != nil {
		return refusing(tryAgain + " " + router.Reason(err))
	}
	bytes := 0
	for _, key := range wait.Keys {
		bytes += claimBytes + len(key)
	}
	if !p.reserve(bytes, true) {
		return refusing(string(errNoMemory))
	}
	c.reserved += bytes
	if last := run(c, cmd, nil); last != nil {
		return last
	}
	giveBack, refused := c.keepWhileBlocked()
	if refused != nil {
		return refused
	}
	defer giveBack()
	cmd.atom.woken = true
	c.deadline = time.Time{} // One that has passed would keep TLS from reading ahead.
	c.socket.SetReadDeadline(c.deadline)
	w := c.server.blocked.add(wait)
	defer c.server.blocked.remove(w)
	var timeout <-chan time.Time
	if wait.Timeout > 0 {
		timeout = time.After(wait.Timeout - time.Since(began))
	}
	for timeIsUp := false; !timeIsUp; {
		timeIsUp = !c.awaitWaking(w, timeout)
		err := c.server.blocked.failure(w)
		if timeIsUp { // Nil says that nothing has come, and the latest poll may be seconds old.
			var found bool
			found, err = c.lookAt(wait)
			if !found && err == nil {
				break
			}
		}
		if err != nil && !c.mustUnblock() {
			return refusing(tryAgain + " " + router.Reason(err))
		}
		if _, unread := p.input(); unread >= fullSocketBytes && wait.Takes() && !c.mustUnblock() {
			return refusing(tryAgain + " so much is sent behind this command that the node cannot tell whether its client has left")
		}
		if last := run(c, cmd, w); last != nil {
			return last
		}
		c.server.blocked.rest(w)
	}
	return replying(appendNilArray(nil, c.resp3))
}

// keepWhileBlocked asks whether the command that is being read may keep its memory for as long as it likes.
func (c *conn) keepWhileBlocked() (giveBack func(), refused *command) {
	share, account := &c.server.blocked.share, c.pipe.account
	if c.reserved > share.Most(account) {
		return nil, refusing("ERR the node has too little memory to wait for so many keys")
	}
	giveBack, ok := share.Take(account, c.reserved)
	if !ok {
		return nil, refusing(tryAgain + " commands that wait for many keys hold too much of the node's memory")
	}
	return giveBack, nil
}

// lookAt reports whether the command is worth running now. It only reads, so an idle worker costs no commit, and meets no UNKNOWN.
func (c *conn) lookAt(wait *collection.Wait) (bool, error) {
	c.pipe.pause()
	defer c.pipe.resume()
	var found atomic.Bool
	reads, failed := errgroup.WithContext(context.Background())
	reads.SetLimit(64)
	for i, claim := range wait.Claims() {
		if failed.Err() != nil || found.Load() {
			break
		}
		reads.Go(func() error {
			value, err := c.server.get(wait.Keys[i])
			if claim.Tries(collection.Look(value)) {
				found.Store(true)
			}
			return err
		})
	}
	err := reads.Wait()
	return found.Load(), err
}

// readKey has the reader wait for a value.
func (c *conn) readKey(key []byte) ([]byte, error) {
	c.pipe.pause()
	defer c.pipe.resume()
	return c.server.get(key)
}

// runBlocked runs the command once. It returns nil if that has found nothing, and otherwise what is left to be submitted. w is nil for the first run.
func (c *conn) runBlocked(cmd *command, w *waiter) *command {
	p := c.pipe
	c.recheckPassword()
	if c.access < cmd.atom.call.verb.access {
		return refusing(string(c.notLoggedIn()))
	}
	if err := c.checkAgain(cmd); err != nil {
		return denying(err)
	}
	if cmd.atom.behindWrite && c.leaving() {
		return refusing(tryAgain + " " + nodeIsClosing)
	} else if c.mustUnblock() { // It ends as an idle connection would, so its library sends the command again on the next.
		p.stopSending(clientHasLeft)
		c.quitting = true
		return replying(nil)
	}
	run := cmd.atom.call.verb.buildChecked(c, cmd.atom.call.args) // Its rights may have changed.
	if run.atom != nil {
		run = c.sendAtOnce(run)
	}
	if run.atom == nil {
		return run
	}
	run.resp3, run.atom.hidesNil, run.atom.woken = c.resp3, true, cmd.atom.woken
	if len(run.parts) > 0 && p.tcp != nil { // The lookout would allow it half a second.
		run.parts[0].Unwanted = p.tcp.PeerClosed
	}
	p.submit(run)
	if w != nil {
		c.server.blocked.sent(w)
	}
	p.await(func() bool { return run.finished })
	if run.foundNothing() {
		return nil
	}
	return replying(nil)
}

// foundNothing reports whether c is a run of a command that blocks, and has ended without effect or reply.
func (c *command) foundNothing() bool {
	return c.atom != nil && c.atom.hidesNil && !c.isPack() && c.text == nil && c.errorText() == ""
}

// wasWoken reports whether c's client expects to wait, so that a pause of the node is no sign that it has given up. A close is.
func (c *command) wasWoken() bool { return c.atom != nil && c.atom.woken }

func (c *conn) mustUnblock() bool {
	c.pipe.mu.Lock()
	defer c.pipe.mu.Unlock()
	return c.pipe.closing() || c.leaving()
}

// awaitWaking returns false once the time is up. It also returns if the connection is to end, which the next run then sees to.
func (c *conn) awaitWaking(w *waiter, timeout <-chan time.Time) (woken bool) {
	c.pipe.pause()
	defer c.pipe.resume()
	looks := time.NewTicker(lookBetweenRuns)
	defer looks.Stop()
	for {
		select {
		case <-timeout:
			return false
		case <-w.wake:
			return true
		case <-c.ctx.Done():
			return true
		case <-looks.C:
			if c.mustUnblock() {
				return true
			}
		}
	}
}

// setReply takes that of a program.
func (c *command) setReply(text []byte) {
	isNil := func() bool { return slices.Contains([]string{nilReply, nilReply3, "*-1\r\n"}, string(text)) }
	if !c.atom.hidesNil || !isNil() {
		c.text = bytes.Clone(text)
	}
}

// blocked has a node's commands that wait. It is safe for concurrent use, and takes no pipeline's lock.
type blocked struct {
	server *server
	count  atomic.Int64 // Of pollers.
	share  quota.Share

	mu      sync.Mutex
	pollers map[string]*poller
}

// A poller watches one key for all who wait for it.
type poller struct {
	key    string
	claims list.List // Of *claim, the oldest first.
	timer  *time.Timer
	gap    time.Duration
	failed time.Time // When the first poll failed of those since the last that did not.

	polling, again bool // A poll is under way, and another is to follow at once.
}

type waiter struct {
	wake   chan struct{}
	takes  bool
	claims []*claim
	woken  *poller // By which, until it has run.
	err    error   // Of that one's polls, if it was for those.
	next   *waiter // The one behind it, of those that a poll has found something for. See passOn.
}

type claim struct {
	collection.Claim
	waiter *waiter
	poller *poller
	place  *list.Element
}

func (b *blocked) add(wait *collection.Wait) *waiter {
	w := &waiter{wake: make(chan struct{}, 1), takes: wait.Takes()}
	b.server.figures.blocked.Add(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, wanted := range wait.Claims() {
		p := b.pollers[string(wait.Keys[i])]
		if p == nil {
			p = &poller{key: string(wait.Keys[i]), gap: firstPollGap}
			b.pollers[p.key] = p
			b.count.Add(1)
			p.timer = time.AfterFunc(b.stretched(p.gap), func() { b.poll(p) })
		}
		c := &claim{Claim: wanted, waiter: w, poller: p}
		c.place, w.claims = p.claims.PushBack(c), append(w.claims, c)
	}
	return w
}

func (b *blocked) remove(w *waiter) {
	b.server.figures.blocked.Add(-1)
	b.mu.Lock()
	defer b.mu.Unlock()
	w.passOn()
	for _, c := range w.claims {
		p := c.poller
		p.claims.Remove(c.place)
		if p.claims.Len() == 0 {
			p.timer.Stop()
			delete(b.pollers, p.key)
			b.count.Add(-1)
		}
	}
}

// sent follows the sending of w's run.
func (b *blocked) sent(w *waiter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.passOn()
}

// passOn wakes the next. Waiters that were woken all at once would race, and the youngest mostly win. The lock must be held.
func (w *waiter) passOn() {
	if w.next != nil {
		w.next.signal()
		w.next = nil
	}
}

func (w *waiter) signal() {
	select {
	case w.wake <- struct{}{}:
	default: // It has run meanwhile for another reason.
	}
}

// failure returns the error for which w has been woken, if any.
func (b *blocked) failure(w *waiter) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return w.err
}

// rest follows a run that has found nothing. The waiter keeps its places.
func (b *blocked) rest(w *waiter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.passOn() // A poll may have come since its run was sent.
	w.woken = nil
}

// stretched returns gap, or a longer one if the node has many keys to poll.
func (b *blocked) stretched(gap time.Duration) time.Duration {
	round := time.Duration(b.count.Load()) * pollSpacing
	return max(gap, round/2+rand.N(round+1))
}

// wrote has the keys polled at once. Other nodes' writes wait for the next poll.
func (b *blocked) wrote(keys [][]byte) {
	if b.count.Load() == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range keys {
		if p := b.pollers[string(key)]; p != nil && p.polling {
			p.again = true
		} else if p != nil {
			p.timer.Reset(0)
		}
	}
}

func (b *blocked) poll(p *poller) {
	b.mu.Lock()
	begins := !p.polling && p.claims.Len() > 0
	p.polling = p.polling || begins
	b.mu.Unlock()
	if begins {
		b.server.Backend.StartFor(0, rawGet([]byte(p.key)), b.server.budget, func(r wire.Response, err error) {
			b.polled(p, collection.Look(r.Value), err)
		})
	}
}

// polled wakes as many as there is something for, the oldest first. One failure may be of a poll that was
// under way in a pause of the node. If they go on, all are woken to the error, and can turn to another node.
func (b *blocked) polled(p *poller, stock collection.Stock, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		p.failed = time.Time{}
	} else if p.failed.IsZero() {
		p.failed = time.Now()
	} else if time.Since(p.failed) >= b.server.budget/2 {
		for place := p.claims.Front(); place != nil; place = place.Next() {
			if w := place.Value.(*claim).waiter; w.woken == nil {
				w.woken, w.err = p, err
				w.signal()
			}
		}
	}
	p.gap = min(2*p.gap, lastPollGap)
	var before *waiter
	for place := p.claims.Front(); place != nil && stock != (collection.Stock{}); place = place.Next() {
		c := place.Value.(*claim)
		w := c.waiter
		if w.woken == nil && c.Tries(stock) {
			if before == nil || !w.takes {
				w.signal()
			} else {
				before.next = w
			}
			w.woken, p.gap = p, firstPollGap
			if w.takes {
				before = w
			}
		}
		if w.woken == p && w.takes {
			stock.Count--
		}
	}
	gap := b.stretched(p.gap)
	if p.again {
		gap = 0
	}
	p.polling, p.again = false, false
	if p.claims.Len() > 0 {
		p.timer.Reset(gap)
	}
}
