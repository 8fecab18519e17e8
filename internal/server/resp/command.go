package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// A command is one command of a client, from its parsing until its reply.
type command struct {
	shape  shape
	op     wire.Op
	parts  []part  // A request for each key. None for a scan or a literal.
	only   [1]part // Saves most commands an allocation.
	number int64   // The sum that an increment gave.
	scan   *scan
	text   []byte // A literal reply.

	// The rest is guarded by the pipeline's lock.
	pipe      *pipeline
	next      *command   // In the order sent.
	followers []*command // Later commands that wait for this one to finish. It or they are scans.
	waitsFor  int        // Earlier commands of which it is a follower.
	pending   int        // Its parts, or its page, that have not been answered.
	deadline  clock.Time
	started   bool // A command on keys starts as it is read, although its parts may be held.
	finished  bool

	behindFailure bool // It has waited for a command that ran out of time, or was refused.

	held      int // Bytes reserved for it.
	forecast  int // Bytes that its reply is expected to take.
	replySize int

	oks     int    // Requests that found their key, or were applied.
	unknown bool   // A write may or may not apply.
	failed  string // The first word of its error reply, if it has failed.
	why     string // The rest.
}

// A part is what a command does to one key.
type part struct {
	router.Command
	of    *command
	state *keyState // Set while the part counts among the key's unfinished ones.
	read  []byte    // The value.
	ok    bool
}

type scan struct {
	start, end []byte // An empty end is no bound.
	limit      int
	pairs      int
	pages      [][]byte // Encoded.
}

func (s *scan) covers(key []byte) bool {
	return bytes.Compare(s.start, key) <= 0 && (len(s.end) == 0 || bytes.Compare(key, s.end) < 0)
}

// touches reports whether c has a key in s.
func (c *command) touches(s *scan) bool {
	if c.scan != nil {
		return s.covers(c.scan.start) || c.scan.covers(s.start)
	}
	return c.hasKey(s.covers)
}

func (c *command) hasKey(matches func(key []byte) bool) bool {
	for i := range c.parts {
		if matches(c.parts[i].Key) {
			return true
		}
	}
	return false
}

// fail notes a reason why c cannot succeed. The first reason stands.
func (c *command) fail(kind, why string) {
	if c.failed == "" {
		c.failed, c.why = kind, why
	}
}

// inDoubt reports whether c failed, and yet some of it may have been applied.
func (c *command) inDoubt() bool {
	return c.unknown || c.failed != "" && c.op.Writes() && c.oks > 0
}

func replying(text []byte) *command { return &command{text: text} }
func refusing(text string) *command { return replying(appendError(nil, text)) }

// A verb describes one command name.
type verb struct {
	access           Access
	minArgs, maxArgs int // After the name.
	build            func(c *conn, args [][]byte) *command
}

const many = math.MaxInt

var verbs = map[string]verb{
	"GET":    {ReadOnly, 1, 1, onKeys(wire.Get, oneValue)},
	"MGET":   {ReadOnly, 1, many, onKeys(wire.Get, manyValues)},
	"EXISTS": {ReadOnly, 1, many, onKeys(wire.Get, okCount)},
	"RANGE":  {ReadOnly, 2, 4, buildRange},
	"SET":    {ReadWrite, 2, many, buildSet},
	"SETNX":  {ReadWrite, 2, 2, onPairs(wire.PutIfAbsent, okCount)},
	"MSET":   {ReadWrite, 2, many, onPairs(wire.Put, okOrNil)},
	"DEL":    {ReadWrite, 1, many, onKeys(wire.DeleteIfPresent, okCount)},
	"UNLINK": {ReadWrite, 1, many, onKeys(wire.DeleteIfPresent, okCount)},
	"INCR":   {ReadWrite, 1, 1, adding(+1)},
	"DECR":   {ReadWrite, 1, 1, adding(-1)},
	"INCRBY": {ReadWrite, 2, 2, adding(+1)},
	"DECRBY": {ReadWrite, 2, 2, adding(-1)},

	"AUTH":    {NoAccess, 1, 2, (*conn).auth},
	"HELLO":   {NoAccess, 0, many, (*conn).hello},
	"QUIT":    {NoAccess, 0, many, (*conn).quit},
	"PING":    {ReadOnly, 0, 1, (*conn).ping},
	"ECHO":    {ReadOnly, 1, 1, (*conn).ping},
	"SELECT":  {ReadOnly, 1, 1, (*conn).selectDB},
	"CLIENT":  {ReadOnly, 1, many, (*conn).client},
	"COMMAND": {ReadOnly, 0, many, (*conn).describeCommands},
	"CONFIG":  {ReadOnly, 1, many, (*conn).config},
	"INFO":    {ReadOnly, 0, many, (*conn).info},
	"MULTI":   {ReadOnly, 0, 0, (*conn).multi},
	"EXEC":    {ReadOnly, 0, 0, (*conn).endMulti},
	"DISCARD": {ReadOnly, 0, 0, (*conn).endMulti},
}

const (
	errSyntax    = "ERR syntax error"
	errNoInteger = "ERR value is not an integer or out of range"
	errLongKey   = "ERR a key is longer than 4 KiB"
	errNoAuth    = refusal("NOAUTH Authentication required.")
)

// build checks a command, all of it before any of it is carried out.
func (c *conn) build(args [][]byte) *command {
	name, args := args[0][:min(len(args[0]), 64)], args[1:]
	for i, letter := range name {
		if 'a' <= letter && letter <= 'z' {
			name[i] -= 'a' - 'A'
		}
	}
	v, ok := verbs[string(name)]
	switch {
	case !ok:
		return refusing(fmt.Sprintf("ERR unknown command '%s'", bytes.ToLower(name)))
	case c.access == NoAccess && v.access > NoAccess:
		return refusing(string(errNoAuth))
	case c.access < v.access:
		return refusing("NOPERM this connection may only read")
	case len(args) < v.minArgs || len(args) > v.maxArgs || string(name) == "MSET" && len(args)%2 != 0:
		return refusing(fmt.Sprintf("ERR wrong number of arguments for '%s' command", bytes.ToLower(name)))
	}
	cmd := v.build(c, args)
	switch {
	case cmd.hasKey(func(key []byte) bool { return len(key) > wire.MaxKeyBytes }):
		return refusing(errLongKey)
	case c.inMulti && cmd.shape != literal:
		return refusing(errMulti)
	}
	return cmd
}

// newCommand makes a command on keys, each followed by a value if step is 2.
func newCommand(op wire.Op, shape shape, args [][]byte, step int) *command {
	c := &command{op: op, shape: shape}
	if len(args) == step {
		c.parts = c.only[:]
	} else {
		if op.Writes() {
			args = lastOfEachKey(args, step)
		}
		c.parts = make([]part, len(args)/step)
	}
	for i := range c.parts {
		p := &c.parts[i]
		p.of, p.To, p.Op, p.Key = c, p, op, args[i*step]
		if step == 2 {
			p.Value = args[i*step+1]
		}
	}
	return c
}

// lastOfEachKey leaves out the writes that a later one of the same command replaces. Nobody
// may see those, since a command is atomic for each key.
func lastOfEachKey(args [][]byte, step int) [][]byte {
	writes := slices.Collect(slices.Chunk(args, step))
	slices.Reverse(writes)
	slices.SortStableFunc(writes, func(a, b [][]byte) int { return bytes.Compare(a[0], b[0]) })
	return slices.Concat(slices.CompactFunc(writes, func(a, b [][]byte) bool { return bytes.Equal(a[0], b[0]) })...)
}

func onKeys(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 1) }
}

func onPairs(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 2) }
}

func is(arg []byte, word string) bool {
	return len(arg) == len(word) && strings.EqualFold(string(arg), word)
}

func buildSet(_ *conn, args [][]byte) *command {
	c := newCommand(wire.Put, okOrNil, args[:2], 2)
	switch options := args[2:]; {
	case len(options) == 0:
	case len(options) == 1 && is(options[0], "NX"):
		c.op = wire.PutIfAbsent
	case len(options) == 1 && is(options[0], "XX"):
		c.op = wire.PutIfPresent
	case len(options) == 2 && is(options[0], "IFEQ"):
		c.op, c.only[0].Expected = wire.CompareAndSet, options[1]
	default:
		return refusing(errSyntax + ": SET takes one of NX, XX and IFEQ old; keys never expire")
	}
	c.only[0].Op = c.op
	return c
}

// parseInt reads a number as Redis does: in its one plain spelling.
func parseInt(arg []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(arg[:min(len(arg), 32)]), 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == string(arg)
}

func adding(sign int64) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command {
		by, ok := int64(1), true
		if len(args) > 1 {
			by, ok = parseInt(args[1])
		}
		if !ok || sign < 0 && by == math.MinInt64 {
			return refusing(errNoInteger)
		}
		c := newCommand(wire.Increment, newNumber, args[:1], 1)
		c.only[0].Delta = sign * by
		return c
	}
}

func buildRange(_ *conn, args [][]byte) *command {
	s := &scan{start: args[0], end: args[1], limit: math.MaxInt32}
	if len(args) > 2 {
		if len(args) != 4 || !is(args[2], "LIMIT") {
			return refusing(errSyntax + ": RANGE start end [LIMIT n]")
		}
		limit, ok := parseInt(args[3])
		if !ok || limit < 0 {
			return refusing(errNoInteger)
		}
		s.limit = int(min(limit, math.MaxInt32))
	}
	switch {
	case max(len(s.start), len(s.end)) > wire.MaxBoundBytes:
		return refusing(errLongKey)
	case s.limit == 0 || !s.covers(s.start):
		return replying(appendArray(nil, 0))
	}
	return &command{op: wire.Scan, shape: pairList, scan: s}
}
