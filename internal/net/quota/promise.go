package quota

import "sync/atomic"

// Promises is the room that one port has set aside for the answers to writes that destroy the values which they
// return. Such an answer cannot be had again, so the write begins only with a promise, and an answer that is no longer
// than was promised is held whatever else is. The zero Promises is ready for use, and it is safe for concurrent use.
//
// A port may promise half the budget. It may do so until a quarter more than the budget is held,
// so that clients which hold all they can get no such write refused.
type Promises struct{ bytes atomic.Int64 }

// Make reports whether it has promised so many bytes to a. If so, End must follow.
func (p *Promises) Make(a *Account, bytes int) bool { return p.makeWithin(a, bytes, 1) }

// MakeInReserve is Make for a write that has been begun. It goes beyond the reserve of FitsPromised,
// which the values of such writes may have filled.
func (p *Promises) MakeInReserve(a *Account, bytes int) bool { return p.makeWithin(a, bytes, 3) }

// makeWithin promises until so many quarters more than the budget are held.
func (p *Promises) makeWithin(a *Account, bytes int, quarters int64) bool {
	budget, promised := a.pool.limits.Bytes, p.bytes.Add(int64(bytes))
	alone := promised == int64(bytes) // Or a value that is longer than half the budget could never be had.
	if bytes < AllowanceBytes/8 || alone && a.Fits(bytes) || promised <= budget/2 && a.pool.held.Load()+promised <= budget+quarters*budget/4 {
		return true
	}
	p.End(bytes)
	return false
}

// End ends a promise, once its answer is held or will not come.
func (p *Promises) End(bytes int) {
	if bytes != 0 {
		p.bytes.Add(-int64(bytes))
	}
}

// FitsPromised is Fits for such an answer. One that is longer than was promised has a reserve of half the budget.
func (a *Account) FitsPromised(bytes, promised int) bool {
	return bytes <= promised || a.Fits(bytes) || a.pool.held.Load()+int64(bytes) <= a.pool.limits.Bytes*3/2
}
