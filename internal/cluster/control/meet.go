package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// MeetMembers is called before a store opens in a directory that an older program could still use. It fails if this one cannot run beside
// a member that is up. Handshakes would keep the two apart as well, but by then the old program could not take the directory back.
func (a *Agent) MeetMembers(ctx context.Context) error {
	list := a.MemberList()
	hellos := a.helloMembers(ctx, list)
	for _, addr := range slices.Sorted(maps.Keys(hellos)) {
		// A node that is too old for its own cluster is the one to exit.
		h := hellos[addr]
		cluster := max(a.ClusterVersion(), h.ClusterVersion)
		if h.Node == 0 || h.Cluster != list.Cluster || h.Version < cluster {
			continue
		}
		if err := h.Meet(cluster); err != nil {
			return fmt.Errorf("%v at %s: %w", h.Node, addr, err)
		}
	}
	if a.ClusterVersion() < version.Previous {
		// This program writes the formats of version.Previous in any cluster. An older one could not read them, and
		// version.Previous would pass them on to it.
		return a.cfg.MarkDirectory(version.Binary)
	}
	return nil
}

// helloMembers greets the others that may be up, and returns their answers by address.
func (a *Agent) helloMembers(ctx context.Context, list *membership.List) map[string]coordinator.Hello {
	var addrs []string
	for _, m := range list.Members {
		if m.ID != a.Self() && !m.Dead && !m.Retired && !m.Removed {
			addrs = append(addrs, m.Addr)
		}
	}
	return a.helloAll(ctx, addrs)
}
