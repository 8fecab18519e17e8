package store

import (
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/txn"
)

func (h *host) RangeEnd(key []byte) string { return h.store.env.RangeEnd(key) }

func (h *host) Call(req wire.Request, timeout time.Duration, done func(wire.Response)) {
	h.store.env.Call(req, timeout, func(resp wire.Response) { h.mailbox.addCall(func() { done(resp) }) })
}

func (h *host) Relay(offer wire.PostOffer, timeout time.Duration, done func(wire.Response)) {
	h.store.env.Relay(offer, timeout, func(resp wire.Response) { h.mailbox.addCall(func() { done(resp) }) })
}

// Transactions returns what the store's leaders share about transactions. Any goroutine may use it.
func (s *Store) Transactions() *txn.Shared { return &s.node.Transactions }
