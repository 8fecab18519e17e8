package liveness

import "github.com/drover-kv/drover/internal/base/ranges"

// Concern notes that a range's replica needs to hear of changes in a peer. Any loop may call it.
func (t *Tracker) Concern(node ranges.NodeID, id ranges.RangeID) {
	p := t.Peer(node)
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.concerns == nil {
		p.concerns = map[ranges.RangeID]struct{}{}
	}
	p.concerns[id] = struct{}{}
}

// Concerned returns, in no order, those of a peer's ranges that it still concerns, and forgets the others. It
// reports false instead if the peer shares more than so many, and there are few to forget.
func (t *Tracker) Concerned(node ranges.NodeID, most int, still func(ranges.RangeID) bool) (ids []ranges.RangeID, listed bool) {
	p := t.Peer(node)
	if p.shared > most && len(p.concerns) < 2*p.shared {
		return nil, false
	}
	old := p.concerns
	p.concerns = nil // A map keeps its memory.
	for id := range old {
		if still(id) {
			ids = append(ids, id)
			t.Concern(node, id)
		}
	}
	return ids, true
}
