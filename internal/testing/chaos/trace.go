package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/faultinject"
)

// reportLag is how long a node's report may take to be recorded.
const reportLag = 2 * time.Second

// A rangeVersion is one generation of a range, which has committed.
type rangeVersion struct {
	*ranges.Descriptor
	seen time.Duration // When the first replica reported it.
	term ranges.Term   // The least term in which one did; it committed no later.
}

type election struct {
	at      time.Duration
	desc    *ranges.Descriptor
	replica ranges.ReplicaID
	term    ranges.Term
}

// A served read was answered by the very node that it was sent to.
type served struct {
	node      ranges.NodeID
	id        ranges.RangeID
	call, end time.Duration
}

// A trace is the history of every range's membership and leadership, put
// together from what each replica reports.
type trace struct {
	*runLog
	mu        sync.Mutex
	versions  map[ranges.RangeID][]rangeVersion // By generation.
	elections []election
}

func newTrace(j *runLog) *trace {
	return &trace{runLog: j, versions: map[ranges.RangeID][]rangeVersion{}}
}

func (t *trace) add(r faultinject.Report) {
	in := codec.NewReader(r.Desc)
	d := ranges.ReadDescriptor(in)
	if in.Close() != nil {
		t.violate(Fenced, t.now(), "%v has an invalid descriptor of %v", r.Node, d.ID)
		return
	}
	t.observe(t.now(), d, r)
}

func (t *trace) observe(at time.Duration, d *ranges.Descriptor, r faultinject.Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Elected {
		t.elections = append(t.elections, election{at, d, r.Replica, r.Term})
	}
	// A report that names no term says nothing of when its descriptor committed.
	term, versions := cmp.Or(r.Term, math.MaxUint64), t.versions[d.ID]
	i, known := slices.BinarySearchFunc(versions, d.Generation, func(v rangeVersion, g ranges.Generation) int {
		return cmp.Compare(v.Generation, g)
	})
	switch {
	case !known:
		t.versions[d.ID] = slices.Insert(versions, i, rangeVersion{d, at, term})
	case versions[i].String() != d.String():
		t.violate(Fenced, at, "%v has %v, but another replica had %v", r.Node, d, versions[i])
	default:
		versions[i].term = min(versions[i].term, term)
	}
}

// latest returns the newest descriptor of every range.
func (t *trace) latest() []*ranges.Descriptor {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all []*ranges.Descriptor
	for _, id := range slices.Sorted(maps.Keys(t.versions)) {
		all = append(all, t.versions[id][len(t.versions[id])-1].Descriptor)
	}
	return all
}

// votingOn returns some range in which node has a vote, or nil.
func (t *trace) votingOn(node ranges.NodeID) *ranges.Descriptor {
	for _, d := range t.latest() {
		if r, ok := d.On(node); ok && r.Role != ranges.Learner {
			return d
		}
	}
	return nil
}

// lineage returns every version that has held key, oldest first. Generations
// go on counting across splits.
func (t *trace) lineage(key string) (line []rangeVersion) {
	for id, versions := range t.versions {
		for _, v := range versions {
			if id != ranges.SystemRange && v.Span.Contains([]byte(key)) {
				line = append(line, v)
			}
		}
	}
	slices.SortFunc(line, func(a, b rangeVersion) int { return cmp.Compare(a.Generation, b.Generation) })
	return line
}

// inForce returns the versions of line that were the newest known at some
// moment between from and to.
func inForce(line []rangeVersion, from, to time.Duration) (found []*ranges.Descriptor) {
	for _, v := range slices.Backward(line) {
		if v.seen <= to {
			found = append(found, v.Descriptor)
		}
		if v.seen <= from {
			break
		}
	}
	return found
}

// check looks for replicas that came back, led or served after their removal.
// A removed replica's vote shows in what it would cause: two leaders of a term,
// or a leader that lacks acknowledged writes.
func (t *trace) check(reads []served) (found []Violation) {
	breach := func(at time.Duration, format string, args ...any) {
		found = append(found, Violation{Fenced, at, at, fmt.Sprintf(format, args...)})
	}
	for _, id := range slices.Sorted(maps.Keys(t.versions)) {
		for versions := t.versions[id]; len(versions) > 1; versions = versions[1:] {
			if before, after := versions[0], versions[1]; reusesID(before.Descriptor, after.Descriptor) {
				breach(after.seen, "a replica ID is used again in %v, after %v", after, before)
			}
		}
	}
	type reign struct {
		id   ranges.RangeID
		term ranges.Term
	}
	leaders := map[reign]ranges.ReplicaID{}
	for _, e := range t.elections {
		if other := leaders[reign{e.desc.ID, e.term}]; other != 0 && other != e.replica {
			breach(e.at, "replicas %d and %d of %v both led term %d", other, e.replica, e.desc.ID, e.term)
		}
		leaders[reign{e.desc.ID, e.term}] = e.replica
		for _, v := range t.versions[e.desc.ID] {
			if v.Removed(e.replica) && v.term < e.term {
				breach(e.at, "replica %d won term %d, though %v had committed by term %d", e.replica, e.term, v, v.term)
				break
			}
		}
	}
	for _, s := range reads {
		descs := inForce(t.versions[s.id], s.call, s.end+reportLag)
		if !slices.ContainsFunc(descs, func(d *ranges.Descriptor) bool { _, ok := d.On(s.node); return ok }) {
			breach(s.call, "%v answered a read of %v", s.node, descs)
		}
	}
	return found
}

func reusesID(before, after *ranges.Descriptor) bool {
	return after.NextReplica < before.NextReplica || slices.ContainsFunc(after.Replicas, func(r ranges.Replica) bool {
		old, present := before.Replica(r.ID)
		return before.Removed(r.ID) || (present && old.Node != r.Node)
	})
}

func (t *trace) count(r *Result) {
	r.Ranges, r.Elections = len(t.versions), len(t.elections)
	for _, e := range t.elections {
		if e.desc.Joint() {
			r.JointElections++
		}
	}
	for _, versions := range t.versions {
		for i, v := range versions[1:] {
			// A move is done when its source has gone and its target has stayed.
			if m := versions[i].Move; m.Source != 0 && v.Removed(m.Source) && !v.Removed(m.Target) {
				r.Moves++
			}
		}
	}
}
