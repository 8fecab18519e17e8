package identity

import (
	"maps"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// rememberedBoots is how many boots before the latest a Witness keeps of all stores together, which bounds what it sends.
	rememberedBoots = 4 * keptBoots
	// recentBoots of each store are kept regardless, and are saved with every Sighting.
	recentBoots = 4
)

// Sightings is what one store has seen of the others.
type Sightings map[ranges.NodeID]Sighting

// Forks returns the stores that have run from an old copy before one of two witnesses, after the other saw more of them.
func (mine Sightings) Forks(theirs Sightings) (nodes []ranges.NodeID) {
	for node, s := range mine {
		if s.forgottenIn(theirs[node]) || theirs[node].forgottenIn(s) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Unjudged returns the stores in which Forks could find nothing, since one of two witnesses does not know of the boot that the other saw last.
func (mine Sightings) Unjudged(theirs Sightings) (nodes []ranges.NodeID) {
	for node, s := range mine {
		if s.outrunBy(theirs[node]) || theirs[node].outrunBy(s) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Forgotten reports whether one of those stores has forgotten what this witness saw of it, and not just what the other saw.
func (mine Sightings) Forgotten(theirs Sightings, nodes []ranges.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node ranges.NodeID) bool { return mine[node].forgottenIn(theirs[node]) })
}

// A Witness keeps a store's Sightings. It does no I/O, and is safe for
// concurrent use.
//
// Invariant: a Sighting is only ever replaced on behalf of a History that
// explains it. So an old disk cannot wear away the evidence against it by booting or writing,
// which TestCopiesAreCaught checks. But a History that no longer reaches back to a Sighting explains it, so
// the caller must show the store that Sighting, for it to judge by all that it has kept.
type Witness struct {
	mu      sync.Mutex
	seen    Sightings
	version uint64
}

// NewWitness returns a Witness that remembers seen.
func NewWitness(seen Sightings) *Witness {
	w := &Witness{seen: Sightings{}}
	maps.Copy(w.seen, seen)
	return w
}

// Admit checks a running store that wants to talk, and notes its boots. Nothing
// that it says may be believed unless this succeeds.
func (w *Witness) Admit(node ranges.NodeID, h History) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.seen[node]
	if err := h.Explain(before); err != nil {
		return err
	}
	if later := h.Latest().Boot > before.Boot; later || len(h) > maxBoots {
		s := h.sighting().following(before.Before)
		if !later {
			s.Synced = before.Synced
		}
		w.seen[node] = s
		share := min(keptBoots, max(recentBoots, rememberedBoots/len(w.seen)))
		for node, s := range w.seen {
			w.seen[node] = s.keeping(share)
		}
		w.version++
	}
	return nil
}

// Observe notes how far an admitted store says that its log is synced, and reports whether it has said more before.
func (w *Witness) Observe(node ranges.NodeID, boot wire.Boot, synced uint64) (wentBack bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, ok := w.seen[node]
	if ok && s.Boot == boot && synced > s.Synced {
		s.Synced = synced
		w.seen[node] = s
		w.version++
	}
	return s.Boot == boot && synced < s.Synced
}

// All returns a copy of all Sightings.
func (w *Witness) All() Sightings {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.seen)
}

// Seen returns the Sighting of node, without the boots before, of which the store itself knows more.
func (w *Witness) Seen(node ranges.NodeID) Sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen[node].keeping(0)
}

// Since returns a copy of all Sightings and their version, or nil if they have
// not changed since the given version. The first version is zero.
func (w *Witness) Since(version uint64) (Sightings, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if version == w.version {
		return nil, version
	}
	return maps.Clone(w.seen), w.version
}
