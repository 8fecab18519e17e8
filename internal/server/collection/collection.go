// Package collection has Redis's commands on hashes, sets, sorted sets, lists and streams, as pure code over package tree.
// Its replies and errors are those of Redis 7.0. Nothing here blocks: see Wait.
package collection

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// These are stored in heads.
const (
	hashKind   tree.Kind = 1
	setKind    tree.Kind = 2
	sortedKind tree.Kind = 3
	listKind   tree.Kind = 4
	streamKind tree.Kind = 5
)

const (
	errWrongType = Error("WRONGTYPE Operation against a key holding the wrong kind of value")
	errSyntax    = Error("ERR syntax error")
	errNoInteger = Error("ERR value is not an integer or out of range")
	errNoFloat   = Error("ERR value is not a valid float")
	errNegative  = Error("ERR value is out of range, must be positive")
	errNoKeys    = Error("ERR numkeys should be greater than 0")
	errLowest    = Error("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
)

// An Env is all that a command has of the world.
type Env struct {
	Store tree.Store
	Rand  *rand.Rand
	Now   time.Time // For the IDs in a stream.
	// Matches reports whether text fits a glob. An error ends the command.
	Matches func(glob, text []byte) (bool, error)

	pageBytes int // If a test wants small pages.
}

// A Command is one name.
type Command struct {
	Name             string // In lower case.
	Writes           bool
	minArgs, maxArgs int // After the name.
	run              routine
}

type routine func(c *call, args [][]byte) Reply

const (
	many          = math.MaxInt
	reads, writes = false, true
)

// Commands returns them all.
func Commands() []Command {
	return slices.Concat(hashCommands, setCommands, sortedCommands, listCommands, streamCommands, blockingCommands)
}

// Run takes the arguments behind the name. If the reply is an Error, nothing has been written.
// An error is the Env's, or one of package tree's other than ErrNoTree.
func (cmd *Command) Run(env Env, args [][]byte) (reply Reply, err error) {
	if len(args) < cmd.minArgs || len(args) > cmd.maxArgs {
		return cmd.wrongCount(), nil
	}
	use := func(f *tree.Forest) { reply = cmd.run(&call{f, &env, cmd}, args) }
	if env.pageBytes > 0 {
		err = tree.RunWithPages(env.Store, env.pageBytes, use)
	} else {
		err = tree.Run(env.Store, use)
	}
	if refusal, ok := errors.AsType[Error](err); ok {
		return refusal, nil
	} else if errors.Is(err, tree.ErrNoTree) {
		return errWrongType, nil
	} else if err != nil {
		return nil, err
	}
	return reply, nil
}

func (cmd *Command) wrongCount() Error {
	return Error("ERR wrong number of arguments for '" + cmd.Name + "' command")
}

// Arity returns how many arguments may follow the name.
func (cmd *Command) Arity() (least, most int) { return cmd.minArgs, cmd.maxArgs }

// Keys returns those of the arguments that are keys. The command uses no others. There must be as many arguments as Arity says.
func (cmd *Command) Keys(args [][]byte) [][]byte {
	switch cmd.Name {
	case "smove", "lmove", "rpoplpush", "blmove", "brpoplpush", "zrangestore":
		return args[:2]
	case "sinter", "sunion", "sdiff", "sinterstore", "sunionstore", "sdiffstore":
		return args
	case "blpop", "brpop", "bzpopmin", "bzpopmax":
		return args[:len(args)-1]
	case "lmpop", "zmpop", "sintercard", "zintercard", "zunion", "zinter", "zdiff":
		return counted(args)
	case "blmpop", "bzmpop":
		return counted(args[1:])
	case "zunionstore", "zinterstore", "zdiffstore":
		return slices.Concat(args[:1], counted(args[1:]))
	case "xinfo":
		return args[1:]
	case "xread":
		keys, _ := streamsOf(args)
		return keys
	}
	return args[:1]
}

// counted returns the keys behind their number, and none if that is wrong.
func counted(args [][]byte) [][]byte {
	if n, valid := numeral.ParseInt(args[0]); valid && n > 0 && n < int64(len(args)) {
		return args[1 : 1+n]
	}
	return nil
}

// A call is one run of a command. Its methods do not return if that fails.
type call struct {
	*tree.Forest
	*Env
	command *Command
}

func (c *call) need(condition bool, otherwise error) {
	if !condition {
		c.Check(otherwise)
	}
}

// open takes a key that is absent, or of one of these kinds.
func (c *call) open(key []byte, kinds ...tree.Kind) *tree.Tree {
	t := c.Open(key, kinds[0])
	c.need(slices.Contains(kinds, t.Kind()), errWrongType)
	return t
}

func (c *call) integer(arg []byte) int { return c.atLeast(math.MinInt, arg, errNoInteger) }

func (c *call) atLeast(least int, arg []byte, otherwise Error) int {
	n, valid := numeral.ParseInt(arg)
	c.need(valid && int(n) >= least, otherwise)
	return int(n)
}

// negatable reads an integer whose sign is an option.
func (c *call) negatable(arg []byte) int {
	n := c.integer(arg)
	c.need(n != math.MinInt, errLowest)
	return n
}

// either reads one of two words, and reports whether it is the second.
func (c *call) either(arg []byte, first, second string) bool {
	c.need(is(arg, first) || is(arg, second), errSyntax)
	return is(arg, second)
}

func is(arg []byte, word string) bool {
	return len(arg) == len(word) && bytes.EqualFold(arg, []byte(word))
}

// ranksOf turns two indexes, which are both included and count from the end if negative, into a range of n ranks.
func ranksOf(first, last, n int) (from, to int) {
	if first < 0 {
		first = max(first+n, 0)
	}
	if last < 0 {
		last += n
	}
	from = min(first, n)
	return from, max(from, min(last, n-1)+1)
}

// popFromFirst is LMPOP and ZMPOP, whose arguments name one of two ends. pop returns nothing if its key is absent.
func (c *call) popFromFirst(args [][]byte, front, back string, pop func(key []byte, atBack bool, count int) Array) Reply {
	n, count := c.atLeast(1, args[0], errNoKeys), 1
	c.need(n < len(args)-1, errSyntax)
	atBack := c.either(args[n+1], front, back)
	if options := args[n+2:]; len(options) > 0 {
		c.need(len(options) >= 2 && is(options[0], "COUNT"), errSyntax)
		count = c.atLeast(1, options[1], "ERR count should be greater than 0")
		c.need(len(options) == 2, errSyntax)
	}
	for _, key := range args[1 : n+1] {
		if popped := pop(key, atBack, count); len(popped) > 0 {
			return Array{key, popped}
		}
	}
	return NilArray{}
}
