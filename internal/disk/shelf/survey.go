package shelf

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// Only a base's blocks can tell what a later write hides: a delete may free a byte or a megabyte, and a small value may be a new key's
// or replace a large one. So shelves that have been written are surveyed in turn, for how much smaller a fold would make them.

const (
	// surveyed is how many places of a base are looked at. It is enough to find a thriftyShare.
	surveyed = 4 * thriftyShare
	// A survey is followed by so many times its length in rest, if the store has nothing better to do, and otherwise.
	surveyRest, busySurveyRest = 4, 200
)

// surveyFor goes round the shelves until ctx ends.
func (s *Store) surveyFor(ctx context.Context) {
	for sleep(ctx, s.opts.SurveyGap) {
		for from, more := "", true; more && ctx.Err() == nil; {
			began := time.Now()
			from, more = s.survey(from)
			rest := time.Duration(busySurveyRest)
			if mood := s.stats.Load().Mood; mood == Quiet || mood == Thrifty {
				rest = surveyRest
			}
			sleep(ctx, min(rest*time.Since(began), s.opts.SurveyGap))
		}
	}
}

// survey measures the first shelf from a key on that has been written since its last survey, and returns where to go on.
// What it cannot read is trouble, as for a fold. It does not try again until the shelf is next written.
func (s *Store) survey(from string) (next string, more bool) {
	s.surveying.Store(true)
	defer s.surveying.Store(false)
	h, p := s.beginSurvey(from)
	if h == nil {
		return "", false
	}
	defer p.eachFile((*file).unpin)
	if shrinkage, err := s.shrinkageOf(p); err != nil {
		s.opts.OnTrouble(err)
	} else {
		_ = s.change(func() error { // Whoever writes next meets the error.
			if now, _ := s.shelves.Get(p.span.Start); now == h && shrinkage != h.shrinkage {
				s.amend(h, func() { h.shrinkage = shrinkage })
			}
			return nil
		})
	}
	return p.span.End, p.span.End != ""
}

// beginSurvey returns a shelf and its pinned contents, or nil.
func (s *Store) beginSurvey(from string) (h *shelf, p part) {
	_ = s.change(func() error {
		s.shelves.Ascend(from, func(_ string, next *shelf) bool {
			if next.unsurveyed && next.contents.base != nil && next.fold == nil && !next.unfoldable {
				h = next
			}
			return h == nil
		})
		if h == nil {
			return nil
		}
		// A fold leaves out what is buffered. Writers will learn of a failure.
		if len(h.buffer.entries) > 0 && s.spill([]*shelf{h}, false) != nil {
			h = nil
			return nil
		}
		h.unsurveyed, p = false, part{span: h.span, contents: h.contents}
		p.eachFile((*file).pin)
		return nil
	})
	return h, p
}

// shrinkageOf returns about how much smaller p's later writes make the pairs of its base.
func (s *Store) shrinkageOf(p part) (int64, error) {
	runs, err := s.loadLater(p.contents, p.span, nil)
	if err != nil || len(runs) == 0 {
		return 0, err
	}
	measure := s.shrinkageOfBlocks
	if p.base.frozen() {
		measure = s.shrinkageOfFrozen
	}
	bytes, err := measure(p, runs)
	return min(max(bytes, 0), p.baseSize.Bytes), err
}

// freedBy returns what a later write takes from a pair. That may be negative.
func freedBy(later place, key, old []byte) int64 {
	if later.isDelete() {
		return int64(len(key) + len(old))
	}
	return int64(len(old)) - later.length
}

// shrinkageOfBlocks samples the base by its bytes and not by its keys, so that it meets a few large values among many small ones.
func (s *Store) shrinkageOfBlocks(p part, runs []*sorted.Run) (int64, error) {
	var (
		r     baseReader
		later sorted.Merger
		freed float64
	)
	if err := r.start(s, p.base, p.span); err != nil {
		return 0, err
	}
	first, end := r.blocksOf(p.span)
	if first >= end {
		return 0, nil
	}
	from, to := r.moveTo(first).offset, r.moveTo(end).offset
	stride := max((to-from)/surveyed, 1)
	for r.moveTo(first); r.entry.Index() < end; r.entry.Next() {
		info := blockInfoOf(r.entry.Value)
		hits := (info.offset+info.length)/stride - info.offset/stride
		if hits == 0 {
			continue
		}
		later.Start(runs, r.blockSpan(), false)
		if later.AtMost() == 0 {
			continue
		}
		if err := r.load(info); err != nil {
			return 0, err
		}
		var bytes int64
		for later.Next() {
			if r.pair.Seek(&r.block, codec.View(later.Key)) {
				bytes += freedBy(placeOf(later.Value), later.Key, r.pair.Value)
			}
		}
		freed += float64(hits*stride) * float64(bytes) / float64(max(info.Bytes, 1))
	}
	return int64(freed), nil
}

// shrinkageOfFrozen has no index to go by, and samples the deletes. Frozen data is all to be folded, so this matters only on a full disk.
func (s *Store) shrinkageOfFrozen(p part, runs []*sorted.Run) (freed int64, err error) {
	var (
		later sorted.Merger
		old   []byte
		found bool
	)
	stride, deletes := p.later().deletes/surveyed+1, int64(0)
	for later.Start(runs, p.span, false); later.Next(); {
		if !placeOf(later.Value).isDelete() {
			continue
		}
		deletes++
		if deletes%stride != 0 {
			continue
		}
		old, found, err = s.opts.Frozen.Get(later.Key, old[:0])
		if err != nil {
			return 0, err
		} else if found {
			freed += stride * freedBy(deleted, later.Key, old)
		}
	}
	return freed, nil
}
