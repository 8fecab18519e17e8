package store

import (
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// checksums keeps the latest results of StartChecksum, for Checksum to return.
type checksums struct {
	byID  map[checksumID]summed
	order []checksumID
}

// A summed is a checksum, and the keys that the range had when it was taken.
type summed struct {
	sum  replica.Checksum
	span ranges.Span
}

type checksumID struct {
	id    ranges.RangeID
	nonce uint64
}

func (c *checksums) add(id checksumID, sum summed) {
	const kept = 4096
	if c.byID == nil {
		c.byID = map[checksumID]summed{}
	}
	c.byID[id], c.order = sum, append(c.order, id)
	if len(c.order) > kept {
		delete(c.byID, c.order[0])
		c.order = c.order[1:]
	}
}
