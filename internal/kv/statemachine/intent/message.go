// Package intent has what ranges say to each other about a transaction, and what they store about it until it is over.
// Package statemachine applies those messages, package txn sends them, and docs/internals/protocol.md teaches the protocol.
//
// Nothing here does I/O. A decoder's result aliases its input, and is empty if that is malformed.
package intent

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// An Attempt is one try of one leader at committing a transaction. The range that it leads is the attempt's home.
type Attempt struct {
	Home   ranges.RangeID
	Start  string     // The home's first key, which no split takes from it.
	Era    ranges.Era // The home's.
	Term   ranges.Term
	Serial uint64
}

func (a *Attempt) append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendUint(b, a.Home), a.Start)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, a.Era), a.Term), a.Serial)
}

func readAttempt(r *codec.Reader) Attempt {
	return Attempt{
		Home: codec.Uint[ranges.RangeID](r), Start: string(r.Bytes()), Era: codec.Uint[ranges.Era](r),
		Term: codec.Uint[ranges.Term](r), Serial: codec.Uint[uint64](r),
	}
}

// A Ticket names one applying of a Prepare. A duplicate that locks the same keys later gets another, and so never commits.
type Ticket string

// NewTicket returns that of the write at a place in an entry.
func NewTicket(id ranges.RangeID, index ranges.Index, place int) Ticket {
	return Ticket(codec.AppendCount(codec.AppendUint(codec.AppendUint(make([]byte, 0, 24), id), index), place))
}

func appendTickets(b []byte, tickets []Ticket) []byte {
	b = codec.AppendCount(b, len(tickets))
	for _, t := range tickets {
		b = codec.AppendBytes(b, t)
	}
	return b
}

func readTickets(r *codec.Reader) (tickets []Ticket) {
	for range r.Count() {
		tickets = append(tickets, Ticket(r.Bytes()))
	}
	return tickets
}

// whole returns m if r has read it without an error, and nothing is left.
func whole[M any](m M, r *codec.Reader) (_ M, ok bool) {
	if r.Close() != nil {
		return *new(M), false
	}
	return m, true
}

// A Prepare asks a range to test and lock those keys of Part that it holds. The answer is a Vote.
type Prepare struct {
	Attempt Attempt
	Waits   bool // The attempt has locked only lower keys, so it may wait for these.
	Part    wire.Transaction
}

// Encode returns the Value of the request.
func (p *Prepare) Encode() []byte {
	return p.Part.Append(codec.AppendBool(p.Attempt.append(make([]byte, 0, 64+p.Part.Bytes())), p.Waits))
}

// DecodePrepare is the inverse of Encode.
func DecodePrepare(b []byte) (Prepare, bool) {
	r := codec.NewReader(b)
	return whole(readPrepare(r), r)
}

func readPrepare(r *codec.Reader) Prepare {
	p := Prepare{Attempt: readAttempt(r), Waits: r.Bool(), Part: wire.ReadTransaction(r)}
	if p.Part.Check() != nil {
		r.Fail()
	}
	return p
}

// A Verdict is what a range has found of its part. Of two for one attempt, the greater counts.
type Verdict uint8

const (
	Sound    Verdict = iota // The keys are locked, and all steps can be taken.
	Spoiled                 // They are locked and the conditions hold, but the step at Place has met wire.NotInteger.
	Conflict                // Another attempt has one of the keys.
	Stuck                   // It has had it for so long that waiting is of no use.
	TooLong                 // The steps read more than wire.MaxOutcomeBytes.
	Failed                  // The condition at Place does not hold.
	Claimed                 // It would change a key that another turn has claimed. Only a leader says so, without its log.
)

// MaxOutcomeBytes is wire.MaxOutcomeBytes with what the encoding adds.
const MaxOutcomeBytes = wire.MaxOutcomeBytes + 16*wire.MaxTransactionItems

// A Vote answers a Prepare.
type Vote struct {
	Verdict  Verdict
	Place    uint32
	Ticket   Ticket // Empty if nothing was locked.
	Changes  bool   // A commit would change some key.
	End      string // Of the range. It has left out the keys from here on.
	Outcomes []byte // For wire.ReadOutcomes.
}

// Encode returns the Value of the response.
func (v Vote) Encode() []byte {
	b := codec.AppendUint(codec.AppendUint(make([]byte, 0, 64+len(v.Outcomes)), v.Verdict), v.Place)
	return append(codec.AppendBytes(codec.AppendBool(codec.AppendBytes(b, v.Ticket), v.Changes), v.End), v.Outcomes...)
}

// DecodeVote is the inverse of Encode.
func DecodeVote(b []byte) (Vote, bool) {
	r := codec.NewReader(b)
	return whole(Vote{
		Verdict: codec.Uint[Verdict](r), Place: codec.Uint[uint32](r), Ticket: Ticket(r.Bytes()), Changes: r.Bool(),
		End: string(r.Bytes()), Outcomes: r.Rest(),
	}, r)
}

// A Hold says where an intent is. Splits may divide it, so it is found by its keys and not by its range.
type Hold struct {
	Ticket      Ticket
	First, Last string
}

func (h Hold) append(b []byte) []byte {
	if h.Last == h.First {
		h.Last = ""
	}
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, h.Ticket), h.First), h.Last)
}

func readHold(r *codec.Reader) Hold {
	h := Hold{Ticket: Ticket(r.Bytes()), First: string(r.Bytes()), Last: string(r.Bytes())}
	h.Last = max(h.First, h.Last)
	return h
}

// A Decide ends an attempt, in its home's log and under the client's wire.WriteID. Applying it is the instant of the commit.
type Decide struct {
	Prepare // With the home's own keys, which need no lock.

	Verdict Verdict // Of the other parts: Sound, Spoiled or Failed.
	Place   uint32
	Holds   []Hold // Those of their intents that change keys.

	// Room is how many bytes of outcomes the session may keep for a retry. Read is the length of those of the
	// other parts, and Outcomes has them if they fit.
	Room, Read uint32
	Outcomes   []byte
}

// JustCommitted is the Number of the answer to a Decide that has committed its own attempt, and is no retry. Its Value
// has the outcomes of only the home's part.
const JustCommitted = -1

// Encode returns the Value of the request.
func (d *Decide) Encode() []byte {
	b := codec.AppendCount(codec.AppendUint(codec.AppendUint(d.Prepare.Encode(), d.Verdict), d.Place), len(d.Holds))
	for _, h := range d.Holds {
		b = h.append(b)
	}
	return append(codec.AppendUint(codec.AppendUint(b, d.Room), d.Read), d.Outcomes...)
}

// DecodeDecide is the inverse of Encode.
func DecodeDecide(b []byte) (Decide, bool) {
	r := codec.NewReader(b)
	d := Decide{Prepare: readPrepare(r), Verdict: codec.Uint[Verdict](r), Place: codec.Uint[uint32](r)}
	for range r.Count() {
		d.Holds = append(d.Holds, readHold(r))
	}
	d.Room, d.Read, d.Outcomes = codec.Uint[uint32](r), codec.Uint[uint32](r), r.Rest()
	return whole(d, r)
}

// PartOf returns what a Commit, a Prepare or a Decide with this Value does to keys. It is empty for any other op.
func PartOf(op wire.Op, value []byte) Prepare {
	switch r := codec.NewReader(value); op {
	case wire.Commit:
		return Prepare{Part: wire.ReadTransaction(r)}
	case wire.Prepare, wire.Decide:
		if p := readPrepare(r); r.Err() == nil {
			return p
		}
	}
	return Prepare{}
}

// A Resolve passes on the word of attempts' homes. The Value of its answer is the end of the range that has applied it.
type Resolve struct {
	Commit, Abort []Ticket
	Forget        []Ticket // For the home itself: these commits have reached all their keys.
	Relayed       uint64   // Likewise: the log of messages has its posts up to this number.
}

// Encode returns the Value of the request.
func (m Resolve) Encode() []byte {
	b := appendTickets(appendTickets(appendTickets(make([]byte, 0, 32), m.Commit), m.Abort), m.Forget)
	if m.Relayed != 0 {
		return codec.AppendUint(b, m.Relayed)
	}
	return b
}

// DecodeResolve is the inverse of Encode.
func DecodeResolve(b []byte) (Resolve, bool) {
	r := codec.NewReader(b)
	m := Resolve{Commit: readTickets(r), Abort: readTickets(r), Forget: readTickets(r)}
	if r.More() {
		m.Relayed = codec.Uint[uint64](r)
	}
	return whole(m, r)
}

// An Ask asks an attempt's home what is to become of an intent. The Value of the answer is a Resolve, or empty if that is still open.
type Ask struct {
	Attempt Attempt
	Ticket  Ticket
}

// Encode returns the Value of the request.
func (a Ask) Encode() []byte { return codec.AppendBytes(a.Attempt.append(nil), a.Ticket) }

// DecodeAsk is the inverse of Encode.
func DecodeAsk(b []byte) (Ask, bool) {
	r := codec.NewReader(b)
	return whole(Ask{Attempt: readAttempt(r), Ticket: Ticket(r.Bytes())}, r)
}
