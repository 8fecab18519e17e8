package messages

import (
	"bytes"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

const (
	// relayCode begins the code of a program that brings an offer, and is its reply's first byte. No other program begins with it.
	relayCode = 0x7e

	// maxHeldBytes bounds the offers that a node holds, and maxReleased the bytes of those that one run takes along.
	maxHeldBytes, maxReleased = 4 << 20, 2 << 20
)

// Relay sends an offer to the log through start, and gives done the answer that wire.PostOffer describes.
func Relay(offer wire.PostOffer, start func(wire.Request, func(wire.Response)), done func(wire.Response)) {
	code := codec.AppendBool([]byte{relayCode}, offer.Overdue)
	for i := range offer.Posts {
		code = offer.Posts[i].Append(code)
	}
	req := (&program.Program{Code: code, Keys: [][]byte{EndKey}}).Request()
	req.Options.Flags = wire.PastGate
	start(req, func(resp wire.Response) {
		r := codec.NewReader(resp.Value)
		if code, taken := codec.Uint[uint8](r), codec.Uint[uint32](r); resp.Code == wire.OK && code == relayCode && int(taken) <= len(offer.Posts) {
			done(wire.Response{Number: int64(taken)})
		} else {
			done(wire.Response{Code: wire.Unknown, Detail: resp.Detail})
		}
	})
}

// WithRelays returns an interpreter for one node, which takes offers and leaves all else to others.
func WithRelays(others program.Interpreter) program.Interpreter {
	var held heldOffers
	return func(code []byte, keys *program.Keys) ([]byte, error) {
		if len(code) == 0 || code[0] != relayCode {
			return others(code, keys)
		} else if err := keys.Reserve(2 * len(code)); err != nil {
			return nil, err
		}
		r := codec.NewReader(code[1:])
		offer := wire.PostOffer{Overdue: r.Bool()}
		for r.More() {
			offer.Posts = append(offer.Posts, wire.ReadPost(r))
		}
		if err := r.Close(); err != nil {
			return nil, err
		}
		t := openTail(keys)
		taken := held.take(t, offer)
		return codec.AppendCount([]byte{relayCode}, taken), t.close()
	}
}

// addPosts adds those that the log lacks, up to the first that must wait. It returns how many of them the log then has.
func (t *tail) addPosts(posts []wire.Post) int {
	for i, p := range posts {
		if t.has(p.End()) {
			continue
		} else if !t.has(p.After) {
			return i
		}
		r := codec.NewReader(p.Messages)
		if codec.Uint[uint32](r) == ofBatch {
			t.addBatch(r.Rest())
		} else {
			t.flush()
			for first, i, count := r.Fixed(), uint64(0), uint64(codec.Uint[uint8](r)); i < count; i++ {
				t.put(codec.AppendFixed(codec.AppendCount(nil, ofParcel), first+i))
			}
		}
		t.mark(p.Mark)
	}
	return len(posts)
}

// heldOffers are what was left of offers that had to wait. Connections that take turns between ranges make each range's posts wait for
// the others' again and again, and with a round trip for each turn the log would never catch up. So a run goes on with those that it releases.
// That only saves time: their ranges offer them again.
type heldOffers struct {
	mu      sync.Mutex
	waitFor map[ranges.RangeID]map[ranges.RangeID]heldOffer // By the range of the post that each waits for, and then by its own.
	bytes   int
}

type heldOffer struct {
	behind wire.Mark // What preceded it in its offer. The run that added that to the log may not have committed.
	posts  []wire.Post
	bytes  int
}

// take returns how many of an offer's posts the log has.
func (h *heldOffers) take(t *tail, offer wire.PostOffer) (taken int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(offer.Posts) > 0 && offer.Overdue && !t.has(offer.Posts[0].End()) && !t.has(offer.Posts[0].After) {
		t.skip()
		t.mark(offer.Posts[0].After)
	}
	for work, before := []heldOffer{{posts: offer.Posts}}, t.added; len(work) > 0 && t.added-before < maxReleased && t.err == nil; work = work[1:] {
		if o := work[0]; t.has(o.behind) {
			n := t.addPosts(o.posts)
			work = append(work, h.release(t, o.posts[:n])...)
			h.hold(o, n)
		}
	}
	for taken < len(offer.Posts) && t.has(offer.Posts[taken].End()) {
		taken++
	}
	return taken
}

// release removes the offers that have waited for the range of the last of some posts, and need no longer.
func (h *heldOffers) release(t *tail, added []wire.Post) (due []heldOffer) {
	if len(added) == 0 {
		return nil
	}
	id := added[len(added)-1].Range
	for own, o := range h.waitFor[id] {
		if t.has(o.posts[0].After) {
			due, h.bytes = append(due, o), h.bytes-o.bytes
			delete(h.waitFor[id], own)
		}
	}
	if len(h.waitFor[id]) == 0 {
		delete(h.waitFor, id)
	}
	return due
}

// hold keeps what follows the first n posts of o, in place of what it has kept of that range for the same wait.
func (h *heldOffers) hold(o heldOffer, n int) {
	if n == len(o.posts) {
		return
	} else if n > 0 {
		o.behind, o.posts = o.posts[n-1].End(), o.posts[n:]
	}
	if o.bytes == 0 { // It is new, and lies within its request.
		o.posts = slices.Clone(o.posts)
		for i, p := range o.posts {
			o.posts[i].Messages, o.bytes = bytes.Clone(p.Messages), o.bytes+p.Bytes()
		}
	}
	id, own := o.posts[0].After.Range, o.posts[len(o.posts)-1].Range
	if h.waitFor == nil || h.bytes+o.bytes > maxHeldBytes { // Some may be left from when this node last led the log.
		h.waitFor, h.bytes = map[ranges.RangeID]map[ranges.RangeID]heldOffer{}, 0
	}
	if h.waitFor[id] == nil {
		h.waitFor[id] = map[ranges.RangeID]heldOffer{}
	}
	h.bytes += o.bytes - h.waitFor[id][own].bytes
	h.waitFor[id][own] = o
}
