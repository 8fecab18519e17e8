package load

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Native returns a Sender that uses only the public calls of c, so that the figures are
// those that an application would get.
func Native(c *client.Client) Sender { return native{c} }

type native struct{ client *client.Client }

func (n native) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	r, _ := spareRelays.Get().(*relay)
	if r == nil {
		r = new(relay)
		r.receive = r.pass
	}
	r.done = done
	n.client.Start(operation(&req), timeout, r.receive)
}

// A relay passes on one call's result. It is used again, where a closure would be garbage.
type relay struct {
	done    func(wire.Response, error)
	receive func(client.Result, error) // Its own pass.
	pairs   []wire.Pair
}

var spareRelays sync.Pool

func (r *relay) pass(result client.Result, err error) {
	r.done(r.response(&result, err))
	clear(r.pairs)
	r.done, r.pairs = nil, r.pairs[:0]
	spareRelays.Put(r)
}

func operation(req *wire.Request) client.Op {
	switch req.Op {
	case wire.Get:
		return client.Get(req.Key)
	case wire.Scan:
		return client.ScanPage(req.Key, req.End, int(req.Limit))
	case wire.Put:
		return client.Put(req.Key, req.Value)
	case wire.Delete:
		return client.Delete(req.Key)
	case wire.DeleteIfPresent:
		return client.DeleteIfPresent(req.Key)
	case wire.PutIfAbsent:
		return client.PutIfAbsent(req.Key, req.Value)
	case wire.PutIfPresent:
		return client.PutIfPresent(req.Key, req.Value)
	case wire.CompareAndSet:
		return client.CompareAndSet(req.Key, req.Expected, req.Value)
	case wire.Increment:
		return client.Increment(req.Key, req.Delta)
	}
	panic(fmt.Sprintf("the client has no call for op %d", req.Op))
}

// response puts the client's result in the form that the workload checks. There, an
// error that a retry would get again is an answer.
func (r *relay) response(result *client.Result, err error) (wire.Response, error) {
	switch {
	case err == nil:
	case errors.Is(err, client.ErrNotInteger):
		return wire.Response{Code: wire.NotInteger}, nil
	case errors.Is(err, client.ErrInvalid):
		return wire.Response{Code: wire.Invalid, Detail: err.Error()}, nil
	case errors.Is(err, client.ErrDenied):
		return wire.Response{Code: wire.Denied, Detail: err.Error()}, nil
	default:
		return wire.Response{}, err
	}
	resp := wire.Response{Code: wire.OK, Value: result.Value, Number: result.Number, Resume: result.Resume}
	if !result.OK {
		resp.Code = wire.No
	}
	for _, p := range result.Pairs {
		r.pairs = append(r.pairs, wire.Pair(p))
		resp.Pairs = r.pairs
	}
	return resp, nil
}
