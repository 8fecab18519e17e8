package snapshot

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// ErrUnwanted ends a stream that the sender's own store has given up.
var ErrUnwanted = errors.New("the snapshot is no longer wanted")

var chunkWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkBytes) }}

// Offer starts to send a snapshot, and returns at once: the event loop calls
// it. Until Close, each call leads to exactly one Store.SnapshotEnded.
func (m *Manager) Offer(o wire.Offer) {
	if !m.begin() {
		return
	}
	m.counters.sending.Add(1)
	go func() {
		defer m.running.Done()
		err := m.send(o)
		m.counters.sending.Add(-1)
		if err != nil {
			m.counters.sendsFailed.Add(1)
			err = fmt.Errorf("snapshot to %v: %w", o.To.Node, err)
		}
		m.cfg.Do(func(s Store) { s.SnapshotEnded(o, err) })
	}()
}

// A sender is one offer on its way.
type sender struct {
	*Manager
	offer    wire.Offer
	to       *target
	link     *link
	reported time.Time
	unwanted atomic.Bool

	// heard carries the frames that listen reads. answered and err may be read once it is closed.
	heard    chan answer
	answered bool // The receiver has said something about this offer.
	err      error
}

// An answer is a frame from the receiver.
type answer struct {
	kind   kind
	offset stamp // Of a grant: its stamp, less the sender's time when it arrived.
}

func (m *Manager) send(o wire.Offer) error {
	s := &sender{Manager: m, offer: o, to: m.holdTarget(o.To.Node), reported: time.Now()}
	var slot *flow.Slot
	granted := make(chan struct{})
	m.withFlow(func() { slot = s.to.slots.Request(o.Priority, 0, func() { close(granted) }) })
	defer m.withFlow(func() { s.to.slots.Release(slot) })
	defer func() { m.releaseTarget(s.to, s.link) }()

	signs := s.to.activity.Load()
	if _, err := await(m.ctx, granted, func() error {
		// Waiting for a slot counts as progress only while the streams that hold the slots are alive.
		before := signs
		signs = s.to.activity.Load()
		if signs == before {
			return nil
		}
		return s.reportProgress()
	}); err != nil {
		return err
	}
	if l := m.takeIdle(s.to); l != nil {
		// The receiver may have restarted since this connection was last used.
		if err := s.sendOn(l); err == nil || s.answered {
			return err
		}
	}
	l, err := m.dial(o.To.Node)
	if err != nil {
		return err
	}
	return s.sendOn(l)
}

// sendOn leaves l in s.link if it can be used again, and otherwise closes it.
func (s *sender) sendOn(l *link) error {
	s.link = l
	stop := context.AfterFunc(s.ctx, func() { l.conn.Close() })
	defer stop()
	s.heard = make(chan answer, flow.WidestWindow+2) // The accept, the grants and the answer.
	go s.listen()
	err := s.converse()
	if err != nil {
		l.conn.Close()
	}
	for range s.heard { // Until listen has ended.
	}
	if err != nil {
		s.link = nil
	}
	if errors.Is(err, net.ErrClosed) || errors.Is(err, io.ErrClosedPipe) {
		return cmp.Or(s.err, err) // It was listen that closed it, and knows why.
	}
	return err
}

// listen reads the receiver's frames up to its answer, whatever the sender is doing.
// It hangs up on silence or a refusal, which also ends a write that is stuck.
func (s *sender) listen() {
	defer close(s.heard)
	for s.err = nil; s.err == nil; {
		k, payload, err := s.link.read(SilenceTimeout)
		s.err = err
		if err != nil {
			break
		}
		s.answered = true
		s.to.activity.Add(1)
		switch {
		case k == kindWait:
		case k == kindRefused:
			s.err = fmt.Errorf("refused: %s", payload)
		case len(s.heard) == cap(s.heard):
			s.err = unexpected(k)
		case k == kindGrant:
			s.err = s.takeGrant(payload)
		default:
			s.heard <- answer{kind: k}
			if k == kindInstalled || k == kindDeclined {
				return
			}
		}
	}
	s.link.conn.Close()
}

func (s *sender) takeGrant(payload []byte) error {
	granted, rest, err := cutStamp(payload)
	if err != nil {
		return err
	}
	if queueing, _, err := cutStamp(rest); err == nil {
		s.meter.Observe(pace.TransitOut, time.Duration(queueing))
	}
	s.heard <- answer{kindGrant, granted - s.link.now()}
	return nil
}

func (s *sender) converse() error {
	var load float64
	s.withFlow(func() { load = s.flow.Load() })
	if err := s.link.write(kindOffer, appendOffer(nil, s.offer, load)); err != nil {
		return err
	}
	if accepted, err := s.awaitAnswer(kindAccept); !accepted {
		return err
	}
	if err := s.stream(); err != nil {
		return err
	}
	if err := s.link.write(kindEnd, nil); err != nil {
		return err
	}
	installed, err := s.awaitAnswer(kindInstalled)
	if installed {
		s.counters.sent.Add(1)
	}
	return err
}

func (s *sender) stream() error {
	if takesTurns(s.offer) {
		if _, err := await(s.ctx, s.to.turn, s.stayAlive); err != nil {
			return err
		}
		defer func() { s.to.turn <- struct{}{} }()
	}
	var (
		read func() ([]engine.Record, error)
		data engine.View
		ok   bool
	)
	if err := s.onLoop(func(st Store) { read, data, ok = st.OpenSnapshot(s.offer) }); err != nil {
		s.cfg.Do(func(Store) {
			if ok {
				data.Close()
			}
		})
		return err
	} else if !ok {
		return ErrUnwanted
	}
	defer data.Close()
	records, err := read()
	if err != nil {
		return err
	}
	w := chunkWriters.Get().(*bufio.Writer)
	defer chunkWriters.Put(w)
	w.Reset(s)
	defer w.Reset(nil)
	if err := writeSnapshot(w, records, data); err != nil {
		return err
	}
	return w.Flush()
}

// Write sends p in chunks, each when both ends allow it.
func (s *sender) Write(p []byte) (written int, err error) {
	for written < len(p) {
		chunk := p[written:min(written+chunkBytes, len(p))]
		grant, err := s.hear(s.stayAlive)
		if err != nil {
			return written, err
		} else if grant.kind != kindGrant {
			return written, unexpected(grant.kind)
		}
		if err := s.spend(s.ctx, &s.flow.Out, s.offer, s.stayAlive); err != nil {
			return written, err
		}
		if err := s.link.write(kindChunk, (grant.offset + s.link.now()).bytes(), chunk); err != nil {
			return written, err
		}
		written += len(chunk)
		s.counters.bytesSent.Add(int64(len(chunk)))
		s.yieldAfterChunk(s.offer.Priority)
	}
	return written, nil
}

func (s *sender) stayAlive() error {
	s.to.activity.Add(1)
	if err := s.reportProgress(); err != nil {
		return err
	}
	return s.link.sayWait()
}

// awaitAnswer returns false with no error if the receiver needs no snapshot.
func (s *sender) awaitAnswer(hoped kind) (bool, error) {
	for {
		switch a, err := s.hear(s.reportProgress); {
		case err != nil || a.kind == kindDeclined:
			return false, err
		case a.kind == hoped:
			return true, nil
		case a.kind != kindGrant:
			return false, unexpected(a.kind)
		}
	}
}

// hear returns the next frame that is not a "wait".
func (s *sender) hear(meanwhile func() error) (answer, error) {
	switch a, err := await(s.ctx, s.heard, meanwhile); {
	case err != nil:
		return answer{}, err
	case a.kind == 0:
		return answer{}, cmp.Or(s.err, unexpected(a.kind))
	case a.kind == kindGrant:
		return a, s.reportProgress()
	default:
		return a, nil
	}
}

// reportProgress tells the store now and then that the stream is alive. It does
// not wait for the loop, or a busy one would make the stream fall silent.
func (s *sender) reportProgress() error {
	if time.Since(s.reported) >= KeepAlive {
		s.reported = time.Now()
		s.cfg.Do(func(st Store) { s.unwanted.Store(!st.SnapshotProgress(s.offer)) })
	}
	if s.unwanted.Load() {
		return ErrUnwanted
	}
	return nil
}
