package node

import (
	"cmp"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

var versionInfo = prometheus.NewDesc("drover_version_info",
	"The version of this node's program, and that of its cluster. They differ until an upgrade is finished.", []string{"version", "cluster_version"}, nil)

func (h *storeHost) collectVersions(out chan<- prometheus.Metric) {
	out <- prometheus.MustNewConstMetric(versionInfo, prometheus.GaugeValue, 1, version.Binary.String(), h.control.ClusterVersion().String())
}

// AdoptVersion implements control.Host.
func (h *storeHost) AdoptVersion() { h.Do(h.configure) }

// versions is transport.PeerConfig.Versions.
func (h *storeHost) versions() wire.Versions {
	return wire.Versions{Binary: version.Binary, Cluster: h.control.ClusterVersion(), Revision: version.Formats}
}

// checkVersions is transport.PeerConfig.CheckVersions. A peer may send new formats as soon as the
// handshake is over, so this node's directory must be marked for them first.
func (h *storeHost) checkVersions(peer wire.Versions) error {
	if err := h.control.LearnVersion(peer.Cluster); err != nil {
		return fmt.Errorf("%v: %w", h.id.Node, err)
	}
	cluster := h.control.ClusterVersion()
	return cmp.Or(cluster.Admit(peer.Binary), cluster.Meet(peer.Binary, peer.Revision))
}
