package faultinject

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"sync"
	"time"
)

const (
	pollInterval = 5 * time.Millisecond

	// lossTimeout is how long a connection outlasts the loss of its packets.
	lossTimeout = 2 * time.Second
)

// A Link is how the network treats what a node exchanges with one address.
// Either cut also holds up new connections, whose handshake goes both ways.
type Link struct {
	CutOut, CutIn bool
	// Lossy breaks a connection whose bytes are held up for long. Otherwise they
	// arrive, however late, when the cut ends.
	Lossy bool
	// Delay is added each way. A connection keeps the one that it began with.
	Delay time.Duration
}

// A Proxy decides one node's faults and relays its connections, across that node's restarts.
type Proxy struct {
	listener net.Listener
	link     func(addr string) Link
	report   func(Report)
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	mu     sync.Mutex
	faults faults
	agents map[net.Conn]bool
}

// NewProxy listens on loopback. It asks link about every address that the node
// dials, for as long as the connection lasts. Both functions are called from
// many goroutines. If both are nil, the node dials for itself and reports nothing.
func NewProxy(link func(addr string) Link, report func(Report)) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, link: link, report: report, stop: stop, agents: map[net.Conn]bool{}}
	p.faults.Direct = link == nil
	p.tasks.Go(func() {
		for ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				p.tasks.Go(func() { p.serve(ctx, conn) })
			}
		}
	})
	return p, nil
}

// Flag returns the argument of `drover-lab node` that has the node obey p.
func (p *Proxy) Flag() string { return "--" + ProxyFlag + "=" + p.listener.Addr().String() }

// SetDisk changes the node's disk, now and after restarts.
func (p *Proxy) SetDisk(d Disk) { p.change(func(f *faults) { f.Disk = d }) }

// SetRoom changes how full the node takes its disk to be, now and after restarts.
func (p *Proxy) SetRoom(r Room) { p.change(func(f *faults) { f.Room = r }) }

// SetPinLimit changes how much log a move may keep, from the node's next start.
func (p *Proxy) SetPinLimit(bytes int64) { p.change(func(f *faults) { f.PinLimit = bytes }) }

// LoseAppends says whether the node drops the Raft appends that it sends, now and after
// restarts. Its other messages pass, as where the network loses only large packets.
func (p *Proxy) LoseAppends(lose bool) { p.change(func(f *faults) { f.LoseAppends = lose }) }

// SlowClock has the clock of the running node lose a share of the time that passes: 0 if it is sound, and 1 if it stands still.
// Its next start is a Reboot, since the clock of a new process has all that time back, which no clock of one boot would.
func (p *Proxy) SlowClock(share float64) {
	p.change(func(f *faults) { f.ClockLoses, f.Reboots = share, f.Reboots+1 })
}

// SetDateError puts the node's wall clock ahead by d, as far as the ageing of keys and of backups goes.
func (p *Proxy) SetDateError(d time.Duration) { p.change(func(f *faults) { f.DateError = d }) }

// Reboot has the node find itself on a new boot of its machine, from its next start on. Its files and its token stay as they are.
func (p *Proxy) Reboot() { p.change(func(f *faults) { f.Reboots++ }) }

func (p *Proxy) change(edit func(*faults)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.faults)
	for conn := range p.agents {
		_ = json.NewEncoder(conn).Encode(p.faults) // Fails only if the node is gone.
	}
}

// Close ends every connection.
func (p *Proxy) Close() {
	p.stop()
	p.listener.Close()
	p.tasks.Wait()
}

func (p *Proxy) serve(ctx context.Context, conn net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	in := bufio.NewReader(conn)
	var g greeting
	if first, err := in.ReadBytes('\n'); err != nil || json.Unmarshal(first, &g) != nil {
		return
	}
	if g.Dial != "" {
		p.relay(ctx, conn, g.Dial)
		return
	}
	p.mu.Lock()
	p.agents[conn] = true
	err := json.NewEncoder(conn).Encode(p.faults)
	p.mu.Unlock()
	for reports := json.NewDecoder(in); err == nil; {
		var r Report
		if err = reports.Decode(&r); err == nil {
			p.report(r)
		}
	}
	p.mu.Lock()
	delete(p.agents, conn)
	p.mu.Unlock()
}

func (p *Proxy) relay(ctx context.Context, node net.Conn, addr string) {
	if !p.await(ctx, addr, func(l Link) (bool, bool) { return l.CutOut || l.CutIn, true }) {
		return
	}
	peer, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { peer.Close() })
	if _, err := node.Write([]byte{1}); err != nil {
		return
	}
	p.tasks.Go(func() {
		p.pump(ctx, node, peer, addr, func(l Link) (bool, bool) { return l.CutIn, l.Lossy })
		node.Close()
	})
	p.pump(ctx, peer, node, addr, func(l Link) (bool, bool) { return l.CutOut, l.Lossy })
}

// pump copies one direction. The end of the stream is held up like its bytes.
func (p *Proxy) pump(ctx context.Context, to io.Writer, from io.Reader, addr string, cut func(Link) (held, lossy bool)) {
	if delay := p.link(addr).Delay; delay > 0 {
		late := p.delayed(ctx, from, delay)
		defer late.Close()
		from = late
	}
	for buf := make([]byte, 16<<10); ; {
		n, err := from.Read(buf)
		if !p.await(ctx, addr, cut) || err != nil {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}

// delayed returns what from gives, that much later, and about as fast.
func (p *Proxy) delayed(ctx context.Context, from io.Reader, delay time.Duration) io.ReadCloser {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	pieces := make(chan piece, 64)
	late, in := io.Pipe()
	p.tasks.Go(func() {
		defer close(pieces)
		for buf := make([]byte, 64<<10); ctx.Err() == nil; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			pieces <- piece{bytes.Clone(buf[:n]), time.Now().Add(delay)}
		}
	})
	p.tasks.Go(func() {
		defer in.Close()
		for piece := range pieces {
			time.Sleep(time.Until(piece.due))
			_, _ = in.Write(piece.bytes) // It fails once the pump has ended, and the rest is dropped.
		}
	})
	return late
}

// await reports whether the way cleared before the connection had to break.
func (p *Proxy) await(ctx context.Context, addr string, cut func(Link) (held, lossy bool)) bool {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		if held, lossy := cut(p.link(addr)); !held || (lossy && time.Since(began) > lossTimeout) {
			return !held
		}
	}
	return false
}
