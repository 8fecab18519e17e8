//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
)

func TestADoctoredTallyFails(t *testing.T) {
	var three tally
	three.done.Store(3)
	three.sums.Store(1 + 2 + 3)
	for value, sound := range map[string]bool{"3": true, "2": false, "4": false, "": false, "x": false} {
		if err := three.check(value); (err == nil) != sound {
			t.Errorf("%q after three increments: %v", value, err)
		}
	}
	three.sums.Store(1 + 2 + 2)
	if three.check("3") == nil {
		t.Error("a repeated sum passed")
	}
}

func TestOutliers(t *testing.T) {
	even := map[int][]float64{1: {10, 10, 10}, 2: {10, 10, 10}, 3: {10, 10, 10, 10}}
	if out := outliers(even, 0.05); out != nil {
		t.Errorf("off by less than a range: %v", out)
	}
	even[3] = nil
	if outliers(even, 0.05) == nil {
		t.Error("an empty node passed")
	}
}

func TestTheReadmeNamesEveryScenario(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range scenarios {
		if !strings.Contains(string(readme), "`"+s.name+"`") {
			t.Errorf("%s is missing", s.name)
		}
	}
}
