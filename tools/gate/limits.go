package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// A use is how much of a limit of time a job took.
type use struct {
	job, place  string
	took, limit time.Duration
}

func (u use) share() float64 { return float64(u.took) / float64(u.limit) }

// readUses reads what package timelimit has written, and deletes the file.
func readUses(job, path string) (uses []use) {
	text, _ := os.ReadFile(path) // Most jobs write none.
	os.Remove(path)
	for line := range strings.Lines(string(text)) {
		u := use{job: job}
		if _, err := fmt.Sscan(line, &u.place, &u.took, &u.limit); err == nil { // A killed process may leave half a line.
			uses = append(uses, u)
		}
	}
	return uses
}

var (
	testTimeout = regexp.MustCompile(`[-.]timeout (\d+[smh])\b`)
	packageTime = regexp.MustCompile(`(?m)^ok +\t\S*?([^/\s]+)\t([\d.]+s)`)
)

// packageUses holds the time of each package in the output of `go test` against its -timeout.
func packageUses(j *job, output []byte) (uses []use) {
	limit := 10 * time.Minute // Go's default.
	if match := testTimeout.FindStringSubmatch(j.command); match != nil {
		limit, _ = time.ParseDuration(match[1]) // The pattern has checked it.
	}
	for _, match := range packageTime.FindAllSubmatch(output, -1) {
		if took, err := time.ParseDuration(string(match[2])); err == nil && limit > 0 {
			uses = append(uses, use{j.name, "-timeout of " + string(match[1]), took, limit})
		}
	}
	return uses
}

// printUses lists the greatest use of each limit by each job, if it was nearly all.
func printUses(out io.Writer, results []result) {
	greatest := map[[2]string]use{}
	for _, r := range results {
		for _, u := range r.uses {
			if old, seen := greatest[[2]string{u.job, u.place}]; u.share() > timelimit.Near && (!seen || u.share() > old.share()) {
				greatest[[2]string{u.job, u.place}] = u
			}
		}
	}
	fmt.Fprintf(out, "\n== Limits of time of which over %.0f%% was used: %d\n", 100*timelimit.Near, len(greatest))
	for _, u := range slices.SortedFunc(maps.Values(greatest), func(a, b use) int { return cmp.Compare(b.share(), a.share()) }) {
		fmt.Fprintf(out, "%3.0f%%  %v of %v  %s, %s\n", 100*u.share(), u.took.Round(10*time.Millisecond), u.limit, u.job, u.place)
	}
}
