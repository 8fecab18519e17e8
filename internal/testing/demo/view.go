package demo

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench"
)

const (
	barWidth   = 30
	sparkWidth = 44
)

// A view draws frames: in place on a terminal, and otherwise as a line now and then.
type view struct {
	out   io.Writer
	width int // Zero if out is no terminal.

	drawn  int // Lines, which the next frame replaces.
	stage  string
	shown  time.Time
	writes []float64 // Recent p99s, in ms.
	reads  []float64
	last   bench.Frame
}

func (v *view) show(f bench.Frame) {
	if v.width == 0 && f.Dashboard != v.last.Dashboard {
		fmt.Fprintln(v.out, "dashboard:", f.Dashboard)
	}
	if f.Load != nil && f.Load != v.last.Load {
		v.writes, v.reads = remember(v.writes, f.Load.WriteP99Ms), remember(v.reads, f.Load.ReadP99Ms)
	}
	v.last = f
	if v.width == 0 {
		v.log(f)
		return
	}
	var screen strings.Builder
	if v.drawn > 0 {
		fmt.Fprintf(&screen, "\r\x1b[%dA", v.drawn)
	}
	lines := v.lines(f)
	for _, line := range lines {
		// A line that wrapped would throw the count of lines off.
		fmt.Fprintf(&screen, "%.*s\x1b[K\n", v.width-1, line)
	}
	v.drawn = len(lines)
	fmt.Fprint(v.out, screen.String(), "\x1b[J")
}

func remember(recent []float64, x float64) []float64 {
	return append(recent[max(0, len(recent)-sparkWidth+1):], x)
}

func (v *view) log(f bench.Frame) {
	if f.Stage != v.stage {
		v.stage, v.shown = f.Stage, time.Now()
		fmt.Fprintln(v.out, f.Stage)
	}
	if f.Load == nil || time.Since(v.shown) < 5*time.Second {
		return
	}
	var replicas []int
	for _, n := range f.Status.Nodes {
		replicas = append(replicas, n.Replicas)
	}
	v.shown = time.Now()
	fmt.Fprintf(v.out, "  replicas on each node %v, write p99 %.1f ms, read p99 %.1f ms\n", replicas, f.Load.WriteP99Ms, f.Load.ReadP99Ms)
}

func (v *view) lines(f bench.Frame) []string {
	head := f.Stage
	if f.Total > 0 {
		head += fmt.Sprintf(": %d%%", 100*f.Done/f.Total)
	}
	if f.Waiting != "" {
		head += " (" + f.Waiting + ")"
	}
	lines := []string{head, ""}
	for _, n := range f.Status.Nodes {
		filled := min(barWidth, barWidth*n.Replicas/max(1, f.Status.Ranges))
		lines = append(lines, fmt.Sprintf("  %-3v %s%s %4d replicas %4d leaders %4.0f MB",
			n.ID, strings.Repeat("█", filled), strings.Repeat("·", barWidth-filled), n.Replicas, n.Leaders, float64(n.Bytes)/1e6))
	}
	if len(v.writes) > 0 {
		lines = append(lines, "", spark("write p99", v.writes), spark("read p99 ", v.reads))
	}
	if f.Load != nil {
		lines = append(lines, "", fmt.Sprintf("  %.0f writes/s, %.0f reads/s, %d replicas on the move", f.Load.WritesPerS, f.Load.ReadsPerS, f.Status.Moves.Running))
	}
	if f.Dashboard != "" {
		lines = append(lines, "", "  dashboard: "+f.Dashboard)
	}
	return lines
}

// spark draws one bar a second, from zero up to the highest.
func spark(name string, ms []float64) string {
	levels, top := []rune("▁▂▃▄▅▆▇█"), slices.Max(ms)
	bars := make([]rune, len(ms))
	for i, x := range ms {
		bars[i] = levels[int(x/max(top, 0.001)*float64(len(levels)-1))]
	}
	return fmt.Sprintf("  %s %6.1f ms %s top %.1f", name, ms[len(ms)-1], string(bars), top)
}
