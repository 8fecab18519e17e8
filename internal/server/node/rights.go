package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
)

// checkRights judges a native request of the role limited, which denial has let pass. An op that it does not list is refused.
// TestEveryOpIsJudgedByItsKeys checks that.
func checkRights(r *rights.Rights, req *wire.Request) error {
	if req.Op == wire.Get && req.Options == (wire.Options{Flags: wire.ReturnClock}) && !r.Readable.Contains(codec.View(req.Key)) {
		return r.CheckKey(rights.Write, req.Key) // It comes before a write. Its answer would tell which range has the key.
	}
	switch req.Op {
	case wire.Scan:
		if req.Options.Has(wire.Reverse) { // Its Key is the last, and its End the first.
			return cmp.Or(r.CheckSpan(rights.Read, req.End, req.Key), r.CheckKey(rights.Read, req.Key))
		}
		return r.CheckSpan(rights.Read, req.Key, req.End)
	case wire.Commit:
		t := wire.ReadTransaction(codec.NewReader(req.Value))
		for i := range t.Steps {
			if err := checkOp(r, t.Steps[i].Op, t.Steps[i].Key); err != nil {
				return err
			}
		}
		for i := range t.Conditions {
			if err := r.CheckKey(rights.Read, t.Conditions[i].Key); err != nil {
				return err
			}
		}
		return r.CheckKey(rights.Read, req.Key)
	}
	return checkOp(r, req.Op, req.Key)
}

func checkOp(r *rights.Rights, op wire.Op, key []byte) error {
	switch op {
	case wire.Get, wire.OrderedGet:
		return r.CheckKey(rights.Read, key)
	case wire.Put, wire.Delete, wire.DeleteIfPresent, wire.PutIfAbsent, wire.PutIfPresent, wire.CompareAndSet,
		wire.Increment, wire.CompareAndDelete, wire.Append, wire.Expire:
		return r.CheckKey(rights.Write, key)
	}
	return r.Deny("use this operation")
}

const (
	// massDelete is how many keys a transaction must delete to be logged. The client's DeleteRange is a series of such.
	massDelete = 100

	// Only one is logged for each credential within this time.
	massDeleteGap = 10 * time.Second
)

// A deleteLog says who has deleted many keys through the native port.
type deleteLog struct {
	audit func(credential, message string, args ...any)

	mu     sync.Mutex
	logged map[string]bool // Since the time below.
	since  clock.Time
}

// note takes a Commit that is about to be carried out.
func (d *deleteLog) note(who transport.Principal, req *wire.Request) {
	if role := certs.Role(who.Role); role == "" || role == certs.Node || !req.MayHaveSteps(massDelete) {
		return
	}
	var keys [][]byte
	for _, step := range wire.ReadTransaction(codec.NewReader(req.Value)).Steps {
		if step.Op == wire.Delete || step.Op == wire.DeleteIfPresent {
			keys = append(keys, step.Key)
		}
	}
	if len(keys) >= massDelete && d.isFirst(who.Name) {
		d.audit(who.Name, "a client deletes many keys", "keys", len(keys), "first", rights.Logged(keys[0]), "last", rights.Logged(keys[len(keys)-1]))
	}
}

func (d *deleteLog) isFirst(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := clock.Now(); d.logged == nil || now.Sub(d.since) > massDeleteGap {
		d.logged, d.since = map[string]bool{}, now
	}
	first := !d.logged[name]
	d.logged[name] = true
	return first
}
