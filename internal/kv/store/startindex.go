package store

import (
	"cmp"
	"math"
	"strings"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// A startIndex orders the replicas of user ranges by their first keys. Two share one while a merged range
// stands beside a range that it has ended. The later era then comes last.
type startIndex struct{ tree *btree.BTreeG[placed] }

type placed struct {
	start   string
	era     ranges.Era
	replica *replica.Replica
}

func newStartIndex() startIndex {
	less := func(a, b placed) bool {
		return cmp.Or(strings.Compare(a.start, b.start), cmp.Compare(a.era, b.era)) < 0
	}
	return startIndex{btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func place(r *replica.Replica) placed {
	return placed{r.Desc().Span.Start, r.Desc().Generation.Era(), r}
}

func (x startIndex) add(r *replica.Replica)    { x.tree.Set(place(r)) }
func (x startIndex) delete(r *replica.Replica) { x.tree.Delete(place(r)) }
func (x startIndex) len() int                  { return x.tree.Len() }

func (x startIndex) has(r *replica.Replica) bool {
	found, _ := x.tree.Get(place(r))
	return found.replica == r
}

// floor returns the last replica that starts at or before key, or nil.
func (x startIndex) floor(key []byte) (r *replica.Replica) {
	x.tree.Descend(placed{start: string(key), era: math.MaxUint32}, func(p placed) bool {
		r = p.replica
		return false
	})
	return r
}

// ascend visits in order the replicas that start at from or later, until visit returns false.
func (x startIndex) ascend(from string, visit func(start string, r *replica.Replica) bool) {
	x.tree.Ascend(placed{start: from}, func(p placed) bool { return visit(p.start, p.replica) })
}

// within returns, in order, the replicas that start within span.
func (x startIndex) within(span ranges.Span) (all []*replica.Replica) {
	if span == (ranges.Span{}) {
		all = make([]*replica.Replica, 0, x.len())
	}
	x.ascend(span.Start, func(start string, r *replica.Replica) bool {
		inside := span.End == "" || start < span.End
		if inside {
			all = append(all, r)
		}
		return inside
	})
	return all
}
