package rowcache

import "github.com/drover-kv/drover/internal/base/prefetch"

// PrefetchKeys is how many keys Prefetch takes. A processor waits for about as many cache lines at once.
const PrefetchKeys = 16

// Prefetch brings into the processor's cache the buckets of keys, and their rows as far as their keys.
//
// It takes no lock, since it believes nothing that it reads. So it must not run beside Close.
func (c *Cache) Prefetch(keys []Key) { c.prefetchHeads(keys) }

// PrefetchValues is Prefetch for a caller that will read the rows.
func (c *Cache) PrefetchValues(keys []Key) {
	const mostBytes = 2 << 10 // The processor follows a longer copy by itself.
	rows := c.prefetchHeads(keys)
	for i, row := range rows[:len(keys)] {
		if len(row) >= headerBytes {
			if n := field(row, valueLengthAt); n != noValue {
				prefetch.Slice(row[:min(headerBytes+len(keys[i].Bytes)+n, mostBytes, len(row))])
			}
		}
	}
}

func (c *Cache) prefetchHeads(keys []Key) (rows [PrefetchKeys][]byte) {
	if c.stripes[0].index == nil {
		return rows
	}
	for _, key := range keys {
		prefetch.Of(c.stripeOf(key).bucketOf(key))
	}
	for i, key := range keys {
		s := c.stripeOf(key)
		for _, candidate := range s.bucketOf(key) {
			if candidate%(1<<tagBits) == tagOf(key) {
				rows[i] = s.rowAt(candidate)
				prefetch.Slice(rows[i][:min(headerBytes+len(key.Bytes), len(rows[i]))])
			}
		}
	}
	return rows
}
