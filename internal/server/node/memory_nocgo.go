//go:build !cgo

package node

// Without cgo, Pebble's cache and memtables are on Go's heap.
const storageOffHeap = false
