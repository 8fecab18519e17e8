package chaos

import (
	"bufio"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const (
	historyFile = "history.jsonl"
	maxPictures = 5
)

// leaveEvidence writes what explains a run beside its history, logs and disks.
func (r *run) leaveEvidence(dir string, findings []lincheck.Finding) error {
	files := map[string]func(io.Writer) error{
		"verdict.txt":  r.writeVerdict,
		"ranges.txt":   r.trace.write,
		"timeline.svg": r.drawTimeline,
	}
	for name, write := range files {
		if err := writeFile(filepath.Join(dir, name), write); err != nil {
			return err
		}
	}
	return drawFindings(dir, findings)
}

func drawFindings(dir string, findings []lincheck.Finding) error {
	for i := range findings[:min(len(findings), maxPictures)] {
		if err := writeFile(filepath.Join(dir, fmt.Sprintf("key-%d.html", i+1)), findings[i].WritePicture); err != nil {
			return err
		}
	}
	return nil
}

func writeFile(path string, write func(io.Writer) error) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f) // It keeps the first error for Flush.
	return errors.Join(write(w), w.Flush(), f.Close())
}

func (r *run) writeVerdict(w io.Writer) error {
	fmt.Fprintf(w, "%v\n%s\n\n", r.result, strings.Join(r.story, "\n"))
	for _, v := range r.violations {
		fmt.Fprintln(w, v)
	}
	return nil
}

func (t *trace) write(w io.Writer) error {
	for _, id := range slices.Sorted(maps.Keys(t.versions)) {
		for _, v := range t.versions[id] {
			fmt.Fprintf(w, "%9.3fs %v\n", v.seen.Seconds(), v)
		}
	}
	for _, e := range t.elections {
		leader, _ := e.desc.Replica(e.replica)
		fmt.Fprintf(w, "%9.3fs %v elects %v in term %d\n", e.at.Seconds(), e.desc.ID, leader, e.term)
	}
	return nil
}

// drawTimeline draws a row of faults for each node, and under them the violations.
func (r *run) drawTimeline(w io.Writer) error {
	const left, rowHeight, perSecond, maxRows = 60, 24, 12, 30
	violations, end := r.violations[:min(len(r.violations), maxRows)], r.now()
	x := func(t time.Duration) float64 { return left + perSecond*min(t, end).Seconds() }
	bar := func(row int, from, to time.Duration, colour, title string) {
		fmt.Fprintf(w, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s"><title>%s</title></rect>`+"\n",
			x(from), (row+1)*rowHeight, max(1, x(to)-x(from)), rowHeight-4, colour, html.EscapeString(title))
	}
	label := func(x float64, row int, text string) {
		fmt.Fprintf(w, `<text x="%.1f" y="%d">%s</text>`+"\n", x, (row+2)*rowHeight-10, html.EscapeString(text))
	}
	fmt.Fprintf(w, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0f" height="%d" font-family="sans-serif" font-size="11">`+"\n",
		x(end)+600, (slots+len(violations)+1)*rowHeight)
	for t := time.Duration(0); t < end; t += 10 * time.Second {
		label(x(t), -1, t.String())
	}
	for at := range slot(slots) {
		label(0, int(at), r.nodes[at].String())
		for i := 0; i < len(r.scenes); {
			from, to := r.scenes[i].from, end
			name, colour := r.scenes[i].look(at)
			for i++; i < len(r.scenes) && to == end; {
				if next, _ := r.scenes[i].look(at); next != name {
					to = r.scenes[i].from
				} else {
					i++
				}
			}
			bar(int(at), from, to, colour, name)
			if x(to)-x(from) > 45 {
				label(x(from)+2, int(at), name)
			}
		}
	}
	for i, v := range violations {
		bar(slots+i, v.From, v.To, "crimson", v.Detail)
		label(x(v.To)+4, slots+i, "broken: "+string(v.Promise))
	}
	_, err := fmt.Fprintln(w, "</svg>")
	return err
}

// look says how to draw a slot.
func (s *scene) look(at slot) (name, colour string) {
	switch c := s.nodes[at]; {
	case !c.member:
		return "", "white"
	case !c.running:
		return "down", "darkgray"
	case c.paused:
		return "paused", "lightblue"
	case c.spoiled:
		return "spoiled", "plum"
	case c.rotten:
		return "rotten", "plum"
	case c.losesAppends:
		return "appends lost", "khaki"
	case c.stalled:
		return "stalled", "orange"
	case c.slow, c.starved:
		return "slow", "moccasin"
	case !s.linkedToAll(at, s.where(func(c condition) bool { return c.running && !c.cutOff })):
		return "links cut", "gold"
	}
	return s.nodes[at].id.String(), "honeydew"
}
