package resp

import (
	"math"

	"github.com/drover-kv/drover/internal/base/wire"
)

// This file builds the commands on keys.

func onKeys(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 1) }
}

func onPairs(op wire.Op, shape shape) func(*conn, [][]byte) *command {
	return func(_ *conn, args [][]byte) *command { return newCommand(op, shape, args, 2) }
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
