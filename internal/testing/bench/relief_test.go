package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestWhyRequestsUneven(t *testing.T) {
	// Each of five nodes leads 100 ranges, of 10 reads a second.
	scale := func(leader ranges.NodeID, by float64) func([]api.Range) {
		return func(list []api.Range) {
			for i := range list {
				if list[i].Leader == leader {
					list[i].ReadsPerS *= by
				}
			}
		}
	}
	hot := func(list []api.Range) { list[0].WritesPerS = 1000 } // Led by n1.
	spot := func(list []api.Range) {
		for i := range 10 {
			list[5*i].ReadsPerS = 100
		}
	}
	type changes = []func([]api.Range)
	for name, tc := range map[string]struct {
		always, lately changes
		want           string
	}{
		"within a fifth":               {changes{scale(1, 1.19), scale(2, 0.81)}, nil, ""},
		"too busy":                     {changes{scale(1, 1.3)}, nil, "n1 serves 1.23 times its share of requests"},
		"too idle":                     {changes{scale(5, 0.25)}, nil, "n5 serves 0.29 times its share of requests"},
		"heat that stays put":          {changes{spot}, nil, "n1 serves 1.61 times its share of requests"},
		"heat that has just come":      {nil, changes{spot}, ""},
		"one hot range":                {changes{hot}, nil, ""},
		"a hot range and little else":  {changes{scale(1, 0.1), hot}, nil, ""},
		"too idle, beside a hot range": {changes{scale(5, 0.5), hot}, nil, "n5 serves 0.56 times its share of requests"},
	} {
		_, earlier := evenCluster(5, 500)
		for _, change := range tc.always {
			change(earlier)
		}
		list := slices.Clone(earlier)
		for _, change := range tc.lately {
			change(list)
		}
		if got := whyRequestsUneven([]ranges.NodeID{1, 2, 3, 4, 5}, list, earlier); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestRelief(t *testing.T) {
	nodes, list := evenCluster(4, 400)
	list[3].ReadsPerS += 1000
	m := &monitor{cpu: map[int64][]api.Node{}}
	for second := range int64(20) {
		// The fourth node's share is 25.
		reads := float64(2 * second)
		m.cpu[100+second] = []api.Node{{ID: 1, ReadsPerS: 100 - reads}, {ID: 4, ReadsPerS: reads}}
	}
	from, end := view{status: api.Status{Nodes: nodes[:3]}}, view{at: time.Unix(120, 0), status: api.Status{Nodes: nodes}, ranges: list}
	want := Relief{Least: 0.8, Most: 1.6, SecondsToHalf: 8, SecondsToNineTenths: 13}
	if got := m.relief(from, end, time.Unix(100, 0)); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
