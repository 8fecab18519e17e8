package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestMovesSaysWhatLimitsThePace(t *testing.T) {
	r := newRig(t)
	want := func(limits string) {
		t.Helper()
		r.pass(time.Second)
		moves, err := r.Moves(t.Context())
		r.must(err)
		if got := fmt.Sprint(moves.Pace); got != limits {
			t.Errorf("got %s, want %s", got, limits)
		}
	}
	r.reports[1].Vitals.Pace = report.Pace{BytesPerS: 80, Limit: "clients"}
	want("[]") // Nothing is moving.

	r.join(4, "addr4")
	r.reports[4] = &report.Report{Node: 4, Run: 1, Vitals: &report.Vitals{}}
	route := &r.reports[2].Routes[0]
	var err error
	route.Desc, err = route.Desc.BeginMove(3, 4, ranges.Manual)
	r.must(err)
	want("[{clients [n1] 80} {" + unpaced + " [n4] 0}]")

	r.reports[2].Vitals.Pace = report.Pace{BytesPerS: 70, Limit: "clients"}
	r.reports[4].Vitals.Pace = report.Pace{BytesPerS: 10, Limit: "disk"}
	want("[{disk [n4] 10} {clients [n1 n2] 70}]")
}
