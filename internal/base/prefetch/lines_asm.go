//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each cache line that has any of the n bytes at p, unless p is nil.
//
//go:noescape
func lines(p unsafe.Pointer, n uintptr)
