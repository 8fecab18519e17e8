// Package script runs the Lua scripts of the Redis port, on gopher-lua as it comes.
//
// It promises that a script reaches nothing but its Env, leaves nothing behind for the next, and ends within its limits
// of time and memory. The library counts neither memory nor the work of its own functions. So:
//
//	rewrite.go   turns every operation of the language that allocates into a call that pays for it; ops.go and arithmetic.go have those
//	library.go   offers only such functions as are bounded or pay; tables.go, strings.go, pattern.go and json.go replace the rest
//	meter.go     counts time, and compile.go bounds what compiling takes
//	number.go    reads and writes numbers as Lua 5.1 does
//	redis.go     converts between Lua's values and Redis's replies
package script

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

const (
	// A run may allocate maxBytes in all.
	maxBytes = 64 << 20

	// Memory is reserved in pieces of this size, after the first.
	pieceBytes = 64 << 10

	chunkName = "user_script"
)

// ErrLimit is wrapped by the error of a run that has passed a limit of its own, and so would again.
var ErrLimit = errors.New("the script was stopped, and has changed nothing")

func init() {
	lua.CompatVarArg = false    // Each call would make a table that nobody pays for.
	lua.MaxArrayIndex = 1 << 14 // A table is filled up to any index below this, and scripts use IDs as keys.
}

// An Env is all that a run has of the world. An error from any of its functions ends the run, which returns it.
type Env struct {
	Keys, Args [][]byte
	RESP3      bool // For the reply.

	// Call carries out a command, and returns its reply in RESP2. It tells the Meter.
	Call func(args [][]byte) ([]byte, error)

	// Lacks, if set, is told of the first error that is raised after the script has asked for something that Redis's Lua has, and ours has not.
	Lacks func(text string)

	Meter *Meter
}

// A machine runs one script at a time. It is the library's context, whose Done is called before every instruction.
type machine struct {
	context.Context
	l       *lua.LState   // The stack in use.
	stacks  []*lua.LState // For protected calls, by their depth.
	globals *lua.LTable
	frozen  map[*lua.LTable]bool // All tables that outlast a run.
	ops     []lua.LValue
	guarded *lua.LFunction // Calls its arguments, within a protected call.
	null    *lua.LUserData

	run
}

type run struct {
	Env
	grown          map[*lua.LTable]bool // Those that have paid firstBytes.
	sparse         map[*lua.LTable]bool // Those that have been given an item behind a gap.
	long           *lua.LTable          // The list that lengthOf last found to reach beyond its array,
	longLength     int                  // and where it may begin to search next time.
	removed        int                  // Counts the keys that it has taken out of tables, other than from their arrays.
	bytes, granted int
	largest        int  // None of its strings is longer.
	depth, deepest int  // Of its protected calls.
	missed         bool // See Lacks.
	raisedOwn      bool // The error on its way is the script's own.
	stopped        error
}

var machines = sync.Pool{New: func() any { return newMachine() }}

// Run returns the script's reply, which is an error reply if it has raised one. As in Redis, what it has done until then stands.
// If Run itself returns an error, the caller must discard that.
func (s *Script) Run(env Env) (reply []byte, _ error) {
	m := machines.Get().(*machine)
	m.run, env.Meter.timed = run{Env: env, granted: pieceBytes}, true
	l := m.l
	err := l.GPCall(func(l *lua.LState) int {
		l.Panic = raise
		m.globals.RawSetString("KEYS", m.list(env.Keys))
		m.globals.RawSetString("ARGV", m.list(env.Args))
		l.Push(l.NewFunctionFromProto(s.proto))
		for _, op := range m.ops {
			l.Push(op)
		}
		l.Call(len(m.ops), 1)
		l.Call(0, 1)
		reply = m.appendReply(nil, l.Get(-1), 0)
		return 0
	}, lua.LNil)
	if err != nil {
		m.caught(err)
	}
	if m.stopped != nil {
		return nil, m.stopped
	} else if err != nil {
		return replyTo(err), nil // The library may have left variables of the run open.
	}
	m.run, m.stacks = run{}, slices.Delete(m.stacks, min(len(m.stacks), 1), len(m.stacks))
	m.globals.RawSetString("KEYS", lua.LFalse)
	m.globals.RawSetString("ARGV", lua.LFalse)
	machines.Put(m)
	return reply, nil
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

func (m *machine) Err() error { return ErrLimit }

func (m *machine) Done() <-chan struct{} {
	m.count(m.instructionSteps())
	if m.stopped != nil {
		return closed // So a script that catches the error gets it again at once.
	}
	return nil
}

// instructionSteps returns what one instruction counts for. It may compare or hash the longest string.
func (m *machine) instructionSteps() int {
	const comparedPerStep = 32 << 10
	return 1 + m.largest/comparedPerStep
}

func (m *machine) count(steps int) {
	if m.stopped == nil {
		m.stopped = m.Meter.count(steps)
	}
}

// machineOf returns the one that a stack belongs to.
func machineOf(l *lua.LState) *machine { return l.Context().(*machine) }

// work is count for a function of ours. It, spend and stop do not return if the run must end.
func (m *machine) work(steps int) {
	m.count(steps)
	m.stop(nil)
}

func (m *machine) spend(bytes int) {
	bytes = min(bytes, maxBytes+1)
	m.bytes, m.largest = m.bytes+bytes, max(m.largest, bytes)
	if m.bytes > maxBytes {
		m.stop(fmt.Errorf("%w: it allocated over %d MiB", ErrLimit, maxBytes>>20))
	} else if more := m.bytes - m.granted; more > 0 {
		m.stop(m.Meter.Reserve(more + pieceBytes))
		m.granted += more + pieceBytes
		m.work(stepsPerLook)
	}
}

func (m *machine) stop(why error) {
	if m.stopped == nil {
		m.stopped = why
	}
	if m.stopped != nil {
		m.l.RaiseError("stopped")
	}
}

// push pushes the results of a function, and returns their number.
func push(l *lua.LState, values ...lua.LValue) int {
	for _, v := range values {
		l.Push(v)
	}
	return len(values)
}
