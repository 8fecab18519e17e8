package transport

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/effort"
)

const (
	// After this many failed dials a link gives up until it has something new to send.
	// So a node that is gone for good costs nothing.
	maxDials = 240

	// So many failed dials are no news: word of a new node often comes just before its address.
	quietDials = 5
)

// A dialer is the goroutine that dials for a link until it has succeeded or given up.
type dialer struct {
	cancel context.CancelFunc
	redial wake.Signal
	wanted atomic.Bool // Since its last turn, the link has had something to send, or the peer has dialed.
	told   atomic.Bool // See reportGone.

	failures int  // In a row, counting the connections that have just broken. It belongs to the goroutine.
	refused  bool // So does this: the last dial reached a node that is starting, or that will not have this one.
}

// hurry and stop do nothing to a nil dialer.
func (d *dialer) hurry() {
	if d != nil {
		d.wanted.Store(true)
		d.redial.Raise()
	}
}

func (d *dialer) stop() {
	if d != nil {
		d.cancel()
	}
}

func (l *link) dial() {
	if l.dialer != nil {
		l.dialer.wanted.Store(true)
	}
	l.dialAfter(nil)
}

// dialAfter starts to dial unless that is under way. broken is why the last connection ended.
func (l *link) dialAfter(broken error) {
	if l.dialer != nil || l.peers.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(l.peers.ctx)
	d := &dialer{cancel: cancel, redial: wake.NewSignal()}
	d.wanted.Store(broken == nil)
	if broken != nil {
		d.failures = max(1, l.flaps)
	}
	l.dialer = d
	l.peers.dialers.Go(func() {
		defer cancel()
		if !l.keepDialing(ctx, d, broken) {
			l.whileDialer(d, func() { l.dialer = nil })
		}
	})
}

// whileDialer has the loop run f, unless the link has no more use for d by then.
func (l *link) whileDialer(d *dialer, f func()) {
	l.peers.reshape(func() {
		if l.dialer == d {
			f()
		}
	})
}

// keepDialing runs on d's goroutine, and reports whether it has handed the loop a connection.
func (l *link) keepDialing(ctx context.Context, d *dialer, broken error) bool {
	log := l.peers.cfg.Log.With("peer", l.to, "lane", l.lane)
	price, complained := effort.Cost(0), false
	if d.failures > 0 {
		price = effort.Dial
	}
	for dials := 0; dials < maxDials; dials++ {
		l.awaitTurn(ctx, d, price)
		if !d.wanted.Swap(false) && l.toFormerPeer() {
			d.failures, price = d.failures+1, 0
			continue
		}
		began := time.Now()
		err := l.connectAlone(ctx)
		if err == nil && complained {
			log.Info("reached a peer again")
		}
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		d.failures, price = d.failures+1, effort.Redial(time.Since(began))
		d.refused = errors.Is(err, errRefused)
		if dials == 0 {
			l.whileDialer(d, l.fail)
		}
		if l.lane == wire.LaneHeartbeat && turnedAway(err) && !d.told.Load() {
			l.whileDialer(d, l.reportGone)
		}
		if !complained && (broken != nil || dials >= quietDials) {
			log.Info("cannot reach a peer", "reason", err)
			complained = true
		}
	}
	return false
}

// turnedAway reports whether a dial has failed since nothing listens, or a node that is starting does.
// A proxy in front of a closed port takes the connection, and then ends it.
func turnedAway(err error) bool {
	return slices.ContainsFunc([]error{syscall.ECONNREFUSED, errRefused, io.EOF, syscall.ECONNRESET}, func(sign error) bool { return errors.Is(err, sign) })
}

// reportGone follows such a dial. A firewall can refuse this node's dials while the peer's own connection carries its heartbeats.
func (l *link) reportGone() {
	if report := l.peers.cfg.Gone; report != nil && l.accepted == nil && l.dialed == nil && !l.dialer.told.Swap(true) {
		l.peers.cfg.Post(func() { report(l.to) })
	}
}

// toFormerPeer reports whether this node has stopped sending the other heartbeats. Moves leave it linked
// with most of a large cluster, and all of those would otherwise keep dialing each node that dies.
func (l *link) toFormerPeer() bool {
	at := clock.Time(l.peers.link(linkID{l.to, wire.LaneHeartbeat}).beatAt.Load())
	return at != 0 && clock.Now().Sub(at) >= l.suspectAfter()
}

// awaitTurn waits for a pause, and then for the budget. Both end once the peer has dialed this node, for which it has paid.
func (l *link) awaitTurn(ctx context.Context, d *dialer, price effort.Cost) {
	if d.failures == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	paid := make(chan struct{})
	go func() {
		defer close(paid)
		use := effort.Link
		if l.lane == wire.LaneBulk {
			use = effort.Need
		}
		pause := effort.Pause(d.failures)
		if d.refused { // Once it serves, it dials its peers.
			pause += 2 * effort.RedialTime
		}
		if clock.Sleep(ctx, pause) {
			_ = l.peers.cfg.Budget.Spend(ctx, use, price) // It fails only if ctx ends.
		}
	}()
	select {
	case <-paid:
	case <-d.redial:
	}
	cancel()
	<-paid
}

// connectAlone is connect, once the loop has had the outcome of the link's last dial. The peer closes a connection when
// the next arrives. If that set off a third before the second was welcomed, the two nodes could go on so for ever.
func (l *link) connectAlone(ctx context.Context) error {
	select {
	case l.handshake <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := ctx.Err(); err != nil {
		<-l.handshake
		return err
	}
	// A dial that is under way when the peer's arrives is finished, if it is the one that both will keep. Were both
	// nodes to give theirs up, each would close the connection that the other has just taken, and so on for ever.
	if l.lane == wire.LaneRaft && l.peers.cfg.Self.Node < l.to {
		ctx = l.peers.ctx
	}
	if err := l.connect(ctx); err != nil {
		<-l.handshake
		return err
	}
	l.peers.cfg.Post(func() { <-l.handshake })
	return nil
}

// connect dials once, and hands the connection to the loop.
func (l *link) connect(ctx context.Context) error {
	conn, welcome, err := l.peers.dial(ctx, l.linkID)
	if err != nil {
		return err
	}
	defer socket(conn).Close() // It does nothing once the loop has the connection.
	trusted := context.Background()
	if l.lane == wire.LaneRaft || welcome.History != "" {
		trusted, err = l.peers.vouch(l.to, welcome.History)
		if err != nil {
			return err
		}
	}
	return l.peers.adopt(trusted, l.linkID, conn, true)
}
