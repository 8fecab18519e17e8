package workload

import (
	"fmt"
	"strconv"

	"github.com/drover-kv/drover/internal/base/wire"
)

// This file has the operations on one key, each beside the check of its answer.

func (w *Workload) shipmentOp(depot, n int, kind wire.Op) *Op {
	return w.depotOp(depot, kind, nil).on(shipmentItem(w.part.nth(depot), n))
}

func (w *Workload) hotOp(n int, kind wire.Op) *Op {
	op := newOp()
	op.Request.Op, op.Class, op.Range = kind, HotWrite, w.layout.HotRange()
	return op.on(hotItem(w.part.nth(n)))
}

func (w *Workload) getRecord(op *Op) *Op {
	l, mu := w.lock(op)
	op.before, op.check = *l, (*Workload).checkGetRecord
	mu.Unlock()
	return op
}

func (w *Workload) checkGetRecord(op *Op, resp *wire.Response) {
	if !answered(resp) {
		return
	}
	l, mu := w.lock(op)
	after := *l
	mu.Unlock()
	if fault := w.recordFault(op.item, op.before, after, resp.Value, resp.Code == wire.OK); fault != "" {
		w.violation(op, "%s", fault)
	}
}

// recordFault says what is wrong with a value read between two states of a ledger.
func (w *Workload) recordFault(it item, before, after ledger, value []byte, found bool) string {
	if !found {
		return "the key is missing"
	}
	v, ok := w.versionOf(it, value)
	if !ok {
		return fmt.Sprintf("%d bytes that were never written to this key: %.16x", len(value), value)
	}
	return w.versionFault(it, before, after, v)
}

func (w *Workload) versionFault(it item, before, after ledger, v version) string {
	switch {
	case v > after.issued:
		return fmt.Sprintf("version %d has not been issued", v)
	case after.void.has(after.issued, v):
		return fmt.Sprintf("version %d was refused", v)
	case before.overwritten(v) && !w.undecided.has(it, v):
		return fmt.Sprintf("version %d is stale: %d was acknowledged before this was sent", v, before.acked)
	}
	return ""
}

// putRecord begins any kind of put. A compare-and-set expects the newest
// acknowledged version or, if it is to lose, the one before.
func (w *Workload) putRecord(op *Op, lose bool) *Op {
	l, mu := w.lock(op)
	op.before, op.check = *l, (*Workload).checkPutRecord
	op.version, op.rivals = l.begin()
	mu.Unlock()
	op.Request.Value = w.lendValue(&op.room.value, op.item, op.version)
	if op.Request.Op == wire.CompareAndSet {
		op.expected = op.before.acked
		if lose && op.expected > 0 {
			op.expected--
		}
		op.Request.Expected = w.lendValue(&op.room.expected, op.item, op.expected)
	}
	return op
}

func (w *Workload) checkPutRecord(op *Op, resp *wire.Response) {
	if resp.Code == wire.Unknown {
		w.undecided.add(op.item, op.version)
	}
	l, mu := w.lock(op)
	l.end(op.version)
	if resp.Code == wire.OK {
		l.acknowledge(op.version, op.rivals)
	} else if resp.Code != wire.Unknown {
		l.annul(op.version)
	}
	after := *l
	mu.Unlock()

	kind := op.Request.Op
	switch {
	case !answered(resp):
	case kind == wire.CompareAndSet && resp.Code == wire.OK:
		if fault := w.versionFault(op.item, op.before, after, op.expected); fault != "" {
			w.violation(op, "swapped, though %s", fault)
		}
	case kind == wire.CompareAndSet && resp.Code == wire.No:
		alone := op.before.certain() && after.issued == op.version
		if alone && op.expected == op.before.acked && !w.undecided.any(op.item) {
			w.violation(op, "did not swap, though the key must hold version %d", op.expected)
		}
	case kind == wire.PutIfAbsent && resp.Code == wire.No:
	case kind == wire.PutIfAbsent || resp.Code != wire.OK:
		w.violation(op, "code %d on a key that is always present", resp.Code)
	}
}

// useCounter begins a Get or an Increment.
func (w *Workload) useCounter(depot, n int, kind wire.Op) *Op {
	op := w.depotOp(depot, kind, (*Workload).checkCounter)
	op.item.slot, op.Request.Key = uint32(n), appendCounterKey(op.room.key[:0], w.part.nth(depot), n)
	d := &w.depots[depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	op.least = d.counters[n].least()
	if kind == wire.Increment {
		op.Request.Delta = 1
		op.least++
		d.counters[n].most++
	}
	return op
}

func (w *Workload) checkCounter(op *Op, resp *wire.Response) {
	d := &w.depots[op.depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	c, n := &d.counters[op.item.slot], resp.Number
	switch {
	case op.Request.Op == wire.Get:
		n = countOf(resp.Value)
	case resp.Code == wire.OK:
		c.acked++
	case resp.Code != wire.Unknown:
		c.most--
	}
	if !answered(resp) {
		return
	}
	if resp.Code != wire.OK {
		w.violation(op, "code %d on a counter", resp.Code)
	} else if fault := c.observe(op.least, n); fault != "" {
		w.violation(op, "%s", fault)
	}
}

// countOf returns the number in value, or -1.
func countOf(value []byte) int64 {
	n, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return -1
	}
	return n
}

func (c *counter) observe(least uint32, n int64) (fault string) {
	if n < int64(least) || n > int64(c.most) {
		return fmt.Sprintf("the count is %d, and must be from %d to %d", n, least, c.most)
	}
	c.seen = max(c.seen, uint32(n))
	return ""
}

// turnQueue begins the insert or delete that is next in a depot's queue.
func (w *Workload) turnQueue(depot int) *Op {
	d := &w.depots[depot]
	d.mu.Lock()
	v, _ := d.events.begin()
	seq, inserts := eventOf(v)
	it := eventItem(w.part.nth(depot), seq)
	if !inserts && !d.events.ended(insertOf(seq)) {
		w.undecided.add(it, 0)
	}
	d.mu.Unlock()

	op := w.depotOp(depot, wire.Delete, (*Workload).checkTurnQueue).on(it)
	op.version = v
	if inserts {
		op.Request.Op, op.Request.Value = wire.Put, w.lendValue(&op.room.value, it, 0)
	}
	return op
}

func (w *Workload) checkTurnQueue(op *Op, resp *wire.Response) {
	if resp.Code != wire.OK {
		w.undecided.add(op.item, 0)
	}
	if answered(resp) && resp.Code != wire.OK {
		w.violation(op, "code %d from a write with no condition", resp.Code)
	}
	d := &w.depots[op.depot]
	d.mu.Lock()
	d.events.end(op.version)
	d.mu.Unlock()
}

// getEvent begins a read of the event back places before the one that will be
// inserted next. The ends of that stretch are absent.
func (w *Workload) getEvent(depot int, back uint32) *Op {
	before := w.queue(depot)
	_, head := before.span()
	it := eventItem(w.part.nth(depot), head-min(head, back))
	op := w.depotOp(depot, wire.Get, (*Workload).checkGetEvent).on(it)
	op.before = before
	return op
}

func (w *Workload) queue(depot int) ledger {
	d := &w.depots[depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.events
}

func (w *Workload) checkGetEvent(op *Op, resp *wire.Response) {
	if !answered(resp) {
		return
	}
	if fault := w.eventFault(op.item, op.before, w.queue(op.depot), resp.Value, resp.Code == wire.OK); fault != "" {
		w.violation(op, "%s", fault)
	}
}

// eventFault says what is wrong with an event read between two states of its queue.
func (w *Workload) eventFault(it item, before, after ledger, value []byte, found bool) string {
	seq := it.slot - firstEventSlot
	if !found {
		if before.ended(insertOf(seq)) && deleteOf(seq) > after.issued && !w.undecided.any(it) {
			return "an acknowledged event is missing"
		}
		return ""
	}
	switch v, ok := w.versionOf(it, value); {
	case !ok || v != 0 || insertOf(seq) > after.issued:
		return fmt.Sprintf("%d bytes that were never written to this key: %.16x", len(value), value)
	case before.ended(deleteOf(seq)) && !w.undecided.any(it):
		return "a deleted event is back"
	}
	return ""
}
