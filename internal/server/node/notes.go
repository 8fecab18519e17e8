package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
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
	notesTries    = 3
)

// notes tell a store how a witness has seen it, when that does not fit what the store has said. The store is the judge
// of whether it is an old copy, so needless notes do no harm. Without them it might never learn, since an old disk
// does not dial a witness that it has never heard of.
type notes struct {
	Cluster wire.ClusterID     `json:"cluster"`
	Seen    identity.Sightings `json:"seen"`
	Trusted identity.Trusted   `json:"trusted,omitempty"` // See trusted.go.
}

// owe has notes sent to a peer. The caller holds w.mu.
func (w *witness) owe(to ranges.NodeID) {
	w.owed[to] = w.Seen(to)
	w.owes.Raise()
}

// observe notes a peer's heartbeat. One that goes back has been overtaken, or is from a machine
// that was rolled back with its memory.
func (w *witness) observe(from ranges.NodeID, b *wire.Heartbeat) {
	if w.Observe(from, b.Boot, b.Synced) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.owe(from)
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
		for to, seen := range owed {
			sending.Go(func() {
				for try := 1; h.sendNotes(ctx, to, identity.Sightings{to: seen}) != nil && try < notesTries; try++ {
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
	return inc.sendNotesTo(ctx, addr, seen)
}

func (inc *incarnation) sendNotesTo(ctx context.Context, addr string, seen identity.Sightings) error {
	body, _ := json.Marshal(notes{Cluster: inc.dir.Identity().Cluster, Seen: seen, Trusted: *inc.witness.trusted.all.Load()}) // It has only numbers.
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+sightingPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := inc.control.Transport().RoundTrip(req)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// serveNotes ignores the sightings that come before the store runs. It then asks for them: see verifyDisk.
func (inc *incarnation) serveNotes(_ http.ResponseWriter, r *http.Request) {
	var n notes
	if json.NewDecoder(io.LimitReader(r.Body, maxNotesBytes)).Decode(&n) != nil || n.Cluster != inc.dir.Identity().Cluster {
		return
	}
	if err := inc.learnTrusted(n.Trusted); err != nil {
		inc.cfg.Log.Warn("cannot save which disks have been trusted", "reason", err)
	}
	h := inc.host.Load()
	if h == nil {
		return
	}
	h.Do(func(*store.Store) {
		history := slices.Clone(h.id.History)
		history[len(history)-1].End = uint64(h.raftLog.Synced())
		if err := history.Explain(n.Seen[h.id.Node]); err != nil {
			h.fail(fmt.Errorf("%w, by %s", err, r.RemoteAddr))
		}
	})
}
