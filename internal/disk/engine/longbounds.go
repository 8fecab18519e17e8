package engine

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// A block whose bounds are cut short has a second property, which is as small however long its keys are:
//
//	[digest of first][digest of a prefix][length of that prefix, uvarint][bounds of the keys without it]
//
// The first digest shows that the block begins just where a range ends, since a split takes a whole key.
// The prefix ends a little before the block's keys, and the one before them, begin to differ.
// TestBlockBoundsHideNoKey checks that the filter skips no block that it must not.
const longBoundsName = "drover.long-block-bounds"

// digestBytes is enough that no client can find two keys with one digest.
const digestBytes = 24

func digest(key []byte) string {
	sum := sha256.Sum256(key)
	return string(sum[:digestBytes])
}

// A longBoundsCollector is a pebble.BlockPropertyCollector that writes the property. It keeps whole keys.
type longBoundsCollector struct {
	boundsCollector
	before []byte // The last key of the block before, or else first.
}

func newLongBoundsCollector() pebble.BlockPropertyCollector { return &longBoundsCollector{} }

func (*longBoundsCollector) Name() string { return longBoundsName }

func (c *longBoundsCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	c.last = append(c.last[:0], key.UserKey...)
	if len(c.first) == 0 {
		c.first = append(c.first, c.last...)
	}
	if len(c.before) == 0 {
		c.before = append(c.before, c.first...)
	}
	return nil
}

func (c *longBoundsCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	if len(c.first) > 0 && max(len(c.first), len(c.last)) >= maxBoundBytes {
		n := max(sharedBytes(c.before, c.last)-maxBoundBytes/2, 0)
		buf = binary.AppendUvarint(append(append(buf, digest(c.first)...), digest(c.first[:n])...), uint64(n))
		if n > 0 { // Otherwise the first property has the same.
			buf = appendBounds(buf, c.first[n:], c.last[n:])
		}
	}
	c.first, c.before = c.first[:0], append(c.before[:0], c.last...)
	return buf, nil
}

// A longBoundsFilter is a boundsFilter for the property.
type longBoundsFilter interval.Interval

func (longBoundsFilter) Name() string { return longBoundsName }

func (f longBoundsFilter) Intersects(property []byte) (bool, error) {
	if len(property) == 0 {
		return true, nil
	}
	n, width := binary.Uvarint(property[min(2*digestBytes, len(property)):])
	if width <= 0 {
		return false, badBounds(property)
	}
	endsAtFirst := digest([]byte(f.End)) == string(property[:digestBytes])
	if endsAtFirst || n == 0 {
		return !endsAtFirst, nil
	}
	hasPrefix := func(key string) bool {
		return uint64(len(key)) >= n && digest([]byte(key[:n])) == string(property[digestBytes:2*digestBytes])
	}
	first, last, err := parseBounds(property[2*digestBytes+width:])
	endsBefore := hasPrefix(f.End) && first >= f.End[n:]
	startsAfter := hasPrefix(f.Start) && last < asBound(f.Start[n:])
	return !endsBefore && !startsAfter, err
}

func (longBoundsFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
