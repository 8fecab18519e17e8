package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

// maxCrowds bounds the tables that crowds add to each flush.
const maxCrowds = 4

// crowds are the spaces that most replicas share, as splits leave them. Their records lie side by
// side, and one bad block would cost them all. So they get tables of their own, which have copies.
type crowds struct {
	mu     sync.Mutex
	spaces []crowd // The largest first.
}

type crowd struct {
	space Space
	homes int // The most that have been seen at once.
}

// note takes in homes that have records, in order.
func (c *crowds) note(homes []Home) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for homes = slices.Compact(homes); len(homes) > 0; {
		next := crowd{space: homes[0].Space}
		for ; len(homes) > 0 && homes[0].Space == next.space; homes = homes[1:] {
			next.homes++
		}
		if i := slices.IndexFunc(c.spaces, func(known crowd) bool { return known.space == next.space }); i >= 0 {
			c.spaces[i].homes = max(c.spaces[i].homes, next.homes)
		} else if next.homes > 1 {
			c.spaces = append(c.spaces, next)
		}
		slices.SortStableFunc(c.spaces, func(a, b crowd) int { return cmp.Compare(b.homes, a.homes) })
		c.spaces = c.spaces[:min(len(c.spaces), maxCrowds)]
	}
}

// at reports whether first is among the records of a crowd. It returns where that changes, or end if
// that comes sooner. A nil end is none.
func (c *crowds) at(first, end []byte) (within bool, _ []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, crowd := range c.spaces {
		from, to := appendPrefix(nil, crowd.space, recordSection), appendPrefix(nil, crowd.space, recordSection+1)
		if bytes.HasPrefix(first, from) {
			return true, to
		} else if bytes.Compare(first, from) < 0 && (end == nil || bytes.Compare(from, end) < 0) {
			end = from
		}
	}
	return false, end
}
