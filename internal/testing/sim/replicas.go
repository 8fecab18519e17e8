package sim

import (
	"strconv"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
)

// FirstSeedOfFive begins the seeds, of any kind of run, in which ranges have five replicas for some or all of the time.
// In every third of them voters lag too, as from FirstLaggingSeed on.
const FirstSeedOfFive = 500_000_000_000

// enlarge gives a world enough nodes for five replicas.
func (p *profile) enlarge(d dice) {
	if d.seed%3 == 0 {
		p.lag(d)
	}
	p.enlarged = true
	p.nodes, p.initialVoters = oneOf(d, 6, 6, 7), oneOf(d, ranges.Copies, ranges.MaxCopies, ranges.MaxCopies)
	if p.initialVoters == ranges.Copies || d.chance(0.5) {
		p.adminOps, p.planning = append(p.adminOps, adminOp{"replicas", requestOtherReplicas}), true
	}
}

func requestOtherReplicas(p *process, _ *ranges.Descriptor) error {
	c := p.c
	if other := ranges.Copies + ranges.MaxCopies - c.replicas; c.noisy && c.chance(0.4) && len(c.stayingNodes()) >= other {
		c.setReplicas(other)
	}
	return nil
}

func (c *cluster) setReplicas(count int) {
	c.replicas = count
	c.count("replicas-set-to-" + strconv.Itoa(count))
	c.command("set replicas", func(co *coordinator.Coordinator) error {
		return co.Set(noWait, "replicas", strconv.Itoa(c.replicas))
	}, func() {})
}
