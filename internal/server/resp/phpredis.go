package resp

import (
	"bytes"
	"crypto/tls"

	"github.com/drover-kv/drover/internal/net/rawio"
)

// phpredis 5 reads only the first byte of an error of SCAN, and from then on takes each reply for that of the next
// command. Only a new connection puts it right. See journal/bugs/phpredis-scan-shifts-replies.md.

const errShifted = tryAgain + " this connection ends, since its client may have misread the error of a scan"

// mayBePhpredis reports whether nothing in the client's greeting tells it from phpredis. One that has yet to log in
// is spared, as by Redis.
func (c *conn) mayBePhpredis() bool {
	return !c.named && !c.resp3 && !c.goRedis && (c.access != NoAccess || c.password != nil)
}

// putOffEnd spares a connection within MULTI or another database, since a new one would carry out what this one refuses.
// It ends with the command that leaves them. putOffEnd returns cmd, or what is to take its place.
func (c *conn) putOffEnd(cmd *command) *command {
	switch {
	case c.inMulti || c.otherDB:
		c.shifted, cmd.phpredis = c.shifted || cmd.phpredis && !cmd.ahead && c.mayBePhpredis(), false
	case c.shifted:
		last := refusing(errShifted)
		last.verb, last.unread, c.quitting = cmd.verb, true, true
		return last
	}
	return cmd
}

// scanOptionsAt has the commands whose errors phpredis misreads, and where their options begin. Drover has only the first.
var scanOptionsAt = map[string]int{"SCAN": 2, "HSCAN": 3, "SSCAN": 3, "ZSCAN": 3}

// isScanOfPhpredis reports whether args are a scan that phpredis could have
// sent. It writes in capitals, and is unusual in putting COUNT before MATCH.
func isScanOfPhpredis(args [][]byte) bool {
	if !bytes.HasSuffix(args[0], []byte("SCAN")) { // Spares other commands the map.
		return false
	}
	at := scanOptionsAt[string(args[0])]
	if at == 0 || len(args) < at {
		return false
	}
	options := args[at:]
	for _, name := range [...]string{"COUNT", "MATCH", "TYPE"} {
		if len(options) >= 2 && string(options[0]) == name {
			options = options[2:]
		}
	}
	return len(options) == 0
}

// isMisread reports whether the reply to c, which has finished, must be its connection's last.
// phpredis never pipelines a SCAN, and go-redis sends nothing along with a transaction.
func (c *command) isMisread() bool {
	return (c.phpredis || c.unread) && c.failed != "" && !c.ahead && c.next == nil
}

// cork keeps the last reply until hangUp, so that it arrives together with the end of the connection. Otherwise a
// pool that looks whether a connection is still open, as that of redis-py does, could send it one more command.
func (c *conn) cork() {
	if raw, ok := c.raw.(*rawio.Conn); ok {
		raw.Cork()
	}
}

// hangUp ends the replies. If that fails, the reader finds the connection broken.
func (c *conn) hangUp() {
	if secure, ok := c.socket.(*tls.Conn); ok {
		secure.CloseWrite()
	}
	if half, ok := c.raw.(interface{ CloseWrite() error }); ok {
		half.CloseWrite()
	}
}

// hasHungUp reports whether the connection's last reply has been made.
func (p *pipeline) hasHungUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hungUp
}
