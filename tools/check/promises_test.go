//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryPromiseHasAScenarioAndEveryScenarioAnAim(t *testing.T) {
	all, checked := slices.Concat(scenarios, rootScenarios), strings.Fields(underLoad)
	for _, s := range all {
		if aimsOf(s.name) == nil && s.name != "checks-can-fail" {
			t.Errorf("%s has no aim", s.name)
		}
		checked = append(checked, aimsOf(s.name)...)
	}
	for names := range aims {
		for name := range strings.FieldsSeq(names) {
			if !slices.ContainsFunc(all, func(s scenario) bool { return s.name == name }) {
				t.Errorf("there is no scenario %s", name)
			}
		}
	}
	listed := promises()
	if len(listed) != 86 {
		t.Errorf("the list is frozen at 86 promises, and has %d", len(listed))
	}
	for _, id := range listed {
		if !slices.Contains(checked, id) {
			t.Errorf("no scenario checks %s", id)
		}
	}
	for _, sign := range signs {
		checked = append(checked, strings.Fields(sign.breaks)...)
	}
	for _, id := range checked {
		if id != "aims" && id != "timely" && !slices.Contains(listed, id) {
			t.Errorf("there is no promise %s", id)
		}
	}
}

func TestOnlyAScenarioThatPassedVouchesForAPromise(t *testing.T) {
	dir := t.TempDir()
	const broken = "12:00:00.000  10.000s BROKEN: "
	for name, left := range map[string][2]string{
		"faults-drain":    {"ok   faults-drain\n no wrong answer; 4 planted ones caught", ""},
		"disk-old-unseen": {"FAIL disk-old-unseen", broken + "the record: key k: not linearizable"},
		"disk-full":       {"FAIL disk-full", broken + "the scenario missed its aim: too few moves"},
		"rolling-restart": {"FAIL rolling-restart", broken + "something new"},
		"clients-roles":   {"", ""},
	} {
		if err := os.Mkdir(filepath.Join(dir, name), 0o755); err != nil {
			t.Fatal(err)
		}
		for i, file := range []string{"report.txt", "timeline.txt"} {
			if err := os.WriteFile(filepath.Join(dir, name, file), []byte(left[i]), 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
	var out strings.Builder
	printVerdicts(&out, dir, []string{"faults-drain", "disk-old-unseen", "disk-full", "rolling-restart", "clients-roles"})
	said := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"B2 BROKEN disk-old-unseen", "D24 BROKEN disk-old-unseen", "D17 BROKEN rolling-restart", "B4 held faults-drain", "B9 held faults-drain",
		"D28 not checked", "D42 not checked", "missed their aim: clients-roles, disk-full",
	} {
		if !strings.Contains(said, want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
}
