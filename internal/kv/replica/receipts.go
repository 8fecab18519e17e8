package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/aging"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// This file connects a replica to package aging, which carries the range's clock from one leader to the next.

// moment reads the clocks afresh, since the round may have begun before an entry was proposed.
func (r *Replica) moment() aging.Moment {
	return aging.Moment{Machine: r.env.Machine, Boot: r.env.Clock(), Wall: r.env.Today()}
}

// receipt returns the encoded aging.Receipt in this replica's log.
func (r *Replica) receipt() string {
	if saved := r.log.State(); saved.Replica == r.id {
		return saved.Receipt
	}
	return ""
}

// receiptAfter returns the receipt to append together with entries, so that it is durable before they are acknowledged.
func (r *Replica) receiptAfter(entries []*raftpb.Entry, old string) string {
	for _, e := range slices.Backward(entries) {
		writes, ok := statemachine.DecodeWrites(e.Data)
		switch at := (statemachine.Position{Term: ranges.Term(e.GetTerm()), Index: ranges.Index(e.GetIndex())}); {
		case !ok || e.GetType() != raftpb.EntryNormal:
		case writes.Reading == 0:
			return "" // The range has no deadlines.
		case at.Term < r.term && old != "":
			return old // A later leader passes this entry on, perhaps after an outage that the old receipt can vouch for.
		default:
			return aging.Receipt{Position: at, Clock: writes.Reading, At: r.moment()}.Encode()
		}
	}
	return old
}

// InheritReceipt follows the opening of a range that has split off, with the receipt that Host.Born was given.
func (r *Replica) InheritReceipt(receipt aging.Receipt) {
	if state := r.hardState(); state.Receipt == "" && receipt != (aging.Receipt{}) {
		state.Receipt = receipt.Encode()
		r.log.Append(state, nil)
	}
}

// ReceiveState follows the opening of a replica from a snapshot, which stands for the entries in it.
func (r *Replica) ReceiveState() {
	if state := r.hardState(); r.state.Dated() && aging.Decode(state.Receipt).Before(r.state.Wrote()) {
		state.Receipt = aging.Receipt{Position: r.state.Wrote(), Clock: r.state.Clock(), At: r.moment()}.Encode()
		r.log.Append(state, nil)
	}
}

func (r *Replica) receiptForParts() aging.Receipt {
	return aging.Decode(r.receipt()).ForPart(r.state.Wrote())
}

// keepsReceipts reports whether the leader's entries must carry readings of the range's clock, for which replicas keep receipts.
// A range that has had such an entry is past the gate, whether or not this node has heard.
func (r *Replica) keepsReceipts() bool {
	return (r.state.Expiring().Due != 0 || r.lead.lastDeadline > r.state.Applied) &&
		(r.env.Settings.ClusterVersion >= version.Receipts || r.state.Dated())
}

// tellAge answers the candidate or the leader of a term.
func (r *Replica) tellAge(to ranges.ReplicaID, term ranges.Term) {
	r.sendTo(to, wire.Message{Kind: wire.KindAge, Extra: wire.Extra{Term: term}, Age: new(aging.Decode(r.receipt()).Age(r.moment()))})
}

func (r *Replica) heardAge(m *wire.Message) {
	if _, serves := r.Leads(); m.Extra.Term == r.term && !serves {
		r.poll.Hear(r.term, m.From, *m.Age, r.env.Clock())
	}
}

// resumeClock sets the origin of a leader that has applied all earlier entries. It reports false while that must wait for voters.
func (r *Replica) resumeClock() bool {
	if r.state.Dated() {
		now := r.moment()
		r.poll.Hear(r.term, r.id, aging.Decode(r.receipt()).Age(now), now.Boot)
		known := aging.Range{Desc: r.state.Desc, Clock: r.state.Clock(), Wrote: r.state.Wrote()}
		since, final := r.poll.Result(known, func(voter ranges.Replica) bool { return r.env.Peers.Peer(voter.Node).Answers() }, r.env.Now())
		if !final {
			r.askAges()
			return false
		}
		r.clockedAt = min(r.clockedAt, since)
	}
	if mutant.On("expiry-counts-from-election") {
		r.clockedAt = r.env.Now()
	}
	r.poll, r.lead.origin = aging.Poll{}, originOf(r.state.Clock(), r.clockedAt)
	return true
}

func (r *Replica) askAges() {
	due, next := r.poll.Ask(r.env.Now())
	r.due(next)
	for _, other := range r.state.Desc.Replicas {
		if due && other.Role != ranges.Learner && !r.poll.Heard(other.ID) {
			r.sendTo(other.ID, wire.Message{Kind: wire.KindAskAge, Extra: wire.Extra{Term: r.term}})
		}
	}
}

// awaitReceipts holds up a new leader's writes until a majority has receipts from its term. A write voids those of
// earlier terms, so one that reached a single replica would leave no majority to vouch for an outage.
func (r *Replica) awaitReceipts() {
	if r.keepsReceipts() && !mutant.On("expiry-writes-before-receipts") {
		r.proposeClockEntry()
		r.lead.writesFrom = r.lead.last
	}
}
