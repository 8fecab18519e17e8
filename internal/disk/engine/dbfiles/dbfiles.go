// Package dbfiles knows the files in the engine's directory: what each is called, what a failed read of one
// means, and how to check one on the disk. The engine, its scrub and package salvage share it.
package dbfiles

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// CopySuffix ends the name of the second copy that the engine keeps of some files.
const CopySuffix = ".copy"

// CopyName returns the name of a file's copy.
func CopyName(original string) string { return strings.TrimSuffix(original, ".sst") + CopySuffix }

// IsTable reports whether name is a table's.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// IsBlob reports whether name is that of a file of separated values.
func IsBlob(name string) bool { return strings.HasSuffix(name, ".blob") }

// IsManifest reports whether name is that of a manifest, or of its copy.
func IsManifest(fs vfs.FS, name string) bool {
	return strings.HasPrefix(fs.PathBase(name), "MANIFEST-")
}

// PutMarker durably sets one of Pebble's markers.
func PutMarker(fs vfs.FS, dir, name, value string) error {
	marker, _, err := atomicfs.LocateMarker(fs, dir, name)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(value), marker.Close())
}

// RenameDurably renames within one directory.
func RenameDurably(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
