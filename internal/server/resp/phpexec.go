package resp

import (
	"bufio"
	"fmt"
	"strings"
)

// phpredis does not look for an error in the reply to EXEC. It waits for the items of an array, or returns false or an empty one,
// on which programs start again. Nothing tells it from other clients that do not greet, so all get well-formed errors, in the usual time.
// The replies are laid out so that phpredis throws. See journal/bugs/phpredis-waits-after-a-failed-exec.md and phpredis-misreads-a-lone-unknown-exec.md.

// Within pipeline() the library misses the error of an EXEC that comes apart from the command before it. But it throws an error of WATCH, with which a program that starts again begins.
// See journal/bugs/phpredis-repeats-an-unknown-exec.md.
const errEarlierExec = unknown + " an earlier EXEC of this connection may have been applied; read its keys before you repeat it"

// The library cuts a line after so many bytes, and takes the rest for the next one. The shorter is for the reply to EXEC within pipeline().
const phpredisLineBytes, phpredisShortLineBytes = 4094, 253

// cutForPhpredis shortens an error of EXEC to what the library reads within pipeline().
func cutForPhpredis(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), phpredisShortLineBytes-len("-\r\n"))], "")
}

// surprisesPhpredis reports whether an error of EXEC is one that can follow a sound transaction, all of which was queued.
func surprisesPhpredis(text string) bool {
	return strings.HasPrefix(text, tryAgain) || strings.HasPrefix(text, unknown) || text == errLacksScript || text == string(errLapsed)
}

// repeatedForPhpredis returns one error that begins anew where the library cuts a line. It is for an EXEC that is alone.
func repeatedForPhpredis(text string) string {
	line := text
	for _, cut := range [...]int{phpredisShortLineBytes, phpredisLineBytes} {
		line = (line + strings.Repeat(" ", cut))[:cut-len("-")] + "-" + text
	}
	return line
}

func (c *conn) mayOweQueued(cmd *command) bool {
	return c.transaction != nil && c.ruledOut&execOfPhpredis == 0 && string(cmd.text) == queuedReply
}

// lookForExec reads what has come behind a queued command that ends with the buffer. It does not wait.
func (c *conn) lookForExec(in *bufio.Reader, cmd *command) {
	if in.Buffered() > 0 || !c.mayOweQueued(cmd) {
		return
	}
	if _, unread := c.pipe.input(); unread > 0 || c.socket != c.raw {
		c.glancing = unread == 0
		in.Peek(1) // An error comes again with the next read.
		c.glancing = false
	}
}

// holdLastQueued leaves a transaction's last QUEUED to its EXEC, if that has begun to come along.
func (c *conn) holdLastQueued(p *parser, cmd *command) {
	const exec = "*1\r\n$4\r\nEXEC\r\n"
	cmd.owesQueued, c.owesQueued = c.owesQueued, false
	if !c.mayOweQueued(cmd) {
		return
	}
	if behind, _ := p.in.Peek(min(p.in.Buffered(), len(exec))); len(behind) > 0 && strings.HasPrefix(exec, string(behind)) {
		cmd.text, c.owesQueued = nil, true
	}
}

// appendOwedQueued appends the reply that was left to the next command. Before an error that may pass it has the start of an array where phpredis
// cuts a line. That takes the error for the one item, throws it, and stays in step. Others see one long status, or else an I/O error.
func appendOwedQueued(b []byte, next *command) []byte {
	if next.verb == verbs["exec"] && (next.undecided() || next.failed != "" && next.refusedForNow()) {
		return appendArray(fmt.Appendf(b, "%-*s", phpredisLineBytes, strings.TrimSpace(queuedReply)), 1)
	}
	return append(b, queuedReply...)
}

// hangsUp reports whether c's error is to be repeated. That leaves phpredis a reply behind, so the connection must end with it.
func (c *command) hangsUp() bool {
	return c.quirk == execOfPhpredis && surprisesPhpredis(c.errorText())
}

// answer adds the reply to c, unless the node has hung up. The lock must be held.
func (p *pipeline) answer(c *command) {
	if p.hungUp {
		return
	} else if c.quirk != 0 && c.errorText() != "" && p.isFollowed(c) { // Libraries connect again in silence, and would send all of it again.
		c.quirk = 0
	} else if c.hangsUp() {
		p.hungUp, p.closed = true, true
	}
	if c.likeConflict && c.undecided() {
		p.owesDoubt.Store(true)
	}
	p.repeatUnknown(c)
	p.replies.addReply(c)
}

// repeatUnknown has what is refused behind an EXEC with a padded QUEUED end as UNKNOWN too: of a pipeline's errors, the library throws the last.
// So it does with the rest of a batch that may have been sent before.
func (p *pipeline) repeatUnknown(c *command) {
	if c.why == behindFailure && p.hidesUnknown {
		c.unknown = true
		for i := 0; c.isPack() && i < len(c.atom.packed); i++ {
			c.atom.packed[i].unknown = true
		}
	} else if c.shape != literal || c.why == sentAgain {
		p.hidesUnknown = c.owesQueued && c.undecided() || c.why == sentAgain
	}
}

// isFollowed reports whether anything has come behind c, however far the reader has got with it.
func (p *pipeline) isFollowed(c *command) bool {
	arrived, _ := p.input()
	return arrived > p.parsed.Load() || p.begun.Load() > c.place
}

func (p *pipeline) hasHungUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hungUp
}
