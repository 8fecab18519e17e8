// Package plan makes the choices of `drover recover`. Each is a pure function of what the surviving
// nodes have said:
//
//   - Classify tells survivors from lost stores, or says why a recovery must not begin.
//   - Choose picks the copy from which each dead key is rebuilt.
//   - Replay picks the log entries that bring a copy up to date.
//
// The order of their inputs never affects a result. See journal/decisions/recover.md for why they choose so.
package plan

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// A Place is where a copy or a log is.
type Place struct {
	Node ranges.NodeID
	Addr string // Of a node that has no ID yet, and so only kept files.
	Dir  string // Of files that were kept after damage or a retirement. Empty for the node's own store.

	// Copied is the ID of a log that is not the range's own, but a copy of some of its entries. See store.RangeOfLog.
	Copied ranges.RangeID
	Part   int // Of a damaged log. See raftlog.Remains.
}

// IsLive reports whether a log in this place is a replica's own, and so changes unless that is fenced.
func (p Place) IsLive() bool { return p.Dir == "" && p.Copied == 0 }

// compare puts first the place that is cheaper and safer to read.
func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Dir, other.Dir), cmp.Compare(p.Node, other.Node), cmp.Compare(p.Addr, other.Addr),
		cmp.Compare(p.Copied, other.Copied), cmp.Compare(other.Part, p.Part))
}

// A Copy is the data of one replica, running or not. Like any applied state, it holds only what
// has committed.
type Copy struct {
	Place
	Space      engine.Space
	Desc       *ranges.Descriptor
	Applied    Position
	Bytes      int64
	Unreadable ranges.Spans
	Leftover   bool // Its node had given it up, so it may be of any age.

	// Merge is set if the copy is only the entry that made a merged range, in the log of MergedFrom.
	Merge      *Segment
	MergedFrom ranges.RangeID
}

// compare puts first the copy that has applied more of the history of a key that both hold. The descriptor's
// generation comes first, because it rises along that history through splits and recoveries, which start
// new logs. The applied index comes next. The copies' logs play no part:
// the longest log may end in entries that never committed, and Replay draws on all of them anyway.
func (c *Copy) compare(other *Copy) int {
	return cmp.Or(
		cmp.Compare(other.Desc.Generation, c.Desc.Generation), cmp.Compare(other.Applied.Index, c.Applied.Index),
		cmp.Compare(len(c.Unreadable), len(other.Unreadable)), c.Place.compare(other.Place),
		cmp.Compare(c.Desc.ID, other.Desc.ID), cmp.Compare(other.Space, c.Space),
	)
}

// A Stretch is neighbouring dead keys that have the same best copy.
type Stretch struct {
	ranges.Span
	From *Copy // Nil if no copy of these keys can be read.

	// Damaged says that a better copy than From holds these keys, but cannot be read.
	Damaged bool
	// EmptyLeftover says that From is a leftover that yields none of these keys.
	EmptyLeftover bool
}

// HasCopy reports whether the keys can be rebuilt without the operator's leave to make them empty.
func (s Stretch) HasCopy() bool { return s.From != nil && !s.EmptyLeftover }

// Choose divides the dead keys into stretches, in order. It chooses for each key and not for each
// range, because the survivors of a range and of a part that split from it may overlap.
func Choose(dead ranges.Spans, copies []Copy) []Stretch {
	var best []*Copy
	for i := range copies {
		if copies[i].Desc.ID != ranges.SystemRange {
			best = append(best, &copies[i])
		}
	}
	slices.SortFunc(best, (*Copy).compare)

	cells := divide(dead, best)
	for _, c := range best {
		first, _ := slices.BinarySearchFunc(cells, c.Desc.Span.Start, func(s Stretch, key string) int { return cmp.Compare(s.Start, key) })
		for i := first; i < len(cells) && c.Desc.Span.Contains([]byte(cells[i].Start)); i++ {
			switch cell := &cells[i]; {
			case cell.From != nil:
			case c.Unreadable.Contains(cell.Start):
				cell.Damaged = true
			default:
				cell.From = c
			}
		}
	}

	var stretches []Stretch
	for _, cell := range cells {
		if n := len(stretches); n > 0 && stretches[n-1].continuesAs(cell) {
			stretches[n-1].End, stretches[n-1].Damaged = cell.End, stretches[n-1].Damaged || cell.Damaged
		} else {
			stretches = append(stretches, cell)
		}
	}
	return stretches
}

func (s Stretch) continuesAs(next Stretch) bool {
	return s.End == next.Start && s.From == next.From && (s.From != nil || s.Damaged == next.Damaged)
}

// divide cuts the dead keys wherever a copy, or what can be read of one, begins or ends.
func divide(dead ranges.Spans, copies []*Copy) (cells []Stretch) {
	spans := slices.Clone([]ranges.Span(dead))
	for _, c := range copies {
		spans = append(append(spans, c.Desc.Span), c.Unreadable...)
	}
	var bounds []string
	for _, s := range spans {
		bounds = append(bounds, s.Start, s.End)
	}
	slices.Sort(bounds)
	bounds = append(slices.Compact(bounds), "") // The last cell has no end.
	for i, start := range bounds[:len(bounds)-1] {
		if dead.Contains(start) {
			cells = append(cells, Stretch{Span: ranges.Span{Start: start, End: bounds[i+1]}})
		}
	}
	return cells
}

// ChooseSystem returns the best copy of the system range that can be read in full, or nil.
func ChooseSystem(copies []Copy) (best *Copy) {
	for i := range copies {
		if c := &copies[i]; c.Desc.ID == ranges.SystemRange && len(c.Unreadable) == 0 && (best == nil || c.compare(best) < 0) {
			best = c
		}
	}
	return best
}
