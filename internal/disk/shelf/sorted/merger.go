package sorted

import (
	"bytes"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Enter goes to the first pair of r within span, or to the last, and returns how many pairs span has.
func (c *Cursor) Enter(r *Run, span ranges.Span, back bool) (pairs int) {
	end := r.pairs
	if span.End != "" {
		c.Seek(r, span.End)
		end = c.index
	}
	c.Seek(r, span.Start)
	pairs = max(end-c.index, 0)
	if back {
		c.MoveTo(r, end-1)
	}
	return pairs
}

// A Merger walks several runs as one. Of pairs with the same key it shows the one of the latest run.
// Its zero value is ready for Start.
type Merger struct {
	// Key lasts until Next, and Value as long as its run.
	Key, Value []byte

	sources []source
	shown   []*source // Those that are at Key.
	back    bool
}

type source struct {
	Cursor
	left int
}

// Start puts m before the first pair within span, or after the last. The runs come oldest first.
func (m *Merger) Start(runs []*Run, span ranges.Span, back bool) {
	m.sources, m.shown, m.back = slices.Grow(m.sources[:0], len(runs))[:len(runs)], m.shown[:0], back
	for i, r := range runs {
		s := &m.sources[i]
		s.left = s.Enter(r, span, back)
	}
}

// Next goes to the next key, and reports whether there is one.
func (m *Merger) Next() bool {
	for _, s := range m.shown {
		s.left--
		s.Step(m.back)
	}
	m.shown = m.shown[:0]
	var best *source
	for i := range m.sources {
		s := &m.sources[i]
		if s.left == 0 {
			continue
		}
		if best != nil {
			if order := bytes.Compare(s.Key, best.Key); order != 0 && (order < 0) == m.back {
				continue
			} else if order != 0 {
				m.shown = m.shown[:0]
			}
		}
		best, m.shown = s, append(m.shown, s)
	}
	if best == nil {
		return false
	}
	m.Key, m.Value = best.Key, best.Value
	return true
}

// Stop lets go of the runs, and keeps m's buffers.
func (m *Merger) Stop() {
	for i := range m.sources {
		m.sources[i] = source{Cursor: Cursor{Key: m.sources[i].Key}}
	}
	m.Value, m.shown = nil, m.shown[:0]
}

// AtMost returns, just after Start, how many keys there are, counting each once for each run that has it.
func (m *Merger) AtMost() (keys int) {
	for i := range m.sources {
		keys += m.sources[i].left
	}
	return keys
}
