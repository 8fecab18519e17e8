package raftlog_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

const modelGroups = 12

// A version is what a group should be after one record. It is never truncated.
type version struct {
	at       raftlog.Position
	state    raftlog.State
	base     ranges.Index
	baseTerm ranges.Term
	entries  []*raftpb.Entry
}

func (v version) last() ranges.Index { return v.base + ranges.Index(len(v.entries)) }

func (v version) term(i ranges.Index) ranges.Term {
	if i == v.base {
		return v.baseTerm
	}
	return ranges.Term(v.entries[i-v.base-1].GetTerm())
}

// A model drives a log at random, and remembers every version of every group.
type model struct {
	t              *testing.T
	rng            *rand.Rand
	fs             *memfs.FS
	opts           raftlog.Options
	log            *raftlog.Log
	versions       [modelGroups][]version
	batch          *raftlog.Batch
	maintenance    *raftlog.Maintenance
	gather         *raftlog.Gather
	gathered       bool
	written        bool
	maintenanceRan bool
	synced         raftlog.Position
}

func (m *model) at(id int, p raftlog.Position) version {
	for _, v := range slices.Backward(m.versions[id]) {
		if v.at <= p {
			return v
		}
	}
	return version{}
}

func (m *model) change() {
	// Most groups are nearly idle, so their records must be carried forward.
	id := m.rng.IntN(m.rng.IntN(m.rng.IntN(modelGroups)+1) + 1)
	g, v := m.log.Group(ranges.RangeID(id)), m.at(id, math.MaxUint64)
	v.state.Term++
	v.state.Vote = ranges.ReplicaID(m.rng.IntN(4))
	if m.rng.IntN(25) == 0 {
		v.base, v.baseTerm, v.entries = ranges.Index(m.rng.IntN(100)), v.state.Term, nil
		v.state.Replica, v.state.Removed, v.state.Commit = v.state.Replica+1, m.rng.IntN(2) == 0, v.base
		v.at = g.Reset(v.state, v.base, v.baseTerm)
	} else {
		prev, added := v.last(), make([]*raftpb.Entry, m.rng.IntN(4))
		if len(added) > 0 && m.rng.IntN(5) == 0 {
			prev = m.between(v.state.Commit, prev)
		}
		for i := range added {
			added[i] = entry(prev+1+ranges.Index(i), v.state.Term, m.rng.IntN(2)*m.rng.IntN(400))
		}
		v.entries = slices.Concat(v.entries[:prev-v.base], added)
		v.state.Commit = m.between(v.state.Commit, v.last())
		v.at = g.Append(v.state, added)
	}
	m.versions[id] = append(m.versions[id], v)
	if m.rng.IntN(3) == 0 {
		g.Evict(m.between(0, g.Last()+1))
	}
}

func (m *model) truncateThrough(g *raftlog.Group, _ bool) (ranges.Index, bool) {
	return g.State().Commit * ranges.Index(min(1, m.rng.IntN(4))), false
}

func (m *model) between(lo, hi ranges.Index) ranges.Index {
	return lo + ranges.Index(m.rng.IntN(int(hi-lo)+1))
}

// advanceBatch and advanceMaintenance take one step, so that the two interleave.
func (m *model) advanceBatch() {
	switch {
	case m.batch == nil:
		m.log.TrimCache()
		m.batch, m.written = m.log.Seal(), false
	case !m.written:
		must(m.t, m.batch.Write())
		m.written = true
	default:
		m.log.Finish(m.batch)
		m.batch, m.synced = nil, m.log.Synced()
	}
}

func (m *model) advanceMaintenance() {
	switch {
	case m.maintenance == nil:
		m.maintenance, m.maintenanceRan = m.log.Maintenance(), false
	case !m.maintenanceRan:
		must(m.t, m.maintenance.Do())
		m.maintenanceRan = true
	default:
		m.log.FinishMaintenance(m.maintenance)
		m.maintenance = nil
	}
}

// advanceReclaim also checks that only a Gather reads.
func (m *model) advanceReclaim() {
	switch reads := m.fs.Reads(); {
	case m.gather == nil:
		m.gather, m.gathered = m.log.Reclaim(m.truncateThrough).Gather, false
		if m.fs.Reads() != reads {
			m.t.Fatal("Reclaim has read the disk")
		}
	case !m.gathered:
		m.gather.Do()
		m.gathered = true
	default:
		m.log.FinishGather(m.gather)
		m.gather = nil
		m.advanceReclaim()
	}
}

// check compares l with the model as of l's last record.
func (m *model) check(l *raftlog.Log) {
	m.t.Helper()
	if l.Synced() < m.synced {
		m.t.Fatalf("synced through %d, but found only %d", m.synced, l.Synced())
	}
	for id := range modelGroups {
		g, v := l.Group(ranges.RangeID(id)), m.at(id, l.Appended())
		if g.State() != v.state || g.Last() != v.last() || g.Truncated() < v.base || g.Truncated() > v.state.Commit {
			m.t.Fatalf("group %d is %+v (%d, %d], want %+v (%d, %d]",
				id, g.State(), g.Truncated(), g.Last(), v.state, v.base, v.last())
		}
		want, payload := v.entries[g.Truncated()-v.base:], 0
		for i := g.Truncated(); i <= g.Last(); i++ {
			if term, _ := g.Term(i); term != v.term(i) {
				m.t.Fatalf("group %d has term %d at %d, want %d", id, term, i, v.term(i))
			}
		}
		for len(want) > 0 {
			got, err := g.Entries(ranges.Index(want[0].GetIndex()), g.Last()+1, uint64(m.rng.IntN(3000)))
			must(m.t, err)
			for _, e := range got {
				if !sameEntry(e, want[0]) {
					m.t.Fatalf("group %d has %v, want %v", id, e, want[0])
				}
				want, payload = want[1:], payload+len(e.Data)
			}
		}
		if g.BytesAfter(0) != int64(payload) {
			m.t.Fatalf("group %d counts %d bytes, want %d", id, g.BytesAfter(0), payload)
		}
	}
}

func sameEntry(a, b *raftpb.Entry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
}

// checkCrash cuts the power to a copy of the disk.
func (m *model) checkCrash() {
	fs := m.fs.Clone()
	fs.Crash(m.rng)
	m.check(open(m.t, fs, m.opts))
}

// restart carries on from a crash in the middle of a batch.
func (m *model) restart() {
	if m.batch != nil && !m.written {
		m.fs.SetHook(failing(memfs.SyncFile, errCrashed))
		_ = m.batch.Write()
	}
	if m.rng.IntN(2) == 0 {
		m.fs.Crash(m.rng)
	}
	m.fs.SetHook(func(memfs.Op, string) error { m.checkCrash(); return nil })
	m.log, m.batch, m.maintenance, m.gather = open(m.t, m.fs, m.opts), nil, nil, nil
	m.check(m.log)
	m.synced = m.log.Synced()
	for id := range m.versions {
		m.versions[id] = slices.DeleteFunc(m.versions[id], func(v version) bool { return v.at > m.synced })
	}
	m.checkCrash()
}

func TestRandomWorkSurvivesACrashAtEveryStep(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: rand.New(rand.NewPCG(seed, 0)), fs: memfs.New(), opts: raftlog.Options{
				SegmentBytes: 2048 << (seed % 3), RetentionBytes: 100 << (seed % 4 * 2), LimitBytes: 12000, CacheBytes: 3000,
			}}
			m.restart()
			steps := 2000
			if inSectors(t) {
				steps = 3000 // Its smallest segments are larger, and must be recycled as often.
			}
			for range steps {
				m.step()
				must(t, m.log.CheckInvariants())
			}
			if most := int64(m.log.Appended()/2) + parityBytes(t, m.fs); m.log.DiskBytes() > most {
				t.Errorf("the log takes %d bytes after %d were written", m.log.DiskBytes(), m.log.Appended())
			}
		})
	}
}

func (m *model) step() {
	if m.gather != nil {
		m.advanceReclaim()
	}
	switch n := m.rng.IntN(100); {
	case n < 45:
		m.change()
	case n < 75:
		m.advanceBatch()
	case n < 87:
		m.advanceMaintenance()
	case n < 96:
		m.advanceReclaim()
	case n < 99:
		m.check(m.log)
	default:
		m.restart()
	}
}
