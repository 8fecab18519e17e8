package wire

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// MaxPostBytes bounds the Messages of a Post, so that they fit one value.
	MaxPostBytes = MaxValueBytes - 256

	// PostPlace is that of the outcome whose Value is the Mark of a transaction's Post. No step has it.
	PostPlace = MaxTransactionItems
)

// A Mark names a Post. A range's numbers rise in the order in which its posts commit. The zero Mark comes before all.
type Mark struct {
	Range  ranges.RangeID
	Number uint64
}

// Append appends m's encoding to b.
func (m Mark) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, m.Range), m.Number)
}

// ReadMark reads a mark.
func ReadMark(r *codec.Reader) Mark {
	return Mark{Range: codec.Uint[ranges.RangeID](r), Number: codec.Uint[uint64](r)}
}

// A Post is what a transaction publishes. Its home keeps it from the commit until the log of messages has it. It waits for version.Posts.
type Post struct {
	Mark            // The commit gives it this. One without a range has no messages, and only keeps later posts behind After.
	After    Mark   // It enters the log only behind that one.
	Messages []byte // For package messages.
}

// End returns what the log has once it has p.
func (p *Post) End() Mark {
	if p.Range == 0 {
		return p.After
	}
	return p.Mark
}

// Bytes bounds the length of p's encoding. p may be nil.
func (p *Post) Bytes() int {
	if p == nil {
		return 0
	}
	return len(p.Messages) + 48
}

// Append appends p's encoding to b.
func (p *Post) Append(b []byte) []byte {
	return codec.AppendBytes(p.After.Append(p.Mark.Append(b)), p.Messages)
}

// ReadPost reads a post, whose Messages alias the input.
func ReadPost(r *codec.Reader) Post {
	return Post{Mark: ReadMark(r), After: ReadMark(r), Messages: readBytes(r)}
}

// A PostOffer is a range's oldest posts that the log may lack, in order. The answer's Number says how many of them it now has.
type PostOffer struct {
	Posts []Post

	// Overdue has the log give up on what the first is waiting for, which closes all subscribers.
	Overdue bool
}
