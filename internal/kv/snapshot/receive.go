package snapshot

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// roomCheckChunks is how often a running stream looks at the disk again.
const roomCheckChunks = 256

// Serve receives the snapshots that another node sends on conn, one after
// another, until conn fails or stays idle. The caller then closes it.
func (m *Manager) Serve(from ranges.NodeID, conn net.Conn) {
	if !m.begin() {
		return
	}
	defer m.running.Done()
	stop := context.AfterFunc(m.ctx, func() { conn.Close() })
	defer stop()
	l := newLink(conn)
	for {
		k, payload, err := l.read(2 * idleTimeout)
		if err != nil || k != kindOffer {
			return
		}
		answer := kindInstalled
		switch err := m.receive(from, l, payload); {
		case err == nil:
			m.counters.received.Add(1)
		case errors.Is(err, m.cfg.NotNeeded):
			answer = kindDeclined
		default:
			m.counters.refused.Add(1)
			m.cfg.Log.Debug("snapshot not received", "from", from, "err", err)
			_ = l.write(kindRefused, []byte(err.Error())) // The sender may be gone.
			return
		}
		if l.write(answer, nil) != nil {
			return
		}
	}
}

func (m *Manager) receive(from ranges.NodeID, l *link, payload []byte) (err error) {
	o, load, err := readOffer(payload)
	if err != nil {
		return err
	} else if o.From.Node != from {
		return fmt.Errorf("%v made an offer in the name of %v", from, o.From.Node)
	}
	defer func() {
		if errors.Is(err, flow.ErrNoRoom) {
			m.cfg.Do(func(s Store) { s.NoRoom(o) })
			if o.To.Role != ranges.Learner {
				m.counters.votersWithoutRoom.Add(1)
			}
		}
	}()
	var intake *flow.Intake
	granted, room := make(chan struct{}), m.cfg.Room()
	if flow.MayGainRoom(o, room) {
		asked, gains := o, false
		if err := m.onLoop(func(s Store) { gains = s.GainsRoom(asked, room) }); err != nil {
			return err
		}
		o.GainsRoom = gains
	}
	m.withFlow(func() { intake, err = m.flow.Accept(o, load, room, func() { close(granted) }) })
	if err != nil {
		return err
	}
	defer m.withFlow(func() { m.flow.Finish(intake) })
	if _, err := await(m.ctx, granted, l.sayWait); err != nil {
		return err
	}
	var counted bool
	m.withFlow(func() { counted = m.flow.Counted(o) })
	if counted {
		if err := m.spend(m.ctx, &m.flow.Starts, wire.Offer{Priority: o.Priority}, l.sayWait); err != nil {
			return err
		}
	}
	room = m.cfg.Room()
	m.withFlow(func() { err = m.flow.Start(intake, o, room) })
	if err != nil {
		return err
	}
	defer m.keepAlive(l)()
	return m.admitAndInstall(l, o, intake)
}

// keepAlive says "wait" until it is stopped, or nothing has been read for DiskTimeout.
func (m *Manager) keepAlive(l *link) (stop func()) {
	stopped, done, readAt := make(chan struct{}), make(chan struct{}), time.Now()
	go func() {
		defer close(done)
		_, _ = await(m.ctx, stopped, func() error { // The reader will find a broken connection too.
			if l.heard.Swap(false) {
				readAt = time.Now()
			} else if time.Since(readAt) > DiskTimeout {
				return nil
			}
			return l.sayWait()
		})
	}()
	return func() {
		close(stopped)
		<-done
	}
}

func (m *Manager) admitAndInstall(l *link, o wire.Offer, intake *flow.Intake) (err error) {
	admitted := false // Only the loop touches it, as Close may end our wait for Admit.
	defer func() {
		if err == nil {
			return
		}
		m.cfg.Do(func(s Store) {
			if admitted {
				s.Release(o)
			}
		})
	}()
	if err := m.ask(func(s Store) error {
		err := s.Admit(o)
		admitted = err == nil
		return err
	}); err != nil {
		return err
	}
	home, records, err := m.download(l, o, intake)
	if err != nil {
		return err
	}
	return m.ask(func(s Store) error {
		admitted = false
		return s.Install(o, home, records)
	})
}

// ask runs f on the event loop and returns its error.
func (m *Manager) ask(f func(Store) error) error {
	var answer error
	if err := m.onLoop(func(s Store) { answer = f(s) }); err != nil {
		return err
	}
	return answer
}

// download makes the snapshot durable in a fresh space, or leaves nothing.
func (m *Manager) download(l *link, o wire.Offer, intake *flow.Intake) (engine.Home, []engine.Record, error) {
	if err := l.write(kindAccept, nil); err != nil {
		return engine.Home{}, nil, err
	}
	in := m.startInflow(l, o)
	stage := m.cfg.Engine.Stage(o.Desc.ID)
	if staysUnread(o) {
		stage.SkipCaches()
	}
	records, err := m.fill(stage, o, &snapshotReader{r: bufio.NewReader(in)})
	in.stop()
	if err == nil {
		err = stage.Prepare(records)
	}
	if err == nil {
		due := make(chan struct{})
		m.withFlow(func() { m.flow.Arrived(intake, func() { close(due) }) })
		_, err = await(m.ctx, due, func() error { return nil })
	}
	if err != nil {
		stage.Abort()
		return engine.Home{}, nil, err
	}
	home, err := stage.Commit(nil)
	return home, records, err
}

// staysUnread reports whether o makes a follower. A move for balance brings its target the leadership if the leader is what leaves,
// and the planner keeps leaders in step with replicas that way. A drain or a repair hands them out afterwards.
func staysUnread(o wire.Offer) bool {
	move := o.Desc.Move
	return o.To.Role == ranges.Learner && move.Priority == ranges.Balance && move.Source != o.From.ID
}

func (m *Manager) fill(stage engine.Stage, o wire.Offer, snapshot *snapshotReader) ([]engine.Record, error) {
	records, err := snapshot.records()
	if err == nil {
		err = m.cfg.CheckRecords(o, records)
	}
	for err == nil {
		var key, value []byte
		switch key, value, err = snapshot.pair(); {
		case err == io.EOF:
			return records, nil
		case err != nil:
		case !o.Desc.Span.Contains(key):
			err = fmt.Errorf("key %q is outside %v", key, o.Desc)
		default:
			err = stage.Add(key, value)
		}
	}
	return nil, err
}

// An inflow reads one snapshot's chunks, while a goroutine grants them. A chunk
// is paid for before it is granted, so whatever is sent is read at once, and the
// pace never shows as a queue in the network.
type inflow struct {
	*Manager
	offer    wire.Offer
	link     *link
	credit   chan int // Its items add up to the chunks that may be granted.
	window   int      // How many chunks that is, with those that are granted and not yet read.
	granted  atomic.Int64
	queueing atomic.Int64 // That of the last chunk, or negative before the first.
	rest     []byte
	chunks   int
	takenAt  stamp // When the last chunk was read.
	ended    bool
	stop     func() // Ends the granting.
}

func (m *Manager) startInflow(l *link, o wire.Offer) *inflow {
	in := &inflow{Manager: m, offer: o, link: l, credit: make(chan int, flow.WidestWindow)}
	in.queueing.Store(-1)
	in.widen(flow.LeastWindow)
	ctx, cancel := context.WithCancel(m.ctx)
	paid := make(chan int)
	go func() { paid <- in.grant(ctx) }()
	in.stop = func() {
		cancel()
		if unused := <-paid - in.chunks; unused > 0 {
			m.withFlow(func() { m.flow.In.Refund(o.Priority, unused) })
		}
	}
	return in
}

// widen adds credit for several chunks at a time, since a grant costs both ends about as much as its chunk's bytes do.
func (in *inflow) widen(window int) {
	if more := window - in.window; more >= flow.LeastWindow/2 {
		in.credit <- more
		in.window = window
	}
}

// grant returns how many chunks it has paid for.
func (in *inflow) grant(ctx context.Context) (paid int) {
	for credit := 0; ; {
		if credit == 0 {
			select {
			case credit = <-in.credit:
			case <-ctx.Done():
				return paid
			}
		}
		if in.spend(ctx, &in.flow.In, in.offer, func() error { return nil }) != nil {
			return paid
		}
		chunks := 1
		in.withFlow(func() { chunks += in.flow.In.Take(in.offer.Priority, credit-1) })
		paid, credit = paid+chunks, credit-chunks
		in.granted.Add(int64(chunks))
		var queueing []byte
		if d := in.queueing.Load(); d >= 0 {
			queueing = stamp(d).bytes()
		}
		if in.link.repeat(chunks, kindGrant, in.link.now().bytes(), queueing) != nil {
			return paid // The reader will find the connection broken too.
		}
	}
}

func (in *inflow) Read(p []byte) (int, error) {
	for len(in.rest) == 0 {
		if in.ended {
			return 0, io.EOF
		}
		asked := in.link.now()
		k, payload, err := in.link.read(SilenceTimeout)
		switch {
		case err != nil:
			return 0, err
		case k == kindEnd:
			in.ended = true
		case k == kindChunk:
			if err := in.take(payload, asked); err != nil {
				return 0, err
			}
		case k != kindWait:
			return 0, unexpected(k)
		}
	}
	n := copy(p, in.rest)
	in.rest = in.rest[n:]
	return n, nil
}

// take accepts a chunk, and reports its delay in the network to the pace's meter. The receiver
// began to wait for the chunk at the time asked.
func (in *inflow) take(payload []byte, asked stamp) error {
	sent, chunk, err := cutStamp(payload)
	if err != nil {
		return err
	}
	queueing, now := in.link.queueing(sent), in.link.now()
	if worked, waited := asked-in.takenAt, now-asked; worked > waited {
		queueing = 0 // The chunk queued for the receiver, which holds up nobody else.
	}
	in.meter.Observe(pace.Transit, queueing)
	in.queueing.Store(int64(queueing))
	in.takenAt = now
	in.chunks++
	if int64(in.chunks) > in.granted.Load() {
		return unexpected(kindChunk)
	}
	var window int
	in.withFlow(func() { window = in.flow.Window(in.link.leastTrip) })
	in.window--
	in.widen(window)
	// The offer's size was only an estimate, and others write to the disk too.
	if in.chunks%roomCheckChunks == 0 && flow.RoomFor(in.offer, in.cfg.Room()) < 0 {
		return flow.ErrNoRoom
	}
	in.rest = chunk
	in.counters.bytesReceived.Add(int64(len(chunk)))
	in.yieldAfterChunk(in.offer.Priority)
	return nil
}
