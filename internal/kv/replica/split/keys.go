package split

// A keyFinder finds keys that divide a range into parts of half the limit.
type keyFinder struct {
	limit, part int64
	keys        []string
	halves      bool // Only the middle key is wanted.
}

func (f *keyFinder) add(key []byte, bytes int64) {
	if f.part > 0 && f.part+bytes > f.limit/2 && len(f.keys) < MaxKeys {
		f.keys, f.part = append(f.keys, string(key)), 0
	}
	f.part += bytes
}

// finish leaves a small remainder with the part before it.
func (f *keyFinder) finish() []string {
	if f.halves && len(f.keys) > 0 {
		return f.keys[(len(f.keys)-1)/2:][:1]
	}
	if len(f.keys) > 1 && f.part < f.limit/4 {
		return f.keys[:len(f.keys)-1]
	}
	return f.keys
}
