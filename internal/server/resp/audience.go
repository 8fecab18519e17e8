package resp

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// PUBLISH and PUBSUB count the subscribers of all nodes, and a message must not wait for them all. So a node that counts keeps a copy of every
// node's subscriptions, in its census, and always has a question open at each for what has changed. SUBSCRIBE is confirmed once those have heard.

const (
	// A question is answered after maxQuiet at the latest, and with about maxNewsBytes at most.
	maxQuiet, maxNewsBytes = 2 * time.Second, 256 << 10

	// maxHearing is how long a change waits for a node that has kept up until then.
	maxHearing = 500 * time.Millisecond

	// noteBytes is about what a table or a census keeps for a name, besides that.
	noteBytes = 192
)

// Peers are how an Audience reaches the others. The functions are called concurrently.
type Peers struct {
	// Nodes returns this one, and all that may have subscribers, which include it. It does not block.
	Nodes func() (self ranges.NodeID, all []ranges.NodeID)
	// Ask returns what a node's Audience answers, or nothing if that node surely has no subscribers.
	Ask func(ctx context.Context, node ranges.NodeID, question []byte, timeout time.Duration) ([]byte, error)
}

// An Audience is what one node knows of the cluster's subscribers. It is safe for concurrent use.
type Audience struct {
	own    table
	census census
}

// NewAudience returns one that lasts until ctx ends, and keeps about maxBytes at most of other nodes' subscriptions.
func NewAudience(ctx context.Context, peers Peers, maxBytes int) *Audience {
	a := &Audience{census: census{ctx: ctx, peers: peers, maxBytes: maxBytes}}
	a.own.run, a.own.maxEnded = rand.Uint64()|1, maxBytes/2/(noteBytes+maxChannelBytes)
	a.own.numbers, a.own.askers = [2]map[string]uint64{{}, {}}, map[ranges.NodeID]*asker{}
	return a
}

// A table is a node's own subscriptions, in the order of their latest changes. Those that have ended stay until all who ask have heard.
type table struct {
	run      uint64 // Tells it from the node's earlier ones.
	maxEnded int

	mu        sync.Mutex
	changes   btree.Map[uint64, change] // By number.
	numbers   [2]map[string]uint64
	last      uint64
	ended     []uint64 // The numbers of changes to zero, oldest first,
	forgotten uint64   // and the latest that has gone from there.

	askers         map[ranges.NodeID]*asker
	changed, heard broadcast
}

type change struct {
	kind, count int
	name        string
}

type asker struct {
	has    uint64
	prompt bool // It has been told all, and has not been late since.
	at     time.Time
}

// A tableCursor is how much of a table a census has. It began as of began, and so lacks no end that was forgotten by then.
type tableCursor struct{ run, began, has uint64 }

func (c tableCursor) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendFixed(b, c.run), c.began), c.has)
}

func readTableCursor(r *codec.Reader) tableCursor {
	return tableCursor{r.Fixed(), codec.Uint[uint64](r), codec.Uint[uint64](r)}
}

// A broadcast wakes all who wait for it. Its owner's lock guards it.
type broadcast struct{ next chan struct{} }

func (b *broadcast) wait() <-chan struct{} {
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) wake() {
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

func (t *table) set(kind int, name string, count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changes.Delete(t.numbers[kind][name])
	t.last++
	t.numbers[kind][name] = t.last
	t.changes.Set(t.last, change{kind, count, name})
	if count == 0 {
		t.ended = append(t.ended, t.last)
		t.forget()
	}
	t.changed.wake()
}

// forget drops the ends that all have heard of, and others if there are too many. The lock must be held.
func (t *table) forget() {
	least := t.last
	for node, a := range t.askers {
		if time.Since(a.at) > maxUnread {
			delete(t.askers, node)
		} else {
			least = min(least, a.has)
		}
	}
	for len(t.ended) > 0 && (t.ended[0] <= least || len(t.ended) > t.maxEnded) {
		if c, current := t.changes.Delete(t.ended[0]); current {
			delete(t.numbers[c.kind], c.name)
		}
		t.forgotten, t.ended = t.ended[0], t.ended[1:]
	}
}

// awaitHearing waits until every census that keeps up has all changes so far.
func (t *table) awaitHearing() {
	patience := time.NewTimer(maxHearing)
	defer patience.Stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	for number, late := t.last, false; ; {
		waits := false
		for _, a := range t.askers {
			a.prompt = a.prompt && !(late && a.has < number)
			waits = waits || a.prompt && a.has < number
		}
		if !waits {
			return
		}
		heard := t.heard.wait()
		t.mu.Unlock()
		select {
		case <-heard:
		case <-patience.C:
			late = true
		}
		t.mu.Lock()
	}
}

// Answer returns the news for another node's census, or for this one's. It waits a while if there are none.
func (a *Audience) Answer(ctx context.Context, question []byte) ([]byte, error) {
	t, r := &a.own, codec.NewReader(question)
	node, at := codec.Uint[ranges.NodeID](r), readTableCursor(r)
	if err := r.Err(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	from := &asker{at: time.Now()}
	if earlier := t.askers[node]; earlier != nil && at.run == t.run {
		from.has, from.prompt = at.has, earlier.prompt
	}
	t.askers[node] = from
	t.forget()
	t.heard.wake()
	if at.run == t.run && at.has == t.last {
		from.prompt = true
		changed := t.changed.wait()
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(maxQuiet):
		}
		t.mu.Lock()
	}
	anew := at.run != t.run || max(at.began, at.has) < t.forgotten
	if anew {
		at = tableCursor{run: t.run, began: t.last}
	}
	var news []byte
	whole := true
	t.changes.Ascend(at.has+1, func(number uint64, c change) bool {
		news = codec.AppendUint(codec.AppendBytes(codec.AppendBool(news, c.kind == ofPattern), c.name), uint32(c.count))
		at.has, whole = number, len(news) < maxNewsBytes || number == t.last // The next question would wait for a change.
		return whole
	})
	if whole {
		at.has, from.prompt = t.last, true
	}
	return append(codec.AppendBool(codec.AppendBool(at.append(nil), anew), whole), news...), nil
}
