//go:build cgo

package node

// With cgo, Pebble takes its cache and memtables from C's allocator.
const storageOffHeap = true
