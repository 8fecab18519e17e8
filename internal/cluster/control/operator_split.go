package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// keysPerCall bounds the ranges that one node is asked to create at a time.
	keysPerCall      = 1024
	splitCallTimeout = 20 * time.Second

	// bulkKeys are enough to unbalance the cluster for a moment.
	bulkKeys = 32

	// splitStallTimeout is how long Split goes on without creating a range. A range
	// does not split in mid-move, and a large one takes a while to move.
	splitStallTimeout = time.Minute
)

// stages returns how many ranges there should be after each stage of a bulk split, before the last.
//
// New ranges stay on their parent's nodes, so splitting one range into 70,000 on 3 nodes of 48
// would take 200,000 moves to even out. Instead Split makes fewer ranges, lets the planner spread
// them, and splits those again. Only the first stage's ranges are scattered, because later splits
// leave the nodes even. Neighbouring keys get hot together and must not all be on the same nodes,
// so the first stage makes as many ranges as its 3 nodes can hand out in half a minute.
func stages(nodes, keys int) []int {
	const (
		mostScattered = 12_000
		mostPerNode   = 250
		leastCut      = 4 // A move costs as much as making dozens of ranges, so each range that is moved should become this many.
		// With this many, a range more or less is within the planner's tolerance,
		// and the last split needs no moves at all.
		finePerNode = 40
	)
	perNode := min(max(mostScattered/nodes, 2), mostPerNode, max(keys/nodes/leastCut, finePerNode))
	if perNode >= finePerNode {
		return []int{perNode * nodes}
	}
	return []int{perNode * nodes, perNode * nodes * (1 + finePerNode/perNode)}
}

// Split implements api.Cluster.
func (o *Operator) Split(ctx context.Context, given []api.Key) (api.SplitResult, error) {
	var keys []string
	for _, key := range given {
		if len(key) > wire.MaxKeyBytes {
			return api.SplitResult{}, api.Errorf(api.Invalid, "a key of %d bytes is too long: the most is %d", len(key), wire.MaxKeyBytes)
		}
		keys = append(keys, string(key))
	}
	if err := o.agent.ready(); err != nil {
		return api.SplitResult{}, err
	}
	if o.agent.Isolated(ctx) { // The command then turns to its next address.
		return api.SplitResult{}, api.Errorf(api.Unavailable, "this node is cut off from all other nodes: put another in --addr")
	}
	slices.Sort(keys)
	s := &splitter{operator: o, agent: o.agent}
	all := slices.Compact(keys)
	keys = s.remaining(all)

	nodes := len(o.agent.someMembers(len(o.agent.MemberList().Members))) + 1
	for _, parts := range stages(nodes, len(keys)) {
		if len(keys) >= 2*parts && o.agent.rangeMap.Len() < parts/2 && nodes >= ranges.Copies {
			if err := s.splitAll(ctx, dividers(keys, parts)); err != nil {
				return s.result(keys), err
			}
			api.AwaitSpread(ctx, o)
		}
	}
	err := s.splitAll(ctx, keys)
	if err == nil {
		err = s.keepAll(ctx, all)
	}
	return s.result(keys), err
}

// dividers returns the keys that divide the ranges between all keys into the
// given number of equal groups. Those for a multiple of that number include them.
func dividers[K ~string](keys []K, groups int) (picked []K) {
	all := len(keys) + 1
	groups = min(groups, all)
	for i := 1; i < groups; i++ {
		picked = append(picked, keys[i*all/groups-1])
	}
	return picked
}

// holdBalancing stops the planner from balancing until release is called.
// Halfway through a bulk split, the nodes that were quickest seem overloaded.
func (o *Operator) holdBalancing(ctx context.Context) (release func()) {
	const lease = 2 * time.Second
	hold := func(d time.Duration) {
		_, _ = callPlanner(ctx, o.agent, new(rpc.Series), o.agent.plannerPeer(), callHold, d, lease/4) // It only saves moves.
	}
	hold(lease)
	held, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for clock.Sleep(held, lease/4) {
			hold(lease)
		}
	})
	return func() {
		cancel()
		renewing.Wait()
		hold(0)
	}
}

// A splitter carries out one call of Split.
type splitter struct {
	operator *Operator
	agent    *Agent

	mu          sync.Mutex
	created     int
	lastFailure error // Why the last split that failed did.
	unsure      bool  // A split has failed, and may have happened all the same.
}

// result counts the new ranges. The leaders' answers are exact, whereas the range map may have
// lacked a range that already started at one of keys. So the range map is used only if an answer is
// missing.
func (s *splitter) result(keys []string) api.SplitResult {
	if s.unsure {
		return api.SplitResult{Created: max(s.created, len(keys)-len(s.remaining(keys)))}
	}
	return api.SplitResult{Created: s.created}
}

// remaining returns those of keys at which no range is known to start.
func (s *splitter) remaining(keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		route, holds := s.agent.rangeMap.Lookup([]byte(key))
		return key == "" || (holds && route.Desc.Span.Start == key)
	})
}

// splitAll returns when a range starts at each of the sorted keys, and the planner
// knows it.
func (s *splitter) splitAll(ctx context.Context, keys []string) error {
	if len(keys) >= bulkKeys {
		defer s.operator.holdBalancing(ctx)()
	}
	s.lastFailure = errors.New("a range has no leader")
	for advanced := time.Now(); ; {
		before := len(keys)
		keys = s.remaining(keys)
		if len(keys) == 0 {
			return s.agent.publish(ctx, nil)
		}
		if len(keys) < before {
			advanced = time.Now()
		} else if time.Since(advanced) > splitStallTimeout {
			return api.Errorf(api.Unavailable, "%d keys are not split at yet: %v; see `drover status`, and run this again", len(keys), s.lastFailure)
		}
		created := s.created
		s.round(ctx, keys)
		if s.created == created {
			if err := s.awaitNews(ctx, keys[0]); err != nil {
				return err
			}
		}
	}
}

// awaitNews gives the range map a moment to catch up, above all with the range of key.
func (s *splitter) awaitNews(ctx context.Context, key string) error {
	s.agent.link.outbox.Raise() // The reply to a report brings the planner's latest routes.
	if !clock.Sleep(ctx, 2*pollInterval) {
		return ctx.Err()
	}
	s.operator.refresh(ctx, key)
	return nil
}

// round asks each range that holds some of keys to split once, at as many of
// them as one log entry takes. Leaders work at the same time.
func (s *splitter) round(ctx context.Context, keys []string) {
	splits := map[ranges.NodeID][]rangeSplit{}
	for len(keys) > 0 {
		route, holds := s.agent.rangeMap.Lookup([]byte(keys[0]))
		n := 1
		for holds && n < len(keys) && route.Desc.Span.Contains([]byte(keys[n])) {
			n++
		}
		if holds && route.Leader != 0 {
			splits[route.Leader] = append(splits[route.Leader], newRangeSplit(route.Desc.ID, dividers(keys[:n], replica.MaxSplitKeys+1)))
		}
		keys = keys[n:]
	}
	var leaders sync.WaitGroup
	for leader, splits := range splits {
		leaders.Go(func() { s.sendPaced(ctx, leader, splits) })
	}
	leaders.Wait()
}

func (s *splitter) sendPaced(ctx context.Context, leader ranges.NodeID, splits []rangeSplit) {
	for most, rest := keysPerCall/8, time.Duration(0); len(splits) > 0 && clock.Sleep(ctx, rest); {
		n, size, began := 0, 0, time.Now()
		for ; n < len(splits) && size < most; n++ {
			splits[n].Keys = dividers(splits[n].Keys, max(most, bulkKeys)+1) // The next round has the rest.
			size += len(splits[n].Keys)
		}
		if !s.send(ctx, leader, splits[:n]) {
			return
		}
		splits = splits[n:]
		most, rest = paceSplits(size, time.Since(began))
	}
}

// paceSplits returns how many keys a leader's next call may have, and how long to wait before it. A call lasts until the new ranges
// have leaders and the planner knows them, and so is late if any of those nodes is behind. They then get as long again to catch up.
func paceSplits(keys int, took time.Duration) (most int, rest time.Duration) {
	const prompt = report.Interval / 2
	most = int(time.Duration(keys) * prompt / max(took, prompt/2))
	return min(max(most, 1), keysPerCall), max(took-prompt, 0)
}

// send reports whether the leader answered.
func (s *splitter) send(ctx context.Context, leader ranges.NodeID, splits []rangeSplit) bool {
	result, err := rpc.Call(ctx, s.agent.rpc, s.agent.peer(leader), callSplit, splits, splitCallTimeout)
	for _, route := range result.routes {
		s.agent.rangeMap.Merge(route)
	}
	_ = s.agent.publish(ctx, result.routes) // It fails only with ctx.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.created += result.created
	s.unsure = s.unsure || err != nil || result.lastFailure != ""
	if err != nil {
		s.lastFailure = err
	} else if result.lastFailure != "" {
		s.lastFailure = errors.New(result.lastFailure)
	}
	return err == nil
}
