package transport

import (
	"sync"

	"github.com/drover-kv/drover/internal/base/codec"
)

// streamInput lets the loops take in the answers that a Conn gets on a stream, once they have sent
// what their round made. To wake a goroutine for the few answers of each peer would cost more than those do.
type streamInput struct {
	mu      sync.Mutex // Held while answers are passed on.
	partial []byte     // The beginning of a frame whose end has not arrived.
	failed  bool
}

// drainStreams ends a round. The replies that its answers lead to share their sends.
func (p *Peers) drainStreams() {
	var few [16]*Conn
	p.mu.Lock()
	answered := append(few[:0], p.answered...)
	clear(p.answered)
	p.answered = p.answered[:0]
	p.mu.Unlock()
	if len(answered) > 0 && p.cfg.Bracket != nil {
		p.cfg.Bracket.Open()
		defer p.cfg.Bracket.Close()
	}
	for _, c := range answered {
		c.drain()
	}
}

// drain passes on the answers that the Conn's stream holds.
func (c *Conn) drain() {
	in := &c.input
	in.mu.Lock()
	defer in.mu.Unlock()
	input := c.stream.takeInput(in.partial)
	if in.failed || len(input) == len(in.partial) {
		return
	}
	c.hear()
	for rest := input; ; {
		body, after, err := cutFrame(rest, maxResponseFrame)
		if err == nil && body != nil {
			err = c.receive(codec.NewReader(body))
		}
		if err != nil {
			in.failed = true
			c.Close()
			return
		}
		if body == nil {
			in.keep(input, rest)
			return
		}
		rest = after
	}
}

// keep takes what is left at the end of buffer.
func (in *streamInput) keep(buffer, rest []byte) {
	switch {
	case len(rest) == len(buffer):
		in.partial = buffer
	case len(rest) == 0 && cap(buffer) > readBufferBytes:
		in.partial = nil
	default:
		in.partial = append(buffer[:0], rest...)
	}
}

// answerTo has the loops drain c whenever the stream has input.
func (s *stream) answerTo(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asker = c
}

// takeInput appends all that is unread to b.
func (s *stream) takeInput(b []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	b = append(b, s.input[s.read:]...)
	s.consume(len(s.input) - s.read)
	return b
}

func (s *stream) awaitClose() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		s.readable.Wait()
	}
}
