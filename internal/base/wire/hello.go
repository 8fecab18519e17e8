package wire

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// Version is sent once on each connection, ahead of the Hello, and both ends must have the same.
// Raising it would rule out a rolling upgrade, so releases are told apart by Versions instead.
const Version = 4

// Versions are what each end of a connection says of its age.
type Versions struct {
	Binary  version.Version
	Cluster version.Version // As far as the sender has heard. It is zero except between nodes.

	Revision version.Revision // Of the binary's formats. It travels after the fields that 0.2.0 knows.
}

func (v Versions) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, v.Binary), v.Cluster)
}

func readVersions(r *codec.Reader) Versions {
	return Versions{Binary: codec.Uint[version.Version](r), Cluster: codec.Uint[version.Version](r)}
}

// A ClusterID is drawn at random when a cluster is bootstrapped. Zero means none.
type ClusterID uint64

func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// A Lane is what a connection is for. Traffic that must not wait behind other
// traffic has a lane of its own.
type Lane uint8

const (
	LaneClient    Lane = iota + 1 // Requests and Locates.
	LaneRaft                      // Messages that have no lane of their own.
	LaneHeartbeat                 // Heartbeats.
	LaneSnapshot                  // An Offer, and the data that follows it.
	LaneControl                   // HTTP.
	LaneBulk                      // Bulky appends, answers to forwarded reads, and large probes, which must delay no small message.
)

// BetweenNodes reports whether only members of the cluster may use l.
func (l Lane) BetweenNodes() bool { return l != LaneClient && l != LaneControl }

// A Hello opens a connection. Clients leave zero the IDs that they do not know. From
// is set on the client lane if a node is passing on its own clients' requests.
type Hello struct {
	Lane     Lane
	Cluster  ClusterID
	From, To ranges.NodeID

	// History is a node's account of its disk's past, for the other to check.
	// It is a string so that a Hello owns it and can be compared.
	History string

	Versions Versions

	// Awaits is the boot after the last of the other's that the dialer has admitted. From that boot on the
	// Welcome is to bring a whole history. It is zero if the dialer cannot read one.
	Awaits Boot
	// Offers is the dialer's boot, if History is only the end of its history. It needs Awaits.
	Offers Boot

	// Jammed is how release 0.2.0 tells of a timeout on the Raft lane. This build neither sets nor reads it.
	Jammed bool
}

// Append appends h's encoding to b.
func (h Hello) Append(b []byte) []byte {
	b = codec.AppendUint(b, h.Lane)
	b = codec.AppendUint(b, h.Cluster)
	b = codec.AppendUint(codec.AppendUint(b, h.From), h.To)
	b = h.Versions.append(codec.AppendBytes(b, h.History))
	b = codec.AppendUint(codec.AppendUint(b, h.Awaits), h.Offers)
	return codec.AppendUint(codec.AppendBool(b, h.Jammed), h.Versions.Revision)
}

// ReadHello reads a hello of any version, if only to refuse it: it may end early, and what a later one has added is skipped.
func ReadHello(r *codec.Reader) Hello {
	h := Hello{
		Lane:    codec.Uint[Lane](r),
		Cluster: codec.Uint[ClusterID](r),
		From:    codec.Uint[ranges.NodeID](r),
		To:      codec.Uint[ranges.NodeID](r),
		History: string(r.Bytes()),

		Versions: readVersions(r),
	}
	if r.More() {
		h.Awaits, h.Offers = codec.Uint[Boot](r), codec.Uint[Boot](r)
		h.Jammed = r.More() && r.Bool()
	}
	if r.More() {
		h.Versions.Revision = codec.Uint[version.Revision](r)
	}
	if h.Awaits == 0 {
		h.Offers = 0
	}
	r.Rest()
	if h.Lane < LaneClient || h.Lane > LaneBulk {
		r.Fail()
	}
	return h
}

// A Welcome answers a Hello.
type Welcome struct {
	Refusal string // Why the connection is about to close; empty if it is accepted.
	Cluster ClusterID
	Node    ranges.NodeID
	Clock   clock.Time // A reading to derive Request.Since and Deadline from.

	// Disowned says that the refusal is of Hello.History: the dialer's disk has
	// forgotten something that this node has seen it do.
	Disowned bool

	// History is as in Hello, for the Raft lane, on which both nodes send.
	History string

	// Versions come with a refusal too, so that a node learns that it is too old.
	Versions Versions

	// Asks takes up Hello.Offers, and says nothing else. The dialer sends its Hello again, with its
	// whole history, and another Welcome answers that.
	Asks bool

	// HasRoom tells a client that the node could take one more without closing another.
	HasRoom bool

	// Jammed is as in Hello.
	Jammed bool
}

// Append appends w's encoding to b.
func (w Welcome) Append(b []byte) []byte {
	b = codec.AppendBytes(b, w.Refusal)
	b = codec.AppendUint(b, w.Cluster)
	b = codec.AppendInt(codec.AppendUint(b, w.Node), w.Clock)
	b = w.Versions.append(codec.AppendBytes(codec.AppendBool(b, w.Disowned), w.History))
	b = codec.AppendBool(codec.AppendBool(b, w.Asks), w.HasRoom)
	return codec.AppendUint(codec.AppendBool(b, w.Jammed), w.Versions.Revision)
}

// ReadWelcome reads a welcome of any version, like ReadHello.
func ReadWelcome(r *codec.Reader) Welcome {
	w := Welcome{
		Refusal: string(r.Bytes()),
		Cluster: codec.Uint[ClusterID](r),
		Node:    codec.Uint[ranges.NodeID](r),
		Clock:   clock.Time(r.Int()),

		Disowned: r.Bool(),
		History:  string(r.Bytes()),
		Versions: readVersions(r),
	}
	if r.More() {
		w.Asks = r.Bool()
		w.HasRoom = (!w.Asks || r.More()) && r.Bool()
		w.Jammed = r.More() && r.Bool()
	}
	if r.More() {
		w.Versions.Revision = codec.Uint[version.Revision](r)
	}
	r.Rest()
	return w
}
