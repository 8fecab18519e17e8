package replica

import (
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A Checksum is the hash of a replica's state and data at one log position.
type Checksum struct {
	Index ranges.Index
	Sum   uint64
}

// StartChecksum has every replica hash itself at the same point of the log.
func (r *Replica) StartChecksum(nonce uint64) error {
	if err := r.mayPropose(); err != nil {
		return err
	}
	r.lead.Urgent = r.propose(statemachine.Checksum{Nonce: nonce}.Encode())
	return nil
}

// applyChecksum freezes the data as it is at this entry, to be hashed off the loop.
func (r *Replica) applyChecksum(c statemachine.Checksum) {
	data := r.env.Engine.View(r.State.Home.Space, r.State.Desc.Span)
	r.env.Hash(r.Range(), r.State.Desc.Span, c.Nonce, r.State.Applied, r.State.Hasher(data))
}
