package dashboard

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

var screenshots = flag.String("screenshots", "", "a `directory` in which to leave a picture of each page")

// markup is a key, or a reason, that must stay text.
const markup = `</script><img src=x id="injected">`

// herd is a made-up cluster of 70,000 ranges, part way from 48 nodes to 80.
type herd struct {
	api.Cluster
	troubled bool
}

func (h herd) counts() api.MoveCounts {
	m := api.MoveCounts{Running: 128, Remaining: 50_272, Done: 33_600, PerS: 56, SecondsLeft: 900, ReplicasMoved: 0.4, RequestsMoved: 0.85}
	if h.troubled {
		m.Stuck = 1
	}
	return m
}

func (h herd) Status(context.Context) (api.Status, error) {
	s := api.Status{Cluster: "made-up", Planner: 3, Ranges: 70_000, Moves: h.counts()}
	for i := range 80 {
		held := 3675 + i%7*20
		if i >= 48 {
			held = 1050 - i%5*30
		}
		s.Nodes = append(s.Nodes, api.Node{
			ID: ranges.NodeID(i + 1), Addr: fmt.Sprintf("db%d:7400", i+1), HTTP: fmt.Sprintf("db%d:7600", i+1), State: api.Live,
			Replicas: held, Leaders: held / 3, Bytes: int64(held) << 28, WritesPerS: float64(2 * held), ReadsPerS: float64(7 * held),
			DiskFree: 1 << 40, DiskTotal: 2 << 40, CPU: 3, WriteP99Ms: 5, ReadP99Ms: 1,
		})
	}
	if h.troubled {
		s.Unavailable, s.UnderReplicated, s.Restoring = 2, 3700, "10844a7a8d2a0b59"
		s.Nodes[20].State, s.Nodes[33].Slow = api.Suspect, true
	}
	return s, nil
}

func (h herd) Moves(context.Context) (api.Moves, error) {
	m := api.Moves{MoveCounts: h.counts(), Blocked: []string{}}
	for i := range m.Running {
		m.Moves = append(m.Moves, api.Move{Range: ranges.RangeID(100 + i), From: 1, To: 60, Step: "copying", Seconds: 4, Reason: "balance"})
	}
	if h.troubled {
		m.Moves[0].Stuck = "the target is silent"
	}
	return m, nil
}

func (h herd) Timeline(context.Context) (samples []api.Sample, _ error) {
	noise := rand.New(rand.NewPCG(1, 1))
	for i := range 900 {
		s := api.Sample{Time: time.Unix(int64(1e9+i), 0), WritesPerS: 4e5, ReadsPerS: 15e5, WriteP50Ms: 2, WriteP99Ms: 5 + noise.Float64(), ReadP50Ms: 0.1, ReadP99Ms: 1}
		if i >= 300 {
			s.MovesRunning, s.MovesDone = 128, 56
		}
		if h.troubled && i >= 800 {
			s.Failures.Unavailable = 4321
		}
		samples = append(samples, s)
	}
	return samples, nil
}

func (h herd) Heat(_ context.Context, count int) ([]api.Band, error) {
	bands := slices.Repeat([]api.Band{{Ranges: 70_000 / count, Bytes: 60 << 30, WritesPerS: 1300, ReadsPerS: 5000}}, count)
	bands[40].WritesPerS, bands[90].Moving = 21_000, 1
	if h.troubled {
		bands[200].Unavailable = 2
	}
	return bands, nil
}

func (herd) Events(_ context.Context, q api.EventQuery) ([]api.Event, error) {
	return []api.Event{{Time: time.Unix(1e9, 0), Kind: api.EventMoveDone, Range: 77, From: 1, To: 60, Reason: fmt.Sprint("asked about ", q.Range, markup)}}, nil
}

func (herd) Ranges(_ context.Context, q api.RangeQuery) ([]api.Range, error) {
	if q.Unavailable {
		return []api.Range{{ID: 88, Start: "order/7", End: markup, Unavailable: "no majority", Replicas: []api.Replica{{Node: 21, Role: "voter", Missing: "unreachable"}}}}, nil
	}
	return []api.Range{{ID: 77, Start: *q.Key, End: markup, Leader: 2, Replicas: []api.Replica{{Node: 2, Role: "voter"}, {Node: 60, Role: "learner"}}}}, nil
}

func serve(t *testing.T, apiHandler http.Handler) string {
	mux := http.NewServeMux()
	mux.Handle("/", Handler())
	mux.Handle(api.Prefix, apiHandler)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

// render opens url in Chromium, lets some seconds of its virtual time go by, and
// checks the page that is left. Any complaint on the console fails the test.
func render(t *testing.T, url string, seconds int, wants ...string) {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	args := []string{
		"--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking", "--hide-scrollbars",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(), "--window-size=1440,1500",
		"--enable-logging=stderr", fmt.Sprint("--virtual-time-budget=", 1000*seconds), "--dump-dom",
	}
	if *screenshots != "" {
		args = append(args, "--screenshot="+filepath.Join(*screenshots, t.Name()+".png"))
	}
	var log bytes.Buffer
	cmd := exec.CommandContext(ctx, browser, append(args, url)...)
	cmd.Stderr = &log
	page, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &log)
	}
	for line := range strings.Lines(log.String()) {
		if strings.Contains(line, ":CONSOLE") && !strings.Contains(line, "source: chrome://") { // Its own pages complain of having no network.
			t.Error(line)
		}
	}
	for _, want := range wants {
		if !bytes.Contains(page, []byte(want)) {
			t.Errorf("the page does not say %q", want)
		}
	}
	if bytes.Contains(page, []byte(`<img src="x"`)) {
		t.Error("text became markup")
	}
}

func TestGrowing(t *testing.T) {
	render(t, serve(t, api.Handler(herd{}))+"/?key=shipment/42&minutes=15", 3,
		"All is well", "70,000", "33,600 replicas moved", "50,400 to go", "85% of the requests", "About 15 min left", "db80:7400", "And 78 more",
		"<b>r77</b>, from \"shipment/42\"", "n2 (leader), n60 (learner)", "asked about r77", "peak 21K/s in 233 ranges")
}

func TestAKeyCannotReverseTheTextAroundIt(t *testing.T) {
	render(t, serve(t, api.Handler(herd{}))+"/?key=a%E2%80%AEb", 3, `from "a\u202eb"`)
}

func TestTrouble(t *testing.T) {
	render(t, serve(t, api.Handler(herd{troubled: true})), 3,
		`id="headline">2 ranges unavailable`, "1 node suspect (n21", "1 node slow (n34", "3,700 ranges short", "Stuck: the target is silent", "A restore is unfinished",
		`<td>r88</td><td><code>"order/7" to `, "no majority", "n21 (unreachable)", "<span>2 ranges</span>", `<td class="u-value">4,321</td>`)
}

// leaderless is what one node can say of a cluster whose system range is down.
type leaderless struct{ herd }

func (l leaderless) Status(ctx context.Context) (api.Status, error) {
	s, err := l.herd.Status(ctx)
	s.Planner, s.Stale, s.SystemRange = 0, "there is no planner", &api.Range{ID: ranges.SystemRange, Unavailable: "no majority", Replicas: []api.Replica{}}
	return s, err
}

func (leaderless) Timeline(context.Context) ([]api.Sample, error) {
	return []api.Sample{{Time: time.Unix(1e9, 0), Node: 7, WritesPerS: 5}}, nil
}

func TestNoPlanner(t *testing.T) {
	render(t, serve(t, api.Handler(leaderless{herd{troubled: true}})), 3, "No planner (nothing is repaired", "The system range", "at n7 alone")
}

// forked has gone on without a store, whose node warns of that. Nothing else is wrong.
type forked struct{ herd }

func (f forked) Status(ctx context.Context) (api.Status, error) {
	s, err := f.herd.Status(ctx)
	s.Nodes[4].Damage.Warning = "CONFIRMED WRITES MAY BE LOST in " + markup
	return s, err
}

func TestAWarningIsShown(t *testing.T) {
	render(t, serve(t, api.Handler(forked{})), 3, `id="headline">n5 has a warning`, "CONFIRMED WRITES MAY BE LOST")
}

func TestOldDataIsCalledOld(t *testing.T) {
	var answered atomic.Bool
	cluster := api.Handler(herd{})
	render(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.Prefix+"status" || !answered.Swap(true) {
			cluster.ServeHTTP(w, r)
		}
	})), 10, `id="headline">This page is `, "db1:7600", `class="card old"`)
}

func TestRunIsOneFile(t *testing.T) {
	run := Run{Title: "grow", Problems: []string{markup}, Seconds: []int64{10, 11, 12}, Spans: []Span{{"moves", 11, 12}}, Charts: []Chart{
		{Title: "Write latency", Unit: "ms", Lines: []Line{{"p99", []*float64{new(1.0), nil, new(2.0)}}}},
	}}
	path := filepath.Join(t.TempDir(), "run.html")
	var page bytes.Buffer
	if err := run.Write(&page); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, page.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	render(t, "file://"+path, 1, "<h2>Write latency</h2>", "<canvas", `<div class="u-label">p99</div>`)
}
