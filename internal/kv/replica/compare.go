package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// Raft takes two entries with one index and term for the same. But a voter that has forgotten its vote can give one term two
// leaders. So a replica that shares its range with a suspect compares contents before it takes any of its own entries for
// its leader's. See journal/bugs/fork-goes-unnoticed.md. So does one that shares it with a node of which that cannot be told.
// Any other follows at once, and compares meanwhile, since every sighting of an old copy may have been lost.

// comparedEntries is how many are summed. One would not do, since every term begins with an empty entry.
const comparedEntries = 8

// noEntries, as a Sum's After, asks only how the terms began.
const noEntries = ^ranges.Index(0)

// glanceEvery is how often a replica that does not wait for the answer asks again.
const glanceEvery = time.Second

// Both sides read the entries of a checksum on their loops, and after a failover every range wants one at once. So a node
// asks for those that can wait at a pace. A read costs readBytes besides its entry.
const (
	sumBytesPerS = 32 << 20
	readBytes    = 64 << 10
	sumBurst     = 100 * time.Millisecond
)

type sumPace struct {
	mu   sync.Mutex
	next clock.Time
}

// reserve returns when a checksum of that cost may be asked for.
func (p *sumPace) reserve(now clock.Time, bytes int64) clock.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := max(p.next, now.Add(-sumBurst))
	p.next = at.Add(time.Duration(bytes) * time.Second / sumBytesPerS)
	return at
}

// A junction is where a leader's log joins this replica's.
type junction struct {
	leader ranges.ReplicaID
	term   ranges.Term
	at     ranges.Index // The last entry that was taken for the leader's without having come from it.
	agreed ranges.Index // Through here the two logs are known to be the same, as far as they can be compared.

	had      ranges.Index // The log's last entry before this leader's first append.
	glanced  ranges.Index // Through here the terms are known to begin alike.
	glanceAt clock.Time   // When that may next be asked.
	glancing bool         // It will be asked then.
}

// compares reports whether a node of the range has, or may have, run from an old copy. During a replay its nodes are not known.
func (r *Replica) compares() bool {
	return r.suspected || len(r.env.Unjudged) > 0 && (r.Replaying() || r.listsAny(r.env.Unjudged))
}

// Compare must follow a change to Shared.Unjudged, since the replica may have begun to follow a leader.
func (r *Replica) Compare() {
	if _, leads := r.Leads(); !leads && r.compares() {
		r.askSum()
	}
}

// awaitsSum takes a message from the present leader, and reports whether Raft must not see it until the logs have been compared.
func (r *Replica) awaitsSum(leader ranges.ReplicaID, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp {
		return false
	}
	index := ranges.Index(m.GetIndex())
	if own, ok := r.log.Term(index); index >= r.commit && (!ok || own != ranges.Term(m.GetLogTerm())) {
		return false // Raft will refuse it.
	}
	// The junction is noted even without a suspect, since one may be found a moment later.
	j, at := &r.junction, max(index, r.commit)
	if term := ranges.Term(m.GetTerm()); j.leader != leader || j.term != term {
		*j = junction{leader: leader, term: term, at: at, had: r.log.Last()}
	}
	if !r.compares() {
		r.glance(m)
		return false
	}
	if j.at <= j.agreed && at > j.agreed {
		j.at = at
	}
	r.askSum()
	// A leader that runs 0.1.0 never answers. A log that may hold lost writes waits for it all the same.
	if j.at > j.agreed && (r.allAnswer() || r.guard != 0) {
		return true
	}
	j.agreed = max(j.agreed, at, index+ranges.Index(len(m.Entries))) // checkAgrees has seen those that the log has.
	return false
}

// glance compares without holding up the append m. How the terms began is in memory, so an ordinary election reads
// no old entries. But that is not saved until the upgrade is finished, and until then the entries are summed too.
func (r *Replica) glance(m *raftpb.Message) {
	j := &r.junction
	for _, e := range m.Entries {
		index := ranges.Index(e.GetIndex())
		if own, _ := r.log.Term(index); index > j.had || own != ranges.Term(e.GetTerm()) {
			break
		}
		j.at = max(j.at, index)
	}
	if j.at <= max(j.glanced, statemachine.BirthIndex) || j.glancing || r.env.Now() < j.glanceAt {
		return
	}
	j.glancing = true
	if !r.allAnswer() {
		after := min(j.at, max(r.unreadableThrough(), j.at-min(j.at, comparedEntries)))
		j.glanceAt = r.env.sums.reserve(r.env.Now(), r.log.BytesAfter(after)-r.log.BytesAfter(j.at)+int64(j.at-after)*readBytes)
	}
	r.glanceIfDue()
}

func (r *Replica) glanceIfDue() {
	j := &r.junction
	if !j.glancing || !r.due(j.glanceAt) {
		return
	}
	j.glancing, j.glanceAt = false, r.env.Now().Add(glanceEvery)
	after := noEntries
	if !r.allAnswer() {
		after = r.unreadableThrough()
	}
	r.sendTo(j.leader, wire.Message{Kind: wire.KindAskSum, Sum: &wire.Sum{Term: j.term, After: after, Through: j.at}})
}

// askSum asks the leader about the entries that end at the junction, unless they have been compared.
func (r *Replica) askSum() {
	if j := r.junction; j.at > j.agreed {
		r.sendTo(j.leader, wire.Message{Kind: wire.KindAskSum, Sum: &wire.Sum{Term: j.term, After: r.unreadableThrough(), Through: j.at}})
	}
}

func (r *Replica) tellSum(to ranges.ReplicaID, s wire.Sum) {
	if r.lead == nil || s.Term != r.term {
		return
	}
	s.After, s.Lacks = max(s.After, r.unreadableThrough(), s.Through-min(s.Through, comparedEntries)), s.Through > r.log.Last()
	if !s.Lacks {
		var err error
		s.Checksum, err = r.sum(s.After, s.Through)
		if err != nil {
			return // It will be asked again.
		}
		openings, err := r.openings(s.Through)
		if err != nil {
			return
		}
		s.Openings = string(openings.Append(nil))
	}
	r.sendTo(to, wire.Message{Kind: wire.KindSum, Sum: &s})
	r.reassure(to) // Its answer brings the append again.
}

func (r *Replica) heardSum(from ranges.ReplicaID, s wire.Sum) {
	j := &r.junction
	switch {
	case s.Term == 0:
		r.heardOpenings(s)
		return
	case from != j.leader || s.Term != j.term || s.Term < r.term || s.Through > r.log.Last():
		return
	case s.Lacks:
		r.forked(fmt.Sprintf("has committed entry %d, and its leader's log ends before that", s.Through))
	case s.After < min(r.unreadableThrough(), s.Through):
		return // Some have gone since. The next append asks again.
	}
	own, err := r.sum(s.After, s.Through)
	if err != nil {
		return
	}
	if own != s.Checksum {
		r.forked(fmt.Sprintf("has other entries than its leader in (%d, %d], although their last has the same term", s.After, s.Through))
	}
	if !r.checkOpenings(s) {
		return
	}
	j.glanced = max(j.glanced, s.Through)
	if s.After != noEntries {
		j.agreed = max(j.agreed, s.Through)
	}
}

// checkOpenings compares what is left of entries that either log has dropped. It reports whether it could read that.
func (r *Replica) checkOpenings(s wire.Sum) bool {
	encoded := codec.NewReader([]byte(s.Openings))
	theirs := statemachine.ReadOpenings(encoded)
	own, err := r.openings(s.Through)
	if err != nil || encoded.Close() != nil {
		return false
	}
	if term, found := own.Conflict(theirs, s.Through); found {
		r.forked(fmt.Sprintf("has other entries than its leader at the start of term %d", term))
	}
	dropped := s.After != noEntries && s.After > statemachine.BirthIndex && s.After+comparedEntries > s.Through
	if r.guard != 0 && dropped && len(theirs) == statemachine.KeptOpenings && theirs[0].First > s.Through {
		r.forked("cannot tell whether its leader has its entries, after so many elections")
	}
	return true
}

// openings returns those of the applied entries, and of the log's as far as through.
func (r *Replica) openings(through ranges.Index) (statemachine.Openings, error) {
	all, before := r.state.Openings(), r.state.AppliedTerm
	for i := r.state.Applied + 1; i <= through; i++ {
		term, _ := r.log.Term(i)
		if all.Wants(i, term, before) {
			entries, err := r.log.Entries(i, i+1, 0)
			if err != nil {
				return nil, err
			}
			all = all.Add(i, term, before, entries[0].Data)
		}
		before = term
	}
	return all, nil
}

// checkSame takes a leader's entry for which the log has one of the same term.
func (r *Replica) checkSame(e *raftpb.Entry) {
	index := ranges.Index(e.GetIndex())
	if index <= r.unreadableThrough() {
		return
	}
	if own, err := r.log.Entries(index, index+1, 0); err == nil && !bytes.Equal(own[0].Data, e.Data) {
		r.forked(fmt.Sprintf("has another entry %d of term %d than its leader", index, e.GetTerm()))
	}
}

func (r *Replica) unreadableThrough() ranges.Index { return max(r.log.Truncated(), r.log.Lost()) }

// sum returns a checksum of the entries in (after, through].
func (r *Replica) sum(after, through ranges.Index) (sum uint32, err error) {
	for i := after; i < through; i++ {
		entries, err := r.log.Entries(i+1, i+2, 0)
		if err != nil {
			return 0, err
		}
		sum = crc32.Update(sum, crc32.IEEETable, binary.LittleEndian.AppendUint64(nil, entries[0].GetTerm()))
		sum = crc32.Update(sum, crc32.IEEETable, entries[0].Data)
	}
	return sum, nil
}
