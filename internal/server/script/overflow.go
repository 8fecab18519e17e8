package script

import (
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxCalls bounds the calls on a script's stack.
const maxCalls = 200

var errDeepData = fmt.Errorf("%w: its JSON or MessagePack is nested over %d deep", ErrLimit, maxDepth)

// raising marks a function by which a script raises an error of its own, whatever that says.
func (m *machine) raising(f lua.LGFunction) lua.LGFunction {
	return func(l *lua.LState) int {
		m.raisedOwn = true
		results := f(l)
		m.raisedOwn = false
		return results
	}
}

// caught takes each error that leaves a stack, for Lacks, and stops the run if that was full. The library raises an ordinary error for it.
func (m *machine) caught(err error) {
	text, own := lua.LVAsString(raisedBy(err)), m.raisedOwn
	if m.missed && m.Lacks != nil {
		m.Lacks(text)
	}
	m.raisedOwn, m.missed = false, false
	if m.stopped == nil && !own && (strings.HasSuffix(text, " stack overflow") || strings.HasSuffix(text, " registry overflow")) {
		m.stopped = fmt.Errorf("%w: its stack passed %d calls or %d values", ErrLimit, maxCalls, maxStack)
	}
}
