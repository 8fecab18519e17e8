package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/kv/store"
)

const (
	maxNotesBytes = 4 << 20
	notesPause    = 100 * time.Millisecond // Between two sendings, so that a peer's connections share one.
	notesLast     = 2 * time.Second        // A peer that connects again within this, as for each snapshot, is sent none.
	notesTries    = 3
)

// notes are all that a witness has seen. It sends them to each peer that it connects with, which learns
// two things that a handshake cannot tell it:
//   - whether it is an old copy itself, although it has never heard of this witness, or has not told it all
//     its boots. It is the judge of that, so needless notes do no harm.
//   - whether a third store has shown the two of them different pasts.
type notes struct {
	Cluster wire.ClusterID     `json:"cluster"`
	Seen    identity.Sightings `json:"seen"`
}

// A suspicion is what comes of comparing notes.
type suspicion struct {
	nodes     []ranges.NodeID // They have shown two witnesses different pasts.
	forgotten bool            // One of them has forgotten the past that it showed this witness.
	unjudged  []ranges.NodeID // The witnesses do not remember enough of these to tell.
}

// owe has notes sent to a peer, in which it is as seen. The caller holds w.mu.
func (w *witness) owe(to ranges.NodeID, seen identity.Sighting) {
	if _, owed := w.owed[to]; !owed {
		w.owed[to] = seen
	}
	w.owes.Raise()
}

// alert has notes sent to all peers, the first time that a store is found to be an old copy. Those that have
// admitted it then find that too, and answer in kind. The caller holds w.mu.
func (w *witness) alert(about ranges.NodeID) {
	if w.alerted[about] {
		return
	}
	w.alerted[about] = true
	for node := range w.trust {
		w.owe(node, w.Seen(node))
	}
}

// compare returns the stores that have shown this witness and another different pasts.
func (w *witness) compare(theirs identity.Sightings) []ranges.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	suspects := w.All().Forks(theirs)
	for _, node := range suspects {
		w.alert(node)
	}
	return suspects
}

// observe notes a peer's heartbeat. One that goes back has been overtaken, or is from a machine
// that was rolled back with its memory.
func (w *witness) observe(from ranges.NodeID, b *wire.Heartbeat) {
	if w.Observe(from, b.Boot, b.Synced) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.owe(from, w.Seen(from))
	}
}

// sendOwedNotes runs until ctx ends.
func (h *storeHost) sendOwedNotes(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for w := h.witness; ; clock.Sleep(ctx, notesPause) {
		select {
		case <-w.owes:
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		owed := maps.Clone(w.owed)
		clear(w.owed)
		w.mu.Unlock()
		for to, before := range owed {
			seen := w.All()
			seen[to] = before
			sending.Go(func() {
				for try := 1; h.sendNotes(ctx, to, seen) != nil && try < notesTries; try++ {
					clock.Sleep(ctx, time.Second)
				}
			})
		}
	}
}

func (inc *incarnation) sendNotes(ctx context.Context, to ranges.NodeID, seen identity.Sightings) error {
	addr, known := inc.control.Address(to)
	if !known {
		return fmt.Errorf("the address of %v is not known", to)
	}
	body, _ := json.Marshal(notes{Cluster: inc.dir.Identity().Cluster, Seen: seen}) // It has only numbers.
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+sightingPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := inc.sightingClient().Do(req)
	if err != nil {
		return err
	}
	return resp.Body.Close() // Version 0.1.0 refuses, and would again.
}

func (inc *incarnation) sightingClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return inc.dial(ctx, addr) },
	}}
}

// serveNotes ignores those that come before the store runs. It then asks for them: see verifyDisk.
func (inc *incarnation) serveNotes(_ http.ResponseWriter, r *http.Request) {
	var n notes
	h := inc.host.Load()
	if h == nil || json.NewDecoder(io.LimitReader(r.Body, maxNotesBytes)).Decode(&n) != nil || n.Cluster != h.id.Cluster {
		return
	}
	suspects := h.witness.compare(n.Seen)
	seen := h.witness.All()
	forgotten, unjudged := seen.Forgotten(n.Seen, suspects), seen.Unjudged(n.Seen)
	h.Do(func(s *store.Store) {
		history := slices.Clone(h.id.History)
		history[len(history)-1].End = uint64(h.raftLog.Synced())
		if err := history.Explain(n.Seen[h.id.Node]); err != nil {
			h.fail(fmt.Errorf("%w, by %s", err, r.RemoteAddr))
		}
		for _, node := range suspects {
			if s.Suspect(node) && forgotten {
				h.forgotten.Raise()
			}
		}
		for _, node := range unjudged {
			s.CannotJudge(node)
		}
	})
}
