package faultinject

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/server/node"
)

// Platform returns what a node must run on to obey the Proxy at proxyAddr, and to have
// readDelay added to every read of a data file. The delay needs no Proxy, so that it also
// serves on many machines. For ownMachine see OwnMachineFlag. With none of them, the result is zero, as it is in drover.
func Platform(dir, proxyAddr string, readDelay time.Duration, ownMachine bool) (node.Platform, error) {
	var p node.Platform
	if ownMachine || proxyAddr != "" {
		p.Clock = &clock.Substitute{Machine: machineOf(dir, 0)}
	}
	if readDelay > 0 {
		p.DataFS = dataFS{vfs.Default, soundAgent(), readDelay}
	}
	if proxyAddr == "" {
		return p, nil
	}
	a, err := connect(proxyAddr)
	if err != nil {
		return p, fmt.Errorf("--%s: %w", ProxyFlag, err)
	}
	p.DataFS, p.Clock.Read = dataFS{vfs.Default, a, readDelay}, a.clock.read
	p.Clock.Machine = machineOf(dir, a.faults.Load().Reboots)
	p.WallClockError = func() time.Duration { return a.faults.Load().DateError }
	p.WrapLogFile = func(f raftlog.OSFile) raftlog.OSFile { return logFile{f, a, raftlog.IsMark(f), new(atomic.Bool)} }
	p.DiskSize, p.Drops, p.MaxPinnedBytes = a.diskSize, a.drops, a.faults.Load().PinLimit
	if !a.faults.Load().Direct {
		p.Dialer = func(ctx context.Context, addr string) (net.Conn, error) { return dialThrough(ctx, proxyAddr, addr) }
		p.Observe = a.observe
	}
	return p, nil
}

func dialThrough(ctx context.Context, proxy, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", proxy)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if err = json.NewEncoder(conn).Encode(greeting{Dial: addr}); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return conn, nil
}

// An agent is the node's end of a lasting connection to its Proxy. It learns the current
// faults from that, and sends Reports on it.
type agent struct {
	faults atomic.Pointer[faults]
	clock  slowClock
	mu     sync.Mutex
	out    *json.Encoder
}

// soundAgent returns an agent that has no faults, and no Proxy.
func soundAgent() *agent {
	a := new(agent)
	a.faults.Store(new(faults))
	return a
}

// connect returns once the Proxy has said what the faults are.
func connect(proxy string) (*agent, error) {
	conn, err := net.Dial("tcp", proxy)
	if err != nil {
		return nil, err
	}
	a, in := &agent{out: json.NewEncoder(conn)}, json.NewDecoder(conn)
	next := func() bool {
		f := new(faults) // A connection that breaks leaves a sound node.
		err := in.Decode(f)
		a.faults.Store(f)
		a.clock.lose(f.ClockLoses)
		return err == nil
	}
	_ = a.out.Encode(greeting{}) // If this fails, so does the read.
	if !next() {
		conn.Close()
		return nil, fmt.Errorf("no answer from %s", proxy)
	}
	go func() {
		for next() {
		}
	}()
	return a, nil
}

// awaitDisk takes as long as the Proxy wants an operation of the disk to take.
func (a *agent) awaitDisk() {
	time.Sleep(a.faults.Load().Disk.Delay)
	for a.faults.Load().Disk.Stalled {
		time.Sleep(5 * time.Millisecond)
	}
}

// slowsDisk reports whether awaitDisk would wait.
func (a *agent) slowsDisk() bool {
	disk := a.faults.Load().Disk
	return disk.Delay > 0 || disk.Stalled
}

// readError returns the error with which a read of the disk should fail, or nil.
func (a *agent) readError() error {
	if share := a.faults.Load().Disk.FailedReads; share > 0 && rand.Float64() < share {
		return syscall.EIO
	}
	return nil
}

func (a *agent) diskSize(free, total int64) (int64, int64) {
	if room := a.faults.Load().Room; room.Total != 0 {
		return room.Free, room.Total
	}
	return free, total
}

func (a *agent) drops(m *wire.Message) bool {
	return a.faults.Load().LoseAppends && m.Raft.GetType() == raftpb.MsgApp
}

func (a *agent) observe(id ranges.NodeID, e replica.Event) {
	if e.Desc != nil {
		a.tell(Report{Node: id, Replica: e.Replica, Term: e.Term, Elected: e.Kind == replica.Elected, Desc: e.Desc.Append(nil)})
	}
}

// tell does not return before r has left this process.
func (a *agent) tell(r Report) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.out.Encode(r) // Fails only once nobody is watching.
}
