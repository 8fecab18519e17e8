package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Stuttering says how much CPU the nodes of stutter get.
type Stuttering struct {
	Share  float64   // Of a core, for a node whose speed is 1.
	Speeds []float64 // They are dealt to the nodes in turn.
	Spell  float64   // What is left of a node's share in a bad spell.
}

// shareOf gives each node one bad spell, of 1 to 3 s, somewhere in every 15 s.
func (s Stuttering) shareOf(seed uint64, node int, since time.Duration) float64 {
	const period = 15
	slot, part := math.Modf(since.Seconds()/period + float64(node)*0.37)
	random := rand.New(rand.NewPCG(seed, uint64(node)<<32|uint64(slot)))
	share, length := s.Share*s.Speeds[node%len(s.Speeds)], 1+2*random.Float64()
	if into := part*period - random.Float64()*(period-length); into >= 0 && into < length {
		return share * s.Spell
	}
	return share
}

// stutter is grow on unequal machines that are short of CPU. It counts how the cluster reacts to them.
func (r *rig) stutter(ctx context.Context, report *Report) error {
	s := r.spec.Stuttering
	if s.Share <= 0 || s.Spell <= 0 || len(s.Speeds) == 0 || slices.Min(s.Speeds) <= 0 || r.spec.NodesEnd <= r.spec.Nodes {
		return errors.New("the share, the spell and the speeds must be above 0, and the run must end with more nodes than it starts with")
	}
	if err := r.fill(ctx); err != nil {
		return err
	}
	if err := r.reserved.leaveNodesCores(); err != nil {
		return err
	}
	r.loop = r.driver.Start(r.spec.Rates)
	r.followLoad(r.loop)
	if err := r.pass(ctx, "warming up", warmUp); err != nil { // Caches fill, and the preload's compactions end.
		return err
	}
	elections, leaders := r.counter(ctx, metricElections), r.counter(ctx, metricElected)
	end, err := r.cluster.Ration(func(n *localcluster.Node, since time.Duration) float64 { return s.shareOf(r.spec.Seed, n.Index, since) })
	if err != nil {
		return err
	}
	defer end()
	r.steadyFrom = time.Now().Unix()
	if err := r.pass(ctx, "steady load", r.spec.Before); err != nil {
		return err
	}
	changed, countErr := leaders()
	from, began, err := r.lookOnTheSecond(ctx)
	if err := cmp.Or(err, countErr); err != nil {
		return err
	}
	err = r.growFrom(ctx, report, from, began, func() error { return nil })
	elected, countErr := elections()
	report.Figures = Figures{"leader_changes_before": changed, "elections": elected}
	return cmp.Or(err, countErr)
}

func (r *Report) judgeStuttering(l *limits) {
	l.atMost("the number of leader changes before the growth", r.Figures["leader_changes_before"], 50)
	l.atMost("the number of elections", r.Figures["elections"], 50)
	l.atMost("the number of nodes that are excused from being even", float64(len(r.Excused)), float64(max(r.Nodes[1]/20, 1)))
	l.atMost("the time until even (s)", r.SecondsToEven, 70)
	r.judgeMoves(l, 1.05)
}
