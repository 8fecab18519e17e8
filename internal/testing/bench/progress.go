package bench

import (
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// A Progress shows frames as a bar on a terminal, and elsewhere as a line now and then.
type Progress struct {
	out   *os.File
	began time.Time
	stage string
	shown time.Time
	bar   *progressbar.ProgressBar
}

// NewProgress returns a Progress that writes to out.
func NewProgress(out *os.File) *Progress { return &Progress{out: out, began: time.Now()} }

// Show shows a frame. Calls must not overlap.
func (p *Progress) Show(f Frame) {
	fresh := f.Stage != p.stage
	p.stage = f.Stage
	text := fmt.Sprintf("%4.0fs %s", time.Since(p.began).Seconds(), f.Stage)
	if f.Load != nil {
		text += fmt.Sprintf(" | p99 write %v, read %v ms", f.Load.WriteP99Ms, f.Load.ReadP99Ms)
		if lagDecides(*f.Load) {
			text += fmt.Sprintf(", the load itself %v ms late", f.Load.LagP99Ms)
		}
	}
	if width, _, err := term.GetSize(int(p.out.Fd())); err == nil && width > 40 {
		if f.Waiting != "" {
			text += " | " + f.Waiting
		}
		p.draw(fmt.Sprintf("%.*s", width-30, text), f, fresh)
		return
	}
	if !fresh && time.Since(p.shown) < 10*time.Second {
		return
	}
	if f.Total > 0 {
		text += fmt.Sprintf(" | %d/%d", f.Done, f.Total)
	}
	if f.Waiting != "" {
		text += " | " + f.Waiting
	}
	p.shown = time.Now()
	fmt.Fprintln(p.out, text)
}

func (p *Progress) draw(text string, f Frame, fresh bool) {
	const steps = 1000
	if fresh {
		p.Close()
		p.bar = progressbar.NewOptions(steps, progressbar.OptionSetWriter(p.out), progressbar.OptionSetWidth(20),
			progressbar.OptionSetPredictTime(false), progressbar.OptionSetElapsedTime(false),
			progressbar.OptionShowDescriptionAtLineEnd(), progressbar.OptionUseANSICodes(true))
	}
	p.bar.Describe(text + "\x1b[K")
	// A full bar would count as finished, and never be drawn again.
	_ = p.bar.Set(min(steps-1, steps*f.Done/max(1, f.Total)))
}

// Close clears the bar.
func (p *Progress) Close() {
	if p.bar != nil {
		fmt.Fprint(p.out, "\r\x1b[K")
	}
}
