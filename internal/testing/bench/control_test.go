package bench

import (
	"fmt"
	"reflect"
	"testing"
	"time"
)

func TestControlTrafficIsSharedOutByWindowAndNode(t *testing.T) {
	at := func(unix int64, heartbeats, news float64) reading {
		page := fmt.Appendf(nil, "# HELP\n%[1]s{kind=\"heartbeat\"} %[2]v\n%[1]s{kind=\"news\"} %[3]v\n%[1]s{kind=\"status\"} %[4]v\n", metricControl, heartbeats, news, 1e6*float64(unix))
		series, err := seriesOf(page, metricControl)
		if err != nil {
			t.Fatal(err)
		}
		return reading{time.Unix(unix, 0), series}
	}
	l := trafficLog{readings: map[string][]reading{
		"steady":    {at(0, 0, 0), at(10, 100, 0), at(20, 200, 600), at(30, 300, 600)},
		"restarted": {at(0, 500, 0), at(10, 600, 0), at(20, 100, 0), at(30, 400, 0)},
	}}
	want := Control{
		Before: Sent{Mean: 10, Busiest: 10, Kinds: Figures{"heartbeat": 10}},
		During: Sent{Mean: 40, Busiest: 70, Kinds: Figures{"heartbeat": 10, "news": 30}},
		After:  Sent{Mean: 20, Busiest: 30, Kinds: Figures{"heartbeat": 20}},
	}
	if got := l.around(&Change{Began: 12, Ended: 18}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
