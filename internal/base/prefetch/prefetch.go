// Package prefetch asks the processor to fetch memory into its cache, and does not wait for it.
//
// Unlike a load, a prefetch holds up nothing after it, so many misses overlap. It reads nothing: any
// pointer will do, nil included, whatever other goroutines do with the memory.
package prefetch

import "unsafe"

// Of fetches all of *p.
func Of[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice fetches all of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Next fetches the last item of s, and the room for one more.
func Next[T any](s []T) { Slice(s[max(len(s)-1, 0):min(len(s)+1, cap(s))]) }

// String fetches the start of s.
func String(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), 1) }
