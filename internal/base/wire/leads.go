package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// LeadsLast is for how long a client counts on from a Lead's Clock, and also how far that may be ahead of
	// the range's last entry. So the two together are as far ahead of a restarted range as any other stamp.
	LeadsLast = stampsLast / 2

	// MaxLeads bounds a list of Leads. A client asks about any other range by itself.
	MaxLeads = 1 << 16
)

// A Lead says that a node leads a range, and what the range's clock reads.
type Lead struct {
	Range ranges.RangeID
	Term  ranges.Term
	Clock time.Duration // In whole milliseconds, and not zero.
}

// Leads are all of one node's, by rising Range. They tell a client in one answer what it would otherwise
// learn for each range by a round trip: from AskClock, or from a refusal by the former leader.
type Leads []Lead

// Find returns the Lead of a range.
func (ls Leads) Find(id ranges.RangeID) (_ Lead, found bool) {
	i, found := slices.BinarySearchFunc(ls, id, func(l Lead, id ranges.RangeID) int { return cmp.Compare(l.Range, id) })
	if !found {
		return Lead{}, false
	}
	return ls[i], true
}

// Append appends the encoding of ls to b. Ranges that were split from one have much the same clock, so each takes about four bytes.
func (ls Leads) Append(b []byte) []byte {
	b = codec.AppendCount(b, len(ls))
	var last Lead
	for _, l := range ls {
		b = codec.AppendUint(codec.AppendUint(b, l.Range-last.Range), l.Term)
		b, last = codec.AppendInt(b, (l.Clock-last.Clock).Milliseconds()), l
	}
	return b
}

// ReadLeads reads a node's Leads.
func ReadLeads(r *codec.Reader) Leads {
	n := r.Count()
	ls := make(Leads, 0, min(n, MaxLeads))
	var last Lead
	for ; n > 0 && r.Err() == nil; n-- {
		l := Lead{Range: last.Range + codec.Uint[ranges.RangeID](r), Term: codec.Uint[ranges.Term](r)}
		millis := last.Clock.Milliseconds() + r.Int()
		if l.Range <= last.Range || millis <= 0 || millis > MaxStamp.Milliseconds() || len(ls) == MaxLeads {
			r.Fail()
		}
		l.Clock = time.Duration(millis) * time.Millisecond
		ls, last = append(ls, l), l
	}
	return ls
}
