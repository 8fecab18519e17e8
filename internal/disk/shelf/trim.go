package shelf

import "github.com/drover-kv/drover/internal/base/ranges"

// A queue's scans all begin at keys that have been deleted, and would read more and more dead blocks until the shelf is
// hollow. So a scan that passes many deletes before its first pair suggests a trim: those keys become a shelf of their own,
// which is folded alone. That writes next to nothing. The suggestion may be stale or wrong, since a fold changes no data.

// trimDeletes is how many deletes are worth a trim of c. Cutting a shelf takes time for each of its later keys.
func (s *Store) trimDeletes(c *contents) int64 {
	return max(s.opts.ShelfBytes>>17, c.later().keys/64, 8)
}

// scanAndSuggest is scan for a reader, who may come again.
func (sc *scanner) scanAndSuggest(p part, span ranges.Span, visit func(key, value []byte) bool) (more bool, err error) {
	suggested := false
	suggest := func(first []byte, found bool) {
		suggested = true
		if sc.later.deletes < sc.s.trimDeletes(p.contents) {
			return
		}
		dead := span
		if found && sc.later.back {
			dead.Start = only(first).End
		} else if found {
			dead.End = string(first)
		}
		sc.s.trim.Store(&dead)
		sc.s.choreWanted.Raise()
	}
	more, err = sc.scan(p, span, func(key, value []byte) bool {
		if !suggested {
			suggest(key, true)
		}
		return visit(key, value)
	})
	if !suggested && err == nil {
		suggest(nil, false)
	}
	return more, err
}

// nextTrim returns a fold for the last suggestion, if that still holds.
func (s *Store) nextTrim() *fold {
	dead := s.trim.Swap(nil)
	if dead == nil {
		return nil
	}
	h := s.shelfOf(dead.Start)
	if h.unfoldable || s.spill([]*shelf{h}, false) != nil { // A fold leaves out what is buffered. Writers will learn of a failure.
		return nil
	}
	span, _ := dead.Intersect(h.span)
	piece := s.cut(h, span)
	if piece.contents.later().deletes < s.trimDeletes(piece.contents) {
		return nil
	}
	s.replace(span, piece)
	return s.beginFold([]*shelf{piece})
}
