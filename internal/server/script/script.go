// Package script runs the Lua scripts of the Redis port, on gopher-lua as it comes.
//
// It promises that a script reaches nothing but its Env, leaves nothing behind for the next, and ends within its limits
// of time and memory. The library counts neither memory nor the work of its own functions. So:
//
//	rewrite.go   turns every operation of the language that allocates into a call that pays for it; ops.go has those
//	library.go   offers only such functions as are bounded or pay; tables.go, strings.go, pattern.go and json.go replace the rest
//	number.go    reads and writes numbers as Lua 5.1 does
//	redis.go     converts between Lua's values and Redis's replies
package script

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"
)

const (
	// MaxSourceBytes bounds the time of compiling, which grows with the square of a script's constants.
	MaxSourceBytes = 64 << 10

	// A run may take maxTime, apart from its waits, and allocate maxBytes in all.
	maxTime  = 500 * time.Millisecond
	maxBytes = 64 << 20

	// The clock is read once in so many steps. A step is an instruction, or as much work of a function.
	stepsPerLook = 1 << 10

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

// A Script is compiled source. It is safe for concurrent use.
type Script struct {
	ReadOnly bool // Its first line has the flag no-writes. The other flags concern limits that Drover does not have.
	proto    *lua.FunctionProto
}

// Compile returns an error if source is no valid Lua, or too long or deep.
func Compile(source string) (_ *Script, err error) {
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("a script may have at most %d KiB", MaxSourceBytes>>10)
	}
	var flags string
	if strings.HasPrefix(source, "#!lua") {
		flags, _, _ = strings.Cut(source, "\n")
		source = "--" + source
	}
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%s: %v", chunkName, r)
		}
	}()
	chunk, err := parse.Parse(strings.NewReader(source), chunkName)
	if err != nil {
		return nil, errors.New(strings.TrimSpace(err.Error()))
	}
	proto, err := lua.Compile(rewrite(chunk), chunkName)
	return &Script{ReadOnly: strings.Contains(flags, "no-writes"), proto: proto}, err
}

// An Env is all that a run has of the world. An error from any of its functions ends the run, which returns it.
type Env struct {
	Keys, Args [][]byte
	RESP3      bool // For the reply.

	// Call carries out a command, and returns its reply in RESP2.
	Call func(args [][]byte) ([]byte, error)

	Host Host
}

// A Host shares a node among runs.
type Host interface {
	// Reserve grants memory, and TakeTurn a core, both until the run ends. Short runs need neither.
	Reserve(bytes int) error
	TakeTurn() error
	// Ran returns how long the scripts of this request have run so far, without their waits for a turn or in Call.
	Ran() time.Duration
}

// A machine runs one script at a time. It is the library's context, whose Done is called before every instruction.
type machine struct {
	context.Context
	l       *lua.LState   // The stack in use.
	stacks  []*lua.LState // For protected calls, by their depth.
	globals *lua.LTable
	frozen  map[*lua.LTable]bool // All tables that outlast a run.
	ops     []lua.LValue
	null    *lua.LUserData

	run
}

type run struct {
	Env
	grown          map[*lua.LTable]bool // Those that have paid firstBytes.
	sparse         map[*lua.LTable]bool // Those that have been given an item behind a gap.
	long           *lua.LTable          // The list that lengthOf last found to reach beyond its array,
	longLength     int                  // and where it may begin to search next time.
	steps, looks   int
	bytes, granted int
	largest        int // None of its strings is longer.
	depth, deepest int // Of its protected calls.
	stopped        error
}

var machines = sync.Pool{New: func() any { return newMachine() }}

// Run returns the script's reply, which is an error reply if it has raised one. As in Redis, what it has done until then stands.
// If Run itself returns an error, the caller must discard that.
func (s *Script) Run(env Env) (reply []byte, _ error) {
	m := machines.Get().(*machine)
	m.run = run{Env: env, granted: pieceBytes}
	l := m.l
	err := l.GPCall(func(l *lua.LState) int {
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
	const bytesPerStep = 32 << 10
	return 1 + m.largest/bytesPerStep
}

func (m *machine) count(steps int) {
	const shortLooks = 4
	m.steps += steps
	if m.steps < stepsPerLook || m.stopped != nil {
		return
	}
	m.steps, m.looks = 0, m.looks+1
	if m.Host.Ran() > maxTime {
		m.stopped = fmt.Errorf("%w: it ran for over %v", ErrLimit, maxTime)
	} else if m.looks == shortLooks {
		m.stopped = m.Host.TakeTurn()
	}
}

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
		m.stop(m.Host.Reserve(more + pieceBytes))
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
