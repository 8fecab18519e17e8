package resp

import (
	"strconv"

	"github.com/drover-kv/drover/internal/wire"
)

const (
	okReply  = "+OK\r\n"
	nilReply = "$-1\r\n"
)

// appendError appends an error reply. The text may quote the client, so line
// ends are taken out: one would pass for the start of the next reply.
func appendError(b []byte, text string) []byte {
	b = append(b, '-')
	for _, c := range []byte(text) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		b = append(b, c)
	}
	return append(b, "\r\n"...)
}

func appendNumber(b []byte, kind byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, kind), n, 10), "\r\n"...)
}

func appendInt(b []byte, n int64) []byte { return appendNumber(b, ':', n) }
func appendArray(b []byte, n int) []byte { return appendNumber(b, '*', int64(n)) }

func appendBulk[T string | []byte](b []byte, data T) []byte {
	return append(append(appendNumber(b, '$', int64(len(data))), data...), "\r\n"...)
}

func appendStrings(b []byte, items ...string) []byte {
	b = appendArray(b, len(items))
	for _, item := range items {
		b = appendBulk(b, item)
	}
	return b
}

// A shape is how a command's outcome is put to the client.
type shape uint8

const (
	literal    shape = iota // The reply was known without asking the cluster.
	oneValue                // GET
	manyValues              // MGET
	okOrNil                 // SET, MSET
	okCount                 // DEL, EXISTS, SETNX
	newNumber               // INCR and the like
	pairList                // RANGE
)

// appendReply appends the reply to a command that has finished.
func (c *command) appendReply(b []byte) []byte {
	switch {
	case c.inDoubt():
		return appendError(b, "UNKNOWN the command may have been applied: "+c.why)
	case c.failed != "":
		return appendError(b, c.failed+" "+c.why)
	}
	switch c.shape {
	case manyValues:
		b = appendArray(b, len(c.parts))
		fallthrough
	case oneValue:
		for _, part := range c.parts {
			if part.ok {
				b = appendBulk(b, part.value)
			} else {
				b = append(b, nilReply...)
			}
		}
		return b
	case okOrNil:
		if c.oks == 0 {
			return append(b, nilReply...)
		}
		return append(b, okReply...)
	case okCount:
		return appendInt(b, int64(c.oks))
	case newNumber:
		return appendInt(b, c.number)
	case pairList:
		return append(appendArray(b, 2*c.scan.pairs), c.text...)
	}
	return append(b, c.text...)
}

// appendPairs appends a page of a scan.
func appendPairs(b []byte, pairs []wire.Pair) []byte {
	for _, pair := range pairs {
		b = appendBulk(appendBulk(b, pair.Key), pair.Value)
	}
	return b
}
