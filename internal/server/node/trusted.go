package node

import (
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
			if err := w.contradicts(node, history); err != nil {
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

func (w *witness) oweAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for peer := range w.trust {
		w.owe(peer)
	}
}
