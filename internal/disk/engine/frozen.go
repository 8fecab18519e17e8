package engine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Frozen is a View of all spaces at once. Any goroutines may scan it side by side, until one closes it.
type Frozen interface {
	Scan(space Space, span ranges.Span, visit func(key, value []byte) bool) error
	// Records returns, in order, those of home whose names begin with prefix. The caller may keep them.
	Records(home Home, prefix []byte) ([]Record, error)
	Close()
}

type frozen struct{ all *view }

// Freeze implements Engine. A view that is cached from the start would have the latest writes only of its own span.
func (db *DB) Freeze() Frozen { return frozen{db.newView(0, ranges.Span{}, false, true)} }

func (f frozen) Scan(space Space, span ranges.Span, visit func(key, value []byte) bool) error {
	if err := f.all.db.await(f.all.taken); err != nil {
		return err
	}
	part := *f.all
	part.space, part.span, part.cached = space, span, true
	return part.Scan(visit)
}

func (f frozen) Close() { _ = f.all.Close() } // It cannot fail.

// Records applies the journal's pages to what is under the records' own keys, as a fold would.
func (f frozen) Records(home Home, prefix []byte) (records []Record, err error) {
	db := f.all.db
	if err := db.enter(); err != nil {
		return nil, err
	}
	defer db.leave()
	if err := db.await(f.all.taken); err != nil {
		return nil, err
	}
	values := map[string][]byte{}
	first := appendRecordKey(nil, home, prefix)
	err = f.withPrefix(first, func(key, value []byte) { values[string(key[homeBytes:])] = bytes.Clone(value) })
	apply := func(_, page []byte) {
		for r := codec.NewReader(page); r.More(); {
			switch op := readChange(r); {
			case op.Home != home:
			case op.Kind == Drop:
				clear(values)
			case op.Kind == DeleteRecord:
				delete(values, string(op.Key))
			case bytes.HasPrefix(op.Key, prefix):
				values[string(op.Key)] = bytes.Clone(op.Value)
			}
		}
	}
	if err == nil {
		err = f.withPrefix(pagePrefix, apply)
	}
	if err != nil {
		return nil, db.noteDamage(err)
	}
	for _, changes := range f.all.unsaved {
		apply(nil, changes)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		records = append(records, Record{[]byte(name), values[name]})
	}
	return records, nil
}

func (f frozen) withPrefix(prefix []byte, visit func(key, value []byte)) error {
	space, s := splitPrefix(prefix)
	it, err := f.all.snapshot.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: appendPrefix(nil, space, s+1)})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return closeIter(it, err)
		}
		visit(it.Key(), value)
	}
	return it.Close()
}
