// Package program runs code that reads and writes keys as one transaction, on the node that leads its first key.
//
// A program runs off the event loop, on Keys that it reads as it needs them. What it has done becomes a wire.Commit
// under its client's own write ID: a condition for all that it saw, a step for each key that it changed, and its reply.
// So it applies once however it is retried, and no follower runs any code. If a condition fails, the program runs again.
//
// The programs that wait for one first key run in order, each on what the last has left, and commit together.
// If one loses a race, they claim the keys that they use, and so take turns with their rivals. See turn.go.
// The caller supplies the Interpreter, and a Node.
package program

import (
	"cmp"
	"errors"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Program is the Value of a wire.Evaluate. The Value of the answer is its reply.
type Program struct {
	Code []byte   // For the Interpreter.
	Keys [][]byte // Those that it is likely to read. The first decides where it runs.

	// If one of these does not hold, the program changes nothing, and its reply is Otherwise.
	Conditions []wire.Condition
	Otherwise  []byte

	// OnlyReads has it wait apart from the programs that change its first key, and take turns with those as a whole.
	OnlyReads bool
}

// Request returns the one that has p run.
func (p *Program) Request() wire.Request {
	head := wire.Transaction{Conditions: p.Conditions, Lenient: p.OnlyReads} // A node that does not know that flag passes over it here.
	b := codec.AppendCount(head.Append(nil), len(p.Keys))
	for _, key := range p.Keys {
		b = codec.AppendBytes(b, key)
	}
	req := wire.Request{Op: wire.Evaluate, Value: append(codec.AppendBytes(b, p.Otherwise), p.Code...)}
	if len(p.Keys) > 0 {
		req.Key = p.Keys[0]
	}
	return req
}

func decode(b []byte) (Program, error) {
	r := codec.NewReader(b)
	head := wire.ReadTransaction(r)
	p := Program{Conditions: head.Conditions, OnlyReads: head.Lenient}
	count := r.Count()
	if count > wire.MaxTransactionItems {
		return p, errors.New("the program has too many keys")
	}
	for range count {
		key := r.Bytes()
		if len(key) > wire.MaxKeyBytes {
			r.Fail()
		}
		p.Keys = append(p.Keys, key)
	}
	p.Otherwise, p.Code = r.Bytes(), r.Rest()
	return p, cmp.Or(r.Close(), (&wire.Transaction{Conditions: p.Conditions}).RefuseAnchors())
}

// withMark begins the reply of a program that has left a wire.Post.
const withMark = 2

// CutMark returns the mark of the post that a program has left, if it has, and the reply that its Interpreter has given.
func CutMark(answer []byte) (_ wire.Mark, reply []byte, found bool) {
	if len(answer) == 0 || answer[0] != withMark {
		return wire.Mark{}, answer, false
	}
	r := codec.NewReader(answer[1:])
	return wire.ReadMark(r), r.Rest(), true
}

// An Interpreter runs a program's code, and returns its reply, which must not be empty or begin with a zero byte or withMark. It is called concurrently, and perhaps
// several times for one request. It must return any error that it gets from keys.
type Interpreter func(code []byte, keys *Keys) (reply []byte, err error)
