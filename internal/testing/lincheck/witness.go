package lincheck

import (
	"cmp"
	"slices"
	"time"
)

// followsAsGiven reports whether one key's ops are linearizable with the writes in the
// order in which they come. A caller that knows the order, as the simulator does from
// the logs, is so spared a search among hundreds that overlap. False proves nothing.
//
// It builds the whole order, each step of which the model explains, and in which no
// operation comes before one that returned before its call. Placing a read as early as
// possible never hurts, since it changes nothing.
func followsAsGiven(ops []*Op, deadline time.Time) bool {
	if slices.ContainsFunc(ops, func(op *Op) bool { return op.Outcome != Answered }) {
		return false
	}
	writes := slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool { return !op.Kind.Writes() })
	left := slices.Clone(ops)
	slices.SortFunc(left, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	var now register
	for len(left) > 0 {
		i := slices.IndexFunc(left, func(op *Op) bool {
			_, ok := now.explains(op)
			return ok && !op.Kind.Writes() && op.Call <= left[0].Return
		})
		if i < 0 && len(writes) > 0 {
			i, writes = slices.Index(left, writes[0]), writes[1:]
		}
		if i < 0 || left[i].Call > left[0].Return || !time.Now().Before(deadline) {
			return false
		}
		var ok bool
		now, ok = now.explains(left[i])
		if !ok {
			return false
		}
		left = slices.Delete(left, i, i+1)
	}
	return true
}
