package sim

import (
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/store"
	"github.com/drover-kv/drover/internal/wire"
)

// transferPatience is how long one end of a transfer waits for a silent other.
const transferPatience = 2 * time.Second

var (
	errBroken   = errors.New("the connection broke")
	errUnwanted = errors.New("the snapshot is no longer wanted")
)

// A transfer stands in for package transfer: it makes the same calls on the two
// stores, in the same order, with room for a delay or a failure between any two.
type transfer struct {
	c                *cluster
	offer            wire.Offer
	sender, receiver *process
	hops             int  // So that a timeout can tell whether anything moved.
	broken           bool // The connection is gone. Each end cleans up when it notices.

	// The sender's half.
	view  storage.View
	ended bool

	// The receiver's half.
	records  []storage.Record
	stage    storage.Stage
	admitted bool
	received bool // It has everything, and will install whatever becomes of the sender.
}

// OfferSnapshot implements store.Env.
func (p *process) OfferSnapshot(o wire.Offer) {
	c := p.c
	t := &transfer{c: c, offer: o, sender: p, receiver: c.node(o.To.Node).process}
	c.transfers = append(c.transfers, t)
	t.reached("offered", p)
	if t.receiver == nil {
		t.abort(errBroken)
		return
	}
	t.hop(t.receiver, t.admit)
}

func (t *transfer) reached(stage string, at *process) {
	t.c.announce(moment{name: "snapshot-" + stage, node: at.id, desc: t.offer.Desc})
}

// hop runs the next step at one end, if the connection lasts that long.
func (t *transfer) hop(at *process, step func()) {
	c := t.c
	t.hops++
	hops, delay := t.hops, c.around(c.profile.latency)
	if c.noisy {
		delay += c.between(100*us, c.profile.transferStep)
	}
	c.after(delay+transferPatience, func() {
		if t.hops == hops {
			t.abort(errBroken)
		}
	})
	at.post(delay, func() {
		switch {
		case t.broken || !c.net.connected(t.sender.id, t.receiver.id):
		case t.sender.dead || t.receiver.dead || (c.noisy && c.chance(c.profile.transferFailure)):
			t.abort(errBroken)
		default:
			step()
		}
	})
}

func (t *transfer) admit() {
	err := t.receiver.store.Admit(t.offer)
	if err == nil {
		t.admitted = true
		t.reached("admitted", t.receiver)
		t.hop(t.sender, t.open)
		return
	}
	t.c.tracef("%v declines a snapshot of %v: %v", t.receiver.id, t.offer.Desc.ID, err)
	if errors.Is(err, store.ErrNotNeeded) {
		err = nil
	}
	t.hop(t.sender, func() { t.end(err) })
}

func (t *transfer) open() {
	records, view, ok := t.sender.store.OpenSnapshot(t.offer)
	if !ok {
		t.abort(errUnwanted)
		return
	}
	t.records, t.view = records, view
	t.reached("opened", t.sender)
	t.hop(t.sender, t.stream)
}

// stream reads the view as late as it can, when the replica may have moved on,
// split or been removed.
func (t *transfer) stream() {
	c := t.c
	switch {
	case !t.sender.store.SnapshotProgress(t.offer):
		t.abort(errUnwanted)
	case t.sender.stalled || c.snapshotsHeld:
		c.after(100*ms, func() { t.hop(t.sender, t.stream) })
	case c.noisy && c.chance(0.5):
		t.hop(t.sender, t.stream)
	default:
		var pairs []wire.Pair
		must(t.view.Scan(func(key, value []byte) bool {
			pairs = append(pairs, wire.Pair{Key: []byte(string(key)), Value: []byte(string(value))})
			return true
		}))
		t.hop(t.receiver, func() { t.fill(pairs) })
	}
}

func (t *transfer) fill(pairs []wire.Pair) {
	if err := replica.CheckRecords(t.offer, t.records); err != nil {
		t.c.tracef("%v rejects a snapshot of %v: %v", t.receiver.id, t.offer.Desc.ID, err)
		t.abort(err)
		return
	}
	t.stage = t.receiver.engine.Stage(t.offer.Desc.ID)
	for _, pair := range pairs {
		must(t.stage.Add(pair.Key, pair.Value))
	}
	t.reached("staged", t.receiver)
	t.hop(t.receiver, t.commit)
}

func (t *transfer) commit() {
	t.received = true
	p := t.receiver
	p.onDisk(t.c.around(t.c.profile.sync), func() {
		home, err := t.stage.Commit(t.records)
		must(err)
		p.noteSpace(home.Space)
		t.reached("committed", p)
		p.post(p.lag(), func() {
			t.admitted = false
			err := p.store.Install(t.offer, home, t.records)
			t.hop(t.sender, func() { t.end(err) })
		})
	})
}

// abort breaks the connection.
func (t *transfer) abort(err error) {
	if t.broken || (t.ended && !t.admitted) {
		return
	}
	t.broken = true
	t.c.count("snapshot-broken")
	t.sender.post(t.c.around(t.c.profile.latency), func() { t.end(err) })
	if !t.admitted || t.received {
		return
	}
	t.receiver.post(t.c.around(t.c.profile.latency), func() {
		if t.stage != nil {
			t.stage.Abort()
		}
		t.admitted = false
		t.receiver.store.Release(t.offer)
	})
}

func (t *transfer) end(err error) {
	if t.ended {
		return
	}
	t.ended = true
	if t.view != nil {
		must(t.view.Close())
	}
	t.c.tracef("%v ends its snapshot of %v for %v: %v", t.sender.id, t.offer.Desc.ID, t.offer.To, err)
	t.sender.store.SnapshotEnded(t.offer, err)
}

// over reports whether neither end has anything left to do.
func (t *transfer) over() bool {
	return (t.ended || t.sender.dead) && (!t.admitted || t.receiver.dead)
}

// transferring reports whether a snapshot of a range is on its way.
func (c *cluster) transferring(id ranges.RangeID) bool {
	for _, t := range c.transfers {
		if t.offer.Desc.ID == id && !t.over() {
			return true
		}
	}
	return false
}
