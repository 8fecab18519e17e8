package wire

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// stampsLast is for how long a client counts on from a reading of a range's clock.
	stampsLast = time.Minute

	// MaxStampLead is how far a stamp may be ahead of its range's clock. That clock may have stood still since it
	// was read, and a write may join a chain for as long as the head is retried.
	MaxStampLead = stampsLast + RetryWindow + 5*time.Second

	// MaxToldLead is how far the answer to AskClock may be ahead of the range's clock. It serves only one write, and so has that much of MaxStampLead to spare.
	MaxToldLead = stampsLast

	// MaxStamp keeps a stamp from overflowing, and apart from any age that has.
	MaxStamp = MaxTTL
)

// AskClock returns the request that precedes a write to key while its Stamper is Due.
func AskClock(id ranges.RangeID, key []byte) Request {
	return Request{Op: Get, Range: id, Key: key, Options: Options{Flags: ReturnClock}}
}

// LacksStamp reports whether q is a write that a retry could apply twice. The answer must be NeedsStamp.
func (q *Request) LacksStamp() bool { return q.Op.Remembered() && q.Stamp == 0 }

// NeedsStamp refuses a write as Forgotten.
func NeedsStamp() Response {
	return Response{Code: Forgotten, Detail: "the write has no stamp"}
}

// A Stamper is what a client knows of one range's clock, and gives writes their Request.Stamp.
//
// No write applies twice, however wrong it is. A stamp that is too low only has its write refused as Forgotten, and one
// that is too high has its session kept for longer. The first could end an undecided write as unknown, so stamps err high.
type Stamper struct {
	reading time.Duration // Zero if there is none.
	asked   clock.Time    // No later than the sending of the request that brought it.
	until   clock.Time
	listed  bool
}

// Due reports whether a write that is not undecided must be preceded by AskClock.
func (s *Stamper) Due(now clock.Time) bool { return now >= s.until }

// Stamp returns the stamp of a write that is first sent at now, or zero if there has been no reading.
func (s *Stamper) Stamp(now clock.Time) time.Duration {
	if s.reading == 0 {
		return 0
	}
	return s.reading + clock.AtMost(max(now.Sub(s.asked), 0)).Truncate(time.Millisecond)
}

// Told takes the reading that answers an AskClock. It serves only the write that has waited for it, since
// the clock of a quiet range leaps with its next entry.
func (s *Stamper) Told(resp *Response, asked clock.Time) {
	if resp.Clock != 0 && s.Due(asked) {
		*s = Stamper{reading: resp.Clock, asked: asked}
	}
}

// Hear takes any answer to a write. One that comes from the log has the clock of an entry that was
// proposed after sent. The range's clock never gains on real time from there, so that reading lasts.
// So does the one with which a leader turns away a stamp that is far ahead.
func (s *Stamper) Hear(resp *Response, sent clock.Time) {
	if resp.Code == Forgotten {
		s.until = 0
	} else if until := sent.Add(stampsLast); resp.Clock != 0 && until >= s.until {
		*s = Stamper{reading: resp.Clock, asked: sent, until: until}
	}
}

// List takes the Clock of a Lead, unless a reading that it has is newer or lasts longer. So
// a Lead whose stamp has been refused is not taken again.
func (s *Stamper) List(reading time.Duration, asked clock.Time) {
	if until := asked.Add(LeadsLast); asked > s.asked && until > s.until {
		*s = Stamper{reading: reading, asked: asked, until: until, listed: true}
	}
}

// Listed reports whether the reading is a Lead's.
func (s *Stamper) Listed() bool { return s.listed }
