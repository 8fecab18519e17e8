package membership

import (
	"cmp"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A RestoreCopy is what one replica of the system range has applied of the record of a restore. It is zero for a node that has none.
type RestoreCopy struct {
	Backup     string            `json:"backup"`
	Uncertain  bool              `json:"in_doubt,omitempty"`
	Gate       wire.Gate         `json:"gate,omitempty"`
	Generation ranges.Generation `json:"generation"`
	Applied    ranges.Index      `json:"applied"`
}

// NewerThan reports whether c is from further on in the system range's log.
func (c RestoreCopy) NewerThan(other RestoreCopy) bool {
	return cmp.Or(cmp.Compare(c.Generation, other.Generation), cmp.Compare(c.Applied, other.Applied)) > 0
}
