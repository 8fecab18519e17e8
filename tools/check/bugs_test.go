//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
)

func TestEachExpectedFailureIsAnOpenBug(t *testing.T) {
	for _, bug := range openBugs {
		entry, err := os.ReadFile("../../journal/bugs/" + bug.name + ".md")
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(string(entry), "Status: open.") {
			t.Errorf("%s is not an open bug, so %s must pass", bug.name, bug.scenario)
		}
	}
}

func TestASilenceThroughRedisIsExpectedOnlyWhereItIsListed(t *testing.T) {
	const silence = ": through n2's Redis port, 1 of 96 buckets took no write for over 5 s, and up to "
	if openBugBehind("clients-large-values", "n1 connections reset"+silence+"5.303s: -TRYAGAIN") == "" {
		t.Error("the listed one is not explained")
	}
	if openBugBehind("clients-large-values", "n1 connections reset"+silence+"8s: -TRYAGAIN")+
		openBugBehind("clients-large-values", "n1 kill"+silence+"5.303s: -TRYAGAIN")+
		openBugBehind("overload-large-values", "with a majority"+silence+"5.303s: -TRYAGAIN") != "" {
		t.Error("another is explained")
	}
}

func TestAnOpenBugExplainsOnlyItsSymptom(t *testing.T) {
	const scenario, gap = "net-needed-is-late", ": the longest gap between writes was "
	for failure, explained := range map[string]bool{
		"one node dead, and one 1s late" + gap + "9.4s (limit 5s)":  true,
		"one node dead, and one 1s late" + gap + "20s (limit 5s)":   false,
		"with a majority" + gap + "6s (limit 5s)":                   false,
		"the record: key k: not linearizable":                       false,
		"LOST: one node dead, and one 1s late" + gap + "6s (limit)": false,
	} {
		if got := openBugBehind(scenario, failure) != ""; got != explained {
			t.Errorf("%q: explained is %v", failure, got)
		}
		if openBugBehind("disk-power", failure) != "" {
			t.Errorf("%q is explained in another scenario", failure)
		}
	}
}
