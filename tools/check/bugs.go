//go:build linux

package main

import (
	"regexp"
	"time"
)

// openBugs are the silences that have an open entry in journal/bugs. Each is one phase of one scenario, and
// has a limit of its own, beyond which the bug does not explain it. No other kind of failure can be listed.
var openBugs = []struct {
	name, scenario, phase string
	limit                 time.Duration
}{
	{"late-voter-needs-over-five-seconds", "net-needed-is-late", `one node dead, and one 1s late`, 10 * time.Second},
	{"late-voter-needs-over-five-seconds", "disk-slow-election", `flushes of (200|240|300)ms on two nodes, and the third: [a-z ]+`, 10 * time.Second},
	{"leader-stays-behind-breaking-connections", "clients-large-values", `n\d connections reset(?:: through n\d's Redis port, \d of 96 buckets)?`, 6 * time.Second},
	{"light-client-waits-among-large-writers", "overload-large-values", `with a majority`, 25 * time.Second},
}

// openBugBehind returns the name of the open bug that explains a failure, if one does.
func openBugBehind(scenario, failure string) string {
	for _, bug := range openBugs {
		found := regexp.MustCompile(`^` + bug.phase + `(?:: the longest gap between writes was| took no write for over 5 s, and up to) ([^ :]+)`).FindStringSubmatch(failure)
		if bug.scenario != scenario || found == nil {
			continue
		}
		if gap, err := time.ParseDuration(found[len(found)-1]); err == nil && gap <= bug.limit {
			return bug.name
		}
	}
	return ""
}
