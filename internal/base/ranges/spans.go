package ranges

import (
	"cmp"
	"slices"
	"sort"
)

// reaches reports whether s ends after key, which need not lie in it.
func (s Span) reaches(key string) bool { return s.End == "" || key < s.End }

// Intersect returns the keys that s and other share, and whether there are any.
func (s Span) Intersect(other Span) (Span, bool) {
	s.Start = max(s.Start, other.Start)
	if other.End != "" && s.reaches(other.End) {
		s.End = other.End
	}
	return s, s.reaches(s.Start)
}

// Spans is a set of keys. Its spans are in order, and neither overlap nor touch. Union makes one.
type Spans []Span

// Union returns the keys that lie in any of the given spans.
func Union(spans ...Span) (set Spans) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.Start, b.Start) }) {
		switch last := len(set) - 1; {
		case last < 0 || set[last].End != "" && set[last].End < s.Start:
			set = append(set, s)
		case set[last].End != "" && s.reaches(set[last].End):
			set[last].End = s.End
		}
	}
	return set
}

// Complement returns all other keys.
func (set Spans) Complement() (rest Spans) {
	from := ""
	for _, s := range set {
		if from < s.Start {
			rest = append(rest, Span{from, s.Start})
		}
		if s.End == "" {
			return rest
		}
		from = s.End
	}
	return append(rest, Span{Start: from})
}

// Within returns the keys of set that lie in span.
func (set Spans) Within(span Span) (part Spans) {
	for _, s := range set[set.search(span.Start):] {
		shared, ok := s.Intersect(span)
		if !ok {
			break
		}
		part = append(part, shared)
	}
	return part
}

// Contains reports whether key is in set.
func (set Spans) Contains(key string) bool {
	i := set.search(key)
	return i < len(set) && set[i].Start <= key
}

// Covers reports whether the start of span is in set, and all its other keys too.
func (set Spans) Covers(span Span) bool {
	i := set.search(span.Start)
	return i < len(set) && set[i].Start <= span.Start && (set[i].End == "" || span.End != "" && span.End <= set[i].End)
}

// search returns the position of the first span that ends after key.
func (set Spans) search(key string) int {
	return sort.Search(len(set), func(i int) bool { return set[i].reaches(key) })
}

// Prefixed returns the keys that begin with prefix.
func Prefixed(prefix string) Span {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] < 0xff {
			return Span{Start: prefix, End: prefix[:i] + string([]byte{prefix[i] + 1})}
		}
	}
	return Span{Start: prefix}
}
