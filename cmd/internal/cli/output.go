package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// stdout is where commands print. Main fails if any write to it has.
var stdout = new(checkedStdout)

type checkedStdout struct{ err error }

func (w *checkedStdout) Write(p []byte) (int, error) {
	n, err := os.Stdout.Write(p)
	w.err = cmp.Or(w.err, err)
	return n, err
}

// PrintJSON prints v on one line.
func PrintJSON(w io.Writer, v any) error { return json.NewEncoder(w).Encode(v) }

// A table prints aligned columns when it is flushed.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

func rate(perS float64) string { return humanize.Comma(int64(perS + 0.5)) }

func seconds(s float64) time.Duration { return time.Duration(s+0.5) * time.Second }

func nodeName(id ranges.NodeID) string {
	if id == 0 {
		return "-"
	}
	return id.String()
}

// printable quotes text that would otherwise break a line or drive the terminal.
func printable(text string) string {
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) ||
		strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

const clearLine = "\r\x1b[K"

// A spinner shows on stderr what a long wait is for. It prints nothing unless stderr is a
// terminal, so a script that captures a failure gets one line.
type spinner struct {
	text chan string
	done chan struct{}
}

func startSpinner(text string) *spinner {
	s := &spinner{text: make(chan string), done: make(chan struct{})}
	go s.run(text)
	return s
}

func (s *spinner) run(text string) {
	defer close(s.done)
	began, tick := time.Now(), time.NewTicker(250*time.Millisecond)
	defer tick.Stop()
	for open, drawn := true, false; open; {
		select {
		case text, open = <-s.text:
			if !open && drawn {
				fmt.Fprint(os.Stderr, clearLine)
			}
		case <-tick.C:
			if width, _, err := term.GetSize(int(os.Stderr.Fd())); err == nil && width > 10 {
				line := fmt.Sprintf("%4s  %s", time.Since(began).Truncate(time.Second), text)
				fmt.Fprintf(os.Stderr, "%s%.*s", clearLine, width-1, line)
				drawn = true
			}
		}
	}
}

func (s *spinner) set(text string) { s.text <- text }

func (s *spinner) stop() {
	close(s.text)
	<-s.done
}
