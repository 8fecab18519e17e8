package sim

import (
	"cmp"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/store"
	"github.com/drover-kv/drover/internal/wire"
)

// As in package transfer.
const (
	transferPatience = 15 * time.Second // With a silent other end.
	watchPeriod      = 500 * ms
)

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
	heardAt          time.Duration // When anything last got through.
	broken           bool          // One end has closed the connection.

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
	t := &transfer{c: c, offer: o, sender: p, receiver: c.node(o.To.Node).process, heardAt: c.now}
	c.transfers = append(c.transfers, t)
	t.reached("offered", p)
	if t.receiver == nil {
		t.hangUp(p, errBroken)
		return
	}
	contact, _ := p.store.Contact(o)
	t.watch(p, contact, contact)
	t.hop(t.receiver, t.admit)
}

func (t *transfer) reached(stage string, at *process) {
	t.c.announce(moment{name: "snapshot-" + stage, node: at.id, desc: t.offer.Desc})
}

// hop runs the next step at one end, once the connection carries it there.
func (t *transfer) hop(at *process, step func()) {
	c := t.c
	delay := c.around(c.profile.latency)
	if c.noisy {
		delay += c.between(100*us, c.profile.transferStep)
	}
	at.post(delay, func() {
		switch {
		case t.broken || t.sender.dead || t.receiver.dead:
		case !c.net.connected(t.sender.id, t.receiver.id):
			c.after(200*ms, func() { t.hop(at, step) })
		case c.noisy && c.chance(c.profile.transferFailure):
			t.hangUp(at, errBroken)
		default:
			t.heardAt = c.now
			step()
		}
	})
}

// watch has one end give up on the other, which may have lost its power or its
// network without a word.
func (t *transfer) watch(end *process, proven, last wire.Epoch) {
	end.when(watchPeriod, func() {
		if (end == t.sender && t.ended) || (end == t.receiver && (!t.admitted || t.received)) {
			return
		}
		now, there := end.store.Contact(t.offer)
		silence := t.c.now - t.heardAt
		heard := silence < watchPeriod
		if silence >= transferPatience || (!heard && (!there || (proven != 0 && now != proven))) {
			t.hangUp(end, errBroken)
			return
		}
		if heard || proven == 0 {
			proven = cmp.Or(last, now)
		}
		t.watch(end, proven, now)
	})
}

func (t *transfer) admit() {
	err := t.receiver.store.Admit(t.offer)
	if err == nil {
		t.admitted = true
		contact, _ := t.receiver.store.Contact(t.offer)
		t.watch(t.receiver, contact, contact)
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
		t.hangUp(t.sender, errUnwanted)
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
		t.hangUp(t.sender, errUnwanted)
	case t.sender.stalled:
		t.sender.onDisk(0, func() { t.hop(t.sender, t.stream) })
	case c.snapshotsHeld:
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
		t.hangUp(t.receiver, err)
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

// hangUp closes the connection at one end. The other hears of it if it can.
func (t *transfer) hangUp(end *process, err error) {
	c := t.c
	if !t.broken {
		t.broken = true
		c.count("snapshot-broken")
	}
	delay := c.around(c.profile.latency)
	other := t.sender
	if end == t.sender {
		other = t.receiver
	}
	heard := other != nil && c.net.links[end.id][other.id].cuts == 0
	if end == t.sender || heard {
		t.sender.post(delay, func() { t.end(err) })
	}
	if end == t.receiver || heard {
		t.receiver.post(delay, t.release)
	}
}

func (t *transfer) release() {
	if !t.admitted || t.received {
		return
	}
	if t.stage != nil {
		t.stage.Abort()
	}
	t.admitted = false
	t.receiver.store.Release(t.offer)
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
