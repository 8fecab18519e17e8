package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestALargeAtomLetsGoOfItsArguments(t *testing.T) {
	key := func(i int) string { return fmt.Sprintf("%04000d", i) }
	var args [][]byte
	for i := range 300 {
		args = append(args, []byte(key(i)))
	}
	watched := []wire.Condition{{Test: wire.Untouched, Key: args[299]}}
	c := newAtom(watched, newCommand(wire.DeleteIfPresent, okCount, args[:298], 1), newCommand(wire.Get, oneValue, args[298:299], 1))
	for _, arg := range args {
		clear(arg)
	}
	for i := range args {
		if string(c.atom.keys[i]) != key(i) {
			t.Fatalf("key %d is not that of the request", i)
		}
	}
	if string(c.atom.members[1].parts[0].Key) != key(298) {
		t.Error("a member's key is not that of the request")
	}
}

func TestAScriptThatDeclaresNoKeyKeepsItsPlaceInAPipeline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, func(d *frontend) {
			d.fake.before = func(req wire.Request, _ time.Duration) error { // Left alone, each would overtake those before it.
				time.Sleep(map[wire.Op]time.Duration{wire.Put: 4 * moment, wire.Commit: 4 * moment, wire.Evaluate: 2 * moment}[req.Op])
				return nil
			}
		}).dial()
		c.script(`
		SET a 1 => OK
		EVAL "return redis.call('INCR', 'a')" 0 => 2
		GET a => '2'
		MSET a 5 b 5 => OK
		MULTI => OK
		SET c 1 => QUEUED
		EVAL "return redis.call('INCR', 'a')" 0 => QUEUED
		EXEC => [OK 6]
		GET a => '6'`)
	})
}
