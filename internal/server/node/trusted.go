package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
)

// The only node that knows a trusted disk to be old is down when the operator vouches for it, and may never meet it.
// So all nodes keep that disk's history, and pass it on in their notes. See journal/bugs/trusted-old-disk-raises-no-warning.md.

// trustedDisks are the histories that a node has heard of.
type trustedDisks struct {
	all      atomic.Pointer[identity.Trusted] // Never changed in place.
	learning sync.Mutex
	lost     bool // Their file was damaged, and no peer has sent them again. Guarded by learning.
}

// learnTrusted judges the histories that are new to this node, keeps them, and has them passed on.
func (inc *incarnation) learnTrusted(heard identity.Trusted) error {
	w := inc.witness
	w.trusted.learning.Lock()
	defer w.trusted.learning.Unlock()
	all, news, again := identity.Trusted{}, false, w.trusted.lost
	maps.Copy(all, *w.trusted.all.Load())
	for node, histories := range heard {
		for _, history := range histories {
			added := all.Add(node, history)
			if !added {
				continue
			}
			news = true
			w.trusted.lost = w.trusted.lost && node == inc.dir.Identity().Node
			if again && w.Seen(node).Boot > history.Latest().Boot {
				continue // It may have judged this one long ago, and then seen the store go on from there.
			}
			if err := cmp.Or(w.contradicts(node, history), inc.hasRunBeside(node, history)); err != nil {
				noteOldDiskVoted(inc.cfg, inc.dir, fmt.Errorf("%v was trusted, but %w", node, err))
				inc.forked.Raise()
			}
		}
	}
	if !news {
		return nil
	}
	w.trusted.all.Store(&all)
	w.oweAll()
	return inc.dir.SaveTrusted(all)
}

// handOnTrusted is for a store that is about to be retired, and so will meet no peer. It may be the only one that is up and knows of a trust.
func (inc *incarnation) handOnTrusted(ctx context.Context, heard map[string]sightingReport) {
	if len(*inc.witness.trusted.all.Load()) == 0 {
		return
	}
	var sending sync.WaitGroup
	for addr := range heard {
		sending.Go(func() { _ = inc.sendNotesTo(ctx, addr, nil) }) // One is enough, and each has just answered.
	}
	sending.Wait()
}

// contradicts returns an error if this node has seen a store do what one of its histories, which need not be the latest, lacks.
func (w *witness) contradicts(node ranges.NodeID, history identity.History) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := history.Latest()
	if met := w.trust[node]; met != nil && met.history.Explain(identity.Sighting{Boot: last.Boot, Nonce: last.Nonce}) == nil {
		return nil // It has gone on from there, and was admitted.
	}
	return history.Explain(w.Seen(node))
}

// hasRunBeside is contradicts for a copy of this directory's own store, which is its own witness if it was free to vote.
func (inc *incarnation) hasRunBeside(node ranges.NodeID, history identity.History) error {
	id, last := inc.dir.Identity(), history.Latest()
	if id.Retired == node { // The peer that knows of the trust may have refused it first.
		aside, _ := inc.dir.SetAsideStores() // Those that cannot be read show nothing.
		for _, s := range aside {
			if s.Identity.Cluster == id.Cluster && s.Identity.Node == node {
				id = s.Identity
			}
		}
	}
	if id.Node != node || id.Doubted || id.History.Explain(identity.Sighting{Boot: last.Boot, Nonce: last.Nonce}) == nil {
		return nil
	}
	own := identity.Sighting{Boot: id.History.Latest().Boot, Nonce: id.History.Latest().Nonce}
	if h := inc.host.Load(); h != nil && h.id.Node == node {
		own.Synced = uint64(h.raftLog.Synced())
	}
	return history.Explain(own)
}

func (w *witness) oweAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for peer := range w.trust {
		w.owe(peer)
	}
}
