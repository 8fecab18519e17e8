package fork

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// Only replicas that run 0.2.0 ask what this file answers, and some of them wait until it has. It goes with that version.

// summedEntries is the most that such a replica asks for a checksum of.
const summedEntries = 8

// sumForOldPeer fills in the checksum of the entries that s asks about, if any.
func sumForOldPeer(o *view.Own, s *wire.Sum) error {
	s.After, s.Checksum = max(s.After, o.Log.Truncated(), o.Log.Lost(), s.Through-min(s.Through, summedEntries)), 0
	for i := s.After; i < s.Through; i++ {
		entries, err := o.Log.Entries(i+1, i+2, 0)
		if err != nil {
			return err
		}
		s.Checksum = crc32.Update(s.Checksum, crc32.IEEETable, binary.LittleEndian.AppendUint64(nil, entries[0].GetTerm()))
		s.Checksum = crc32.Update(s.Checksum, crc32.IEEETable, entries[0].Data)
	}
	return nil
}

// AnswerRemoved answers a wire.KindAskSum of term zero, with which a removed replica asks how the terms began.
func AnswerRemoved(o *view.Own, asked wire.Sum) *wire.Sum {
	return &wire.Sum{After: asked.After, Through: o.State.Applied, Openings: string(o.State.Openings().Append(nil))}
}
