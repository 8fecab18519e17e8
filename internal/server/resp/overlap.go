package resp

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Pipelined RANGEs run together although their spans overlap, as all do that have a LIMIT and no end. The later of two could
// then show an older value than the earlier. So it finishes only after that, and reads again unless they agree wherever both have read.
// If they do, its values stood when the earlier read them, and no write of the connection lies between the two.

// overlaps is what a RANGE keeps for that. The pipeline's lock guards it.
type overlaps struct {
	later   []*command // Those that count it as pending.
	earlier []*finding // Of those that have finished since it started.
}

// A finding is the pairs that a RANGE has found in the span that it has read.
type finding struct {
	span    ranges.Span
	reverse bool
	pages   [][]byte
	dropped bool // The pages were too long to keep.
}

func (c *command) runBeside(earlier *command) {
	earlier.scan.later = append(earlier.scan.later, c)
	c.pending++
}

// tellLaterRanges is the rest of finish for a RANGE.
func (p *pipeline) tellLaterRanges(c *command, due []*command) []*command {
	var found *finding
	for _, later := range slices.Backward(c.scan.later) {
		later.behindFailure = later.behindFailure || c.behindFailure || c.failed == tryAgain
		if c.failed != "" || !later.started || later.finished {
			continue
		} else if found == nil {
			found = p.keepFinding(c, later)
		}
		later.scan.earlier = append(later.scan.earlier, found)
	}
	for _, later := range c.scan.later {
		later.pending--
		if later.pending == 0 {
			due = p.finish(later, due)
		}
	}
	c.scan.later = nil
	return due
}

// keepFinding returns that of c, at the expense of the last command that needs it.
func (p *pipeline) keepFinding(c, last *command) *finding {
	found := c.scan.finding()
	if c.replySize <= firstForecastBytes && p.hold(c.replySize, true) {
		last.held += c.replySize
	} else {
		found.pages, found.dropped = nil, true
	}
	return found
}

// mustReadAgain reports whether c may have overtaken an earlier RANGE, and if so readies it for a new start.
func (p *pipeline) mustReadAgain(c *command) bool {
	s, earlier := c.scan, c.scan.earlier
	s.earlier = nil
	if len(earlier) == 0 || c.failed != "" || !slices.ContainsFunc(earlier, s.finding().mayDifferFrom) {
		return false
	}
	p.hold(-c.replySize, false)
	c.held, c.replySize, c.pending = c.held-c.replySize, 0, 1
	s.pages, s.read, s.items = nil, 0, 0
	if !c.behindFailure {
		c.deadline = clock.Now().Add(p.server.budget)
	}
	return true
}

func (s *scan) finding() *finding {
	f := &finding{span: ranges.Span{Start: string(s.start), End: string(s.end)}, reverse: s.reverse, pages: s.pages}
	if s.read < s.limit {
		return f
	}
	var last []byte
	for page := s.pages[len(s.pages)-1]; len(page) > 0; {
		last, _, page = cutPair(page)
	}
	if s.reverse {
		f.span.Start = string(last)
	} else {
		f.span.End = string(last) + "\x00"
	}
	return f
}

func (f *finding) mayDifferFrom(other *finding) bool {
	both, meet := f.span.Intersect(other.span)
	switch {
	case !meet:
		return false
	case other.dropped || f.reverse != other.reverse:
		return true
	case slices.EqualFunc(f.pages, other.pages, bytes.Equal):
		return false
	}
	for ours, theirs := (pairReader{pages: f.pages}), (pairReader{pages: other.pages}); ; {
		if a, b := ours.nextIn(both), theirs.nextIn(both); !bytes.Equal(a, b) {
			return true
		} else if a == nil {
			return false
		}
	}
}

type pairReader struct {
	page  []byte
	pages [][]byte
}

// nextIn returns the encoding of the next pair whose key is in span, or nil.
func (r *pairReader) nextIn(span ranges.Span) []byte {
	for len(r.page) > 0 || len(r.pages) > 0 {
		if len(r.page) == 0 {
			r.page, r.pages = r.pages[0], r.pages[1:]
			continue
		}
		key, pair, rest := cutPair(r.page)
		r.page = rest
		if span.Contains(key) {
			return pair
		}
	}
	return nil
}

// cutPair takes the first off what encodePage has made.
func cutPair(page []byte) (key, pair, rest []byte) {
	n, rest, _ := cutLength(page, '$')
	key = rest[:n]
	line, rest, _ := bytes.Cut(rest[n+len("\r\n$"):], []byte("\r\n")) // A value can be too long for cutLength.
	if isNil := len(line) == 0 || line[0] == '-'; !isNil {
		n, _ = parseLength(line)
		rest = rest[n+len("\r\n"):]
	}
	return key, page[:len(page)-len(rest)], rest
}
