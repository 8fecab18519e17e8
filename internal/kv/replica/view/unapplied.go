package view

import "github.com/drover-kv/drover/internal/base/ranges"

// Unapplied is a set of things that are in a leader's log, and not applied.
type Unapplied[K comparable] struct {
	count map[K]int
	order []placed[K]
}

type placed[K any] struct {
	key K
	at  ranges.Index // No earlier than its entry, or zero until the next Settle.
}

// Add adds what has been proposed, or is about to be.
func (u *Unapplied[K]) Add(key K) {
	if u.count == nil {
		u.count = map[K]int{}
	}
	u.count[key]++
	u.order = append(u.order, placed[K]{key: key})
}

// Has reports whether key is in the set.
func (u *Unapplied[K]) Has(key K) bool { return u.count[key] > 0 }

// Settle is called when all that was added has been proposed, and the log ends at last.
func (u *Unapplied[K]) Settle(last, applied ranges.Index) {
	for i := len(u.order) - 1; i >= 0 && u.order[i].at == 0; i-- {
		u.order[i].at = last
	}
	for ; len(u.order) > 0 && u.order[0].at <= applied; u.order = u.order[1:] {
		key := u.order[0].key
		u.count[key]--
		if u.count[key] == 0 {
			delete(u.count, key)
		}
	}
	if len(u.order) == 0 {
		*u = Unapplied[K]{}
	}
}
