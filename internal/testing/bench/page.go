package bench

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/server/dashboard"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// Holdings are each node's count of replicas, by Unix time.
type Holdings map[int64]map[ranges.NodeID]int

func (m *monitor) holdings() Holdings {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := Holdings{}
	for unix, nodes := range m.cpu {
		h[unix] = map[ranges.NodeID]int{}
		for _, n := range nodes {
			h[unix][n.ID] = n.Replicas
		}
	}
	return h
}

func (h Holdings) lines(seconds []int64) (lines []dashboard.Line) {
	byNode := map[ranges.NodeID][]*float64{}
	for i, unix := range seconds {
		for id, replicas := range h[unix] {
			if byNode[id] == nil {
				byNode[id] = make([]*float64, len(seconds))
			}
			byNode[id][i] = new(float64(replicas))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byNode)) {
		lines = append(lines, dashboard.Line{Name: id.String(), Values: byNode[id]})
	}
	return lines
}

// SavePage writes the report as one HTML file, with each second plotted.
func (r *Report) SavePage(path string) error {
	var text strings.Builder
	r.Print(&text)
	page := dashboard.Run{
		Title: r.Run, Subtitle: fmt.Sprintf("commit %s, seed %d; latency as clients saw it", r.Commit, r.Seed),
		Problems: slices.Concat(r.Problems, r.Misses), Figures: r.headlines(), Text: strings.TrimSpace(text.String()),
	}
	if r.Began != 0 {
		page.Title = fmt.Sprintf("%s: %d to %d nodes", r.Run, r.Nodes[0], r.Nodes[1])
		page.Spans = append(page.Spans, dashboard.Span{Name: "during", From: r.Began, To: r.Ended})
	}
	for _, f := range r.Faults {
		page.Spans = append(page.Spans, dashboard.Span{Name: f.Name, From: f.from, To: f.to})
	}
	page.Seconds, page.Charts = r.charts()
	var html bytes.Buffer
	if err := page.Write(&html); err != nil {
		return err
	}
	return os.WriteFile(path, html.Bytes(), 0o644)
}

func (r *Report) headlines() (figures []dashboard.Figure) {
	add := func(known bool, name, format string, value any) {
		if known {
			figures = append(figures, dashboard.Figure{Name: name, Value: fmt.Sprintf(format, value)})
		}
	}
	add(r.Before.Seconds > 0, "Write p99 before", "%.3g ms", r.Before.WriteP99Ms)
	add(r.During.Seconds > 0, "During", "%.3g ms", r.During.WriteP99Ms)
	add(r.Even, "Even after", "%.0f s", r.SecondsToEven)
	add(r.Began != 0, "Moves", "%d", r.Moves)
	add(true, "Failed", "%d", r.Failed)
	add(true, "Violations", "%d", r.Violations)
	return figures
}

// charts leaves out the warm-up, which is not timed, and the last part second.
func (r *Report) charts() (seconds []int64, charts []dashboard.Chart) {
	var windows []tally.Window
	_, end := r.series.Bounds()
	for unix := r.steadyFrom; len(r.series) > 0 && unix < end-1; unix++ {
		seconds, windows = append(seconds, unix), append(windows, r.series.Window(unix, unix+1))
	}
	if len(seconds) == 0 {
		seconds = slices.Sorted(maps.Keys(r.holdings))
	} else {
		line := func(name string, of func(tally.Window) float64) dashboard.Line {
			l := dashboard.Line{Name: name}
			for _, w := range windows {
				l.Values = append(l.Values, new(of(w)))
			}
			return l
		}
		charts = []dashboard.Chart{
			{Title: "Write latency", Unit: "ms", Lines: []dashboard.Line{
				line("p99", func(w tally.Window) float64 { return w.WriteP99Ms }),
				line("p50", func(w tally.Window) float64 { return w.WriteP50Ms }),
			}},
			{Title: "Read latency", Unit: "ms", Lines: []dashboard.Line{
				line("p99", func(w tally.Window) float64 { return w.ReadP99Ms }),
				line("p50", func(w tally.Window) float64 { return w.ReadP50Ms }),
			}},
			{Title: "Requests a second", Lines: []dashboard.Line{
				line("writes", func(w tally.Window) float64 { return w.WritesPerS }),
				line("reads", func(w tally.Window) float64 { return w.ReadsPerS }),
				line("failed", func(w tally.Window) float64 { return float64(w.Failed) }),
			}},
		}
	}
	if lines := r.holdings.lines(seconds); len(lines) > 0 {
		charts = append(charts, dashboard.Chart{Title: "Replicas on each node", Lines: lines})
	}
	return seconds, charts
}
