package dbfiles

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// UnfinishedName is the file that holds an Unfinished.
const UnfinishedName = "UNFINISHED"

// An Unfinished is what a salvage has left for when there is room. No key needs the bad blocks of its files any more.
// A version that ignores it finds them again, and salvages.
type Unfinished struct {
	Files     []string `json:"files"`      // Those that are damaged or cut.
	FreeBytes int64    `json:"free_bytes"` // With more than this, the salvage is worth another try.

	// Isolated says that the engine has since found no table that leads to a bad block, and so rewrites blob files again.
	Isolated bool `json:"isolated,omitempty"`
}

// ReadUnfinished returns nothing if dir has no such file. One that cannot be read costs only another salvage.
func ReadUnfinished(fs vfs.FS, dir string) (u Unfinished) {
	_ = ReadJSON(fs, fs.PathJoin(dir, UnfinishedName), &u)
	return u
}

// Has reports whether f is one of u's files.
func (u Unfinished) Has(f File) bool { return slices.Contains(u.Files, f.Name) }
