package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/keyindex"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// A Layout is how a DB keeps users' data. Records are in Pebble in either, and the overlay and the caches stand in front of both.
// A directory is on shelves if Pebble has their description. See journal/decisions/shelves-in-a-node.md.
type Layout uint8

const (
	OnPebble Layout = iota
	OnShelves
)

// usualLayout is that of Options that name none. Tests change it.
var usualLayout = OnPebble

var layoutNames = [...]string{OnPebble: "pebble", OnShelves: "shelves"}

func (l Layout) String() string { return layoutNames[l] }

// MarshalText implements encoding.TextMarshaler.
func (l Layout) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Layout) UnmarshalText(text []byte) error {
	i := slices.Index(layoutNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("%q is no layout: give %s", text, strings.Join(layoutNames[:], " or "))
	}
	*l = Layout(i)
	return nil
}

// Layout returns the one that the directory has.
func (db *DB) Layout() Layout {
	if db.shelves != nil {
		return OnShelves
	}
	return OnPebble
}

// A pair is what a walk has come to. It lasts until the walk goes on.
type pair struct {
	key   []byte           // With its prefix.
	it    *pebble.Iterator // Stands at the key, if Pebble has it.
	value []byte           // Otherwise.
}

func (p pair) length() int {
	if p.it == nil {
		return len(p.value)
	}
	lazy := p.it.LazyValue()
	return lazy.Len()
}

// atHand reports whether the value needs no further read.
func (p pair) atHand() bool { return p.it == nil || p.it.LazyValue().Fetcher == nil }

// fetch returns the value in the layout's own way.
func (p pair) fetch() ([]byte, error) {
	if p.it == nil {
		return p.value, nil
	}
	return p.it.ValueAndErr()
}

func (p pair) place() keyindex.Place {
	if p.it == nil {
		return 0
	}
	return placeOf(p.it)
}

// A walk is a way to go through pairs.
type walk uint8

const (
	forward walk = iota
	backward
	lengthsOnly // Forward, for a visitor that asks for no value.
)

// storedPairs are what the layout had of a span at one moment. They end with each or close.
type storedPairs struct {
	it      *pebble.Iterator
	shelved *shelf.View
	listed  *listedPairs // If set, it spares the iterator most of a walk for lengths.
}

func (db *DB) pairsOf(space Space, span ranges.Span) (storedPairs, error) {
	if db.shelves != nil {
		return storedPairs{shelved: db.shelves.store.View(shelvedSpan(space, span))}, nil
	}
	lower, upper := dataBounds(space, span)
	it, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return storedPairs{it: it}, err
}

// each visits the pairs until visit returns false or an error.
func (s storedPairs) each(how walk, visit func(pair) (more bool, err error)) (err error) {
	if s.shelved != nil {
		return s.close(s.eachShelved(how, visit))
	}
	if s.listed != nil {
		return s.close(s.listed.each(s.it, visit))
	}
	first, next := s.it.First, s.it.Next
	if how == backward {
		first, next = s.it.Last, s.it.Prev
	}
	for more := first(); more; more = more && err == nil && next() {
		more, err = visit(pair{key: s.it.Key(), it: s.it})
	}
	return s.close(err)
}

func (s storedPairs) eachShelved(how walk, visit func(pair) (more bool, err error)) (err error) {
	each := func(key, value []byte) (more bool) {
		more, err = visit(pair{key: key, value: value})
		return more && err == nil
	}
	var readErr error
	switch how {
	case forward:
		readErr = s.shelved.Scan(ranges.Span{}, each)
	case backward:
		readErr = s.shelved.ScanBack(ranges.Span{}, each)
	case lengthsOnly:
		readErr = s.shelved.ScanBlank(ranges.Span{}, each)
	}
	return cmp.Or(err, readErr)
}

// close returns err, or else the error that ended a walk early.
func (s storedPairs) close(err error) error {
	if s.shelved != nil {
		s.shelved.Close()
		return err
	}
	return closeIter(s.it, err)
}
