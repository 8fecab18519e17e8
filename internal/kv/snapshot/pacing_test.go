package snapshot

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Eight chunks in each round trip of 40 ms are 13 MB/s.
func TestAFarNodeGetsAWiderWindow(t *testing.T) {
	scenario(t, func(t *testing.T, n *network, from, to *peer) {
		n.delay = 20 * time.Millisecond
		from.serveClients()
		start := time.Now()
		succeeds(t, from.offer(2, 2, megabytes(60), ranges.Balance))
		between(t, start, 700*time.Millisecond, 1100*time.Millisecond)
	})
}

// The receiver's disk has a queue, so its pace is at the floor of 10 MiB/s.
func TestACopyIsNotPacedBelowItsRangesWrites(t *testing.T) {
	for _, c := range []struct {
		writes uint32
		fixed  int64
		takes  time.Duration
	}{
		{writes: 20 << 20, takes: time.Second},
		{writes: 1 << 20, takes: 4 * time.Second},
		{writes: 20 << 20, fixed: 10 << 20, takes: 4 * time.Second},
	} {
		scenario(t, func(t *testing.T, _ *network, from, to *peer) {
			slowSyncs := func(done func() bool) {
				for !done() {
					to.ObserveSync(50 * time.Millisecond)
					time.Sleep(10 * time.Millisecond)
				}
			}
			to.SetRate(c.fixed)
			slowSyncs(func() bool { return to.Stats().RateBytesPerS == 10<<20 })
			o, start := newOffer(2, 1, 2, 40<<20, ranges.Balance), time.Now()
			o.WriteBytesPerS = c.writes
			s := from.start(o, func() engine.View { return megabytes(40) })
			slowSyncs(func() bool { return len(s.ended) > 0 })
			succeeds(t, s)
			between(t, start, c.takes*9/10, c.takes*12/10)
		})
	}
}

// Node 3 neither sends nor receives.
func TestOnlyPromptVotersHastenBalancingAndNoneSlowsIt(t *testing.T) {
	const usual = 10 * time.Second
	for name, c := range map[string]struct {
		priority    ranges.Priority
		node        ranges.NodeID
		late, spell time.Duration
		least, most time.Duration
	}{
		"a prompt voter":     {ranges.Balance, 3, time.Millisecond, time.Hour, usual * 4 / 10, usual * 55 / 100},
		"a busy voter":       {ranges.Balance, 3, 80 * time.Millisecond, time.Hour, usual * 55 / 100, usual * 7 / 10},
		"a late voter":       {ranges.Balance, 3, 200 * time.Millisecond, time.Hour, usual * 9 / 10, usual * 11 / 10},
		"a lasting overload": {ranges.Balance, 3, time.Second, time.Hour, usual * 9 / 10, usual * 11 / 10},
		"a passing one":      {ranges.Balance, 3, time.Second, 4 * time.Second, usual * 9 / 10, usual * 11 / 10},
		"another node":       {ranges.Balance, 4, time.Second, time.Hour, usual * 9 / 10, usual * 11 / 10},
		"a drain":            {ranges.Drain, 3, time.Second, time.Hour, usual * 9 / 10, usual * 11 / 10},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, _ *network, from, to *peer) {
				to.serveClients()
				to.do(func() { to.late = map[ranges.NodeID]time.Duration{c.node: c.late} })
				defer time.AfterFunc(c.spell, func() { to.do(func() { to.late = nil }) }).Stop()
				start := time.Now()
				var sends []*send
				for id := range ranges.RangeID(380) {
					o := newOffer(id+2, 1, 2, 0, c.priority)
					o.Desc.Replicas = append(o.Desc.Replicas, ranges.Replica{ID: o.Desc.NextReplica, Node: 3, Role: ranges.Voter})
					o.Desc.NextReplica++
					sends = append(sends, from.start(o, func() engine.View { return megabytes(0) }))
				}
				succeeds(t, sends...)
				between(t, start, c.least, c.most)
			})
		})
	}
}
