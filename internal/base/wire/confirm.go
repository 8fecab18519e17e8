package wire

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// This file has the formats by which reads are confirmed. Package confirm gives them their meaning.

// A Confirm asks a peer in which epoch it supports the sender, or answers that. It travels with Raft's messages.
type Confirm struct {
	Boot Boot       // The asker's.
	Mark clock.Time // Greater than that of any earlier question of that boot, and than the Sent of any earlier Heartbeat.

	Answer bool
	Epoch  Epoch // The one that lasted after the question had arrived, or zero.

	Timed bool       // The answer has Clock. It needs version.TimedConfirmations.
	Clock clock.Time // The sender's, from after the question had arrived.
}

func (c *Confirm) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendBool(codec.AppendInt(codec.AppendUint(b, c.Boot), c.Mark), c.Answer), c.Epoch)
}

func readConfirm(r *codec.Reader) *Confirm {
	return &Confirm{Boot: codec.Uint[Boot](r), Mark: clock.Time(r.Int()), Answer: r.Bool(), Epoch: codec.Uint[Epoch](r)}
}

// An Arrival says when a read reached a node, by its clock and by its marks.
type Arrival struct{ At, Mark clock.Time }

// A Support is an epoch between two nodes. The other is known from where it stands.
type Support struct {
	Node  ranges.NodeID
	Epoch Epoch
}

// Supports are all the epochs in which one node supports others, at one moment. They never change.
type Supports []Support

// Of returns the epoch in which node is supported, or zero.
func (s Supports) Of(node ranges.NodeID) Epoch {
	for _, one := range s {
		if one.Node == node {
			return one.Epoch
		}
	}
	return 0
}

// Append appends the encoding of s to b.
func (s Supports) Append(b []byte) []byte {
	b = codec.AppendCount(b, len(s))
	for _, one := range s {
		b = codec.AppendUint(codec.AppendUint(b, one.Node), one.Epoch)
	}
	return b
}

// ReadSupports appends to room what Append has written.
func ReadSupports(r *codec.Reader, room Supports) Supports {
	for range r.Count() {
		room = append(room, Support{codec.Uint[ranges.NodeID](r), codec.Uint[Epoch](r)})
	}
	return room
}

// Confirm reports whether the node that has said s was then in the epoch that leader has named for it. The epoch alone
// would not do: a follower on an old disk can give its number again, to a node that does not know the disk to be old.
func (s Supports) Confirm(leader ranges.NodeID, named Epoch) bool {
	if mutant.On("word-names-no-leader") {
		return slices.ContainsFunc(s, func(one Support) bool { return one.Epoch == named })
	}
	return named != 0 && s.Of(leader) == named
}

// A Basis goes with a tentative answer. That is right if Need of the followers were in these epochs, for the
// node that has answered, after the read had begun. Only the leader can say so: an asker's route may be older than a move.
type Basis struct {
	Need, Len uint8
	Followers [ranges.MaxCopies - 1]Support

	// Until has the latest that each one's clock may have read when the read began. Beyond
	// that, the leader's clock may have lost time, and its answer have missed a write that was overdue.
	Until [ranges.MaxCopies - 1]clock.Time
}

// untilShift rounds Basis.Until down to about a millisecond on the wire.
const untilShift = 20

// InTime reports whether a follower's word counts, if its clock had not passed theirs when the read began.
func (b *Basis) InTime(follower ranges.NodeID, theirs clock.Time) bool {
	for i := range b.Len {
		if b.Followers[i].Node == follower {
			return theirs <= b.Until[i] || mutant.On("asker-ignores-the-clock")
		}
	}
	return false
}

// All returns the followers.
func (b *Basis) All() []Support { return b.Followers[:b.Len] }

// Met reports whether enough followers pass the test.
func (b *Basis) Met(passes func(follower Support) bool) bool {
	left := int(b.Need)
	if mutant.On("asker-counts-by-its-route") {
		left = min(left, ranges.Copies/2)
	}
	for i := 0; i < int(b.Len) && left > 0; i++ {
		if passes(b.Followers[i]) {
			left--
		}
	}
	return left == 0
}

// Append appends the encoding of b to to.
func (b *Basis) Append(to []byte) []byte {
	to = Supports(b.All()).Append(codec.AppendUint(to, b.Need))
	for _, until := range b.Until[:b.Len] {
		to = codec.AppendInt(to, until>>untilShift)
	}
	return to
}

// Read makes b what Append has written.
func (b *Basis) Read(r *codec.Reader) {
	b.Need = codec.Uint[uint8](r)
	read := len(ReadSupports(r, b.Followers[:0]))
	if read > len(b.Followers) || read < int(b.Need) {
		r.Fail()
		read = 0
	}
	b.Len = uint8(read)
	for i := range read {
		b.Until[i] = clock.Time(r.Int()) << untilShift
	}
}
