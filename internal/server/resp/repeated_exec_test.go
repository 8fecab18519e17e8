package resp

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/routing/router"
)

func TestOnlyWhoMayTakeAnUnknownExecForAConflictIsToldAtItsNextWatch(t *testing.T) {
	for _, test := range []struct {
		before, exec string
		err          error
		want         string
	}{
		{"PING", "EXEC", router.ErrUnknown, "-UNKNOWN"},
		{"HELLO", "EXEC", router.ErrUnknown, "-UNKNOWN"},
		{"PING", "EXEC", nil, "OK"},
		{"PING", "exec", router.ErrUnknown, "OK"},
		{"UNWATCH", "EXEC", router.ErrUnknown, "OK"},
		{"HELLO 2", "EXEC", router.ErrUnknown, "OK"},
		{"CLIENT SETINFO LIB-NAME redis-py", "EXEC", router.ErrUnknown, "OK"},
	} {
		c := openFailingAtB(t, test.err).dial()
		for _, together := range [][]string{{"WATCH a"}, {test.before}, {"MULTI", "INCR b", test.exec}, {"UNWATCH"}, {"GET c"}} {
			var request string
			for _, command := range together {
				request += encode(strings.Fields(command)...)
			}
			c.sendRaw(request)
			for range together {
				c.reply()
			}
		}
		c.sendRaw(encode("WATCH", "c"))
		if got := c.reply(); got != test.want {
			t.Errorf("%v: WATCH got %s", test, got)
		}
		c.script("UNWATCH => OK\nWATCH c => OK\nMULTI => OK\nINCR c => QUEUED\nEXEC => [1]")
	}
}

func TestNoRepeatAppliesBehindTheWatchThatTellsOfAnUnknownExec(t *testing.T) {
	c := openFailingAtB(t, router.ErrUnknown).dial()
	c.sendRaw(encode("WATCH", "a") + encode("MULTI") + encode("INCR", "b") + encode("EXEC"))
	c.expect("OK", "OK", longQueued, "-UNKNOWN")
	c.script("WATCH c => -UNKNOWN\nMULTI => OK\nINCR c => QUEUED\nEXEC => nil\nGET c => nil")
}

func TestTheLoopOfPhpredisThrowsBeforeItRepeatsAnUnknownExec(t *testing.T) {
	needPhpredis(t)
	const loop = `foreach ([1, 2] as $try) { $r->watch("a"); if ($r->pipeline()->multi()->incr("b")->exec()->exec()[0]) break; }`
	if got := thrownByPhpredis(t, router.ErrUnknown, loop); !strings.HasPrefix(got, unknown) || !strings.HasSuffix(got, "; in step") {
		t.Errorf("it gave %q", got)
	}
}

func TestAFailedWatchMakesOnlyTheNextExecNull(t *testing.T) {
	c := openFailingAtB(t, router.ErrUnknown).dial()
	c.sendRaw(encode("WATCH", "a") + encode("MULTI") + encode("INCR", "b") + encode("EXEC"))
	c.expect("OK", "OK", longQueued, "-UNKNOWN")
	c.script("WATCH a => -UNKNOWN")
	c.script("MULTI => OK\nINCR c => QUEUED\nEXEC => nil\nGET c => nil")
	c.script("MULTI => OK\nINCR c => QUEUED\nEXEC => [1]")
}
