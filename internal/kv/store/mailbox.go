package store

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/prefetch"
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

// mail is work for a shard's turn, in the order in which that does it. What ends work comes before what begins more.
type mail struct {
	calls    []func()   // Each uses only the shard's own replicas.
	answers  []envelope // See isAnswer.
	appends  []envelope // With the messages that must not pass them.
	requests []request

	taken int // How many of the appends earlier turns have dealt with.
}

// isAnswer reports whether m may pass appends, as votes and acknowledgements do. What a leader says after its appends may not.
func isAnswer(m *wire.Message) bool {
	if m.Kind != wire.KindRaft {
		return m.Kind != wire.KindNotLeading && m.Kind != wire.KindRemoved
	}
	t := m.Raft.GetType()
	return t != raftpb.MsgApp && t != raftpb.MsgHeartbeat && t != raftpb.MsgTimeoutNow
}

// nextAppends returns those for a turn that may take so many.
func (m *mail) nextAppends(budget int) []envelope {
	return m.appends[m.taken:min(m.taken+budget, len(m.appends))]
}

// finish drops what such a turn has dealt with.
func (m *mail) finish(budget int) {
	m.calls, m.answers, m.requests = emptied(m.calls), emptied(m.answers), emptied(m.requests)
	done := m.nextAppends(budget)
	clear(done)
	m.taken += len(done)
	if m.taken == len(m.appends) {
		m.appends, m.taken = m.appends[:0], 0
	}
}

// A mailbox is where any goroutine leaves mail for a shard.
type mailbox struct {
	mu   sync.Mutex
	mail mail

	others  atomic.Int32 // How much it has besides appends.
	appends atomic.Int32 // With those that have been collected, and wait for a later turn.
}

func (b *mailbox) addCall(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail.calls = append(b.mail.calls, f)
	b.others.Add(1)
}

func (b *mailbox) addRequest(q request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail.requests = append(b.mail.requests, q)
	b.others.Add(1)
}

func (b *mailbox) addMessage(from ranges.NodeID, m *wire.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isAnswer(m) {
		b.mail.answers = addEnvelope(b.mail.answers, from, m)
		b.others.Add(1)
	} else {
		b.mail.appends = addEnvelope(b.mail.appends, from, m)
		b.appends.Add(1)
	}
}

func addEnvelope(list []envelope, from ranges.NodeID, m *wire.Message) []envelope {
	list = append(list, envelope{from, *m})
	prefetch.Slice(list[len(list):min(len(list)+1, cap(list))])
	return list
}

// collect exchanges the box's mail for into, which must be finished, so that neither side allocates. But while into
// has appends left, later ones stay in the box. The turn will take budget of them.
func (b *mailbox) collect(into *mail, budget int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mail, *into = *into, b.mail
	if len(b.mail.appends) > 0 {
		b.mail.appends, into.appends = into.appends, b.mail.appends
		b.mail.taken, into.taken = 0, b.mail.taken
	}
	b.others.Store(0)
	b.appends.Add(-int32(len(into.nextAppends(budget))))
}
