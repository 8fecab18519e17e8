package report

import (
	"reflect"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/latency"
)

func sample() Report {
	return Report{
		Node: 3, Run: 1 << 60, Surveyed: 5, Backlog: true, MemberList: 9, Numbers: Numbers{FirstEvent: 300, Vitals: 2},
		Routes: []ranges.Route{{Desc: ranges.InitialDescriptor(2, 1, 2, 3), Leader: 3, Term: 4}},
		Loads:  []Load{{Range: 2, Leads: true, Bytes: 10, WritesPerS: 1.25, ReadsPerS: 7, Stuck: "why"}, {Range: 8}},
		Events: []api.Event{{Kind: api.EventMoveDone, Range: 2, From: 1, To: 4, Reason: "because"}},
		Counts: Counts{Replicas: 1, Garbage: 2, Waiting: 5, Moves: Tally{Done: 3, Abandoned: 4}},
		Vitals: &Vitals{Disk: Disk{Room: ranges.Room{Free: 1, Margin: 3, Reserve: 2}, Total: 4}, Pace: Pace{BytesPerS: 5, Limit: "disk"}, IO: api.IO{ClientReads: 9, DiskWrittenBytes: 1 << 40}, CPU: 0.5, Cores: 8, Sync: 6, LongestSync: 7, Write: latency.Histogram{9: 1}, Failures: api.Failures{Unavailable: 3, Redis: 1}},
	}
}

func TestAReportSurvivesItsEncoding(t *testing.T) {
	want := sample()
	var got Report
	in := codec.NewReader(want.Append(nil))
	got.Read(in)
	if in.Close() != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v (%v)", got, in.Err())
	}
}

func FuzzRead(f *testing.F) {
	r := sample()
	f.Add(r.Append(nil))
	f.Add((&Ranges{{Route: r.Routes[0]}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, m := range []interface{ Read(*codec.Reader) }{new(Report), new(Reply), new(Routes), new(Ranges)} {
			m.Read(codec.NewReader(b))
		}
	})
}
