package machine

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/wire"
)

// sessionLife is how long a range remembers a session's latest write, at least.
// No attempt enters the log later than wire.RetryWindow after the first, so none
// can arrive once it is forgotten.
const sessionLife = 2 * wire.RetryWindow

// maxSessions bounds what a range remembers, which a snapshot must carry in memory.
// A new session beyond it is refused when its write is applied, and no sooner: only
// entries move the clock by which old sessions are forgotten.
const maxSessions = 1 << 20

// A Result is what a write's client is told.
type Result struct {
	Code   wire.Code
	Number int64
}

// An outcome is the latest write of one session.
type outcome struct {
	Result
	seq uint64
	at  time.Duration // On the range's clock.
}

func sessionRecord(id wire.SessionID, o outcome) storage.Record {
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), sessionPrefix), uint64(id))
	n := len(b)
	b = codec.AppendUint(b, o.seq)
	b = codec.AppendInt(b, o.at.Milliseconds())
	b = codec.AppendUint(b, o.Code)
	b = codec.AppendInt(b, o.Number)
	return storage.Record{Name: b[:n:n], Value: b[n:]}
}

func readOutcome(r *codec.Reader) outcome {
	return outcome{
		seq:    codec.Uint[uint64](r),
		at:     time.Duration(r.Int()) * time.Millisecond,
		Result: Result{Code: codec.Uint[wire.Code](r), Number: r.Int()},
	}
}

// Recall returns the result of write id, if that is its session's latest.
func (s *State) Recall(id wire.WriteID) (Result, bool) {
	last, known := s.sessions[id.Session]
	return last.Result, known && last.seq == id.Seq
}

func (s *State) remember(id wire.SessionID, o outcome) {
	if s.sessions == nil {
		s.sessions = map[wire.SessionID]outcome{}
	}
	s.sessions[id] = o
}

func (s *State) sessionIDs() []wire.SessionID { return slices.Sorted(maps.Keys(s.sessions)) }

// advanceClock moves the range's clock on, and now and then forgets old sessions.
func (s *State) advanceClock(elapsed time.Duration, b *storage.Batch) {
	const sweepEvery = sessionLife / 2
	before := s.clock
	s.clock += elapsed
	if before/sweepEvery == s.clock/sweepEvery {
		return
	}
	for _, id := range s.sessionIDs() {
		if o := s.sessions[id]; s.clock-o.at > sessionLife {
			delete(s.sessions, id)
			b.Add(storage.DeleteRecord, s.Home, sessionRecord(id, o).Name, nil)
		}
	}
}
