package main

import (
	"maps"
	"os"
	"strings"
	"testing"
)

func TestOnlyARiseInEveryRoundFails(t *testing.T) {
	for _, c := range []struct {
		name, phase    string
		statements     []float64
		seconds        float64
		onDisk, passes bool
		says           string
	}{
		{name: "within the margin", phase: "get-96", statements: []float64{1090, 1090, 1090}, passes: true},
		{name: "over it", phase: "get-96", statements: []float64{1110, 1110, 1110}, says: "RISEN"},
		{name: "disturbed rounds", phase: "get-96", statements: []float64{5000, 1000, 5000}, passes: true},
		{name: "a slow machine's timers", phase: "get-96", statements: []float64{1190, 1190, 1190}, seconds: 0.001, passes: true},
		{name: "more than those", phase: "get-96", statements: []float64{1210, 1210, 1210}, seconds: 0.001, says: "RISEN"},
		{name: "a fall", phase: "get-96", statements: []float64{100, 100, 100}, passes: true, says: "-update"},
		{name: "writes to a disk", phase: "put-96", statements: []float64{2000, 2000, 2000}, onDisk: true, passes: true, says: "not judged"},
		{name: "reads beside a disk", phase: "get-96", statements: []float64{2000, 2000, 2000}, onDisk: true, says: "RISEN"},
		{name: "a phase that the file lacks", phase: "move", statements: []float64{1000, 1000, 1000}, says: "RISEN"},
	} {
		got := &outcome{rounds: map[string][]reading{}, resting: reading{counts: counts{statements: 200_000}, seconds: 2}, inMemory: !c.onDisk}
		for _, n := range c.statements {
			got.rounds[c.phase] = append(got.rounds[c.phase], reading{counts: counts{statements: n}, seconds: c.seconds})
		}
		var out strings.Builder
		passed := judge(&out, got, map[string]counts{"get-96": {statements: 1000}, "put-96": {statements: 1000}})
		if passed != c.passes || !strings.Contains(out.String(), c.says) {
			t.Errorf("%s: passed is %v:\n%s", c.name, passed, &out)
		}
	}
}

func TestTheFileHasEveryCountAndKeepsThoseThatWereNotCounted(t *testing.T) {
	text, err := os.ReadFile("expected.txt")
	if err != nil {
		t.Fatal(err)
	}
	want, err := parseExpected(string(text))
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range phases {
		for _, name := range measures {
			if want[p.name][name] <= 0 {
				t.Errorf("%s has no %s, so nothing was counted", p.name, name)
			}
		}
	}
	if again := formatExpected(&outcome{}, want); again != string(text) {
		t.Errorf("it would be written as:\n%s", again)
	}
}

func TestAProfileCountsWhatRan(t *testing.T) {
	code := source{
		"a.go":                    {"func f() { mu.Lock(); if x { rw.RLock() } }"},
		"internal/net/rawio/b.go": {"func g() {", "	syscall.RawSyscall6(trap)", "}"},
	}
	got := counts{}
	_, err := code.count("mode: atomic\n"+
		module+"a.go:1.10,1.28 2 10\n"+
		module+"a.go:1.28,1.42 1 3\n"+
		module+"internal/net/rawio/b.go:1.10,3.2 1 7\n"+
		module+"internal/base/clock/now.go:1.1,2.2 5 1000\n"+
		module+"unused.go:1.1,2.2 5 0\n"+
		"go.etcd.io/raft/v3/raft.go:1.1,2.2 4 100\n", got)
	if want := (counts{statements: 430, locks: 13, socketCalls: 7}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
