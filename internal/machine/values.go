package machine

import "bytes"

// longestInteger is the length of the least int64, written out.
const longestInteger = 20

// A Value is what a key holds, if anything.
type Value struct {
	Bytes []byte
	Found bool
}

// Values are the current values of the keys that conditional writes are about to
// test, or as much of them as Needs asked for. Applying writes keeps them current.
type Values map[string]Value

// Needs are the keys that conditional writes will test, each with the length of the
// longest value that could pass.
type Needs map[string]int

// Add notes what the entry with this payload needs.
func (n *Needs) Add(data []byte) {
	if len(data) == 0 || data[0] != kindConditionalWrites {
		return
	}
	if *n == nil {
		*n = Needs{}
	}
	writes, _ := DecodeWrites(data)
	for w := range writes.All() {
		if w.Op.Conditional() {
			(*n)[string(w.Key)] = max((*n)[string(w.Key)], len(w.Expected), longestInteger)
		}
	}
}

// Fetch gets the values, in any order. One that is too long to pass is cut to a byte
// too long, which fails just the same. So they take little more memory than the
// entries do, although a write of a few bytes may test a megabyte.
func (n Needs) Fetch(get func(key, buf []byte) ([]byte, bool, error)) (Values, error) {
	values := make(Values, len(n))
	var buf []byte
	for key, longest := range n {
		value, found, err := get([]byte(key), buf[:0])
		if err != nil {
			return nil, err
		}
		if values[key] = (Value{Bytes: bytes.Clone(value[:min(len(value), longest+1)]), Found: found}); found {
			buf = value
		}
	}
	return values, nil
}
