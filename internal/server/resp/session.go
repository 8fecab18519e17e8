package resp

import (
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// These commands are what clients send in order to connect. They concern only
// the connection, and take effect as they are read.

const (
	// Clients choose features by this, so it names a Redis that has all of ours
	// but IFEQ.
	redisVersion = "6.2.0"

	// A wrong password holds its connection up for this long.
	loginPenalty = 200 * time.Millisecond

	// A connection's password is judged again if it is used after this long.
	recheckInterval = time.Second

	maxNameBytes = 256

	errMulti = "ERR transactions are not supported; commands sent along with MULTI are not carried out"
)

func ok() *command { return replying([]byte(okReply)) }

func (c *conn) auth(args [][]byte) *command {
	user := []byte("default")
	if len(args) == 2 {
		user = args[0]
	}
	if refused := c.login(user, args[len(args)-1]); refused != nil {
		return refused
	}
	return ok()
}

// login returns nil if the password is right.
func (c *conn) login(user, password []byte) *command {
	if c.server.Auth == nil {
		return refusing("ERR AUTH was sent, but this node has no passwords")
	}
	access := c.server.Auth.Login(string(user), string(password))
	if access == NoAccess {
		c.pipe.pause()
		time.Sleep(loginPenalty)
		c.pipe.resume(false, true)
		return refusing("WRONGPASS invalid username-password pair or user is disabled.")
	}
	c.access, c.password = access, &credentials{string(user), string(password), c.pipe.now}
	c.pipe.account.Authenticate("password " + c.password.secret)
	return nil
}

// credentials are what a connection logged in with.
type credentials struct {
	user, secret string
	checked      clock.Time
}

// recheckPassword takes away the access of a password that has been removed or changed.
// The connection is then a guest's again, and is closed once its time to log in is over.
func (c *conn) recheckPassword() {
	if p := c.password; p != nil && c.pipe.now.Sub(p.checked) >= recheckInterval {
		c.access, p.checked = c.server.Auth.Login(p.user, p.secret), c.pipe.now
	}
}

// hello turns RESP3 down, upon which clients fall back to RESP2.
func (c *conn) hello(args [][]byte) *command {
	if len(args) > 0 && string(args[0]) != "2" {
		return refusing("NOPROTO unsupported protocol version")
	}
	for options := args[min(len(args), 1):]; len(options) > 0; {
		switch {
		case is(options[0], "AUTH") && len(options) >= 3:
			if refused := c.login(options[1], options[2]); refused != nil {
				return refused
			}
			options = options[3:]
		case is(options[0], "SETNAME") && len(options) >= 2 && len(options[1]) <= maxNameBytes:
			c.name, options = options[1], options[2:]
		default:
			return refusing(errSyntax)
		}
	}
	if c.access == NoAccess {
		return refusing(string(errNoAuth))
	}
	b := appendArray(nil, 14)
	for _, word := range []string{"server", "drover", "version", redisVersion, "mode", "standalone", "role", "master"} {
		b = appendBulk(b, word)
	}
	b = appendInt(appendBulk(b, "proto"), 2)
	b = appendInt(appendBulk(b, "id"), c.id)
	return replying(appendArray(appendBulk(b, "modules"), 0))
}

func (c *conn) quit([][]byte) *command {
	c.quitting = true
	return ok()
}

func (c *conn) ping(args [][]byte) *command {
	if len(args) == 0 {
		return replying([]byte("+PONG\r\n"))
	}
	return replying(appendBulk(nil, args[0]))
}

func (c *conn) selectDB(args [][]byte) *command {
	if string(args[0]) != "0" {
		return refusing("ERR DB index is out of range")
	}
	return ok()
}

func (c *conn) client(args [][]byte) *command {
	switch {
	case is(args[0], "SETINFO") && len(args) == 3:
		return ok()
	case is(args[0], "SETNAME") && len(args) == 2 && len(args[1]) <= maxNameBytes:
		c.name = args[1]
		return ok()
	case is(args[0], "GETNAME") && len(c.name) == 0:
		return replying([]byte(nilReply))
	case is(args[0], "GETNAME"):
		return replying(appendBulk(nil, c.name))
	case is(args[0], "ID"):
		return replying(appendInt(nil, c.id))
	}
	return refusing("ERR unknown subcommand: CLIENT takes ID, SETINFO, SETNAME and GETNAME")
}

// describeCommands has nothing to say, but redis-cli asks when it starts.
func (c *conn) describeCommands([][]byte) *command { return replying(appendArray(nil, 0)) }

// config answers the two questions of redis-benchmark.
func (c *conn) config(args [][]byte) *command {
	if !is(args[0], "GET") {
		return refusing("ERR unknown subcommand: CONFIG takes only GET; see drover set")
	}
	var found []string
	for _, setting := range [][2]string{{"save", ""}, {"appendonly", "yes"}} {
		for _, name := range args[1:] {
			if is(name, setting[0]) {
				found = append(found, setting[:]...)
				break
			}
		}
	}
	return replying(appendStrings(nil, found...))
}

func (c *conn) info([][]byte) *command {
	return replying(appendBulk(nil, fmt.Sprintf(
		"# Server\r\nredis_version:%s\r\nredis_mode:standalone\r\nserver_name:drover\r\ndrover_version:%s\r\n\r\n"+
			"# Clients\r\nconnected_clients:%d\r\n\r\n# Persistence\r\nloading:0\r\n\r\n"+
			"# Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:0\r\n",
		redisVersion, c.server.Version, c.server.conns.Load())))
}

// multi refuses a transaction. Libraries send its commands without waiting for
// that answer, and would report as failed what had been applied piecemeal.
func (c *conn) multi([][]byte) *command {
	c.inMulti = true
	return refusing(errMulti)
}

func (c *conn) endMulti([][]byte) *command {
	c.inMulti = false
	return refusing(errMulti)
}
