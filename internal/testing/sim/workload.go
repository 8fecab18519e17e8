package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

var allOps = []wire.Op{
	wire.Get, wire.Get, wire.Get, wire.Scan, wire.Put, wire.Put, wire.Delete,
	wire.DeleteIfPresent, wire.PutIfAbsent, wire.PutIfPresent, wire.CompareAndSet, wire.Increment,
}

// A workload keeps clients busy. Every value is written once, so that a read
// names the write that it saw.
type workload struct {
	c       *cluster
	keys    [][]byte
	seen    map[string][]byte // The last value read, so that a compare-and-set can succeed.
	values  int
	stopped bool
}

func (c *cluster) startWorkload() *workload {
	w := &workload{c: c, keys: [][]byte{{systemPrefix}}, seen: map[string][]byte{}}
	for i := range c.profile.keys {
		w.keys = append(w.keys, userKey(i))
	}
	for i := range c.profile.clients {
		cl := c.newClient()
		cl.careless, cl.punctual = i%2 == 1, i%3 != 0
		w.next(cl, w.keys)
	}
	for range c.profile.pipelines {
		w.keepPiping(c.newPipeline(pick(c.dice, w.keys[1:min(3, len(w.keys))])), new(int))
	}
	plain := len(w.keys)
	for i := range c.profile.expiringKeys {
		w.keys = append(w.keys, expiringKey(i))
	}
	if expiring := w.keys[plain:]; len(expiring) > 0 {
		w.next(c.newClient(), expiring)
		w.next(c.newClient(), expiring)
		w.keepPiping(c.newPipeline(expiring[0]), new(int))
	}
	return w
}

func (w *workload) next(cl *client, keys [][]byte) {
	c := w.c
	think := c.around(c.profile.think)
	if !c.noisy {
		think *= 4
	} else if c.chance(0.5) {
		think = c.around(ms) // Bursts put several writes in one entry, and several entries in flight.
	}
	c.after(think, func() {
		if w.stopped {
			return
		}
		req := w.request(pick(c.dice, keys))
		cl.do(req, c.between(200*ms, 10*time.Second), func(resp wire.Response) {
			if req.Op == wire.Get && req.Options.Flags == 0 && resp.Code == wire.OK {
				w.seen[string(req.Key)] = resp.Value
			}
			if resp.Code == wire.Unknown && c.chance(0.5) {
				clear(cl.sessions)
			}
			w.next(cl, keys)
		})
	})
}

// request draws an operation. Every other key is only ever a counter, on which
// a write that is lost or applied twice shows for good.
func (w *workload) request(key []byte) wire.Request {
	c := w.c
	req := wire.Request{Op: pick(c.dice, allOps), Key: key}
	if key[len(key)-1]%2 == 0 && req.Op.Writes() && !isExpiringKey(key) {
		req.Op = wire.Increment
	}
	switch req.Op {
	case wire.Scan:
		if key[0] == systemPrefix {
			req.Op = wire.Get
			break
		}
		req.End, req.Limit = append(userKey(c.IntN(c.profile.keys)), 'x'), uint32(c.IntN(4))
		if bytes.Compare(req.End, key) <= 0 {
			req.End = []byte("z")
		}
	case wire.Increment:
		req.Delta = 1 + c.Int64N(1<<20)
	case wire.CompareAndSet:
		req.Expected, req.Value = w.seen[string(key)], w.value()
	case wire.Put, wire.PutIfAbsent, wire.PutIfPresent:
		req.Value = w.value()
	}
	if isExpiringKey(key) {
		return w.withExpiry(req)
	}
	return req
}

func (w *workload) value() []byte {
	w.values++
	return append(fmt.Appendf(nil, "v%d", w.values), bytes.Repeat([]byte{'.'}, w.c.IntN(w.c.profile.valueBytes))...)
}

// flurry sends a few extra requests, so that they are in flight at a moment that
// may be over in a millisecond.
func (w *workload) flurry(keys [][]byte) {
	c := w.c
	for range min(len(keys), 3) {
		c.after(c.between(10*us, 4*c.profile.latency), func() {
			c.newClient().do(w.request(pick(c.dice, keys)), 3*time.Second, func(wire.Response) {})
		})
	}
}
