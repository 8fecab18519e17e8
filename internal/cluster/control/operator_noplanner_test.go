package control

import (
	"encoding/json"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestACensusBelievesTheNodesBeforeTheRangeMap(t *testing.T) {
	route := ranges.Route{Desc: ranges.InitialDescriptor(7, 1, 2, 3), Leader: 1, Term: 1}
	for name, tc := range map[string]struct {
		answers []string // Of n1, n2 and so on.
		want    ranges.NodeID
	}{
		"the map is right":      {[]string{`{"serves":[7]}`, `{"serves":[]}`}, 1},
		"another was elected":   {[]string{`{"serves":[]}`, `{"serves":[7]}`}, 2},
		"nobody serves it":      {[]string{`{"serves":[8]}`, `{"serves":[]}`}, 0},
		"its leader runs 0.1.0": {[]string{`{}`, `{"serves":[]}`}, 1},
		"it has no majority":    {[]string{`{"serves":[7]}`}, 0},
		"two disks stalled":     {[]string{`{"serves":[7]}`, `{"stalled":true}`, `{"stalled":true}`}, 0},
	} {
		c := census{map[ranges.NodeID]description{}, map[ranges.RangeID]ranges.NodeID{}}
		for i, answer := range tc.answers {
			var d description
			if err := json.Unmarshal([]byte(answer), &d); err != nil {
				t.Fatal(err)
			}
			c.add(ranges.NodeID(i+1), d)
		}
		if got := c.leader(route); got != tc.want {
			t.Errorf("%s: the leader is %v, not %v", name, got, tc.want)
		}
	}
}
