package resp

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/wire"
)

// Drover runs no Lua. But if the script of django-redis's incr gets an error, that library goes on with GET and SET,
// which lose concurrent increments. So its two forms are known by their text. See journal/bugs/redis-libraries-miscount.md.

// incrementScripts gives the flags of the Increment that each stands for. They are without white space.
var incrementScripts = map[string]wire.Flags{
	"returnredis.call('INCRBY',KEYS[1],ARGV[1])": 0,
	"localexists=redis.call('EXISTS',KEYS[1])if(exists==1)thenreturnredis.call('INCRBY',KEYS[1],ARGV[1])elsereturnfalseend": wire.IfPresent,
}

const maxScriptBytes = 1 << 10

func buildEval(c *conn, args [][]byte) *command {
	if len(args) == 4 && len(args[0]) <= maxScriptBytes && is(args[1], "1") {
		if flags, known := incrementScripts[string(bytes.Join(bytes.Fields(args[0]), nil))]; known {
			cmd := adding(+1)(c, args[2:]).withOptions(wire.Options{Flags: flags})
			cmd.notDjango = args[0][0] != '\n' // Its scripts begin on a new line.
			return cmd
		}
	}
	return refusing(unknownCommand("eval"))
}

// isOtherLibrary reports whether a client of this name is not one that django-redis, or a fork of it, uses.
func isOtherLibrary(name []byte) bool { return !bytes.Contains(name, []byte("-py")) }

// appendFailure appends c's error. After an ordinary one django-redis would fall back, perhaps on top of an increment that has applied.
func (c *command) appendFailure(b []byte, word, why string) []byte {
	text := word + " " + why
	if word == tryAgain && c.writesBehind {
		// If a pipeline's first reply begins with this word and a space, go-redis sends all of the pipeline again.
		// With anything else behind it, programs that cut an error at its first space would not find the word.
		return appendError(b, word)
	}
	if c.verb != nil && c.verb.name == "eval" && !c.notDjango {
		switch word {
		case tryAgain: // redis-py takes this for a lost connection. It may send the script again, which is safe.
			return appendError(b, "LOADING "+text)
		case unknown: // A line without a type is the only reply after which it neither falls back nor resends.
			return append(b, appendError(nil, text)[1:]...)
		}
	}
	return appendError(b, text)
}
