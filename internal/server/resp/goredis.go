package resp

import (
	"bufio"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// go-redis acts on the first reply of a pipeline alone. If that is an ordinary TRYAGAIN it sends all of the pipeline again,
// so the node must first know that no write follows. See journal/bugs/go-redis-repeats-a-pipeline.md.
//
// With FullDuplex it streams commands, and sends each refused one again on another connection, where
// those that it has yet to send can pass it. See journal/bugs/go-redis-reorders-a-stream.md.

// mayBeCut reports whether the latest read may have ended within a pipeline of go-redis, as at the end of a buffer or a TLS record.
func (c *conn) mayBeCut() bool { return c.goRedis && c.backlog }

// lookAhead waits for more input, if the node needs to know of that while it has no room for another command.
func (c *conn) lookAhead(in *bufio.Reader) {
	if in.Buffered() == 0 && c.mayBeCut() {
		c.midCommand, c.readBy = false, time.Time{}
		in.Peek(1) // The parser will meet any error again.
	}
}

// listen is called by the reader before it looks behind a command that is cut. It must then call listened.
func (p *pipeline) listen() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listening = clock.Now()
}

func (p *pipeline) listened(more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listening = 0
	if p.last != nil {
		p.last.ahead, p.last.cut = more, false
	}
}

// mayWriteBehind reports whether a write has been read behind c, or may be among what is still to be read, or to be streamed.
func (p *pipeline) mayWriteBehind(c *command) bool {
	return p.streams || p.lastWrite > c.place || p.last.ahead || p.last != c && (p.full() || p.last.cut && p.listening == 0)
}

// holdsBack reports whether the reply to c, which is first and has finished, must wait for the reader.
func (p *pipeline) holdsBack(c *command) bool {
	return !p.inputEnded && (c.awaitsTransaction() || p.awaitsLook(c))
}

// awaitsTransaction reports whether c is a MULTI whose error is to leave together with the next. Older versions of go-redis
// read no further, and would lend the connection out again with replies still to come, unless they see one waiting.
func (c *command) awaitsTransaction() bool {
	return c.ahead && c.next == nil && c.verb != nil && c.verb.name == "multi"
}

// awaitsLook reports whether c is refused, and it is too soon to say that nothing follows. If so, collect will run again.
func (p *pipeline) awaitsLook(c *command) bool {
	if c.failed != tryAgain || !p.last.cut || p.mayWriteBehind(c) {
		return false
	}
	if p.listening != 0 && clock.Now().Sub(p.listening) >= p.server.look {
		return false
	}
	if !p.timing {
		p.timing = true
		time.AfterFunc(p.server.look, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.timing = false
			p.collect()
		})
	}
	return true
}

// followTxPipeline marks the end of a transaction that go-redis has sent in one piece, with multi in lower case.
// Its pool drops such a connection, but an older version's Conn would take the errors for the replies to later commands.
func (c *conn) followTxPipeline(cmd *command, multi bool) {
	cmd.unread = c.txPipeline && !c.inMulti
	c.txPipeline = c.inMulti && (c.txPipeline || multi && c.goRedis && cmd.ahead)
}
