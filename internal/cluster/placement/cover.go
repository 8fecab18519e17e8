package placement

import (
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A cover tells which keys the user ranges hold. It keeps only the places where they fail to fit together, so its
// size and its cost do not depend on how many ranges there are.
type cover struct {
	first int            // How many ranges start at the first key.
	steps map[string]int // How many more ranges start at a later key than end there. It holds no zeros.
}

// count adds d's span, or removes it if sign is -1.
func (c *cover) count(d *ranges.Descriptor, sign int) {
	if d == nil || d.ID == ranges.SystemRange {
		return
	}
	if d.Span.Start == "" {
		c.first += sign
	} else {
		c.step(d.Span.Start, sign)
	}
	if d.Span.End != "" {
		c.step(d.Span.End, -sign)
	}
}

func (c *cover) step(key string, by int) {
	if c.steps == nil {
		c.steps = map[string]int{}
	}
	c.steps[key] += by
	if c.steps[key] == 0 {
		delete(c.steps, key)
	}
}

// Complete reports whether the known ranges cover every key, exactly once.
func (p *Planner) Complete() bool { return p.cover.first == 1 && len(p.cover.steps) == 0 }

// Covered returns the keys that some known range holds.
func (p *Planner) Covered() (held ranges.Spans) {
	from, depth := "", p.cover.first
	for _, key := range slices.Sorted(maps.Keys(p.cover.steps)) {
		if depth == 0 {
			from = key
		}
		depth += p.cover.steps[key]
		if depth == 0 {
			held = append(held, ranges.Span{Start: from, End: key})
		}
	}
	if depth > 0 {
		held = append(held, ranges.Span{Start: from})
	}
	return held
}
