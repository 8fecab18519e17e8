package redisload

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

func appendCommand(b []byte, req *wire.Request) []byte {
	switch req.Op {
	case wire.Get:
		return appendArgs(b, []byte("GET"), req.Key)
	case wire.Scan:
		if req.Limit == 0 {
			return appendArgs(b, []byte("RANGE"), req.Key, req.End)
		}
		return appendArgs(b, []byte("RANGE"), req.Key, req.End, []byte("LIMIT"), strconv.AppendInt(nil, int64(req.Limit), 10))
	case wire.Put:
		return appendArgs(b, []byte("SET"), req.Key, req.Value)
	case wire.Delete, wire.DeleteIfPresent:
		return appendArgs(b, []byte("DEL"), req.Key)
	case wire.PutIfAbsent:
		return appendArgs(b, []byte("SET"), req.Key, req.Value, []byte("NX"))
	case wire.PutIfPresent:
		return appendArgs(b, []byte("SET"), req.Key, req.Value, []byte("XX"))
	case wire.CompareAndSet:
		return appendArgs(b, []byte("SET"), req.Key, req.Value, []byte("IFEQ"), req.Expected)
	case wire.Increment:
		return appendArgs(b, []byte("INCRBY"), req.Key, strconv.AppendInt(nil, req.Delta, 10))
	}
	panic(fmt.Sprintf("no command for op %d", req.Op))
}

func appendArgs(b []byte, args ...[]byte) []byte {
	b = appendLength(b, '*', len(args))
	for _, arg := range args {
		b = append(append(appendLength(b, '$', len(arg)), arg...), "\r\n"...)
	}
	return b
}

func appendLength(b []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(b, kind), int64(n), 10), "\r\n"...)
}

// A reply is one of the few shapes that those commands get.
type reply struct {
	kind   byte
	number int64 // Or a length, which is -1 for nil.
	text   []byte
	pairs  []wire.Pair
}

func readReply(in *bufio.Reader) (reply, error) {
	r, err := readItem(in)
	if err != nil || r.kind != '*' {
		return r, err
	}
	for left := r.number; left > 0; left -= 2 {
		var pair [2]reply
		for i := range pair {
			pair[i], err = readItem(in)
			if err != nil {
				return r, err
			} else if left == 1 || pair[i].kind != '$' {
				return r, fmt.Errorf("an array of %d that is not of keys and values", r.number)
			}
		}
		r.pairs = append(r.pairs, wire.Pair{Key: pair[0].text, Value: pair[1].text})
	}
	return r, nil
}

// readItem reads all of a reply but an array's elements.
func readItem(in *bufio.Reader) (r reply, err error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return r, err
	} else if len(line) < len("+\r\n") {
		return r, fmt.Errorf("malformed reply %q", line)
	}
	switch r.kind, line = line[0], line[1:len(line)-2]; r.kind {
	case '+':
		return r, nil
	case '-':
		r.text = append(r.text, line...)
		return r, nil
	}
	r.number, err = strconv.ParseInt(string(line), 10, 64)
	if err != nil || r.kind != '$' || r.number < 0 {
		return r, err
	} else if r.number > wire.MaxValueBytes {
		return r, fmt.Errorf("a value of %d bytes", r.number)
	}
	r.text = make([]byte, r.number+2)
	_, err = io.ReadFull(in, r.text)
	r.text = r.text[:r.number]
	return r, err
}

// response says what the router would have. A reply of the wrong shape becomes
// wire.Invalid, which the checker counts as a violation.
func (r reply) response(op wire.Op) (wire.Response, error) {
	sets := op == wire.Put || op == wire.PutIfAbsent || op == wire.PutIfPresent || op == wire.CompareAndSet
	switch {
	case r.kind == '-':
		return failure(op, string(r.text))
	case r.kind == '$' && r.number < 0 && (op == wire.Get || sets), r.kind == ':' && op == wire.DeleteIfPresent && r.number == 0:
		return wire.Response{Code: wire.No}, nil
	case r.kind == '$' && op == wire.Get, r.kind == '*' && op == wire.Scan:
		return wire.Response{Value: r.text, Pairs: r.pairs}, nil
	case r.kind == ':' && op == wire.Increment:
		return wire.Response{Number: r.number}, nil
	case r.kind == '+' && sets, r.kind == ':' && (op == wire.Delete || op == wire.DeleteIfPresent):
		return wire.Response{}, nil
	}
	return wire.Response{Code: wire.Invalid, Detail: fmt.Sprintf("a reply of kind %q", r.kind)}, nil
}

func failure(op wire.Op, text string) (wire.Response, error) {
	switch word, _, _ := strings.Cut(text, " "); {
	case word == "TRYAGAIN:", word == "TRYAGAIN": // The second is 0.2.0's, which runs are compared with.
		// The caller cannot tell why. As overload, the run counts and reports it.
		return wire.Response{}, fmt.Errorf("%w: %w: %s", router.ErrNotApplied, router.ErrOverloaded, text)
	case word == "UNKNOWN":
		return wire.Response{}, fmt.Errorf("%w: %s", lostAnswerOf(op), text)
	case strings.Contains(text, "not an integer"):
		return wire.Response{Code: wire.NotInteger}, nil
	}
	return wire.Response{Code: wire.Invalid, Detail: text}, nil
}
