package identity

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const trustedFile = "trusted.json"

// Trusted has the histories that stores had when an operator vouched for them. None of a store's goes on from another.
// A count of boots does not order them, since an old disk counts again from where it was.
type Trusted map[ranges.NodeID][]History

// Add reports whether h is news. It then takes the place of those from which it goes on. No slice is changed in place.
func (t Trusted) Add(node ranges.NodeID, h History) bool {
	if len(h) == 0 || slices.ContainsFunc(t[node], func(known History) bool { return known.includes(h) }) {
		return false
	}
	t[node] = append(slices.DeleteFunc(slices.Clone(t[node]), h.includes), h)
	return true
}

// includes reports whether h has the last boot of another.
func (h History) includes(other History) bool {
	last := other.Latest()
	return slices.ContainsFunc(h, func(r BootRecord) bool { return r.Boot == last.Boot && r.Nonce == last.Nonce })
}

type savedTrusted struct {
	Cluster wire.ClusterID `json:"cluster"`
	Stores  Trusted        `json:"stores"`
}

// LoadTrusted returns what was last saved in this cluster. A file that cannot be read is lost, and counts as empty, since every peer has the same.
func (d *Dir) LoadTrusted() (all Trusted, lost bool) {
	var saved savedTrusted
	if err := readFile(filepath.Join(d.path, trustedFile), &saved); err != nil {
		return nil, !errors.Is(err, fs.ErrNotExist)
	}
	if saved.Cluster != d.Identity().Cluster {
		return nil, false
	}
	return saved.Stores, false
}

// SaveTrusted makes all durable. Calls must not overlap.
func (d *Dir) SaveTrusted(all Trusted) error {
	return writeFile(filepath.Join(d.path, trustedFile), savedTrusted{d.Identity().Cluster, all})
}
