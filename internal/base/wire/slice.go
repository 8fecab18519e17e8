package wire

import "github.com/drover-kv/drover/internal/base/codec"

// A Slice is the bytes of a value from First through Last, which count from its end if they are negative.
type Slice struct{ First, Last int64 }

// EmptySlice has no byte of any value.
var EmptySlice = Slice{First: 1}

// Get returns the step that reads s of key's value.
func (s Slice) Get(key []byte) Step {
	return Step{Op: Get, Key: key, Expected: codec.AppendInt(codec.AppendInt(nil, s.First), s.Last), Options: Options{Flags: Sliced}}
}

// Slice is the inverse of Slice.Get. It reports whether the step is such a one.
func (s *Step) Slice() (_ Slice, ok bool) {
	if s.Op != Get || s.Options != (Options{Flags: Sliced | s.Options.Flags&IfString}) || len(s.Value) > 0 {
		return Slice{}, false
	}
	r := codec.NewReader(s.Expected)
	return Slice{r.Int(), r.Int()}, r.Close() == nil
}

// Of returns those bytes of value.
func (s Slice) Of(value []byte) []byte {
	from, to := s.bounds(int64(len(value)))
	return value[from:to]
}

// MostBytes bounds the length of s, whatever the value.
func (s Slice) MostBytes() int {
	if s.First < 0 && s.Last >= 0 { // Only such a one can be longer in a shorter value.
		return int(min(s.Last, MaxValueBytes-1) + 1)
	}
	return int(s.Bytes(MaxValueBytes))
}

// Bytes returns the length of s in a value of that length.
func (s Slice) Bytes(length int64) int64 {
	from, to := s.bounds(length)
	return to - from
}

func (s Slice) bounds(length int64) (from, to int64) {
	at := func(i int64) int64 {
		if i < 0 {
			return max(length+i, 0)
		}
		return i
	}
	from, through := at(s.First), min(at(s.Last), length-1)
	if from > through || s.Last < s.First && s.First < 0 {
		return 0, 0
	}
	return from, through + 1
}
