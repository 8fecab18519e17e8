package client

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// An Op is an operation for [Client.Start] or [Client.Do]. The functions that make one have the
// names and meanings of the Client's blocking methods.
type Op struct{ req wire.Request }

// Get reads key. The Result has the Value, and OK says whether there is one.
func Get(key []byte) Op { return Op{wire.Request{Op: wire.Get, Key: key}} }

// Put sets key to value.
func Put(key, value []byte) Op { return Op{wire.Request{Op: wire.Put, Key: key, Value: value}} }

// Delete removes key, whether or not it exists.
func Delete(key []byte) Op { return Op{wire.Request{Op: wire.Delete, Key: key}} }

// DeleteIfPresent removes key. The Result's OK says whether it existed.
func DeleteIfPresent(key []byte) Op { return Op{wire.Request{Op: wire.DeleteIfPresent, Key: key}} }

// PutIfAbsent sets key to value if it has none. The Result's OK says whether it did.
func PutIfAbsent(key, value []byte) Op {
	return Op{wire.Request{Op: wire.PutIfAbsent, Key: key, Value: value}}
}

// PutIfPresent sets key to value if it has one. The Result's OK says whether it did.
func PutIfPresent(key, value []byte) Op {
	return Op{wire.Request{Op: wire.PutIfPresent, Key: key, Value: value}}
}

// CompareAndSet sets key to value if its value is expected. The Result's OK says whether it did.
func CompareAndSet(key, expected, value []byte) Op {
	return Op{wire.Request{Op: wire.CompareAndSet, Key: key, Expected: expected, Value: value}}
}

// Increment adds delta to the decimal integer at key. The Result's Number is the sum.
func Increment(key []byte, delta int64) Op {
	return Op{wire.Request{Op: wire.Increment, Key: key, Delta: delta}}
}

// Append adds more to the end of key's value, or sets a missing key to it. The Result's Number is the
// new length. Its OK is false, and nothing has changed, if that would be over MaxValueBytes.
func Append(key, more []byte) Op { return Op{wire.Request{Op: wire.Append, Key: key, Value: more}} }

// CompareAndDelete removes key if its value is expected. The Result's OK says whether it did.
func CompareAndDelete(key, expected []byte) Op {
	return Op{wire.Request{Op: wire.CompareAndDelete, Key: key, Expected: expected}}
}

// ScanPage reads the first page of the pairs from start up to but not including end. An
// empty end means no upper bound, and a limit of zero or less means as many as fit a page.
// The Result has the Pairs, and in Resume the start of the next page. A page ends where
// a range does, so it may be short, or even empty, although more follow.
func ScanPage(start, end []byte, limit int) Op {
	return Op{wire.Request{Op: wire.Scan, Key: start, End: end, Limit: uint32(min(max(limit, 0), math.MaxInt32))}}
}

// A Result is the outcome of an operation that did not fail.
type Result struct {
	// OK is false if a Get found no value, or the condition of a write did not hold.
	OK bool

	Value  []byte // Of a Get.
	Number int64  // Of an Increment or an Append. Of a TTL, the milliseconds left.
	Pairs  []Pair // Of a ScanPage, in key order.
	Resume []byte // Of a ScanPage: where the next page starts. Empty once the scan has reached its end.
}

// Start begins op and returns without waiting, so that one goroutine can keep many thousands
// of operations in flight. The Client sends op by itself, along with whatever else it has for
// the same node. Operations that are in flight together may take effect in any order.
//
// Start calls done exactly once, within timeout, with the errors that the blocking methods
// return. A timeout of zero or less, or of more than a minute, means a minute.
//
// To keep the cost low, nothing is copied and no goroutine is started. So:
//
//   - The slices in op must not change until done is called.
//   - The slices in the Result are valid only until done returns. Clone any that you keep.
//   - done may run on any goroutine, even before Start returns, and other operations
//     wait while it runs. It must not block, or call the Client's blocking methods.
//     It may call Start.
//
// Start does not slow a caller that is faster than the cluster: the excess fails with
// [ErrOverloaded]. To load data in bulk, limit the operations in flight, as the example does.
func (c *Client) Start(op Op, timeout time.Duration, done func(Result, error)) {
	c.router.Submit(&op.req, timeout, callback(done))
}

// A callback adapts the function given to Start to router.Receiver, without an allocation.
type callback func(Result, error)

func (done callback) Receive(resp wire.Response, err error) {
	if err = failure(resp, err); err != nil {
		done.fail(err)
		return
	}
	done(resultOf(&resp), nil)
}

// maxFailing is how many callbacks of failed operations may run at once, before further ones get
// goroutines of their own. One that calls Start, which fails at once, could otherwise overflow its stack.
const maxFailing = 256

var failing atomic.Int32

func (done callback) fail(err error) {
	defer failing.Add(-1)
	if failing.Add(1) > maxFailing {
		go done(Result{}, err)
	} else {
		done(Result{}, err)
	}
}

// Do is Start for a caller that waits. Like the other blocking methods, it keeps no slice
// of op, and the slices that it returns are the caller's.
func (c *Client) Do(ctx context.Context, op Op) (Result, error) {
	resp, _, err := c.do(ctx, op.req)
	if err != nil {
		return Result{}, err
	}
	return resultOf(&resp), nil
}

func resultOf(resp *wire.Response) Result {
	result := Result{OK: resp.Code == wire.OK, Value: resp.Value, Number: resp.Number, Resume: resp.Resume}
	if len(resp.Pairs) > 0 {
		result.Pairs = make([]Pair, len(resp.Pairs))
		for i, p := range resp.Pairs {
			result.Pairs[i] = Pair(p)
		}
	}
	return result
}

// Warm learns where every range is and connects to every node, so that the first operations
// need wait for neither. It is optional, and worth calling before a sudden heavy load.
// It keeps trying until ctx ends.
func (c *Client) Warm(ctx context.Context) error { return c.router.Warm(ctx) }
