package transfer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/transfer/pace"
	"github.com/drover-kv/drover/internal/wire"
)

// ErrUnwanted ends a transfer that the sender's own store has given up.
var ErrUnwanted = errors.New("the snapshot is no longer wanted")

var chunkWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkBytes) }}

// Offer starts to send a snapshot, and returns at once: the protocol loop calls
// it. Until Close, each call leads to exactly one Store.SnapshotEnded.
func (t *Transfers) Offer(o wire.Offer) {
	if !t.begin() {
		return
	}
	t.counters.sending.Add(1)
	go func() {
		defer t.running.Done()
		err := t.send(o)
		t.counters.sending.Add(-1)
		if err != nil {
			t.counters.sendsFailed.Add(1)
			err = fmt.Errorf("snapshot to %v: %w", o.To.Node, err)
		}
		t.cfg.Do(func(s Store) { s.SnapshotEnded(o, err) })
	}()
}

// A sender is one offer on its way.
type sender struct {
	*Transfers
	offer    wire.Offer
	to       *target
	link     *link
	answered bool // The receiver has said something about this offer.
	reported time.Time
}

func (t *Transfers) send(o wire.Offer) error {
	s := &sender{Transfers: t, offer: o, to: t.holdTarget(o.To.Node), reported: time.Now()}
	slot := s.to.slots.request(o.Priority, 0)
	defer s.to.slots.release(slot)
	defer func() { t.releaseTarget(s.to, s.link) }()

	signs := s.to.signsOfLife.Load()
	if err := await(t.ctx, slot.granted, func() error {
		// Waiting is progress only while the streams ahead are alive.
		before := signs
		if signs = s.to.signsOfLife.Load(); signs == before {
			return nil
		}
		return s.reportProgress()
	}); err != nil {
		return err
	}
	if l := t.takeIdle(s.to); l != nil {
		// The receiver may have restarted since this connection was last used.
		if err := s.sendOn(l); err == nil || s.answered {
			return err
		}
	}
	l, err := t.dial(o.To.Node)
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
	stopWatching := s.watch(l, s.offer)
	err := s.converse()
	stopWatching()
	if err != nil {
		l.conn.Close()
		s.link = nil
	}
	return err
}

func (s *sender) converse() error {
	var normal pace.Latencies
	s.steer(func(c *pace.Controller) { normal = c.Normal() })
	if err := s.link.write(kindOffer, appendOffer(nil, s.offer, normal)); err != nil {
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
	var (
		records []storage.Record
		data    storage.View
		ok      bool
	)
	if err := s.onLoop(func(st Store) { records, data, ok = st.OpenSnapshot(s.offer) }); err != nil {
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
		if err := s.takeGrant(); err != nil {
			return written, err
		}
		// Even the smallest snapshot costs syncs, so a short chunk pays in full.
		if err := s.outbound.spend(s.ctx, chunkBytes, s.offer.Priority, s.stayAlive); err != nil {
			return written, err
		}
		if err := s.link.write(kindChunk, chunk); err != nil {
			return written, err
		}
		written += len(chunk)
		s.counters.bytesSent.Add(int64(len(chunk)))
	}
	return written, nil
}

func (s *sender) takeGrant() error {
	for {
		switch k, err := s.hear(); {
		case err != nil:
			return err
		case k == kindGrant:
			return nil
		case k != kindWait:
			return unexpected(k)
		}
		// With no grant there is nothing else to show that this end is alive.
		if err := s.link.sayWait(); err != nil {
			return err
		}
	}
}

func (s *sender) stayAlive() error {
	s.to.signsOfLife.Add(1)
	if err := s.reportProgress(); err != nil {
		return err
	}
	return s.link.sayWait()
}

// awaitAnswer returns false with no error if the receiver needs no snapshot.
func (s *sender) awaitAnswer(hoped kind) (bool, error) {
	for {
		switch k, err := s.hear(); {
		case err != nil || k == kindDeclined:
			return false, err
		case k == hoped:
			return true, nil
		case k != kindWait && k != kindGrant:
			return false, unexpected(k)
		}
	}
}

// hear returns the kind of the next frame, or the refusal that it holds.
func (s *sender) hear() (kind, error) {
	k, payload, err := s.link.read()
	if err != nil {
		return 0, err
	}
	s.answered = true
	s.to.signsOfLife.Add(1)
	switch k {
	case kindRefused:
		return 0, fmt.Errorf("refused: %s", payload)
	case kindInstalled, kindDeclined:
		return k, nil
	}
	return k, s.reportProgress()
}

// reportProgress tells the store now and then that the transfer is alive.
func (s *sender) reportProgress() error {
	if time.Since(s.reported) < keepAlive/2 {
		return nil
	}
	s.reported = time.Now()
	var wanted bool
	if err := s.onLoop(func(st Store) { wanted = st.SnapshotProgress(s.offer) }); err != nil {
		return err
	} else if !wanted {
		return ErrUnwanted
	}
	return nil
}
