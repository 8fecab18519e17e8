package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// Nodes that fail together have lost their power or their network, and not their disks. To rebuild a zone inside the
// others copies a third of all data twice, and makes no range outlive a further zone. So a whole zone is waited for longer.

// judgeZones finds the lost zones: those that have several nodes left to wait for, and none that can replicate.
func (c *Coordinator) judgeZones(now clock.Time) {
	const someUp = -1
	down := map[string]int{}
	counts := func(m membership.Member) bool { return m.Zone != "" && !m.Dead && !m.Leaving() }
	for _, m := range c.memberList.Members {
		if n, zone := c.nodes[m.ID], membership.ZoneKey(m.Zone); !counts(m) || down[zone] == someUp {
		} else if n.silent || n.trouble != health.OK {
			down[zone]++
		} else {
			down[zone] = someUp
		}
	}
	maps.DeleteFunc(down, func(_ string, nodes int) bool { return nodes < 2 })
	c.lostZones = slices.Sorted(maps.Keys(down))
	for _, m := range c.memberList.Members {
		if counts(m) && down[membership.ZoneKey(m.Zone)] > 0 {
			c.nodes[m.ID].zoneLostAt = now
		}
	}
}

// awaited reports whether n is not to be given up on yet, because it failed with its zone. A zone's
// machines come back one by one, so each has all of dead-after from when the first is back.
func (n *node) awaited(now clock.Time, s *membership.Settings) bool {
	return n.zoneLostAt != 0 && now.Sub(n.zoneLostAt) <= s.DeadAfter && now.Sub(n.wellAt) <= s.ZoneDeadAfter && s.ZoneDeadAfter > s.DeadAfter
}

func lostZoneWarning(zone string, wait time.Duration) string {
	return fmt.Sprintf("degraded: zone %q is lost, so its ranges cannot spare another voter. They are rebuilt in the other zones once it has been away for %v; "+
		"to begin sooner, lower zone-dead-after with `drover set`", zone, wait)
}
