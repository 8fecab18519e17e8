package keyindex

import (
	"bytes"
	"runtime"
	"sync/atomic"
)

// A Write says whether a key exists after it.
type Write struct {
	Space  uint32
	Key    []byte
	Exists bool
}

// Together is how many writes NoteAll takes.
const Together = 64

// NoteAll is Note for writes of different keys, in order of space and key.
//
// A search of a page that has not been used lately is a dozen misses in the processor's cache, each of
// which depends on the one before. Here all searches take each step together, so those waits overlap.
func (x *Index) NoteAll(writes []Write) {
	var room [Together]search
	searches := x.beginSearches(writes, room[:0])
	advance(searches)
	var sum Place
	for i := range searches {
		if s := &searches[i]; s.page.Len() > 0 {
			sum += s.page.Place(s.at)
		}
	}
	runtime.KeepAlive(sum)

	// An insert or a delete copies its page's places, so those come last.
	toggles := searches[:0]
	for _, s := range searches {
		if listed := s.page.Len() > 0 && bytes.Equal(s.page.Key(s.at), s.Key); listed != s.Exists {
			toggles = append(toggles, s)
		} else if listed && s.page.Place(s.at) != 0 {
			atomic.StoreUint64(&s.page.places[s.at], 0)
		}
	}
	for _, s := range toggles {
		x.Note(s.Space, s.Key, s.Exists)
	}
}

// A search looks for the last key of a page that is not after its own, or else for the first. That is among size keys from at on.
type search struct {
	*Write
	page     *Page
	at, size int
}

// beginSearches appends one for each write that a page covers.
func (x *Index) beginSearches(writes []Write, searches []search) []search {
	x.mu.RLock()
	for i, at := 0, 0; i < len(writes); i++ {
		at += soonAfter(x.pages[at:], writes[i].Space, writes[i].Key)
		if at > 0 && x.pages[at-1].space == writes[i].Space {
			searches = append(searches, search{Write: &writes[i], page: x.pages[at-1].page})
		}
	}
	x.mu.RUnlock()
	var sum byte
	for i := range searches {
		s := &searches[i]
		s.size = s.page.Len()
		if end := s.page.Span.End; end != "" {
			sum += end[0]
		}
	}
	runtime.KeepAlive(sum)
	covered := searches[:0]
	for _, s := range searches {
		if s.page.endsAfter(s.Key) {
			covered = append(covered, s)
		}
	}
	return covered
}

// soonAfter is after for a key that is probably in one of the first few pages.
func soonAfter(pages []entry, space uint32, key []byte) (passed int) {
	h := headOf(key)
	for step := 1; ; step *= 2 {
		if last := passed + step - 1; last >= len(pages) || pages[last].startsAfter(space, &h, key) {
			return passed + after(pages[passed:min(last, len(pages))], space, key)
		}
		passed += step
	}
}

// advance takes searches to their ends.
func advance(searches []search) {
	var sum byte
	for more := true; more; {
		for i := range searches {
			if s := &searches[i]; s.size > 1 {
				sum += s.page.keys[s.page.starts[s.at+s.size/2]]
			}
		}
		more = false
		for i := range searches {
			if s := &searches[i]; s.size > 1 {
				half := s.size / 2
				if bytes.Compare(s.page.Key(s.at+half), s.Key) <= 0 {
					s.at += half
				}
				s.size, more = s.size-half, true
			}
		}
	}
	runtime.KeepAlive(sum)
}
