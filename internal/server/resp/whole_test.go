package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/script"
)

// Redis carries out each of these, so no program expects the commands beside one to commit without it.
func TestARefusalThatRedisWouldNotGiveDiscardsItsWholeTransaction(t *testing.T) {
	long := func(bytes int) string { return strings.Repeat("x", bytes) }
	c := open(t, nil).dial()
	for i := range 20 {
		c.sendRaw(encode("RPUSH", "huge", long(900<<10)) + encode("SADD", "wordy", fmt.Sprint(i, long(100<<10))))
		c.expect(fmt.Sprint(i+1), "1")
	}
	c.sendRaw(encode("SET", "log", long(wire.MaxValueBytes)))
	c.expect("OK")
	for _, refused := range [][]string{
		{"LRANGE", "huge", "0", "-1"},
		{"RENAME", "huge", "other"},
		{"ZADD", "retry", "1", long(300 << 10)},
		{"SADD", long(wire.MaxKeyBytes), "member"},
		{"SSCAN", "wordy", "0", "COUNT", "100", "MATCH", "*" + long(900) + "y*"},
		{"APPEND", "log", "x"},
		{"SET", long(wire.MaxKeyBytes + 1), "v"},
		{"SET", "forged", wire.HeadMark},
		{"PUBLISH", long(wire.MaxKeyBytes + 1), "m"},
	} {
		c.script("SET job kept => OK")
		c.sendRaw(encode("multi") + encode("DEL", "job") + encode(refused...) + encode("exec"))
		c.expect("OK", "QUEUED", "QUEUED")
		c.expectError(refused[0])
		for _, call := range []string{"call", "pcall"} {
			c.sendRaw(encode(append([]string{"EVAL", "redis.call('del', KEYS[1]) return redis." + call + "(unpack(ARGV))", "1", "job"}, refused...)...))
			c.expect("-ERR")
		}
		c.script("GET job => 'kept'")
	}
	c.script(`LRANGE huge 0 -1 => -ERR
		MULTI => OK
		DEL job => QUEUED
		APPEND short x => QUEUED
		INCR log => QUEUED
		EXEC => [1 1 -ERR]`)
}

// expectError takes any error that is a whole reply.
func (c *client) expectError(of string) {
	c.Helper()
	if line, err := c.in.ReadString('\n'); !strings.HasPrefix(line, "-E") {
		c.Fatalf("%s gives %.100q: %v", of, line, err)
	}
}

func TestAScriptThatFailsOnACommandThatDroverLacksChangesNothing(t *testing.T) {
	c := open(t, func(d *frontend) { d.fake.version = version.V0_4 }).dial()
	for _, lacking := range []string{"'pfadd', 'k', 'v'", "'keys', '*'", "'hset', 'h', 'f', 'v'", "'publish', 'c', 'm'"} {
		c.script("SET job kept => OK")
		c.sendRaw(encode("EVAL", "redis.call('del', 'job') redis.call("+lacking+")", "0"))
		c.expect("-ERR")
		c.script("GET job => 'kept'")

		c.sendRaw(encode("EVAL", "if redis.pcall("+lacking+").err then return redis.call('del', 'job') end", "0"))
		c.expect("1")
	}
	c.script("SET job kept => OK\nmulti => OK\nHSET new f v => QUEUED\nDEL job => QUEUED\nexec => -EXECABORT\nGET job => 'kept'")
}

func TestAScriptThatRedisWouldRunDiscardsItsTransactionIfDroverCannot(t *testing.T) {
	c := open(t, nil).dial()
	for _, source := range []string{strings.Repeat(" ", script.MaxSourceBytes) + "return 1", "return struct.pack('B', 1)", "return loadstring('return 1')()", "return coroutine.running()"} {
		c.script("SET job kept => OK")
		c.sendRaw(encode("multi") + encode("DEL", "job") + encode("EVAL", source, "0") + encode("exec"))
		c.expect("OK", "QUEUED", "QUEUED")
		c.expectError(source[len(source)-8:])
		c.script("GET job => 'kept'")
	}
}

// Some version of Redis takes each of these.
var wordsThatDroverLacks = [][]string{
	{"XINFO", "GROUPS", "s"}, {"XINFO", "CONSUMERS", "s", "g"}, {"XINFO", "STREAM", "s", "FULL"}, {"XINFO", "HELP"},
	{"XADD", "s", "KEEPREF", "*", "f", "v"}, {"XTRIM", "s", "MAXLEN", "1", "ACKED"}, {"SET", "k", "v", "IFNE", "w"},
	{"ZUNIONSTORE", "u", "1", "z", "AGGREGATE", "COUNT"}, {"ZRANK", "z", "m", "WITHSCORE"}, {"XREAD", "STREAMS", "s", "+"},
	{"INCRBYFLOAT", "f", "0x10"}, {"ZCOUNT", "z", " 1", "2"}, {"HSCAN", "h", "-1"},
}

func TestAMissingSubcommandOrOptionDiscardsItsTransaction(t *testing.T) {
	c := open(t, nil).dial()
	for _, lacking := range slices.Concat(wordsThatDroverLacks, [][]string{
		{"CLIENT", "NO-EVICT", "on"}, {"CLIENT", "TRACKING", "on"}, {"CONFIG", "SET", "save", ""}, {"COMMAND", "COUNT"},
		{"EVAL", "local goto = 1 return goto", "0"}, {"EVAL", "return cjson.new()", "0"},
	}) {
		c.script("SET job kept => OK")
		c.sendRaw(encode("multi") + encode("DEL", "job") + encode(lacking...) + encode("exec"))
		c.expect("OK", "QUEUED")
		c.reply() // A wrong count of arguments is refused at once.
		c.expectError(fmt.Sprint(lacking))
		c.script("GET job => 'kept'")
	}
}

func TestAMissingSubcommandOrFunctionLeavesAScriptWithoutEffect(t *testing.T) {
	c := open(t, nil).dial()
	calls := []string{"cjson.new()", "redis.setresp(3)", "redis.set_repl(redis.REPL_ALL)", "redis.REDIS_VERSION_NUM > 0", "assert(redis.REDIS_VERSION)",
		"server.acl_check_cmd('get', 'k')", "('').dump()", "collectgarbage()", "rawget(redis, 'set_repl')(3)", "cjson.decode('1\\0')", "cjson.decode('[nan, 0x10, \"\\n\"]')", "redis.call('ofnextyear')"}
	for _, words := range wordsThatDroverLacks {
		calls = append(calls, "redis.call('"+strings.Join(words, "', '")+"')")
	}
	for _, lacking := range calls {
		for _, ending := range []string{"return %s", "local _, e = pcall(function() return %s end) return redis.error_reply('OWN ' .. e)"} {
			c.script("SET job kept => OK")
			c.sendRaw(encode("EVAL", "redis.call('del', 'job') "+fmt.Sprintf(ending, lacking), "0"))
			c.expectError(lacking)
			c.script("GET job => 'kept'")
		}
		c.sendRaw(encode("EVAL", "if not pcall(function() return "+lacking+" end) then return redis.call('del', 'job') end", "0"))
		c.expect("1")
	}
}

// A worker that pops a job which it cannot read must get past it.
func TestAScriptThatFailsAsItWouldInRedisKeepsWhatItHasDone(t *testing.T) {
	c := open(t, nil).dial()
	for _, failing := range []string{"cjson.decode('{\"cut')", "cjson.decode('words')", "({}).absent()", "error('ERR syntax error', 0)", "redis.error_reply('ERR syntax error')", "redis.call('incrby', 'n', 'x')",
		"('reply').err or error('wrong')", "(table.unpack or unpack) and error('wrong')", "misspelt", "rawget(_G, 'redis').call and not getmetatable(redis) and error('wrong')",
		"redis.set_repl or redis.error_reply('wrong')"} {
		c.script("SET job kept => OK")
		c.sendRaw(encode("multi") + encode("EVAL", "redis.call('del', 'job') return "+failing, "0") + encode("EXISTS", "job") + encode("exec"))
		c.expect("OK", "QUEUED", "QUEUED", "[-ERR 0]")
	}
}

func TestAScriptThatDoesWithoutSomethingKeepsItsOwnErrorAndItsWrites(t *testing.T) {
	c := open(t, nil).dial()
	for i, probe := range []string{"local _ = ('reply').err", "local _ = redis.set_repl", "pcall(function() cjson.new() end)", "redis.pcall('pfadd', 'k', 'v')"} {
		c.sendRaw(encode("EVAL", probe+" redis.call('incr', 'tries') return redis.error_reply('WRONGCODE try again')", "0"))
		c.expect("-WRONGCODE")
		c.script(fmt.Sprintf("GET tries => '%d'", i+1))
	}
}
