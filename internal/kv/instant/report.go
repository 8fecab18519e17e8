package instant

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A Report is a node's answer to its release.
type Report struct {
	Node    ranges.NodeID
	Claims  []Claim
	Ballots []Ballot
}

// A Claim says that when its node began to hold, a replica had all that its range has shown clients in terms up to Term.
type Claim struct {
	Desc   *ranges.Descriptor
	Term   ranges.Term
	EndEra ranges.Era // See statemachine.Edges.
	Bytes  int64      // An estimate.
	Closed string     // Why the range refuses clients, if it does.

	Intents, Commits []intent.Ticket
}

// A Ballot is where a replica stood in its range's elections, when its node was released.
type Ballot struct {
	Range         ranges.RangeID
	Replica, Vote ranges.ReplicaID
	Term          ranges.Term
	Stands        bool // It is a candidate or the leader, and has not served in this term.
}

// Append implements rpc.Message.
func (m *Report) Append(b []byte) []byte {
	b = codec.AppendCount(codec.AppendUint(b, m.Node), len(m.Claims))
	for _, c := range m.Claims {
		b = codec.AppendBytes(codec.AppendInt(codec.AppendUint(codec.AppendUint(c.Desc.Append(b), c.Term), c.EndEra), c.Bytes), c.Closed)
		b = appendTickets(appendTickets(b, c.Intents), c.Commits)
	}
	for _, v := range m.Ballots {
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, v.Range), v.Replica), v.Vote)
		b = codec.AppendBool(codec.AppendUint(b, v.Term), v.Stands)
	}
	return b
}

// Read implements rpc.Message.
func (m *Report) Read(r *codec.Reader) {
	m.Node = codec.Uint[ranges.NodeID](r)
	for range r.Count() {
		m.Claims = append(m.Claims, Claim{ranges.ReadDescriptor(r), codec.Uint[ranges.Term](r), codec.Uint[ranges.Era](r), r.Int(), string(r.Bytes()), readTickets(r), readTickets(r)})
	}
	for r.More() {
		b := Ballot{Range: codec.Uint[ranges.RangeID](r), Replica: codec.Uint[ranges.ReplicaID](r), Vote: codec.Uint[ranges.ReplicaID](r)}
		b.Term, b.Stands = codec.Uint[ranges.Term](r), r.Bool()
		m.Ballots = append(m.Ballots, b)
	}
}

func appendTickets(b []byte, tickets []intent.Ticket) []byte {
	b = codec.AppendCount(b, len(tickets))
	for _, t := range tickets {
		b = codec.AppendBytes(b, t)
	}
	return b
}

func readTickets(r *codec.Reader) (tickets []intent.Ticket) {
	for range r.Count() {
		tickets = append(tickets, intent.Ticket(r.Bytes()))
	}
	return tickets
}
