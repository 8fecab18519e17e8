package workload

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/wire"
)

const scanLimit = 10

// A scanView is what was known, when a scan began, of the keys that it may pass.
type scanView struct {
	events     bool // It starts in the queue, at firstEvent.
	firstEvent uint32
	queue      ledger

	firstShipment int
	shipments     []ledger
	counters      []counter
}

// scanShipments begins a scan of scanLimit records.
func (w *Workload) scanShipments(depot, first int) *Op {
	first = min(first, shipments-scanLimit)
	return w.beginScan(depot, scanView{firstShipment: first}, scanLimit)
}

// scanEvents begins a scan from just before a queue's oldest event.
func (w *Workload) scanEvents(depot int) *Op {
	tail, _ := w.queue(depot).span()
	return w.beginScan(depot, scanView{events: true, firstEvent: tail - min(tail, 2)}, scanLimit)
}

// beginScan begins a scan that stays inside a depot; with no limit, of all of it.
func (w *Workload) beginScan(depot int, from scanView, limit int) *Op {
	id := w.part.nth(depot)
	first := shipmentItem(id, from.firstShipment)
	if from.events {
		first = eventItem(id, from.firstEvent)
	}
	op := w.depotOp(depot, wire.Scan, (*Workload).checkScan).on(first)
	op.Request.End, op.Request.Limit = appendDepotKey(op.room.end[:0], id, "stock0"), uint32(limit)
	view := &op.scan
	view.events, view.firstEvent, view.firstShipment = from.events, from.firstEvent, from.firstShipment

	d := &w.depots[depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	view.queue = d.events
	if limit == 0 {
		limit, view.counters = shipments, append(view.counters, d.counters[:]...)
	}
	view.shipments = append(view.shipments, d.shipments[view.firstShipment:][:limit]...)
	return op
}

// A cursor walks a scan's answer beside the keys that it should hold.
type cursor struct {
	pairs   []wire.Pair
	limited bool // The scan stopped at its limit, so it says nothing of later keys.
}

func (c *cursor) over() bool { return c.limited && len(c.pairs) == 0 }

func (c *cursor) take(key []byte) (value []byte, found bool) {
	if len(c.pairs) == 0 || !bytes.Equal(c.pairs[0].Key, key) {
		return nil, false
	}
	value, c.pairs = c.pairs[0].Value, c.pairs[1:]
	return value, true
}

func (w *Workload) checkScan(op *Op, resp *wire.Response) {
	if !answered(resp) {
		return
	}
	d := &w.depots[op.depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &cursor{resp.Pairs, len(resp.Pairs) > 0 && len(resp.Pairs) == int(op.Request.Limit)}
	if key, fault := w.scanFault(w.part.nth(op.depot), d, &op.scan, c); fault != "" {
		w.violation(op, "at %s: %s", key, fault)
	} else if len(c.pairs) > 0 {
		w.violation(op, "%q is out of order, past the limit, or was never written", c.pairs[0].Key)
	}
}

func (w *Workload) scanFault(id int, d *depot, view *scanView, c *cursor) (key []byte, fault string) {
	var room [maxTextBytes]byte
	_, head := d.events.span()
	for seq := view.firstEvent; view.events && seq < head && !c.over(); seq++ {
		it := eventItem(id, seq)
		value, found := c.take(it.appendKey(room[:0]))
		if fault := w.eventFault(it, view.queue, d.events, value, found); fault != "" {
			return it.key(), fault
		}
	}
	for i := 0; i < len(view.shipments) && !c.over(); i++ {
		it := shipmentItem(id, view.firstShipment+i)
		value, found := c.take(it.appendKey(room[:0]))
		if fault := w.recordFault(it, view.shipments[i], d.shipments[it.slot], value, found); fault != "" {
			return it.key(), fault
		}
	}
	for n, before := range view.counters {
		value, _ := c.take(counterKey(id, n))
		if fault := d.counters[n].observe(before.least(), countOf(value)); fault != "" {
			return counterKey(id, n), fault
		}
	}
	return nil, ""
}

// Units returns how many pieces the part's data comes in: depots, then hot keys.
// Each is preloaded, adopted and read back on its own.
func (w *Workload) Units() int { return len(w.depots) + len(w.hot) }

// Preload returns what a unit holds before any load.
func (w *Workload) Preload(unit int) []wire.Pair {
	if unit >= len(w.depots) {
		it := hotItem(w.part.nth(unit - len(w.depots)))
		return []wire.Pair{{Key: it.key(), Value: w.value(it, 0)}}
	}
	id := w.part.nth(unit)
	var pairs []wire.Pair
	_, head := w.queue(unit).span()
	for seq := range head {
		pairs = append(pairs, wire.Pair{Key: eventItem(id, seq).key(), Value: w.value(eventItem(id, seq), 0)})
	}
	for n := range shipments {
		pairs = append(pairs, wire.Pair{Key: shipmentItem(id, n).key(), Value: w.value(shipmentItem(id, n), 0)})
	}
	for n := range counters {
		pairs = append(pairs, wire.Pair{Key: counterKey(id, n), Value: []byte("0")})
	}
	return pairs
}

// ReadBack begins a read of all that a unit holds, checked like any other.
func (w *Workload) ReadBack(unit int) *Op {
	if unit >= len(w.depots) {
		return w.getRecord(w.hotOp(unit-len(w.depots), wire.Get))
	}
	return w.beginScan(unit, scanView{events: true}, 0)
}

// Adopt begins a read that takes what an earlier load left in a unit as the truth
// to start from. It must finish before any other operation on the unit begins.
func (w *Workload) Adopt(unit int) *Op {
	op := w.ReadBack(unit)
	op.check = (*Workload).adoptDepot
	if unit >= len(w.depots) {
		op.check = (*Workload).adoptRecord
	}
	return op
}

func (w *Workload) adoptRecord(op *Op, resp *wire.Response) {
	if !answered(resp) {
		return
	}
	v, ok := w.versionOf(op.item, resp.Value)
	if !ok {
		w.violation(op, "%s is missing or damaged", op.item.key())
	}
	l, mu := w.lock(op)
	*l = ledger{issued: v, acked: v}
	mu.Unlock()
}

func (w *Workload) adoptDepot(op *Op, resp *wire.Response) {
	if !answered(resp) {
		return
	}
	id, c := w.part.nth(op.depot), &cursor{pairs: resp.Pairs}
	w.adoptQueue(op.depot, c)
	for n := range shipments {
		op.item = shipmentItem(id, n)
		value, _ := c.take(op.item.key())
		w.adoptRecord(op, &wire.Response{Value: value})
	}
	d := &w.depots[op.depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	for n := range counters {
		value, _ := c.take(counterKey(id, n))
		if countOf(value) < 0 {
			w.violation(op, "%s is missing or damaged", counterKey(id, n))
		}
		count := uint32(countOf(value))
		d.counters[n] = counter{most: count, acked: count}
	}
}

// adoptQueue takes as undecided whatever the earlier load's failed writes left amiss.
func (w *Workload) adoptQueue(depot int, c *cursor) {
	id, present := w.part.nth(depot), map[uint32]bool{}
	queue := ledger{issued: 2 * liveEvents}
	for ; len(c.pairs) > 0; c.pairs = c.pairs[1:] {
		seq, ok := eventSeq(id, c.pairs[0].Key)
		if !ok {
			break
		}
		present[seq], queue.issued = true, max(queue.issued, insertOf(seq))
	}
	if tail, head := queue.span(); head-tail > liveEvents && !present[tail] {
		queue.issued++
	}
	tail, head := queue.span()
	for seq := range head {
		if present[seq] != (seq >= tail) {
			w.undecided.add(eventItem(id, seq), 0)
		}
	}
	d := &w.depots[depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	d.events = queue
}
