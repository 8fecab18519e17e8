package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file judges how requests are shared among the nodes. Like even.go, it shares nothing
// with the planner.

// Relief is what a growth did for the nodes' requests.
type Relief struct {
	// The requests of the least and the most busy node over the mean, when the cluster was even.
	Least float64 `json:"least_over_mean"`
	Most  float64 `json:"most_over_mean"`
	// How long it took until the new nodes had half, and nine tenths, of their share of
	// requests. If they never did, the time until even.
	SecondsToHalf       float64 `json:"seconds_to_half"`
	SecondsToNineTenths float64 `json:"seconds_to_nine_tenths"`
}

func (r Relief) print(w io.Writer) {
	if r.Most > 0 {
		fmt.Fprintf(w, "The new nodes had half their requests after %v s, and nine tenths after %v s. When even, nodes served from %v to %v times the mean.\n",
			r.SecondsToHalf, r.SecondsToNineTenths, r.Least, r.Most)
	}
}

// relief measures a growth from one view to another. It is zero if no node joined.
func (m *monitor) relief(from, end view, began time.Time) Relief {
	added := without(end.live(), from.live())
	served := map[ranges.NodeID]float64{}
	var mean float64
	for _, id := range end.live() {
		served[id] = 0
	}
	for _, r := range end.ranges {
		served[r.Leader] += requestsOf(r)
		mean += requestsOf(r) / float64(len(end.live()))
	}
	if len(added) == 0 || mean == 0 {
		return Relief{}
	}
	all := slices.Collect(maps.Values(served))
	share := float64(len(added)) / float64(len(end.live()))
	until := func(part float64) float64 {
		return tally.Round(m.whenServing(added, part*share, began, end.at).Sub(began).Seconds())
	}
	return Relief{
		Least: tally.Round(slices.Min(all) / mean), Most: tally.Round(slices.Max(all) / mean),
		SecondsToHalf: until(0.5), SecondsToNineTenths: until(0.9),
	}
}

// whenServing returns the end of the first second in which some nodes served a part of all
// requests, or else to.
func (m *monitor) whenServing(ids []ranges.NodeID, part float64, from, to time.Time) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	for unix := from.Unix(); unix < to.Unix(); unix++ {
		var theirs, all float64
		for _, n := range m.cpu[unix] {
			all += n.WritesPerS + n.ReadsPerS
			if slices.Contains(ids, n.ID) {
				theirs += n.WritesPerS + n.ReadsPerS
			}
		}
		if theirs > part*all {
			return time.Unix(unix+1, 0)
		}
	}
	return to
}

func requestsOf(r api.Range) float64 { return r.WritesPerS + r.ReadsPerS }

// serving returns the nodes that are meant to serve equal shares of the requests.
func (w *watcher) serving(nodes []api.Node) (ids []ranges.NodeID) {
	for _, n := range nodes {
		if n.State == api.Live && !n.SmallDisk() && !(w.excuseWeak && len(excuses([]api.Node{n})) > 0) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// whyRequestsUneven names a node whose requests are more than 20% from the mean, if that is
// also so of the requests that stay put. Those are the ones that a range already had in an
// earlier list, give or take a factor of two. With no earlier list, nothing is known to stay put.
func whyRequestsUneven(nodes []ranges.NodeID, list, earlier []api.Range) string {
	before := map[ranges.RangeID]float64{}
	for _, r := range earlier {
		before[r.ID] = requestsOf(r)
	}
	stayed := func(r api.Range) float64 {
		const noise = 5 // Low rates double by chance.
		if earlier == nil || requestsOf(r) > 2*before[r.ID]+noise {
			return before[r.ID]
		}
		return requestsOf(r)
	}
	now, steady := requestErrors(nodes, list, requestsOf), requestErrors(nodes, list, stayed)
	for _, id := range nodes {
		if now[id]*steady[id] > 0 {
			return fmt.Sprintf("%v serves %.2f times its share of requests", id, 1+now[id])
		}
	}
	return ""
}

// requestErrors returns how far from the mean each node is, as a fraction, if that is more than
// 20% and more than one range.
//
// A node's busiest range is left out if it is over half the mean, since no placement evens that
// out. Then a node has too much only if that is so without the range, against the mean of all
// requests; and too little only if that is so with it, against the mean of the rest.
func requestErrors(nodes []ranges.NodeID, list []api.Range, rate func(api.Range) float64) map[ranges.NodeID]float64 {
	const leastMean = 200 // Fewer requests a second than this are mostly noise, and trouble no node.
	served, busiest := map[ranges.NodeID]float64{}, map[ranges.NodeID]float64{}
	for _, r := range list {
		served[r.Leader] += rate(r)
		busiest[r.Leader] = max(busiest[r.Leader], rate(r))
	}
	var mean, meanOfRest, oneRange float64
	for _, id := range nodes {
		mean += served[id] / float64(len(nodes))
	}
	rest := maps.Clone(served)
	for _, id := range nodes {
		if busiest[id] > mean/2 {
			rest[id] -= busiest[id]
		} else {
			oneRange = max(oneRange, busiest[id])
		}
		meanOfRest += rest[id] / float64(len(nodes))
	}
	errors := map[ranges.NodeID]float64{}
	for _, id := range nodes {
		switch {
		case mean < leastMean:
		case rest[id]-mean > max(0.2*mean, oneRange):
			errors[id] = rest[id]/mean - 1
		case meanOfRest-served[id] > max(0.2*max(meanOfRest, leastMean), oneRange):
			errors[id] = served[id]/meanOfRest - 1
		}
	}
	return errors
}
