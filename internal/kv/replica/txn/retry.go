package txn

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A client sends a Commit again if the answer is late. Two runs of it would each lock keys that the other needs, and make
// it later still. So the retry waits for the run that is under way. It holds no lock, and so closes no circle.

// enroll lets retries wait for r. A tentative Commit has none: its ID may come again for a new try.
func (co *coordinator) enroll(r *run) {
	if id := r.call.Req.ID; !r.all.Tentative && co.runs[id] == nil && !mutant.On("retry-races-its-first-try") {
		co.runs[id] = r
	}
}

// holdsRetry reports whether c is a retry, and has been taken. Only the latest waits, since its client has given up on the others.
func (co *coordinator) holdsRetry(c Call) bool {
	r := co.runs[c.Req.ID]
	if r == nil || !bytes.Equal(r.call.Req.Value, c.Req.Value) {
		return false
	}
	if r.retry != nil {
		co.host.Answer(*r.retry, refusal("an earlier attempt at the transaction is under way"))
	}
	r.retry = &c
	return true
}

// finish answers r. An outcome is also that of its retry, which otherwise has its own turn.
func (co *coordinator) finish(r *run, resp wire.Response) {
	if id := r.call.Req.ID; co.runs[id] == r {
		delete(co.runs, id)
	}
	co.host.Answer(r.call, resp)
	if r.retry != nil && (resp.Code == wire.OK || resp.Code == wire.No) {
		co.host.Answer(*r.retry, resp)
	} else if r.retry != nil {
		co.queued = append(co.queued, *r.retry)
		co.host.Wake()
	}
}

// handBackRetries follows the end of the leadership.
func (co *coordinator) handBackRetries() {
	byID := func(a, b wire.WriteID) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Seq, b.Seq))
	}
	for _, id := range slices.SortedFunc(maps.Keys(co.runs), byID) {
		if r := co.runs[id]; r.retry != nil {
			co.queued, r.retry = append(co.queued, *r.retry), nil
		}
	}
	clear(co.runs)
}
