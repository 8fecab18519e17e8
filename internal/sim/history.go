package sim

import (
	"time"

	"github.com/drover-kv/drover/internal/history"
	"github.com/drover-kv/drover/internal/wire"
)

// checkHistory checks the operations as the stores saw them, which asks more than
// the clients could: the times are tighter, and answers that were lost count too.
// It also spares the checker from trying every order of all the requests that
// waited out a fault.
func (c *cluster) checkHistory() {
	var ops []history.Op
	for _, op := range c.operations {
		if op.req.Op.Writes() {
			ops = append(ops, op.asWrite())
			continue
		}
		for _, s := range op.served {
			if s.resp != nil && s.resp.Code.Final() {
				read := history.Begin(op.id, &op.req, s.from)
				read.Finish(s.resp, s.until)
				ops = append(ops, read)
			}
		}
	}
	if err := history.Check(ops, time.Minute).Err(); err != nil {
		c.violated(Linearizable, "%v", err)
	}
}

// asWrite sums up the attempts at a write. It takes effect after the arrival of the
// first that was not refused, before the first answer, and only if it has committed.
func (op *operation) asWrite() history.Op {
	var first, answered *service
	for _, s := range op.served {
		final := s.resp != nil && s.resp.Code.Final()
		if first == nil && (s.resp == nil || final || s.resp.Code == wire.Unknown) {
			first = s
		}
		if !final {
			continue
		}
		if answered != nil && (s.resp.Code != answered.resp.Code || s.resp.Number != answered.resp.Number) {
			op.c.violated(Linearizable, "%s is answered %q and also %q",
				describeRequest(&op.req), describeResponse(op.req.Op, answered.resp), describeResponse(op.req.Op, s.resp))
		}
		if answered == nil || s.until < answered.until {
			answered = s
		}
	}
	write := history.Begin(op.id, &op.req, op.start)
	if first == nil || !op.c.ledger.committed[op.req.ID] {
		write.Outcome = history.NotApplied
		return write
	}
	if write.Call = first.from; answered != nil {
		write.Finish(answered.resp, answered.until)
	}
	return write
}
