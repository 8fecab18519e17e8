package ranges

import "fmt"

// An Era is the upper half of a Generation. A range keeps its era for life, and the parts of a split inherit it. A merge or a recovery
// ends some ranges, and gives their keys to one of a later era. So generations rise along the history of every key.
//
// Until a cluster is at 0.3.0, an era is just that number. Afterwards it has the number above mergeBits, and a count from firstCounted below.
type Era uint32

const (
	eraShift = 32

	mergeBits        = 20
	mergeMask    Era = 1<<mergeBits - 1
	firstCounted     = Era(LastRecovery) + 1
)

// Era returns g's.
func (g Generation) Era() Era { return Era(g >> eraShift) }

// First returns the generation at which the ranges that begin e start.
func (e Era) First() Generation { return Generation(e) << eraShift }

// CountsMerges reports whether e began in a cluster of 0.3.0 or later.
func (e Era) CountsMerges() bool { return e >= firstCounted }

// Era returns the one that r begins, in a cluster of 0.3.0 or later. It is later than any that merges can reach before r.
func (r Recovery) Era() Era { return Era(r)<<mergeBits | firstCounted }

// Recovery returns the last recovery that rebuilt any keys of a range at generation g.
func (g Generation) Recovery() Recovery {
	if e := g.Era(); e.CountsMerges() {
		return Recovery(e >> mergeBits)
	}
	return Recovery(g.Era())
}

// Rebuilt reports whether g's era was begun by a recovery, and not by a merge.
func (g Generation) Rebuilt() bool { return g.Era() != 0 && g.Era()&mergeMask <= firstCounted }

// JustMerged reports whether g is the first generation of a merged range. Some of its voters may lack its data yet.
func (g Generation) JustMerged() bool {
	return g.Era()&mergeMask > firstCounted && g == g.Era().First()
}

// Replaces reports whether d proves that a merge or a recovery has ended the user range that old describes.
// A range keeps its first key for as long as it exists, so it is gone once another holds that key.
func (d *Descriptor) Replaces(old *Descriptor) bool {
	return d.Generation.Era() > old.Generation.Era() && d.Span.Contains([]byte(old.Span.Start))
}

// Merge returns the range that takes the place of d and of its right neighbour, on d's nodes.
func (d *Descriptor) Merge(right *Descriptor, id RangeID) (*Descriptor, error) {
	latest := max(d.Generation, right.Generation)
	era := max(latest.Era(), max(d.Generation.Recovery(), right.Generation.Recovery()).Era())
	if d.Move.Active() || d.ID == SystemRange || d.Span.End == "" || d.Span.End != right.Span.Start || era&mergeMask == mergeMask {
		return nil, fmt.Errorf("%v cannot merge with %v", d.ID, right.ID)
	}
	merged := d.next()
	merged.ID, merged.Span.End, merged.Generation = id, right.Span.End, (era + 1).First()
	return merged, nil
}

// Renewed returns d in its next generation, with nothing else changed.
func (d *Descriptor) Renewed() *Descriptor { return d.next() }
