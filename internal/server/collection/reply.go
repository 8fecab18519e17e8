package collection

import (
	"fmt"
	"math"
	"strconv"
)

// A Reply is nil, an int, a bool for 0 or 1, a []byte, or of one of the types below.
type Reply any

type (
	OK       struct{}
	NilArray struct{}
	Error    string // It begins with its code.
	Double   float64
	Array    []Reply
	Set      []Reply
	Map      []Reply // Keys and values in turn.
	Pairs    []Reply // The same, which RESP3 gives as arrays of two.
	Sections []Reply // The same, which RESP2 gives as arrays of two and RESP3 as a map.
)

func (e Error) Error() string { return string(e) }

func (d Double) text() []byte {
	if math.IsInf(float64(d), 1) {
		return []byte("inf")
	} else if math.IsInf(float64(d), -1) {
		return []byte("-inf")
	}
	return strconv.AppendFloat(nil, float64(d), 'g', 17, 64)
}

// AppendReply appends r in RESP2 or RESP3.
func AppendReply(b []byte, r Reply, resp3 bool) []byte {
	line := func(kind byte, n int) []byte {
		return append(strconv.AppendInt(append(b, kind), int64(n), 10), "\r\n"...)
	}
	var items []Reply
	switch r := r.(type) {
	case nil, NilArray:
		if resp3 {
			return append(b, "_\r\n"...)
		} else if r == nil {
			return line('$', -1)
		}
		return line('*', -1)
	case OK:
		return append(b, "+OK\r\n"...)
	case Error:
		return append(append(append(b, '-'), r...), "\r\n"...)
	case int:
		return line(':', r)
	case bool:
		return line(':', countOf(r))
	case []byte:
		return append(append(line('$', len(r)), r...), "\r\n"...)
	case Double:
		if resp3 {
			return append(append(append(b, ','), r.text()...), "\r\n"...)
		}
		return AppendReply(b, r.text(), false)
	case Array:
		b, items = line('*', len(r)), r
	case Set:
		b, items = line("*~"[countOf(resp3)], len(r)), r
	case Map:
		b, items = line("*%"[countOf(resp3)], len(r)>>countOf(resp3)), r
	case Pairs:
		if resp3 {
			return AppendReply(b, inTwos(r), true)
		}
		return AppendReply(b, Array(r), false)
	case Sections:
		if resp3 {
			return AppendReply(b, Map(r), true)
		}
		return AppendReply(b, inTwos(r), false)
	default:
		panic(fmt.Sprintf("collection: a reply of type %T", r))
	}
	for _, item := range items {
		b = AppendReply(b, item, resp3)
	}
	return b
}

func inTwos(items []Reply) Array {
	pairs := make(Array, len(items)/2)
	for i := range pairs {
		pairs[i] = Array(items[2*i : 2*i+2])
	}
	return pairs
}

func countOf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func firstOrNil(items []Reply) Reply {
	if len(items) == 0 {
		return nil
	}
	return items[0]
}
