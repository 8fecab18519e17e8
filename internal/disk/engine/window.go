package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// viewWindowBytes is how much of a long view is gathered at a time. A window must reach into
	// many files of values, for each is read by only one of its windowReaders.
	viewWindowBytes = 4 << 20
	windowReaders   = 8
)

// A window holds consecutive pairs of a view. Their keys are gathered first, and the separated
// values afterwards, from several files at once. In the order of the keys each read of the disk
// would wait for the one before. See journal/decisions/deep.md.
type window struct {
	bytes  []byte
	pairs  []windowPair
	unread map[uint64][]windowPair // The pairs whose values are missing, by the file that has them.
}

// A windowPair says where in a window's bytes a pair's key and value begin, and where the value ends.
type windowPair struct{ key, value, end int }

// scanWindows is the rest of a Scan, from lower. It holds no iterator while it visits.
func (v *view) scanWindows(lower, upper []byte, visit func(key, value []byte) bool) (err error) {
	w := window{unread: map[uint64][]windowPair{}}
	for lower != nil {
		bounds := &pebble.IterOptions{LowerBound: lower, UpperBound: upper}
		lower, err = v.gather(&w, bounds)
		if err == nil {
			err = cmp.Or(v.fill(&w, bounds), v.db.Err())
		}
		if err != nil {
			return err
		}
		for _, p := range w.pairs {
			if !visit(w.bytes[p.key+prefixBytes:p.value], w.bytes[p.value:p.end]) {
				return nil
			}
		}
	}
	return nil
}

// gather puts the first pairs within bounds into w, and leaves room for the values that must
// be fetched. It returns the key at which to go on, or nil at the end.
func (v *view) gather(w *window, bounds *pebble.IterOptions) (next []byte, err error) {
	w.bytes, w.pairs = w.bytes[:0], w.pairs[:0]
	clear(w.unread)
	it, err := v.snapshot.NewIter(bounds)
	if err != nil {
		return nil, err
	}
	var buf []byte
	for it.First(); it.Valid(); it.Next() {
		if len(w.bytes) >= viewWindowBytes {
			next = bytes.Clone(it.Key())
			break
		}
		p := windowPair{key: len(w.bytes), value: len(w.bytes) + len(it.Key())}
		value, atHand := v.valueAtHand(it, &buf)
		w.bytes = append(append(w.bytes, it.Key()...), value...)
		p.end = len(w.bytes)
		if !atHand {
			lazy := it.LazyValue()
			p.end += lazy.Len()
			w.bytes = slices.Grow(w.bytes, lazy.Len())[:p.end]
			file := uint64(lazy.Fetcher.BlobFileID)
			w.unread[file] = append(w.unread[file], p)
		}
		w.pairs = append(w.pairs, p)
	}
	return next, it.Close()
}

// fill fetches the values that w lacks. Each file is read in ascending order, as readahead needs.
func (v *view) fill(w *window, bounds *pebble.IterOptions) error {
	files := make(chan []windowPair, len(w.unread))
	for _, pairs := range w.unread {
		files <- pairs
	}
	close(files)
	var readers sync.WaitGroup
	errs := make([]error, min(len(files), windowReaders))
	for i := range errs {
		readers.Go(func() { errs[i] = v.fetch(w, bounds, files) })
	}
	readers.Wait()
	return cmp.Or(errs...)
}

// fetch finds each value by its key, so it does not matter if a compaction has moved it meanwhile.
func (v *view) fetch(w *window, bounds *pebble.IterOptions, files <-chan []windowPair) error {
	it, err := v.snapshot.NewIter(bounds)
	if err != nil {
		return err
	}
	for pairs := range files {
		for _, p := range pairs {
			key := w.bytes[p.key:p.value]
			if !it.SeekGE(key) || !bytes.Equal(it.Key(), key) {
				return cmp.Or(it.Close(), viewChanged(key))
			}
			value, err := it.ValueAndErr()
			if err == nil && len(value) != p.end-p.value {
				err = viewChanged(key)
			}
			if err != nil {
				return closeIter(it, err)
			}
			copy(w.bytes[p.value:p.end], value)
		}
	}
	return it.Close()
}

func viewChanged(key []byte) error {
	return fmt.Errorf("%w: two reads of one snapshot disagree about key %q", pebble.ErrCorruption, key)
}
