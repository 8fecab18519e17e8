package transport

import "time"

const (
	// maxLinger bounds a pacer's wait, for when the answer is slow after all.
	maxLinger = time.Millisecond

	// A write waits until it has one in this many of the open requests.
	openPerQueued = 8

	// smallWriteBytes is the most that is worth holding back, and the most that
	// a goroutine with other work to do should send itself.
	smallWriteBytes = 64 << 10
)

// A pacer holds back a client's next write where that costs its requests little.
// Without it, an idle core picks up each request as it is queued, and every one
// costs a send and several wake-ups at both ends. There is no wait at all on a
// quiet connection, and none longer than maxLinger. It holds:
//
//   - Until the node has been heard from, if the last write had a Get. A node
//     answers a Get at once, so the wait is under one round trip.
//   - While the write would be a small share of what is open. Requests come as
//     fast as they are answered, so the wait is that share of their latency.
type pacer struct {
	queued, bytes int
	queuedGet     bool
	awaiting      bool // The answer to a Get is on its way.
}

// add notes a request, with which the outbox holds so many bytes.
func (p *pacer) add(get bool, bytes int) {
	p.queued, p.bytes, p.queuedGet = p.queued+1, bytes, p.queuedGet || get
}

// due reports whether to write now. The open requests include the queued.
func (p *pacer) due(open int) bool {
	return p.queued > 0 && (p.large() || !p.awaiting && p.queued*openPerQueued >= open)
}

func (p *pacer) large() bool { return p.bytes > smallWriteBytes }
func (p *pacer) sent()       { *p = pacer{awaiting: p.queuedGet} }
func (p *pacer) heard()      { p.awaiting = false }
