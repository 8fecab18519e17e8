package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// A glancer notes the ranges for which its store has asked a leader to compare.
type glancer struct {
	*lone
	asked map[ranges.RangeID]bool
}

func (g *glancer) Send(_ ranges.NodeID, m *wire.Message) {
	if m.Kind == wire.KindAskSum {
		g.asked[m.Range] = true
	}
}

// Each range has eight entries, and gets a new leader at the same moment. No second append follows.
func TestAFailoverDuringAnUpgradeReadsLogsAtAPace(t *testing.T) {
	for name, c := range map[string]struct {
		cluster                 version.Version
		ranges, entryBytes, now int
	}{
		"large entries":           {version.V0_1, 8, 1 << 20, 1},
		"many ranges":             {version.V0_1, 100, 0, 7},
		"the upgrade is finished": {version.V0_2, 100, 0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			g := &glancer{lone: newLone(t), asked: map[ranges.RangeID]bool{}}
			g.Engine = memengine.New()
			var entries []*raftpb.Entry
			for i := range uint64(8) {
				entries = append(entries, entry(2+i, 2))
				entries[i].Data = make([]byte, c.entryBytes)
			}
			for i := range c.ranges {
				desc := ranges.InitialDescriptor(ranges.FirstRange+ranges.RangeID(i), 1, 2, 3)
				desc.Span = ranges.Span{Start: string(rune(1 + i)), End: string(rune(2 + i))}
				g.must(Bootstrap(g, desc))
				g.log.Group(desc.ID).Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
				g.log.Group(desc.ID).Append(raftlog.State{Replica: 1, Term: 2, Commit: 1}, entries)
			}
			s, err := Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, g, g.log, g)
			g.must(err)
			s.Configure(Settings{ClusterVersion: c.cluster})
			g.run(s, 100*time.Millisecond)
			for _, id := range s.Ranges() {
				s.Receive(3, &wire.Message{Kind: wire.KindRaft, Range: id, From: 3, To: 1, Raft: message(raftpb.MsgApp, 3, 3, 9, 2, 1, entry(10, 3))})
			}
			g.run(s, 10*time.Millisecond)
			if n := len(g.asked); n != c.now {
				t.Errorf("%d ranges ask at once, want %d", n, c.now)
			}
			g.run(s, 2*time.Second)
			if n := len(g.asked); n != c.ranges {
				t.Errorf("only %d ranges have asked in the end", n)
			}
		})
	}
}
