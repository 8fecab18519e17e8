// Package faultinject lets the process that started a node cut its links, slow its
// disk or its clock and watch its replicas, with no privileges.
//
// The test holds a Proxy for each node, and starts that node as `drover-lab node` with the
// Proxy's Flag. That command runs the node on a Platform, whose dialer, file system and clock obey
// the Proxy. The drover program does not import this package.
//
// The node opens TCP connections to its Proxy, each beginning with one JSON line.
package faultinject

import (
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// ProxyFlag names the flag of `drover-lab node` that takes the address of a Proxy.
const ProxyFlag = "fault-proxy"

// A greeting says what a connection is for. With an address to dial, the Proxy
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
	ClockLoses  float64
	DateError   time.Duration
	Reboots     int
	PinLimit    int64
	Direct      bool // The Proxy relays no connections, and wants no Reports.
}

// A Report is what one replica believed when something happened to it.
type Report struct {
	Node    ranges.NodeID
	Replica ranges.ReplicaID
	Term    ranges.Term
	Elected bool   // It has just become the leader of Term.
	Desc    []byte // Its descriptor, encoded.
}
