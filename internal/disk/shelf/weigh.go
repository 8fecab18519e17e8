package shelf

import (
	"bytes"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// samples is how many of a shelf's later writes Weigh looks up in its base, at most.
const samples = 256

// Measure is Scan for callers that need only each value's length. It reads blocks of bases, and no value from a tray.
func (v *View) Measure(span ranges.Span, visit func(key []byte, valueBytes int) bool) error {
	return v.ScanBlank(span, func(key, value []byte) bool { return visit(key, len(value)) })
}

// ScanBlank is Measure in the shape of Scan. Of a value, only the length is right.
func (v *View) ScanBlank(span ranges.Span, visit func(key, value []byte) bool) error {
	return v.scan(span, manner{blank: true}, visit)
}

// Weigh tells how much span holds, and where, from the indexes. It visits ascending keys, which need not exist, each with an
// amount that may be negative. The amounts so far add up to about the pairs so far, and the bytes of their keys and values.
//
// Only a base's blocks can tell whether a later write replaces a pair, so that is taken from a sample, which is all of them
// if they are few. The total is then exact, and otherwise within a few percent. Frozen data is read whole.
func (v *View) Weigh(span ranges.Span, visit func(key []byte, amount Size)) error {
	if v.s == nil {
		return ErrClosed
	}
	sc, done := v.s.newScanner(manner{})
	defer done()
	return v.eachPart(span, false, func(p part, span ranges.Span) (bool, error) { return true, sc.weigh(p, span, visit) })
}

func sizeOf(key []byte, valueBytes int64) Size { return Size{1, int64(len(key)) + valueBytes} }

func (sc *scanner) weigh(p part, span ranges.Span, visit func(key []byte, amount Size)) error {
	if err := sc.start(p, span); err != nil {
		return err
	}
	var (
		later    = &sc.later.merger
		left     = later.AtMost()
		stride   = left/samples + 1
		more     = later.Next()
		lookup   baseReader
		old      []byte
		laterErr error
	)
	// catchUp visits the later writes before key, or else all.
	catchUp := func(key []byte, all bool) {
		for ; more && laterErr == nil && (all || bytes.Compare(later.Key, key) < 0); more, left = later.Next(), left-1 {
			var amount Size
			if at := placeOf(later.Value); !at.isDelete() {
				amount = sizeOf(later.Key, at.length)
			}
			if left%stride == 0 {
				var replaces bool
				old, replaces, laterErr = sc.s.getFromBase(&lookup, p, later.Key, old[:0])
				if replaces {
					amount.add(Size{-int64(stride), -int64(stride * (len(later.Key) + len(old)))})
				}
			}
			visit(later.Key, amount)
		}
	}
	err := sc.weighBase(p, span, func(key []byte, amount Size) {
		catchUp(key, false)
		visit(key, amount)
	})
	if err != nil {
		return err
	}
	catchUp(nil, true)
	return laterErr
}

// weighBase reads only the blocks at both ends, which may reach beyond span.
func (sc *scanner) weighBase(p part, span ranges.Span, visit func(key []byte, amount Size)) error {
	exactly := func(span ranges.Span) error {
		return sc.scanBase(p, span, func(key, value []byte) bool {
			visit(key, sizeOf(key, int64(len(value))))
			return true
		})
	}
	if p.base == nil || p.base.frozen() {
		return exactly(span)
	}
	r := &sc.base
	if err := r.start(sc.s, p.base, p.span); err != nil {
		return err
	}
	first, end := r.blocksOf(span)
	if end-first <= 2 {
		return exactly(span)
	}
	r.moveTo(first + 1)
	if err := exactly(ranges.Span{Start: span.Start, End: string(r.entry.Key)}); err != nil {
		return err
	}
	for r.moveTo(first + 1); r.entry.Index() < end-1; r.entry.Next() {
		visit(r.entry.Key, blockInfoOf(r.entry.Value).Size)
	}
	return exactly(ranges.Span{Start: string(r.entry.Key), End: span.End})
}
