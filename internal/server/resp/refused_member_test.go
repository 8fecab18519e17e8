package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

func TestPhpredis6GetsQueuedForWhatRedisWouldQueue(t *testing.T) {
	longest := strings.Repeat("v", wire.MaxValueBytes)
	c := open(t, nil).dial()
	for why, members := range map[string][]string{
		"has no bitmaps":    {encode("SETBIT", "h", "1", "1")},
		"'setrange'":        {encode("SETRANGE", "s", "0", "v")},
		"'json.set'":        {encode("JSON.SET", "j", "$", "1")},
		"'keys' cannot be":  {encode("KEYS", "*")},
		"longer than 1 MiB": {encode("SET", "b", longest+"v")},
		"16384 arguments":   {encode(append([]string{"DEL"}, slices.Repeat([]string{"k"}, maxArgs)...)...)},
		"is too long":       slices.Repeat([]string{encode("SET", "b", longest)}, 20),
	} {
		c.sendRaw(encode("MULTI") + strings.Join(members, "") + encode("INCR", "a") + encode("EXEC"))
		c.expect("OK", "QUEUED")
		c.expect(slices.Repeat([]string{"QUEUED"}, len(members))...)
		if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, "-EXECABORT ") || !strings.Contains(got, why) {
			t.Errorf("EXEC got %q, which lacks %q", got, why)
		}
		c.script("EXISTS a b => 0")
	}
}

func TestAMissingCommandThatFindsNoMemoryGetsQueued(t *testing.T) {
	c := open(t, func(d *frontend) { d.Quota = withBytes(1) }).dial()
	c.sendRaw(encode("MULTI") + encode("PFADD", "h", "f", strings.Repeat("v", 1<<19), "g", "w") + encode("EXEC"))
	c.expect("OK", longQueued, "-TRYAGAIN")
}

func TestAPipelineThatComesByteByByteGetsQueuedToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, nil).dial()
		for _, b := range encode("MULTI") + encode("KEYS", "*") + encode("EXEC") {
			c.sendRaw(string(b))
			time.Sleep(time.Millisecond)
		}
		c.expect("OK", "QUEUED", "-EXECABORT")
	})
}

func TestOtherClientsLearnAtOnceWhichCommandIsRefused(t *testing.T) {
	c, setbit := open(t, nil).dial(), encode("SETBIT", "h", "1", "1")
	c.sendRaw(encode("multi") + setbit + encode("exec"))
	c.expect("OK", "-ERR", "-EXECABORT")
	for _, step := range [][2]string{{encode("MULTI"), "OK"}, {setbit, "-ERR"}, {encode("SET", "a", strings.Repeat("v", 2<<20)), "-ERR"}, {encode("EXEC"), "-EXECABORT"}} {
		c.sendRaw(step[0])
		c.expect(step[1])
	}
	c.script("PING => PONG")
}

func TestEveryCommandOfRedisIsServedOrLeftOut(t *testing.T) {
	theirs := startRedis(t)
	theirs.send("COMMAND LIST")
	names := strings.FieldsFunc(theirs.reply(), func(r rune) bool { return strings.ContainsRune("[]' ", r) })
	if !slices.Contains(names, "get") {
		t.Skip("it needs Redis 7")
	}
	for _, name := range names {
		if name, _, _ := strings.Cut(name, "|"); verbs[name] == nil && !isLeftOut(name) {
			t.Errorf("%s is neither", name)
		}
	}
}

// Within pipeline(), phpredis would take the rest of the line for the next reply.
func TestALongErrorOfExecIsCutForPhpredis(t *testing.T) {
	c := openFailingAtB(t, fmt.Errorf("%w: %s", router.ErrUnknown, strings.Repeat("why ", 100))).dial()
	c.sendRaw(encode("MULTI") + encode("INCR", "b") + encode("EXEC"))
	c.expect("OK", longQueued)
	if got, _ := c.in.ReadString('\n'); !strings.HasPrefix(got, "-UNKNOWN ") || len(got) > phpredisShortLineBytes {
		t.Errorf("EXEC got %d bytes: %q", len(got), got)
	}
}
