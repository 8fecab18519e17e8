package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Whichever of the two dials, the old node must get no connection, and must hear why. It must not
// take the refusal for one of its disk, which it would set aside.
func TestBothEndsOfAHandshakeJudgeTheOthersVersions(t *testing.T) {
	const old, current = version.V0_1, version.V0_1 + 1
	for _, oldID := range []ranges.NodeID{1, 2} {
		s, addr := listen(t, nil)
		heard := make(chan version.Version, 1)
		peers := func(id ranges.NodeID) *Peers {
			own := wire.Versions{Binary: current, Cluster: current}
			if id == oldID {
				own = wire.Versions{Binary: old, Cluster: old}
			}
			return NewPeers(PeerConfig{
				Self: Identity{Cluster: 7, Node: id}, Address: func(ranges.NodeID) (string, bool) { return addr, true },
				Disowned: func(ranges.NodeID, error) { t.Error("a node was disowned") },
				Versions: func() wire.Versions { return own },
				CheckVersions: func(peer wire.Versions) error {
					if id == oldID {
						heard <- peer.Cluster
					}
					return errors.Join(own.Cluster.Admit(peer.Binary), peer.Cluster.Admit(own.Binary))
				},
			})
		}
		s.Activate(Services{Self: self, Peers: peers(1), Snapshots: func(ranges.NodeID, net.Conn) { t.Error("a snapshot could have been sent") }})
		_, err := peers(2).DialSnapshot(t.Context(), 1)
		wantRefusal(t, err, "too old")
		if len(heard) == 0 || <-heard != current {
			t.Errorf("%v did not hear of the cluster's version", oldID)
		}
	}
}
