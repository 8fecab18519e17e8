package resp

import (
	"fmt"
	"testing"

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
