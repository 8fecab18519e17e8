package raftlog_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/raftlog"
	"github.com/drover-kv/drover/internal/ranges"
)

func TestPebbleLogSurvivesReopening(t *testing.T) {
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	l, err := raftlog.OpenPebble(dir, small)
	must(t, err)
	for step := range 5000 {
		g, term := l.Group(ranges.RangeID(rng.IntN(20))), ranges.Term(step+1)
		state, prev := raftlog.State{Replica: 1, Term: term}, max(g.Truncated()+2, g.Last()+ranges.Index(rng.IntN(3)))-2
		switch rng.IntN(50) {
		case 0:
			g.Reset(state, g.Last()+5, term)
		case 1, 2, 3:
			g.Append(state, nil)
		default:
			g.Append(state, []*raftpb.Entry{entry(prev+1, term, 300), entry(prev+2, term, 30)}[:1+rng.IntN(2)])
		}
		if l.Reclaim(everything); step%7 == 0 {
			flush(t, l)
		}
	}
	flush(t, l)
	must(t, l.Close())
	again, err := raftlog.OpenPebble(dir, small)
	must(t, err)
	defer again.Close()
	for g := range l.Groups() {
		h := again.Group(g.ID())
		term, _ := g.Term(g.Truncated())
		if got, _ := h.Term(h.Truncated()); got != term || h.State() != g.State() || h.Truncated() != g.Truncated() || h.Last() != g.Last() || g.Truncated() == 0 {
			t.Fatalf("%v: (%d, %d] %+v, want (%d, %d] %+v", g.ID(), h.Truncated(), h.Last(), h.State(), g.Truncated(), g.Last(), g.State())
		}
		for i := g.Truncated() + 1; i <= g.Last(); i++ {
			want, _ := g.Entries(i, i+1, math.MaxUint64) // From the cache.
			if got, err := h.Entries(i, i+1, math.MaxUint64); err != nil || !proto.Equal(got[0], want[0]) {
				t.Fatalf("%v entry %d: %v", g.ID(), i, err)
			}
		}
	}
}
