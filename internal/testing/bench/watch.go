package bench

import "github.com/drover-kv/drover/internal/base/trial"
import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// A watcher sees a cluster through its public interface alone.
type watcher struct {
	*monitor
	admin api.Cluster
	// On one machine no node is slower than another, so none may be left short.
	excuseWeak bool
}

// A view is the cluster at one moment.
type view struct {
	at     time.Time
	status api.Status
	ranges []api.Range

	excused []string // In a view from awaitEven: at any time of the hold.
}

// hot returns the hot range, which is the last.
func (v view) hot() api.Range { return v.ranges[len(v.ranges)-1] }

func (v view) moves() int { return v.status.Moves.Done + v.status.Moves.Abandoned }

func (v view) live() (ids []ranges.NodeID) {
	for _, n := range v.status.Nodes {
		if n.State == api.Live {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func nodesOf(r api.Range) (ids []ranges.NodeID) {
	for _, replica := range r.Replicas {
		ids = append(ids, replica.Node)
	}
	return ids
}

const (
	pollEvery = 200 * time.Millisecond
	answerIn  = 15 * time.Second
)

// look returns a current view, trying for a while if the planner is changing.
func (w *watcher) look(ctx context.Context) (v view, err error) {
	err = retry(ctx, time.Minute, func(attempt context.Context) error {
		v.status, err = w.admin.Status(attempt)
		if err != nil {
			return err
		}
		v.ranges, err = w.allRanges(ctx)
		if err == nil && (v.status.Stale != "" || len(v.ranges) == 0) {
			return fmt.Errorf("the cluster's view of itself is stale: %s", v.status.Stale)
		}
		return err
	})
	v.at = time.Now()
	return v, err
}

// allRanges allows answerIn for each page.
func (w *watcher) allRanges(ctx context.Context) ([]api.Range, error) {
	return api.InPages(api.RangeQuery{}, func(page api.RangeQuery) ([]api.Range, error) {
		ctx, cancel := context.WithTimeout(ctx, answerIn)
		defer cancel()
		return w.admin.Ranges(ctx, page)
	})
}

// retry repeats try until it succeeds, or returns its last error.
func retry(ctx context.Context, timeout time.Duration, try func(context.Context) error) error {
	for began := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, answerIn)
		err := try(attempt)
		cancel()
		if err == nil || time.Since(began) > timeout {
			return err
		}
		if !clock.Sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}

// A goal is the state to wait for.
type goal struct {
	Timing
	live int
	// earlier is the ranges before the change, which shows whose traffic stays put. It may be nil.
	earlier []api.Range
	// also says what else is still to happen, if anything. It may be nil.
	also func() string
}

// An unevenError says that a cluster did not get even in time.
type unevenError struct {
	after  time.Duration
	reason string
}

func (e *unevenError) Error() string { return fmt.Sprintf("not even after %v: %s", e.after, e.reason) }

// awaitEven returns the view that began a stretch of g.Hold in which the cluster
// was even, and no move ran. A move during the hold starts it afresh. first is
// when the cluster was even for the first time, however briefly.
func (w *watcher) awaitEven(ctx context.Context, g goal) (since view, first time.Time, err error) {
	var listed time.Time
	began, doneBefore := time.Now(), -1
	for reason := ""; clock.Sleep(ctx, pollEvery); {
		holding := !since.at.IsZero()
		attempt, cancel := context.WithTimeout(ctx, answerIn)
		now, busy := w.glance(attempt, g)
		if holding && busy == "" && now.moves() != since.moves() {
			busy = "a move ran during the hold"
		}
		if busy != "" {
			reason = busy
		} else if time.Since(listed) >= listEvery(now.status.Ranges, holding) {
			reason, listed = w.inspect(ctx, &now, g), time.Now()
		}
		cancel()

		if reason != "" {
			if moves := now.status.Moves; now.status.Nodes != nil {
				if doneBefore < 0 {
					doneBefore = moves.Done
				}
				w.progress(moves.Done-doneBefore, moves.Done-doneBefore+moves.Running+moves.Remaining)
			}
			w.waiting(reason)
			since = (view{})
			if time.Since(began) > g.EvenTimeout {
				return since, first, &unevenError{g.EvenTimeout, reason}
			}
			continue
		}
		// A stretch begins and ends only with a look at every range.
		if !holding {
			since, first = now, cmp.Or(first, now.at)
		}
		if now.ranges != nil && w.excuseWeak {
			since.excused = slices.Compact(slices.Sorted(slices.Values(append(since.excused, excuses(now.status.Nodes)...))))
		}
		if now.ranges != nil && now.at.Sub(since.at) >= g.Hold {
			return since, first, nil
		}
		w.progress(int(time.Since(since.at).Seconds()), int(g.Hold.Seconds()))
		w.waiting("even; it must stay so")
	}
	return since, first, ctx.Err()
}

// listEvery spaces out lists of all ranges, which would disturb what is measured.
func listEvery(rangeCount int, holding bool) time.Duration {
	gap := time.Duration(1+rangeCount/20_000) * time.Second
	if holding {
		return 3 * gap
	}
	return gap
}

// glance says why the cluster cannot be even, if the status alone shows that.
func (w *watcher) glance(ctx context.Context, g goal) (v view, reason string) {
	var err error
	switch v.status, err = w.admin.Status(ctx); {
	case err != nil:
		return v, err.Error()
	case v.status.Stale != "":
		return v, v.status.Stale
	case len(v.live()) != g.live:
		return v, fmt.Sprintf("%d nodes are live, not %d", len(v.live()), g.live)
	case v.status.Moves.Running > 0:
		return v, fmt.Sprintf("%d moves are running", v.status.Moves.Running)
	case g.also != nil:
		return v, g.also()
	}
	return v, ""
}

// inspect completes v, and says why it is not even.
func (w *watcher) inspect(ctx context.Context, v *view, g goal) (reason string) {
	var err error
	v.ranges, err = w.allRanges(ctx)
	if err != nil {
		return err.Error()
	}
	ctx, cancel := context.WithTimeout(ctx, answerIn)
	defer cancel()
	// The status is taken again, as removed replicas may be garbage by now.
	v.status, err = w.admin.Status(ctx)
	if err != nil {
		return err.Error()
	}
	v.at = time.Now()
	reason = cmp.Or(whyUneven(v.status.Nodes, v.ranges, w.excuseWeak), whyRequestsUneven(w.serving(v.status.Nodes), v.ranges, g.earlier))
	if i := slices.IndexFunc(v.status.Nodes, func(n api.Node) bool { return n.Slow || n.Full }); i >= 0 && reason != "" {
		reason += fmt.Sprintf(" (%v counts as slow or full)", v.status.Nodes[i].ID)
	}
	return reason
}

// CPU is the nodes' use of cores over some time.
type CPU struct {
	Cores []float64 `json:"cores"` // By node ID.
	// The busiest node over the mean, both without the hot range's nodes and slow ones.
	Imbalance float64 `json:"busiest_over_mean"`
}

// list gives each node's figure, or sums them up if nobody would read so many.
func (c CPU) list() string {
	if len(c.Cores) <= 100 {
		return fmt.Sprint(c.Cores)
	}
	sorted := slices.Sorted(slices.Values(c.Cores))
	return fmt.Sprintf("from %v to %v, with a median of %v", sorted[0], sorted[len(sorted)-1], sorted[len(sorted)/2])
}

func (m *monitor) cpuBetween(from, to int64, apart []ranges.NodeID) CPU {
	m.mu.Lock()
	defer m.mu.Unlock()
	sums, samples, slow := map[ranges.NodeID]float64{}, map[ranges.NodeID]float64{}, map[ranges.NodeID]bool{}
	for unix := from; unix < to; unix++ {
		for _, n := range m.cpu[unix] {
			if n.State == api.Live || n.State == api.Draining {
				sums[n.ID] += n.CPU
				samples[n.ID]++
				slow[n.ID] = n.Slow
			}
		}
	}
	var cpu CPU
	var busiest, total, count float64
	for _, id := range slices.Sorted(maps.Keys(sums)) {
		cores := sums[id] / samples[id]
		cpu.Cores = append(cpu.Cores, tally.Round(cores))
		if !slow[id] && !slices.Contains(apart, id) {
			busiest, total, count = max(busiest, cores), total+cores, count+1
		}
	}
	cpu.Imbalance = tally.Round(busiest * count / total)
	return cpu
}

// verify compares the replicas' checksums, and adds what is wrong to c.
func (w *watcher) verify(ctx context.Context, c *Change) {
	if trial.On("few") {
		return
	}
	w.stage("comparing replicas")
	v, err := w.admin.Verify(ctx)
	if err != nil {
		c.Problems = append(c.Problems, "verify: "+err.Error())
	}
	c.Mismatches = len(v.Mismatches)
	note := func(what string, found []api.Finding) {
		if len(found) > 0 {
			c.Problems = append(c.Problems, fmt.Sprintf("the replicas of %d ranges %s; %v: %s", len(found), what, found[0].Range, found[0].Detail))
		}
	}
	note("differ", v.Mismatches)
	note("could not be compared", v.Unchecked)
}
