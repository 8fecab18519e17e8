// Package faultinject lets the process that started a node cut its links, slow its
// disk and watch its replicas, with no privileges. It is the only hook for
// faults that a node has, and does nothing unless the environment names a Post or a ReadDelayEnv.
//
// The node opens TCP connections to its Post, each beginning with one JSON line.
package faultinject

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const envName = "DROVER_TETHER"

var postAddr = os.Getenv(envName)

// A greeting says what a connection is for. With an address to dial, the Post
// answers with one byte once it has reached that. Without, it sends faults
// and takes Reports.
type greeting struct{ Dial string }

// Disk is how the node's disk behaves.
type Disk struct {
	Delay   time.Duration // Added to every write of the log, and sync of the data.
	Stalled bool          // None of them proceeds.

	FailedReads float64 // The share of reads of the log and the data that fail.
}

// Room is the size of the node's disk, in bytes. The zero Room is the real one.
type Room struct{ Free, Total int64 }

// faults are those that the node must bring about itself.
type faults struct {
	Disk        Disk
	Room        Room
	LoseAppends bool
	PinLimit    int64
	Direct      bool // The Post relays no connections, and wants no Reports.
}

// A Report is what one replica believed when something happened to it.
type Report struct {
	Node    ranges.NodeID
	Replica ranges.ReplicaID
	Term    ranges.Term
	Elected bool   // It has just become the leader of Term.
	Desc    []byte // Its descriptor, encoded.
}

// Dial is dialer.DialContext, through the Post if there is one.
func Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	if postAddr == "" || current().Direct {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	return dialThrough(ctx, dialer, postAddr, addr)
}

func dialThrough(ctx context.Context, dialer *net.Dialer, post, addr string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", post)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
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

// AwaitDisk takes as long as the Post wants an operation of the disk to take.
// The log calls it before it writes, so a node that is killed meanwhile loses
// the write, as it would in a power cut.
func AwaitDisk() {
	if postAddr != "" {
		shared().awaitDisk()
	}
}

// SlowsDisk reports whether AwaitDisk would wait.
func SlowsDisk() bool {
	disk := current().Disk
	return disk.Delay > 0 || disk.Stalled
}

// ReadError returns the error with which a read of the disk should fail, or nil.
func ReadError() error {
	if share := current().Disk.FailedReads; share > 0 && rand.Float64() < share {
		return syscall.EIO
	}
	return nil
}

// DiskRoom returns the size that the node should take its disk to have, given the real one.
func DiskRoom(free, total int64) (int64, int64) {
	if room := current().Room; room.Total != 0 {
		return room.Free, room.Total
	}
	return free, total
}

// LosesAppends reports whether the node should drop the Raft appends that it sends.
func LosesAppends() bool { return current().LoseAppends }

// PinLimit returns how much log a move may keep, or zero for the usual amount.
func PinLimit() int64 { return current().PinLimit }

func current() faults {
	if postAddr == "" {
		return faults{}
	}
	return *shared().faults.Load()
}

// Tell reports an event of a replica, and does not return before it has left
// this process.
func Tell(node ranges.NodeID, replica ranges.ReplicaID, term ranges.Term, elected bool, desc *ranges.Descriptor) {
	if postAddr != "" && desc != nil && !current().Direct {
		shared().tell(Report{Node: node, Replica: replica, Term: term, Elected: elected, Desc: desc.Append(nil)})
	}
}

// A line is the node's lasting connection to its Post.
type line struct {
	faults atomic.Pointer[faults]
	mu     sync.Mutex
	out    *json.Encoder
}

var shared = sync.OnceValue(func() *line { return connect(postAddr) })

// connect panics if it fails: a test must not pass for want of its faults.
func connect(post string) *line {
	conn, err := net.Dial("tcp", post)
	if err != nil {
		panic(envName + ": " + err.Error())
	}
	l, in := &line{out: json.NewEncoder(conn)}, json.NewDecoder(conn)
	next := func() bool {
		f := new(faults) // A line that breaks leaves a sound node.
		err := in.Decode(f)
		l.faults.Store(f)
		return err == nil
	}
	_ = l.out.Encode(greeting{}) // If this fails, so does the read.
	if !next() {
		panic(envName + ": no answer from " + post)
	}
	go func() {
		for next() {
		}
	}()
	return l
}

func (l *line) awaitDisk() {
	time.Sleep(l.faults.Load().Disk.Delay)
	for l.faults.Load().Disk.Stalled {
		time.Sleep(5 * time.Millisecond)
	}
}

func (l *line) tell(r Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.out.Encode(r) // Fails only once nobody is watching.
}
