package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The test runs itself, with a failure of each kind.
func TestOnlyTheSymptomIsExcused(t *testing.T) {
	const kindVariable = "DROVER_KNOWN_BUG_KIND"
	if kind := os.Getenv(kindVariable); kind != "" {
		if Expect(t, "example", "the symptom") {
			return
		}
		t.Error(kind)
		if strings.HasSuffix(kind, "a crash") {
			panic("and more")
		}
		return
	}
	for kind, excused := range map[string]bool{
		"the symptom":                     true,
		"something else":                  false,
		"the symptom, and a crash":        false,
		"the symptom\nWARNING: DATA RACE": false,
	} {
		test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		test.Env = append(os.Environ(), kindVariable+"="+kind, runningVariable+"=", reportVariable+"=")
		if output, err := test.CombinedOutput(); (err == nil) != excused {
			t.Errorf("a failure with %q ended in %v:\n%s", kind, err, output)
		}
	}
}

func TestOnAnyMachineOnlyACrashFailsTheBuild(t *testing.T) {
	const kindVariable = "DROVER_KNOWN_BUG_KIND"
	if kind := os.Getenv(kindVariable); kind != "" {
		limit := time.Minute
		if kind == "a hang" {
			limit = 100 * time.Millisecond
		}
		if ExpectOnAnyMachine(t, "example", "the symptom", limit) {
			return
		}
		switch kind {
		case "a pass":
		case "a hang":
			time.Sleep(time.Minute)
		case "a crash":
			panic(kind)
		default:
			t.Error(kind)
		}
		return
	}
	run := func(kind, list string) ([]byte, error) {
		test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		test.Env = append(os.Environ(), kindVariable+"="+kind, runningVariable+"=", reportVariable+"="+list)
		return test.CombinedOutput()
	}
	for kind, want := range map[string]string{ // What is reported, or nothing if the build fails.
		"a pass":                                 "PASSED",
		"the symptom":                            "as expected",
		"something else":                         "ANOTHER WAY",
		"a hang":                                 "ANOTHER WAY",
		"a crash":                                "",
		"WARNING: DATA RACE":                     "",
		"node2 exited: why":                      "",
		"the symptom\nnode1: exit status 1: why": "",
	} {
		list := filepath.Join(t.TempDir(), "list")
		output, err := run(kind, list)
		if got, _ := os.ReadFile(list); (err == nil) != (want != "") || !strings.Contains(string(got), want) {
			t.Errorf("%q ended in %v, and was reported as %q:\n%s", kind, err, got, output)
		}
	}
	if output, err := run("something else", ""); err == nil {
		t.Errorf("another failure was excused outside .ci/run:\n%s", output)
	}
}
