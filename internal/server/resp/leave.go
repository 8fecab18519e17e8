package resp

import (
	"errors"
	"time"
)

// This file has how a connection ends when that is the node's choice: at shutdown, or when it is evicted. Libraries connect again in silence.
// They then send again all of a pipeline of which any reply is missing, and go on with a transaction whose WATCH is gone. So a connection
// that is midway gets time to finish: between WATCH or MULTI and its EXEC, and from a write until the end of its batch.
// What is left of a batch when that time is up is refused, not cut off. See journal/bugs/stop-doubles-a-pipeline.md and restart-drops-a-watch.md.

const nodeIsClosing = "the node is closing the connection"

var errLeaving = errors.New(nodeIsClosing)

// A batch is what a client sends before it waits for its replies. It has ended once the node has answered all that it has
// read, and nothing more had come by then. The pipeline's lock guards it.
type batch struct {
	wrote  bool // It has begun a write.
	ending bool // Its last replies are being written.
	keeps  bool // The connection has a WATCH or a MULTI open, which may last over many batches.
}

// setBatch needs the lock. Whoever has a connection leave looks at the account last.
func (p *pipeline) setBatch(b batch) {
	p.batch = b
	p.account.SetMidway(b.wrote || b.keeps)
}

// beginWrite must precede the check of refusal for one. The lock must be held.
func (p *pipeline) beginWrite() { p.setBatch(batch{wrote: true, keeps: p.batch.keeps}) }

// endBatch follows the writing of its last replies. The lock must be held.
func (p *pipeline) endBatch() {
	p.setBatch(batch{keeps: p.batch.keeps})
	p.wakeIfLeaving()
}

func (p *pipeline) setKeeps(keeps bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.batch
	b.keeps = keeps
	p.setBatch(b)
}

// amidBatch reports whether a close would have a library send a write again that has been begun.
func (p *pipeline) amidBatch() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.batch.wrote && !p.batch.ending
}

func (c *conn) leaving() bool { return c.ctx.Err() != nil || c.pipe.account.Dismissed() }

// mustLeave reports whether the reader is to take no more from the socket.
func (c *conn) mustLeave() bool {
	p := c.pipe
	if !c.leaving() || c.pack != nil { // That may have the batch's first write.
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.open() || !p.batch.wrote && (!p.batch.keeps || p.overdue)
}

// wakeReader has a reader that waits for input look again at whether it must leave.
func (c *conn) wakeReader() { c.raw.SetReadDeadline(time.Now()) }

// keepsTransaction reports whether a WATCH or a MULTI is open.
func (c *conn) keepsTransaction() bool { return c.transaction != nil || len(c.watches) > 0 }

// noteTransaction follows the building of each command, and reports whether that may be answered. A connection that is leaving begins
// nothing that would keep it, unless that would cut a batch. A MULTI may begin if more has been read behind it.
func (c *conn) noteTransaction(followed bool) (answer bool) {
	if c.keeps || !c.keepsTransaction() {
		return true
	}
	c.keeps = true
	c.pipe.setKeeps(true)
	return !c.leaving() || len(c.watches) == 0 && followed || c.pipe.amidBatch()
}

// noteTransactionEnd follows the submitting of each command.
func (c *conn) noteTransactionEnd() {
	if c.keeps && !c.keepsTransaction() {
		c.keeps = false
		c.pipe.setKeeps(false)
	}
}

// beginShutdown ends the connection at once, or if it is midway, when it no longer is. Commands may begin for as long as they would end
// before the node must go, and at least for a command's time. Writing stops when it must.
func (c *conn) beginShutdown() {
	s, p := c.server, c.pipe
	c.wakeReader()
	due := max(2*s.budget+lingerTime, time.Until(s.StopBy()))
	time.AfterFunc(due-s.budget-lingerTime, func() {
		p.mu.Lock()
		p.overdue = true
		p.mu.Unlock()
		c.wakeReader()
	})
	time.AfterFunc(due, func() {
		p.account.Close()
		c.raw.Close()
	})
}
