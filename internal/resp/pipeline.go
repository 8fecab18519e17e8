package resp

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/quota"
	"github.com/drover-kv/drover/internal/rawio"
	"github.com/drover-kv/drover/internal/router"
)

const (
	// A connection is not read while it has this much outstanding. Replies that
	// wait for the client count only as bytes: many clients read none until
	// they have sent their whole pipeline.
	maxPipelineRequests = 1024
	maxPipelineScans    = 32
	maxPipelineBytes    = 32 << 20

	// What a value is expected to weigh before the connection has read any.
	firstForecastBytes = 256 << 10

	noMemory = "the node holds too many commands and replies"
)

// A pipeline is a connection's commands, from parsing until their replies are
// taken for writing.
//
// Invariants:
//  1. A command starts only when every earlier one that shares a key with it
//     has finished, or as their rider. It waits for the latest on each key, which
//     waits for the rest.
//  2. The queue's first command is unfinished: finished ones move to replies.
//  3. The account holds held, and expects forecast.
//  4. If there are replies, someone is bound to write them: see announce.
type pipeline struct {
	server  *server
	account *quota.Account
	seed    maphash.Seed
	raw     *rawio.Conn // Nil if only the writer can write, as under TLS.

	// For the reader only.
	now  clock.Time // When it last began to run.
	turn router.Turn

	mu          sync.Mutex
	room, ready sync.Cond // For the reader, and for the writer.
	first, last *command
	latest      map[uint64]*command // The last unfinished command on a key, by its hash.
	scans       []*command          // Unfinished.
	doubts      doubts
	replies     backlog
	spare       []byte // For the next tail of replies.
	reading     bool   // The reader runs, and will offer the replies before it waits.
	writing     bool   // Someone has taken replies, and is writing them.
	listed      bool   // With the courier.

	requests  int // Of the commands in the queue.
	held      int // Bytes.
	forecast  int // Bytes that unfinished reads are expected to bring.
	valueSize int // A slowly falling maximum of the values read.

	closed     bool // No more is to be read.
	inputEnded bool
}

func newPipeline(s *server, account *quota.Account) *pipeline {
	p := &pipeline{server: s, account: account, seed: maphash.MakeSeed(), latest: map[uint64]*command{}, valueSize: firstForecastBytes}
	p.room.L, p.ready.L = &p.mu, &p.mu
	return p
}

// hold counts bytes against the connection and the node. If it may refuse, it
// does so when the node has no memory left.
func (p *pipeline) hold(bytes int, mayRefuse bool) bool {
	if mayRefuse && !p.account.Fits(bytes) {
		return false
	}
	p.account.Hold(bytes)
	p.held += bytes
	return true
}

func (p *pipeline) reserve(bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hold(bytes, true)
}

func (p *pipeline) release(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hold(-bytes, false)
	p.room.Signal()
}

// awaitRoom waits until another command may be read, or returns false if none may.
func (p *pipeline) awaitRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed && (p.full() || p.account.Throttled()) {
		p.mu.Unlock()
		p.pause()
		p.account.Throttle()
		p.mu.Lock()
		for !p.closed && p.full() {
			p.room.Wait()
		}
		p.reading, p.now = true, clock.Now()
	}
	return !p.closed
}

func (p *pipeline) full() bool {
	return p.requests >= maxPipelineRequests || len(p.scans) >= maxPipelineScans ||
		p.held+p.forecast >= maxPipelineBytes || p.account.Backlogged(0)
}

// close stops the reader.
func (p *pipeline) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.room.Signal()
}

// abandon is for when the client is gone. Commands that have not started never
// do, lest they overtake what it sends on its next connection.
func (p *pipeline) abandon() {
	p.close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := p.first; c != nil; c = c.next {
		if !c.started {
			c.fail(tryAgain, "the connection broke")
		}
	}
}

// endInput lets the writer stop once every command has been answered.
func (p *pipeline) endInput() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inputEnded = true
	p.ready.Signal()
}

// submit queues a command, and starts it unless it has to wait.
func (p *pipeline) submit(c *command) {
	c.deadline = p.now.Add(p.server.budget)
	p.mu.Lock()
	if c.shape != literal {
		p.doubts.check(c)
		p.order(c)
		p.predict(c)
	}
	if p.last == nil {
		p.first = c
	} else {
		p.last.next = c
	}
	p.last = c
	p.requests += max(len(c.parts), 1)
	var one [1]*command
	due := one[:0]
	if c.waitsFor == 0 {
		due = p.advance(append(due, c))
	}
	p.mu.Unlock()
	if len(due) > 0 {
		p.queue(c) // Nothing follows c yet, so it is the only one.
	}
}

// order makes c wait for the earlier commands with which it shares a key.
func (p *pipeline) order(c *command) {
	follow := func(earlier *command) {
		if earlier != nil && earlier != c && !earlier.finished {
			earlier.followers = append(earlier.followers, c)
			c.waitsFor++
		}
	}
	if c.scan != nil {
		for earlier := p.first; earlier != nil; earlier = earlier.next {
			if earlier.touches(c.scan) {
				follow(earlier)
			}
		}
		p.scans = append(p.scans, c)
		return
	}
	for i := range c.parts {
		hash := maphash.Bytes(p.seed, c.parts[i].key)
		follow(p.latest[hash])
		c.parts[i].hash, p.latest[hash] = hash, c
	}
	for _, earlier := range p.scans {
		if c.touches(earlier.scan) {
			follow(earlier)
		}
	}
}

// predict sets aside room in the pipeline for a read's reply, so that a client
// which asks for many large values is slowed down instead of refused.
func (p *pipeline) predict(c *command) {
	if !c.op.Writes() {
		c.forecast = p.valueSize * max(len(c.parts), 1)
		p.forecast += c.forecast
		p.account.Expect(c.forecast)
	}
}

// advance takes commands that wait for nothing. It finishes those that need no
// requests, which may free others, and returns those that the caller must start
// once it has unlocked.
func (p *pipeline) advance(free []*command) (due []*command) {
	due = free[:0]
	for i := 0; i < len(free); i++ {
		c := free[i]
		if c.shape == literal || c.failed != "" || c.started { // A rider has its outcome by now.
			free = p.finish(c, free)
			continue
		}
		c.started, c.waitsFor = true, max(len(c.parts), 1)
		c.gather()
		due = append(due, c)
	}
	p.collect()
	return due
}

// finish marks c finished, and appends the commands that waited only for it.
func (p *pipeline) finish(c *command, free []*command) []*command {
	c.finished = true
	p.forecast -= c.forecast
	p.account.Expect(-c.forecast)
	if c.failed == tryAgain && c.forecast > quota.AllowanceBytes {
		// It may have run out of time behind other large reads, and the next would too.
		p.account.Dropped(c.forecast)
	}
	for _, part := range c.parts {
		if p.latest[part.hash] == c {
			delete(p.latest, part.hash)
		}
	}
	if c.scan != nil {
		p.scans = slices.DeleteFunc(p.scans, func(other *command) bool { return other == c })
	}
	if c.inDoubt() {
		p.doubts.add(c)
	}
	for _, later := range c.followers {
		if later.started {
			free = append(free, later) // A rider, which waited only for c.
			continue
		}
		// Waiting behind commands that succeed costs no time, or a long pipeline
		// on one key would fail on a healthy cluster.
		now := clock.Now()
		if c.failed != tryAgain {
			later.deadline = now.Add(p.server.budget)
		} else {
			later.deadline = max(later.deadline, c.deadline)
		}
		if later.waitsFor--; later.waitsFor == 0 {
			// A write sent with no time for its answer would end as UNKNOWN.
			if later.deadline.Sub(now) < p.server.budget/10 {
				later.fail(tryAgain, "time ran out behind an earlier command on the same key")
			}
			free = append(free, later)
		}
	}
	return free
}

// collect turns the finished commands at the head of the queue into replies.
func (p *pipeline) collect() {
	if p.first == nil || !p.first.finished {
		return
	}
	for c := p.first; c != nil && c.finished; c = p.first {
		before := p.replies.len()
		p.replies.addReply(c)
		p.hold(p.replies.len()-before-c.held, false)
		p.requests -= max(len(c.parts), 1)
		if c.inDoubt() {
			p.doubts.answered(c)
		}
		if p.first, c.next = c.next, nil; p.first == nil {
			p.last = nil
		}
	}
	p.announce()
	p.room.Signal()
}
