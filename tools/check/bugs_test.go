//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
)

func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	for _, bug := range openBugs {
		if !strings.Contains(issues, "(journal/bugs/"+bug.name+".md)") {
			t.Errorf("%s is not a known issue, so %s must pass", bug.name, bug.scenario)
		}
	}
}

func TestAnOpenBugExplainsOnlyItsSymptom(t *testing.T) {
	const scenario, gap = "moves-needs-snapshots", ": the longest gap between writes was "
	for failure, explained := range map[string]bool{
		"C is back and A is dead" + gap + "10.4s (limit 5s)": true,
		"C is back and A is dead" + gap + "20s (limit 5s)":   false,
		"the small ranges alone" + gap + "6s (limit 5s)":     false,
		"the record: key k: not linearizable":                false,
		"LOST: C is back and A is dead" + gap + "6s (limit)": false,
	} {
		if got := openBugBehind(scenario, failure) != ""; got != explained {
			t.Errorf("%q: explained is %v", failure, got)
		}
		if openBugBehind("disk-power", failure) != "" {
			t.Errorf("%q is explained in another scenario", failure)
		}
	}
}
