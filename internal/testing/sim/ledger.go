package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A ledger is what is true of the cluster, which no node knows: it looks at every
// store after each of its turns, and at every disk after each sync.
type ledger struct {
	c    *cluster
	all  []*rangeLedger // In order of birth.
	byID map[ranges.RangeID]*rangeLedger

	committedAt map[wire.WriteID]position // The first committed entry that holds each write.
	replaced    []*rangeLedger            // By a merge or a recovery, and so no longer in all.
	ever        []*rangeLedger            // Those of both lists, in order of birth.
	offices     []office                  // Kept from the first request with a time to live.
}

type rangeLedger struct {
	id      ranges.RangeID
	descs   []*ranges.Descriptor // By generation.
	entries map[ranges.Index]*raftpb.Entry
	last    ranges.Index  // The last committed entry,
	term    ranges.Term   // and its term.
	wroteAt time.Duration // When a write last committed.

	frozen, ended  bool          // It has committed a Freeze or a Merge; a merge has replaced it.
	forgetsHastily bool          // It has ended although it had sessions, as only Settings.HastyMerges allows.
	reshapedAt     time.Duration // When it last froze or thawed.

	leaders    map[ranges.Term]ranges.ReplicaID
	leader     ranges.Replica // The last to be elected.
	leaderTerm ranges.Term
	servedTerm ranges.Term // The last that is in offices.

	disks  map[ranges.ReplicaID]*diskRecord
	buried map[ranges.NodeID]ranges.ReplicaID // The last that each node has removed for good.
}

// A diskRecord is what one replica has made durable.
type diskRecord struct {
	state   raftlog.State
	through map[ranges.Term]ranges.Index // The last entry of each term.
	skipped bool                         // Its log has skipped, and it has had no data since.
}

// A processLedger is what the ledger remembers about one process.
type processLedger struct {
	local      []ranges.RangeID
	localKnown bool
	seen       map[ranges.RangeID]replica.Status
	told       map[ranges.RangeID]ranges.Index // The highest commit that it has sent as a leader, if that was news.
	burials    []burial
	waiting    []*arrival
}

// A burial is a removal that counts once the log is synced that far.
type burial struct {
	of      *rangeLedger
	replica ranges.ReplicaID
	at      raftlog.Position
}

func newProcessLedger() processLedger {
	return processLedger{seen: map[ranges.RangeID]replica.Status{}, told: map[ranges.RangeID]ranges.Index{}}
}

func (r *rangeLedger) latest() *ranges.Descriptor { return r.descs[len(r.descs)-1] }

func (r *rangeLedger) disk(id ranges.ReplicaID) *diskRecord {
	if r.disks[id] == nil {
		r.disks[id] = &diskRecord{through: map[ranges.Term]ranges.Index{}}
	}
	return r.disks[id]
}

// owner returns the range that holds key now. During a recovery that may be one which is partly replaced.
func (l *ledger) owner(key []byte) (owner *rangeLedger) {
	for _, list := range [...][]*rangeLedger{l.all, l.replaced} {
		for _, r := range list {
			if d := r.latest(); holds(d, key) && (owner == nil || d.Generation.Era() > owner.latest().Generation.Era()) {
				owner = r
			}
		}
	}
	if owner == nil {
		l.c.violated(Equal, "no range holds %q", key)
	}
	return owner
}

// known returns the ranges of which a stale route may be about.
func (l *ledger) known() []*rangeLedger {
	if l.c.profile.merging || slices.ContainsFunc(l.replaced, func(r *rangeLedger) bool { return r.ended }) {
		return l.ever
	}
	return l.all
}

// noteReplaced takes out of all the ranges that a merge or a recovery has replaced by the one that d describes.
func (l *ledger) noteReplaced(d *ranges.Descriptor) {
	l.all = slices.DeleteFunc(slices.Clone(l.all), func(r *rangeLedger) bool {
		replaced := (d.ID == ranges.SystemRange) == (r.id == ranges.SystemRange) && d.Replaces(r.latest())
		if replaced {
			l.replaced, r.ended = append(l.replaced, r), !d.Generation.Rebuilt()
			if r.ended && !r.frozen && r.latest().Span.Start != d.Span.Start {
				l.c.violated(OneLeader, "%v takes the keys of %v, which is not frozen", d, r.latest())
			}
			r.forgetsHastily = r.ended && r.wroteAt != 0 && l.c.now-r.wroteAt < answerWithin
		}
		return replaced
	})
}

// describe records a descriptor that some replica has applied.
func (l *ledger) describe(d *ranges.Descriptor) *rangeLedger {
	r := l.byID[d.ID]
	if r == nil || d.Generation.Recovery() > r.latest().Generation.Recovery() { // The system range keeps its ID.
		l.noteReplaced(d)
		r = &rangeLedger{
			id: d.ID, entries: map[ranges.Index]*raftpb.Entry{}, leaders: map[ranges.Term]ranges.ReplicaID{},
			disks: map[ranges.ReplicaID]*diskRecord{}, buried: map[ranges.NodeID]ranges.ReplicaID{},
		}
		l.all, l.ever, l.byID[d.ID] = append(l.all, r), append(l.ever, r), r
	}
	for _, known := range r.descs {
		if known.Generation == d.Generation {
			if !bytes.Equal(known.Append(nil), d.Append(nil)) {
				l.c.violated(Equal, "one generation has two descriptors: %v and %v", known, d)
			}
			return r
		}
	}
	if len(r.descs) == 0 || d.Generation > r.latest().Generation {
		l.checkIDsAreNew(r, d)
		r.descs = append(r.descs, d)
	}
	return r
}

// describeParts records the ranges that a split on p has just made.
func (l *ledger) describeParts(p *process) {
	for _, id := range p.store.Ranges() {
		if s, _ := p.store.Status(id); l.byID[id] == nil {
			l.describe(s.Desc)
		}
	}
}

func (l *ledger) checkIDsAreNew(r *rangeLedger, d *ranges.Descriptor) {
	for _, now := range d.Replicas {
		for _, old := range r.descs {
			then, existed := old.Replica(now.ID)
			if _, stayed := r.latest().Replica(now.ID); existed && (!stayed || then.Node != now.Node) {
				l.c.violated(Removed, "%v uses the ID of %v again", d, then)
			}
		}
	}
}

// logContents notes what p's log holds now. Calling the result says that this
// much is durable.
func (l *ledger) logContents(p *process) (durable func()) {
	type fact struct {
		disk  *diskRecord
		state raftlog.State
		term  ranges.Term
		index ranges.Index
	}
	var facts []fact
	for _, r := range l.known() {
		g := p.log.Lookup(r.id)
		if g == nil || g.State().Replica == 0 || g.State().Removed {
			continue
		}
		disk, later := r.disk(g.State().Replica), ranges.Term(math.MaxUint64)
		for i := g.Last(); i >= g.Truncated(); i-- {
			term, _ := g.Term(i)
			known := disk.through[term] >= i
			if term != later && (!known || disk.state != g.State()) {
				facts, later = append(facts, fact{disk, g.State(), term, i}), term
			}
			if known || i == 0 {
				break
			}
		}
	}
	position := p.log.Appended()
	return func() {
		for _, f := range facts {
			f.disk.state, f.disk.through[f.term] = f.state, max(f.disk.through[f.term], f.index)
		}
		p.burials = slices.DeleteFunc(p.burials, func(b burial) bool {
			if b.at <= position {
				b.of.buried[p.id] = max(b.of.buried[p.id], b.replica)
			}
			return b.at <= position
		})
	}
}

// observe looks at p's replicas after a turn.
func (l *ledger) observe(p *process) {
	if !p.localKnown {
		p.local, p.localKnown = p.store.Ranges(), true
	}
	for _, id := range p.local {
		now, ok := p.store.Status(id)
		before := p.seen[id]
		if !ok || (now.ID == before.ID && now.Commit == before.Commit && now.Desc == before.Desc) {
			continue
		}
		p.seen[id] = now
		r := l.byID[id]
		if now.Desc != before.Desc {
			r = l.describe(now.Desc)
		}
		r.disk(now.ID).skipped = false
		if now.ID <= r.buried[p.id] {
			l.c.violated(Removed, "%v has replica %d of %v again, after removing %d", p.id, now.ID, id, r.buried[p.id])
		}
		if now.ID != before.ID {
			before = replica.Status{Desc: now.Desc}
		}
		if now.Desc.Generation+2 <= r.latest().Generation && now.Desc != before.Desc {
			l.c.count("two-configs-behind")
		}
		l.commit(p, r, before, now)
	}
	l.checkLeftovers(p)
	if l.c.expiring {
		l.noteOffices(p)
	}
}

// noteTold takes each message that p sends.
func (l *ledger) noteTold(p *process, m *wire.Message) {
	if t := m.Raft.GetType(); m.Kind != wire.KindRaft || t != raftpb.MsgApp && t != raftpb.MsgHeartbeat {
		return
	}
	if r, commit := l.byID[m.Range], ranges.Index(m.Raft.GetCommit()); r != nil && commit > r.last {
		p.told[m.Range] = max(p.told[m.Range], commit)
	}
}

// observeLastWords stands in for observe after a turn that p has not lived through. The commits
// that it has told of are judged as its own, or they would pass for ones that a follower has inferred.
func (l *ledger) observeLastWords(p *process) {
	for _, r := range l.ever {
		if before, seen := p.seen[r.id]; seen && l.byID[r.id] == r && p.told[r.id] > r.last {
			now := before
			now.Commit = p.told[r.id]
			l.c.count("commit-in-last-words")
			l.commit(p, r, before, now)
		}
	}
}

// commit compares the entries that a replica has found committed with those that
// others did, and takes down the ones that it is the first to commit.
func (l *ledger) commit(p *process, r *rangeLedger, before, now replica.Status) {
	g := p.log.Lookup(r.id)
	lo, hi := max(before.Commit, g.Truncated())+1, min(now.Commit, g.Last())+1
	if lo >= hi {
		return
	}
	entries := p.entries(g, lo, hi)
	for _, e := range entries {
		index := ranges.Index(e.GetIndex())
		if known := r.entries[index]; known == nil {
			r.entries[index] = e
			l.noteWrites(r, e)
			l.noteMerging(p, r, e)
			l.checkChange(r, e, before.Desc.Generation)
		} else if known.GetTerm() != e.GetTerm() || !bytes.Equal(known.Data, e.Data) {
			l.c.violated(Equal, "%v commits entry %d of %v from term %d, but another one from term %d was committed there",
				p.id, index, r.id, e.GetTerm(), known.GetTerm())
		}
	}
	if index, term := hi-1, ranges.Term(entries[len(entries)-1].GetTerm()); index > r.last {
		l.checkDurable(p, r, before.Desc.Generation, index, term, r.leaders[term] != now.ID)
		if term > r.term && !r.frozen {
			p.afterTurn = append(p.afterTurn, func() { l.c.checkOnlyServer(p, now.Desc) })
		}
		r.last, r.term = index, term
	}
}

func (l *ledger) noteWrites(r *rangeLedger, e *raftpb.Entry) {
	if writes, ok := statemachine.DecodeWrites(e.Data); ok && e.GetType() == raftpb.EntryNormal {
		r.wroteAt = l.c.now
		for w := range writes.All() {
			if _, earlier := l.committedAt[w.ID]; !earlier {
				l.committedAt[w.ID] = position{r, ranges.Index(e.GetIndex())}
			}
		}
	}
}

// checkDurable requires that a newly committed entry be on the disks of a
// majority of every voter set. One turn can commit entries and then apply a
// change that was among them, so the sets from either end of the turn will do. Only in a joint
// configuration may a commit be inferred by another replica than the leader, and only by the latest
// one's sets, however far behind that replica is.
func (l *ledger) checkDurable(p *process, r *rangeLedger, since ranges.Generation, index ranges.Index, term ranges.Term, inferred bool) {
	has := func(rep ranges.Replica) bool { return r.disk(rep.ID).through[term] >= index }
	for _, d := range r.descs {
		if inferred && d.Joint() {
			since = max(since, d.Generation)
		}
	}
	for _, d := range r.descs {
		if d.Generation >= since && (d.Joint() || !inferred) && majorities(d, has) {
			if inferred {
				l.c.count("commit-inferred")
			}
			if d.Joint() {
				l.c.count("commit-while-joint")
			}
			return
		}
	}
	holders := slices.DeleteFunc(slices.Clone(r.latest().Replicas), func(rep ranges.Replica) bool { return !has(rep) })
	l.c.violated(Durable, "%v commits entry %d of %v, which only %v have synced", p.id, index, r.latest(), holders)
}

// majorities is Descriptor.Quorum written again, so that a mistake in that one
// cannot excuse itself.
func majorities(d *ranges.Descriptor, counts func(ranges.Replica) bool) bool {
	for _, alone := range []ranges.Role{ranges.Outgoing, ranges.Incoming} {
		members, counted := 0, 0
		for _, rep := range d.Replicas {
			if rep.Role == ranges.Voter || rep.Role == alone {
				members++
				if counts(rep) {
					counted++
				}
			}
		}
		if 2*counted <= members {
			return false
		}
	}
	return true
}

// holdsZombie reports whether p has a replica that its range has removed.
func (p *process) holdsZombie() bool {
	return slices.ContainsFunc(p.local, func(id ranges.RangeID) bool {
		s, ok := p.store.Status(id)
		return ok && (p.c.ledger.byID[id].ended || p.c.ledger.byID[id].latest().Removed(s.ID))
	})
}
