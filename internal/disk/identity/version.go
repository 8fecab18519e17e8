package identity

import "github.com/drover-kv/drover/internal/base/version"

// Mark durably bars every binary older than v from the directory. It must be called before
// anything in a format of version v can be written there.
func (d *Dir) Mark(v version.Version) error {
	return d.Update(func(id *Identity) { id.OldestBinary = max(id.OldestBinary, v) })
}

// RecordVersion durably notes that the cluster has reached version v, and marks the directory for it.
func (d *Dir) RecordVersion(v version.Version) error {
	return d.Update(func(id *Identity) { id.RaiseVersion(v) })
}

// RaiseVersion is the change that RecordVersion makes.
func (id *Identity) RaiseVersion(v version.Version) {
	id.ClusterVersion, id.OldestBinary = max(id.ClusterVersion, v), max(id.OldestBinary, v)
}
