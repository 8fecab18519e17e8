package resp

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/wire"
)

// Drover runs no Lua. But if the script of django-redis's incr gets an error, that library goes on with GET and SET,
// which lose concurrent increments. So its two forms are known by their text. See journal/bug-redis-libraries-miscount.md.

// incrementScripts gives the flags of the Increment that each stands for. They are without white space.
var incrementScripts = map[string]wire.Flags{
	"returnredis.call('INCRBY',KEYS[1],ARGV[1])": 0,
	"localexists=redis.call('EXISTS',KEYS[1])if(exists==1)thenreturnredis.call('INCRBY',KEYS[1],ARGV[1])elsereturnfalseend": wire.IfPresent,
}

const maxScriptBytes = 1 << 10

// noFallback goes before TRYAGAIN or UNKNOWN in the reply to a script. After either of those alone the library would
// fall back too, perhaps on top of an increment that has applied. It takes this word for a lost connection, and raises an error.
const noFallback = "LOADING "

func buildEval(c *conn, args [][]byte) *command {
	if len(args) == 4 && len(args[0]) <= maxScriptBytes && is(args[1], "1") {
		if flags, known := incrementScripts[string(bytes.Join(bytes.Fields(args[0]), nil))]; known {
			return adding(+1)(c, args[2:]).withOptions(wire.Options{Flags: flags})
		}
	}
	return refusing(unknownCommand("eval"))
}

// errorPrefix returns what goes before the first word of c's error.
func (c *command) errorPrefix() string {
	if c.verb != nil && c.verb.name == "eval" && (c.inDoubt() || c.failed == tryAgain) {
		return noFallback
	}
	return ""
}
