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
	return Supports(b.All()).Append(codec.AppendUint(to, b.Need))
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
}
