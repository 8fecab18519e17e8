package rowcache

// PrefetchKeys is how many keys Prefetch takes. A processor waits for about as many cache lines at once.
const PrefetchKeys = 16

// Prefetch brings into the processor's cache the buckets of keys, and the start of their rows.
// The iterations of each loop are independent, so their waits for memory overlap. The result means
// nothing, but the compiler would drop the reads without it.
//
// It takes no lock, since it believes nothing that it reads. So it must not run beside Close.
func (c *Cache) Prefetch(keys []Key) (sum uint64) {
	if c.stripes[0].index == nil {
		return 0
	}
	for _, key := range keys {
		sum += uint64(c.stripeOf(key).bucketOf(key)[0])
	}
	var rows [PrefetchKeys]*byte
	for i, key := range keys {
		s := c.stripeOf(key)
		for _, candidate := range s.bucketOf(key) {
			if candidate%(1<<tagBits) == tagOf(key) {
				rows[i] = &s.rowAt(candidate)[0]
			}
		}
	}
	for _, row := range rows {
		if row != nil {
			sum += uint64(*row)
		}
	}
	return sum
}
