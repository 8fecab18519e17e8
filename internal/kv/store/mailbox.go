package store

import (
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// An envelope is a message with its sender, or with its recipient if it is outgoing.
type envelope struct {
	peer ranges.NodeID
	msg  wire.Message
}

// A request is a client's request that its replica has not been given yet.
type request struct {
	req   *wire.Request
	reply func(wire.Response)
}

// mail is work for a shard's turn.
type mail struct {
	calls    []func() // Each uses only the shard's own replicas.
	requests []request
	messages []envelope
}

func (m *mail) empty() {
	m.calls, m.requests, m.messages = emptied(m.calls), emptied(m.requests), emptied(m.messages)
}

// A mailbox is where any goroutine leaves mail for a shard.
type mailbox struct {
	mu   sync.Mutex
	mail mail
	size atomic.Int32
}

func (b *mailbox) len() int { return int(b.size.Load()) }

func (b *mailbox) addCall(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail.calls = append(b.mail.calls, f)
	b.size.Add(1)
}

func (b *mailbox) addRequest(q request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail.requests = append(b.mail.requests, q)
	b.size.Add(1)
}

func (b *mailbox) addMessage(from ranges.NodeID, m *wire.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail.messages = append(b.mail.messages, envelope{from, *m})
	b.size.Add(1)
}

// collect exchanges the box's mail for into, which must be empty. So neither side allocates.
func (b *mailbox) collect(into *mail) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail, *into = *into, b.mail
	b.size.Store(0)
}
