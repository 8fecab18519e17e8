package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport/metronome"
	"github.com/drover-kv/drover/internal/wire"
)

// A PeerConfig connects Peers to the rest of a node. Its functions are called
// from many goroutines, but never from within Send.
type PeerConfig struct {
	Self Identity
	TLS  *tls.Config
	Log  *slog.Logger

	// Metronome may hold back messages other than beats. It may be nil.
	Metronome *metronome.Metronome

	// Address is asked before each dial, since a node may restart elsewhere.
	Address func(ranges.NodeID) (string, bool)

	// Deliver is given messages that arrived together, and may keep them. While
	// it blocks, that peer's lane is not read.
	Deliver func(from ranges.NodeID, msgs []wire.Message)

	// Unreachable says that messages to a node, other than beats and answers, may have
	// been lost, and that sending them again is now worthwhile.
	Unreachable func(ranges.NodeID)

	// History goes out in every hello, and Vouch judges those that come in. A
	// connection is refused if Vouch fails, and closed when its context ends.
	// Disowned says that a peer's Vouch has failed on this node. Either function
	// may be nil.
	History  string
	Vouch    func(from ranges.NodeID, history string) (context.Context, error)
	Disowned func(by ranges.NodeID, reason error)
}

// Peers exchanges messages with other nodes. Each lane to each peer is dialed by
// its sender when first used, and keeps its messages in order.
type Peers struct {
	cfg     PeerConfig
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex
	links map[linkID]*link
}

type linkID struct {
	to   ranges.NodeID
	lane wire.Lane
}

// NewPeers returns Peers that can send. To receive, hand them to Server.Activate.
func NewPeers(cfg PeerConfig) *Peers {
	cfg.Log = orDiscard(cfg.Log)
	p := &Peers{cfg: cfg, links: make(map[linkID]*link)}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Send takes msgs over and never blocks. It drops them if the peer cannot be
// reached or is too far behind. A beat must come alone, to get its own lane.
// Answers that carry data take their own too, so other messages may overtake them.
func (p *Peers) Send(among *Sends, to ranges.NodeID, msgs []wire.Message) {
	if len(msgs) > 0 && msgs[0].Kind == wire.KindBeat {
		p.send(among, linkID{to: to, lane: wire.LaneBeat}, msgs)
		return
	}
	var answers []wire.Message
	for i := range msgs {
		if carriesData(&msgs[i]) {
			answers = append(answers, msgs[i])
		}
	}
	if len(answers) > 0 {
		p.send(among, linkID{to: to, lane: wire.LaneAnswer}, answers)
		msgs = slices.DeleteFunc(msgs, func(m wire.Message) bool { return carriesData(&m) })
	}
	if len(msgs) > 0 {
		p.send(among, linkID{to: to, lane: wire.LaneRaft}, msgs)
	}
}

// carriesData reports whether m is the answer to a forwarded read that found something.
func carriesData(m *wire.Message) bool {
	return m.Kind == wire.KindAnswer && m.Forward.Response.Size() > 0
}

func (p *Peers) send(among *Sends, id linkID, msgs []wire.Message) {
	p.mu.Lock()
	l := p.links[id]
	if l == nil {
		l = newLink(p, id)
		p.links[id] = l
		if p.ctx.Err() == nil {
			p.running.Go(l.run)
		}
	}
	p.mu.Unlock()
	l.enqueue(msgs)
	if !l.spacer.leaveToRound() {
		among.add(l)
	}
}

// DialSnapshot opens a connection to a peer's Services.Snapshots.
func (p *Peers) DialSnapshot(ctx context.Context, to ranges.NodeID) (net.Conn, error) {
	return p.dial(ctx, linkID{to: to, lane: wire.LaneSnapshot})
}

// Close stops sending, and waits until no call of Unreachable is running.
func (p *Peers) Close() {
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	p.running.Wait()
}

func (p *Peers) dial(ctx context.Context, id linkID) (net.Conn, error) {
	addr, ok := p.cfg.Address(id.to)
	if !ok {
		return nil, fmt.Errorf("the address of %v is not known", id.to)
	}
	hello := wire.Hello{Lane: id.lane, Cluster: p.cfg.Self.Cluster, From: p.cfg.Self.Node, To: id.to, History: p.cfg.History}
	conn, _, err := dial(ctx, addr, p.cfg.TLS, hello)
	if errors.Is(err, errDisowned) && p.cfg.Disowned != nil {
		p.cfg.Disowned(id.to, err)
	}
	return conn, err
}

func (p *Peers) vouch(hello wire.Hello) (context.Context, error) {
	if p == nil || p.cfg.Vouch == nil {
		return context.Background(), nil
	}
	trusted, err := p.cfg.Vouch(hello.From, hello.History)
	if err != nil {
		return nil, disowned{err}
	}
	return trusted, nil
}

// receive delivers what a peer sends on one connection.
func (p *Peers) receive(conn net.Conn, hello wire.Hello) error {
	// The peer is evidently up, so there is no point in backing off from it.
	p.mu.Lock()
	for _, lane := range [...]wire.Lane{wire.LaneRaft, wire.LaneBeat, wire.LaneAnswer} {
		if l := p.links[linkID{to: hello.From, lane: lane}]; l != nil {
			signal(l.redial)
		}
	}
	p.mu.Unlock()

	bufferBytes := readBufferBytes
	if hello.Lane == wire.LaneBeat {
		bufferBytes = maxHelloFrame
	}
	in := frameReader{from: bufio.NewReaderSize(conn, bufferBytes), limit: maxPeerFrame}
	for {
		body, err := in.borrow()
		if err != nil {
			return err
		}
		msgs, err := readMessages(body)
		if err != nil {
			return fmt.Errorf("message from %v: %w", hello.From, err)
		}
		p.cfg.Deliver(hello.From, msgs)
	}
}

func readMessages(body []byte) ([]wire.Message, error) {
	var usual [32]wire.Message // On the stack, so that the result is allocated once.
	msgs := usual[:0]
	r := codec.NewReader(body)
	for r.More() {
		msgs = append(msgs, wire.ReadMessage(r))
	}
	return slices.Clone(msgs), r.Err()
}
