package resp

// phpredis 5 reads only the first byte of an error of SCAN, and from then on takes each reply for that of the next
// command. Only a new connection puts it right. See journal/bug-phpredis-scan-shifts-replies.md.

// isScanOfPhpredis reports whether args are a SCAN as phpredis sends it. That
// library gives no name, never pipelines a SCAN, and is unusual in putting COUNT before MATCH.
func (c *conn) isScanOfPhpredis(args [][]byte) bool {
	return !c.named && !c.resp3 && len(args) >= 6 &&
		string(args[0]) == "SCAN" && string(args[2]) == "COUNT" && string(args[4]) == "MATCH"
}

// quitIfFailed waits for cmd, which is the last that was submitted. If it fails, its error is the connection's last reply.
func (c *conn) quitIfFailed(cmd *command) {
	c.pipe.lookAway()
	if c.pipe.awaitFailure(cmd) {
		// phpredis sees the end only once it has used up the error, and gets no further while its writes fail.
		c.quitting, c.linger = true, c.server.idle
	}
	c.pipe.resume(false, true)
}

// awaitFailure waits until every command has been answered, and reports whether c has failed.
func (p *pipeline) awaitFailure(c *command) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.open() && p.first != nil {
		p.room.Wait()
	}
	return c.failed != ""
}
