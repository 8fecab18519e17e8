package collection

import (
	"strconv"

	"github.com/drover-kv/drover/internal/server/numeral"
)

var hashCommands = []Command{
	{"hset", writes, 3, many, setFields},
	{"hmset", writes, 3, many, func(c *call, args [][]byte) Reply { setFields(c, args); return OK{} }},
	{"hsetnx", writes, 3, 3, setNewField},
	{"hincrby", writes, 3, 3, incrementField},
	{"hincrbyfloat", writes, 3, 3, incrementFloatField},
	{"hdel", writes, 2, many, deleting(hashKind)},
	{"hget", reads, 2, 2, lookingUp(hashKind, false, valueOrNil)},
	{"hmget", reads, 2, many, lookingUp(hashKind, true, valueOrNil)},
	{"hexists", reads, 2, 2, lookingUp(hashKind, false, presence)},
	{"hstrlen", reads, 2, 2, lookingUp(hashKind, false, func(_ members, value []byte, _ bool) Reply { return len(value) })},
	{"hlen", reads, 1, 1, counting(hashKind)},
	{"hkeys", reads, 1, 1, func(c *call, args [][]byte) Reply { return Array(c.fields(args[0], 0)) }},
	{"hvals", reads, 1, 1, func(c *call, args [][]byte) Reply { return Array(c.fields(args[0], 1)) }},
	{"hgetall", reads, 1, 1, func(c *call, args [][]byte) Reply { return Map(c.fields(args[0], 0, 1)) }},
	{"hrandfield", reads, 1, many, drawing(hashKind, "WITHVALUES")},
	{"hscan", reads, 2, many, scanning(hashKind)},
}

func setFields(c *call, args [][]byte) Reply {
	c.need(len(args)%2 == 1, c.command.wrongCount())
	h, added := c.members(args[0], hashKind), 0
	for i := 1; i < len(args); i += 2 {
		added += countOf(h.put(args[i], args[i+1]))
	}
	return added
}

func setNewField(c *call, args [][]byte) Reply {
	h := c.members(args[0], hashKind)
	return !h.has(args[1]) && h.put(args[1], args[2])
}

func (m members) getOrZero(field []byte) []byte {
	if value, found := m.get(field); found {
		return value
	}
	return []byte("0")
}

func incrementField(c *call, args [][]byte) Reply {
	more := int64(c.integer(args[2]))
	h := c.members(args[0], hashKind)
	old, valid := numeral.ParseInt(h.getOrZero(args[1]))
	c.need(valid, Error("ERR hash value is not an integer"))
	c.need(old+more < old == (more < 0), Error("ERR increment or decrement would overflow"))
	h.put(args[1], strconv.AppendInt(nil, old+more, 10))
	return int(old + more)
}

func incrementFloatField(c *call, args [][]byte) Reply {
	more, valid := numeral.ParseLongDouble(args[2])
	c.need(valid, errNoFloat)
	c.need(!more.IsInf(), Error("ERR value is NaN or Infinity"))
	h := c.members(args[0], hashKind)
	old, valid := numeral.ParseLongDouble(h.getOrZero(args[1]))
	c.need(valid, Error("ERR hash value is not a float"))
	text, finite := numeral.FormatSum(old, more)
	c.need(finite, Error("ERR increment would produce NaN or Infinity"))
	h.put(args[1], []byte(text))
	return []byte(text)
}

// fields returns these parts of each: 0 is its name, and 1 its value.
func (c *call) fields(key []byte, parts ...int) (items []Reply) {
	for _, field := range c.members(key, hashKind).sorted() {
		for _, part := range parts {
			items = append(items, field[part])
		}
	}
	return items
}
