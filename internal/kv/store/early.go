package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// earlyMessageTimeout is how long a message waits for its replica to be created. The messages
	// of a range that has just split off often arrive before this node has applied the split.
	// Answering "absent" at once would fetch a snapshot of data that is about to be there.
	earlyMessageTimeout = time.Second
	maxEarlyRanges      = 1 << 16
)

// earlyMessages holds messages for replicas that do not exist yet. For each range it keeps the
// latest message from each sender.
type earlyMessages struct {
	byRange map[ranges.RangeID][]earlyMessage
	queue   []earlyRange // In order of time.
}

type earlyMessage struct {
	from ranges.NodeID
	msg  wire.Message
}

type earlyRange struct {
	id ranges.RangeID
	at clock.Time
}

func (o *earlyMessages) add(from ranges.NodeID, m wire.Message, now clock.Time) {
	if m.Kind == wire.KindAbsent || len(o.queue) >= maxEarlyRanges {
		return
	}
	if raft := m.Raft; raft != nil && len(raft.Entries) > 0 {
		// Keep the message without its entries. It is then small, and the replica still answers it.
		m.Raft = &raftpb.Message{Type: raft.Type, From: raft.From, To: raft.To, Term: raft.Term, Index: raft.Index, LogTerm: raft.LogTerm, Commit: raft.Commit}
	}
	if o.byRange == nil {
		o.byRange = map[ranges.RangeID][]earlyMessage{}
	}
	waiting := o.byRange[m.Range]
	for i := range waiting {
		if waiting[i].from == from {
			waiting[i].msg = m
			return
		}
	}
	if waiting == nil {
		o.queue = append(o.queue, earlyRange{m.Range, now})
	}
	o.byRange[m.Range] = append(waiting, earlyMessage{from, m})
}

func (o *earlyMessages) take(id ranges.RangeID) []earlyMessage {
	waiting := o.byRange[id]
	delete(o.byRange, id)
	return waiting
}

// tick answers "absent" to the messages whose replica has not appeared in time.
func (o *earlyMessages) tick(now clock.Time, out port) clock.Time {
	for ; len(o.queue) > 0; o.queue = o.queue[1:] {
		oldest := o.queue[0]
		if due := oldest.at.Add(earlyMessageTimeout); due > now {
			return due + 50*alarmGrain
		}
		for _, w := range o.take(oldest.id) {
			out.send(w.from, wire.Message{Kind: wire.KindAbsent, Range: oldest.id, From: w.msg.To, To: w.msg.From})
		}
	}
	*o = earlyMessages{}
	return clock.Never
}
