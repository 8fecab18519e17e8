package identity

import (
	"maps"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Sightings is what one store has seen of the others.
type Sightings map[ranges.NodeID]Sighting

// A Witness keeps a store's Sightings. It does no I/O, and is safe for
// concurrent use.
//
// Invariant: a Sighting is only ever replaced on behalf of a History that
// explains it. So an old disk cannot wear away the evidence against it by booting or writing,
// which TestCopiesAreCaught checks. But a History that does not reach back to a Sighting explains it, so
// the caller must pass the whole of one.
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

// Admit checks a running store that wants to talk, and notes its boot. Nothing
// that it says may be believed unless this succeeds.
func (w *Witness) Admit(node ranges.NodeID, h History) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.seen[node]
	if err := h.Explain(before); err != nil {
		return err
	}
	if latest := h.Latest(); latest.Boot > before.Boot {
		w.seen[node] = Sighting{Boot: latest.Boot, Nonce: latest.Nonce}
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

// Seen returns the Sighting of node.
func (w *Witness) Seen(node ranges.NodeID) Sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen[node]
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
