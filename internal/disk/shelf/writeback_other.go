//go:build !linux

package shelf

import "github.com/cockroachdb/pebble/v2/vfs"

// startWriting leaves it to the next sync, since only Linux takes such a hint.
func startWriting(vfs.File, int64) {}
