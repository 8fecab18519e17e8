package merge

import (
	"cmp"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// countStep is how much a leader counts before it spends an entry on that. What it has not logged is lost with its term.
const countStep = 15 * time.Minute

// keeping is a leader's count of statemachine.Keep.For. No two clocks are compared, so a fault can only make a boundary last longer.
type keeping struct {
	since  clock.Time   // From when it has yet to be counted, or zero until a merge is asked for.
	logged ranges.Index // The last Keep that was proposed.
}

func (m *Merger) kept() bool { return m.State.Edges().Keep.For > 0 && !m.Settings.HastyMerges }

// countDown follows each request for a merge, so a range that is too large or too busy for one pays nothing.
func (m *Merger) countDown() {
	k := &m.keeping
	if !m.kept() || !m.mayChangeKeep() {
		return
	}
	k.since = cmp.Or(k.since, m.Now())
	if left, passed := m.State.Edges().Keep.For, m.Now().Sub(k.since); passed >= min(left, countStep) && !m.DiskFull() {
		*k = keeping{m.Now(), m.host.Propose(statemachine.Keep{For: max(left-passed, 0)}.Encode())}
	}
}

// Keep sees that the range does not merge with its left neighbour for d from now. It reports whether that has been applied.
func (m *Merger) Keep(d time.Duration) bool {
	if !m.mayChangeKeep() {
		return false
	}
	m.keeping.since = 0
	if m.State.Edges().Keep.For >= d {
		return true
	}
	m.keeping.logged = m.host.Propose(statemachine.Keep{For: d}.Encode())
	return false
}

func (m *Merger) mayChangeKeep() bool {
	return m.State.Applied >= m.keeping.logged && !m.Holds() && !m.State.Frozen()
}
