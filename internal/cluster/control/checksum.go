package control

import (
	"context"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
)

const waitsForCopy = "has lost its data, and waits for a copy"

// A checksumAsk starts the checksums of ranges led by a node, or fetches those
// of its replicas.
type checksumAsk struct {
	Start  bool
	Nonce  uint64
	Ranges []ranges.RangeID
}

type checksumAnswer struct {
	Sum     *replica.Checksum `json:",omitempty"` // Nil until it is computed.
	Span    *api.KeySpan      `json:",omitempty"` // What Sum covers.
	Failure string            `json:",omitempty"` // Why it will not be.
}

// checksums answers another node's Verify from the local store.
func (a *Agent) checksums(ctx context.Context, ask checksumAsk) ([]checksumAnswer, error) {
	answers := make([]checksumAnswer, len(ask.Ranges))
	err := a.eachOnLoop(ctx, len(answers), func(s *store.Store, i int) {
		id := ask.Ranges[i]
		if ask.Start {
			if err := s.StartChecksum(id, ask.Nonce); err != nil {
				answers[i].Failure = err.Error()
			}
		} else if sum, done := s.Checksum(id, ask.Nonce); done {
			span := api.KeySpanOf(s.SummedSpan(id, ask.Nonce))
			answers[i].Sum, answers[i].Span = &sum, &span
		} else if s.Waits(id) {
			answers[i].Failure = waitsForCopy
		} else if _, held := s.Report(id); !held {
			answers[i].Failure = "holds no replica"
		}
	})
	if err != nil {
		return nil, err
	}
	return answers, nil
}
