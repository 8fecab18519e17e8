package rawio

import (
	"slices"
	"sync"
)

const (
	// keptBytes is the largest buffer that a connection may keep once it is empty.
	keptBytes = 256 << 10

	// sharedBytes has room for the largest value, and what usually travels with it.
	sharedBytes = 2 << 20
)

// Connections share their large buffers. To make one for each large value would double a node's garbage.
var sharedBuffers = sync.Pool{New: func() any { return new([sharedBytes]byte) }}

// Grow is slices.Grow for a buffer that ends in Release.
func Grow(b []byte, n int) []byte {
	if want := len(b) + n; want > cap(b) && want > keptBytes && want <= sharedBytes {
		return append(sharedBuffers.Get().(*[sharedBytes]byte)[:0], b...)
	}
	return slices.Grow(b, n)
}

// Release gives up a buffer, of which nobody may still have any part.
func Release(b []byte) {
	if cap(b) == sharedBytes {
		sharedBuffers.Put((*[sharedBytes]byte)(b[:sharedBytes]))
	}
}
