package txn

import (
	"bytes"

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
	co.answerRetry(r, refusal(underWayDetail))
	r.retry = &c
	return true
}

const underWayDetail = "an earlier attempt at the transaction was under way"

// finish answers r. Its retry shares an outcome. Otherwise that is refused, so that it waits no longer than one run takes.
func (co *coordinator) finish(r *run, resp wire.Response) {
	if id := r.call.Req.ID; co.runs[id] == r {
		delete(co.runs, id)
	}
	co.endTurn(r)
	co.host.Answer(r.call, resp)
	if resp.Code != wire.OK && resp.Code != wire.No && resp.Code != wire.Locked {
		resp = refusal(underWayDetail)
	}
	co.answerRetry(r, resp)
}

func (co *coordinator) answerRetry(r *run, resp wire.Response) {
	if retry := r.retry; retry != nil {
		r.retry = nil
		co.host.Answer(*retry, resp)
	}
}
