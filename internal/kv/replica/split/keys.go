package split

// A keyFinder finds keys that divide a range into parts of half the limit.
type keyFinder struct {
	limit, part int64
	keys        []string
}

func (f *keyFinder) add(key []byte, bytes int64) {
	if f.part > 0 && f.part+bytes > f.limit/2 && len(f.keys) < MaxKeys {
		f.keys, f.part = append(f.keys, string(key)), 0
	}
	f.part += bytes
}

// finish leaves a small remainder with the part before it.
func (f *keyFinder) finish() []string {
	if len(f.keys) > 1 && f.part < f.limit/4 {
		return f.keys[:len(f.keys)-1]
	}
	return f.keys
}
