package chaos

import (
	"context"
	"math/rand/v2"
	"strconv"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// A replication is what the operator wants of the setting replicas.
type replication struct {
	five  bool
	unset bool // The cluster may not have that yet.
}

func (r *run) replicas() int {
	if r.replication.five {
		return ranges.MaxCopies
	}
	return ranges.Copies
}

// fewestNodes leaves a node to repair onto.
func (r *run) fewestNodes() int { return r.replicas() + 1 }

// changeReplicas goes from three replicas to five, or back. It does not wait, so that later faults strike meanwhile.
func (r *run) changeReplicas(ctx context.Context, rng *rand.Rand) error {
	enough := func() bool {
		return r.replication.five || len(r.scene().where(func(c condition) bool { return c.member && !c.leaving })) > ranges.MaxCopies
	}
	for range 2 {
		if !enough() {
			if err := r.join(ctx, rng); err != nil {
				return err
			}
		}
	}
	if enough() {
		r.replication = replication{five: !r.replication.five, unset: true}
		r.note("set replicas %d: %v", r.replicas(), r.setReplicas(ctx))
	}
	return nil
}

// setReplicas tells the cluster the number, unless it has taken it.
func (r *run) setReplicas(ctx context.Context) error {
	if !r.replication.unset {
		return nil
	}
	err := r.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error {
		_, err := c.Set(ctx, "replicas", strconv.Itoa(r.replicas()))
		return err
	})
	r.replication.unset = err != nil
	return err
}
