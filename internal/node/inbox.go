package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// A delivery is messages that arrived together from one peer.
type delivery struct {
	from ranges.NodeID
	msgs []wire.Message
}

// A submission is a client's call on its way to the store.
type submission struct {
	call    *transport.Call
	arrived time.Duration // See sinceStart.
}

// urgentMail is small and sets the pace of everything else: a late beat costs
// leases, and a late sync completion delays every write in the next batch.
type urgentMail struct {
	beats []delivery
	funcs []func()
}

// bulkMail grows with the load.
type bulkMail struct {
	deliveries  []delivery
	submissions []submission
	since       time.Duration // When the first of it came.
}

// An inbox is everything that waits for the loop, which takes it a batch at a
// time by swapping slices, so that neither side allocates.
//
// Peers that send too much are made to wait, and clients are refused. Beats and
// functions are bounded by their senders.
//
// Whoever adds mail must then try to claim the loop. A new inbox is claimed already.
type inbox struct {
	hasUrgent atomic.Bool
	limit     int // Bytes, for each kind of bulk mail.

	mu                         sync.Mutex
	room                       sync.Cond
	urgent                     urgentMail
	bulk                       bulkMail
	deliveryBytes, clientBytes int
	owned, closed              bool
}

// itemBytes is what a message or a call costs besides its payload.
const itemBytes = 256

func newInbox(limit int) *inbox {
	in := &inbox{owned: true, limit: limit}
	in.room.L = &in.mu
	return in
}

// post adds f, for the loop to run. It never blocks.
func (in *inbox) post(f func()) {
	in.mu.Lock()
	if !in.closed {
		in.urgent.funcs = append(in.urgent.funcs, f)
		in.hasUrgent.Store(true)
	}
	in.mu.Unlock()
}

// deliver blocks while the loop is behind, unless msgs are beats.
func (in *inbox) deliver(from ranges.NodeID, msgs []wire.Message) {
	if len(msgs) > 0 && msgs[0].Kind == wire.KindBeat {
		in.mu.Lock()
		if len(in.urgent.beats)*itemBytes < in.limit {
			in.urgent.beats = append(in.urgent.beats, delivery{from, msgs})
			in.hasUrgent.Store(true)
		}
		in.mu.Unlock()
		return
	}
	size := 0
	for i := range msgs {
		size += itemBytes + msgs[i].Size()
	}
	in.mu.Lock()
	for in.deliveryBytes >= in.limit && !in.closed {
		in.room.Wait()
	}
	if !in.closed {
		in.markBulk()
		in.bulk.deliveries = append(in.bulk.deliveries, delivery{from, msgs})
		in.deliveryBytes += size
	}
	in.mu.Unlock()
}

// submit takes all of batch, or none if the loop is too far behind.
func (in *inbox) submit(batch []submission) (taken bool) {
	size := 0
	for _, s := range batch {
		size += itemBytes + s.call.Request.Size()
	}
	in.mu.Lock()
	if taken = in.clientBytes < in.limit && !in.closed; taken {
		in.markBulk()
		in.bulk.submissions = append(in.bulk.submissions, batch...)
		in.clientBytes += size
	}
	in.mu.Unlock()
	return taken
}

func (in *inbox) markBulk() {
	if in.bulk.empty() {
		in.bulk.since = sinceStart()
	}
}

func (m *bulkMail) empty() bool { return len(m.deliveries) == 0 && len(m.submissions) == 0 }

// swapUrgent exchanges mail that has been handled for what has come since.
func (in *inbox) swapUrgent(m *urgentMail) {
	clear(m.beats)
	clear(m.funcs)
	in.mu.Lock()
	defer in.mu.Unlock()
	*m, in.urgent = in.urgent, urgentMail{beats: m.beats[:0], funcs: m.funcs[:0]}
	in.hasUrgent.Store(false)
}

// swapBulk is swapUrgent for the rest.
func (in *inbox) swapBulk(m *bulkMail) {
	in.mu.Lock()
	defer in.mu.Unlock()
	*m, in.bulk = in.bulk, bulkMail{deliveries: m.deliveries[:0], submissions: m.submissions[:0]}
	if in.deliveryBytes >= in.limit {
		in.room.Broadcast()
	}
	in.deliveryBytes, in.clientBytes = 0, 0
}

// claim makes the caller the loop's owner, if it has none and there is mail.
func (in *inbox) claim() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.owned || in.empty() {
		return false
	}
	in.owned = true
	return true
}

// release ends the caller's ownership, unless there is mail.
func (in *inbox) release() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.owned = !in.empty()
	return !in.owned
}

func (in *inbox) empty() bool { return in.bulk.empty() && !in.hasUrgent.Load() }

// close frees all who wait. Later mail is dropped or refused.
func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.room.Broadcast()
}
