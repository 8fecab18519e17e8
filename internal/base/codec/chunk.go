package codec

import (
	"bytes"
	"sync"
)

// TRIAL: a clone that outlives its neighbours pins 32 KiB that nothing counts.
var chunks = sync.Pool{New: func() any { return new([]byte) }}

// CloneInChunk is bytes.Clone, into memory that it shares with others.
func CloneInChunk(b []byte) []byte {
	if len(b) == 0 || len(b) > 4<<10 {
		return bytes.Clone(b)
	}
	chunk := chunks.Get().(*[]byte)
	if len(*chunk) < len(b) {
		*chunk = make([]byte, 32<<10)
	}
	clone := (*chunk)[:len(b):len(b)]
	*chunk = (*chunk)[copy(clone, b):]
	chunks.Put(chunk)
	return clone
}
