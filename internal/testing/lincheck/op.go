package lincheck

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// An Outcome is what a client knows of an operation once it stops trying.
type Outcome uint8

const (
	// Unknown writes may apply once, at any time after their call, or never. It
	// is the zero Outcome, so an operation that never returned needs no ending.
	Unknown Outcome = iota
	// Answered operations got a final answer; Code says which.
	Answered
	// NotApplied operations were refused, with a promise that they have no effect.
	NotApplied
)

// A Pair is a key and its value, as a scan returned them.
type Pair struct{ Key, Value string }

// An Op is one operation as its client saw it, all retries included.
type Op struct {
	Client       int           // Only used to lay out pictures.
	Call, Return time.Duration // Since any fixed moment. Equal times count as concurrent.

	Kind     wire.Op
	Key      string // For Scan, the first key.
	Value    string `json:",omitzero"`
	Expected string `json:",omitzero"` // CompareAndSet.
	Delta    int64  `json:",omitzero"` // Increment.
	End      string `json:",omitzero"` // Scan: the bound, exclusive; empty for none.
	Limit    uint32 `json:",omitzero"` // Scan: the most pairs; zero for no limit.

	// TTL is the time to live of a put, whose Value no other write to the key may have. The
	// value may vanish at any moment from that long after Call, and must then stay gone.
	TTL time.Duration `json:",omitzero"`

	Outcome Outcome
	Code    wire.Code // OK, No or NotInteger, if Answered.
	Got     string    `json:",omitzero"` // Get.
	Number  int64     `json:",omitzero"` // Increment.
	Pairs   []Pair    `json:",omitzero"` // Scan.
	Resume  string    `json:",omitzero"` // Scan: where it stopped short of End and Limit, if it did.
}

// Begin returns the operation that req asks for, with an Unknown outcome.
func Begin(client int, req *wire.Request, call time.Duration) Op {
	return Op{
		Client: client, Call: call, Return: call,
		Kind: req.Op, Key: string(req.Key), Value: string(req.Value), Expected: string(req.Expected),
		Delta: req.Delta, End: string(req.End), Limit: req.Limit,
	}
}

// Finish records how op ended. The response must sum up all attempts: a refusal
// here promises that none of them applied, so after one attempt ended as
// wire.Unknown, only that or a final answer may be passed.
func (op *Op) Finish(resp *wire.Response, at time.Duration) {
	op.Return, op.Code = at, resp.Code
	switch resp.Code {
	case wire.OK, wire.No, wire.NotInteger:
		op.Outcome = Answered
		op.Got, op.Number, op.Resume = string(resp.Value), resp.Number, string(resp.Resume)
		for _, p := range resp.Pairs {
			op.Pairs = append(op.Pairs, Pair{string(p.Key), string(p.Value)})
		}
	case wire.Unknown:
		op.Outcome = Unknown
	default:
		op.Outcome = NotApplied
	}
}

func (op *Op) String() string { return op.request() + " -> " + op.answer() }

func (op *Op) request() string {
	switch op.Kind {
	case wire.Get:
		return "get"
	case wire.Scan:
		return fmt.Sprintf("scan(%.40q, %.40q, %d)", op.Key, op.End, op.Limit)
	case wire.Put:
		return fmt.Sprintf("put(%.40q)", op.Value)
	case wire.Delete:
		return "delete"
	case wire.DeleteIfPresent:
		return "delete-if-present"
	case wire.PutIfAbsent:
		return fmt.Sprintf("put-if-absent(%.40q)", op.Value)
	case wire.PutIfPresent:
		return fmt.Sprintf("put-if-present(%.40q)", op.Value)
	case wire.CompareAndSet:
		return fmt.Sprintf("compare-and-set(%.40q, %.40q)", op.Expected, op.Value)
	case wire.CompareAndDelete:
		return fmt.Sprintf("expiry-of(%.40q)", op.Expected)
	case wire.Increment:
		return fmt.Sprintf("increment(%d)", op.Delta)
	}
	return fmt.Sprintf("op%d", op.Kind)
}

func (op *Op) answer() string {
	switch {
	case op.Outcome == Unknown:
		return "unknown"
	case op.Outcome == NotApplied:
		return "not applied"
	case op.Code == wire.No:
		return "no"
	case op.Code == wire.NotInteger:
		return "not an integer"
	case op.Kind == wire.Get:
		return fmt.Sprintf("%.40q", op.Got)
	case op.Kind == wire.Increment:
		return fmt.Sprint(op.Number)
	case op.Kind == wire.Scan:
		return fmt.Sprintf("%d pairs", len(op.Pairs))
	}
	return "ok"
}

// A Record collects operations from any number of goroutines. The zero Record
// is empty and ready.
type Record struct {
	mu sync.Mutex
	// Growing one slice would copy it all, and a load generator would measure
	// that pause as latency.
	chunks [][]Op
}

const chunkOps = 512

// Add records op, in any order.
func (r *Record) Add(op Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.chunks); n == 0 || len(r.chunks[n-1]) == chunkOps {
		r.chunks = append(r.chunks, make([]Op, 0, chunkOps))
	}
	last := &r.chunks[len(r.chunks)-1]
	*last = append(*last, op)
}

// Ops returns a copy of all that has been recorded.
func (r *Record) Ops() []Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(r.chunks...)
}
