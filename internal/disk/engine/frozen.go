package engine

import "github.com/drover-kv/drover/internal/base/ranges"

// A Frozen is a View of all spaces at once. Any goroutines may scan it side by side, until one closes it.
type Frozen interface {
	Scan(space Space, span ranges.Span, visit func(key, value []byte) bool) error
	Close()
}

type frozen struct{ all *view }

// Freeze implements Engine. A view that is cached from the start would have the latest writes only of its own span.
func (db *DB) Freeze() Frozen { return frozen{db.newView(0, ranges.Span{}, false)} }

func (f frozen) Scan(space Space, span ranges.Span, visit func(key, value []byte) bool) error {
	if err := f.all.db.await(f.all.taken); err != nil {
		return err
	}
	part := *f.all
	part.space, part.span, part.cached = space, span, true
	return part.Scan(visit)
}

func (f frozen) Close() { _ = f.all.Close() } // It cannot fail.
