package resp

import (
	"math"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// This file builds the commands on keys and their values.

func onKeys(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 1) }
}

func onPairs(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 2) }
}

// withOptions gives a command on one key its options.
func (c *command) withOptions(options wire.Options) *command {
	c.only[0].Options = options
	return c
}

// returningOld builds a write whose reply is the value that its key had.
func returningOld(op wire.Op) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command {
		return newCommand(op, oldValue, args, len(args)).withOptions(wire.Options{Flags: wire.ReturnOld})
	}
}

var setConditions = map[string]wire.Op{"nx": wire.PutIfAbsent, "xx": wire.PutIfPresent, "ifeq": wire.CompareAndSet}

func buildSet(on *conn, args [][]byte) *command {
	c := newCommand(wire.Put, okOrNil, args[:2], 2)
	if len(args) == 2 {
		return c
	}
	p, lifetime := &c.only[0], lifetimeOption{}
	for options := args[2:]; len(options) > 0; {
		word, used := lower(options[0]), 1
		switch op, isCondition := setConditions[string(word)]; {
		case op == wire.CompareAndSet && len(options) == 1:
			used = 0
		case isCondition && (c.op == wire.Put || c.op == op):
			c.op, p.Op = op, op
			if op == wire.CompareAndSet {
				p.Expected, used = options[1], 2
			}
		case string(word) == "get":
			c.shape, p.Options.Flags = oldValue, p.Options.Flags|wire.ReturnOld
		default:
			used = lifetime.take(options, "keepttl")
		}
		if used == 0 {
			return refusing(errSyntax)
		}
		options = options[used:]
	}
	if lifetime.name == "keepttl" {
		p.Options.Flags |= wire.KeepTTL
	}
	return lifetime.applyTo(on, c, "set")
}

func buildDelIfEq(_ *conn, args [][]byte) *command {
	c := newCommand(wire.CompareAndDelete, okCount, args[:1], 1)
	c.only[0].Expected = args[1]
	return c
}

func adding(sign int64) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command {
		by, ok := int64(1), true
		if len(args) > 1 {
			by, ok = numeral.ParseInt(args[1])
		}
		if !ok || sign < 0 && by == math.MinInt64 {
			return refusing(errNoInteger)
		}
		c := newCommand(wire.Increment, newNumber, args[:1], 1)
		c.only[0].Delta = sign * by
		return c
	}
}

func buildGetRange(_ *conn, args [][]byte) *command {
	first, isNumber := numeral.ParseInt(args[1])
	last, alsoNumber := numeral.ParseInt(args[2])
	if !isNumber || !alsoNumber {
		return refusing(errNoInteger)
	}
	c := newCommand(wire.Get, valueSlice, args[:1], 1)
	c.slice = &wire.Slice{First: first, Last: last}
	return c
}
