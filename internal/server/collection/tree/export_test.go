package tree

import (
	"bytes"
	"fmt"
)

// Audit reads all of t, panics unless it has the invariants of page, and returns the number of pages below the root.
func (t *Tree) Audit() int { return t.audit(t.root, nil, nil) }

func (t *Tree) Height() int { return int(t.root.level) + 1 }

func (t *Tree) audit(p *page, low, high []byte) (pages int) {
	if t.mustSplit(p) || len(p.entries) < p.fewest() && (p != t.root || p.level > 0) || p.level > 0 && len(p.entries[0].key) > 0 {
		panic(fmt.Sprintf("a page of level %d has %d entries of %d bytes", p.level, len(p.entries), p.size()))
	}
	for i, e := range p.entries {
		if p.level == 0 {
			if bytes.Compare(e.key, low) < 0 || len(high) > 0 && bytes.Compare(e.key, high) >= 0 {
				panic(fmt.Sprintf("%q lies between %q and %q", e.key, low, high))
			}
			continue
		}
		c, from, to := t.child(p, i), low, high
		if c.count() != e.count || c.changed && !p.changed {
			panic("a link is out of date")
		}
		if i > 0 {
			from = e.key
		}
		if i+1 < len(p.entries) {
			to = p.entries[i+1].key
		}
		pages += 1 + t.audit(c, from, to)
	}
	return pages
}
