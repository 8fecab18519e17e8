// Package knownbug lets the test of a bug that is still open run, and fail, without failing the build.
package knownbug

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	runningVariable = "DROVER_KNOWN_BUG"  // Set in the process that runs the test itself. Set it by hand to see the failure.
	reportVariable  = "DROVER_KNOWN_BUGS" // A file that gets a line for each outcome.
)

// crash matches a data race or a panic, of the test or of a node, and an invariant that broke in the simulator.
var crash = regexp.MustCompile(`WARNING: DATA RACE|race detected during|\bpanic: |\bfatal error: |\binvariant broken at `)

// nodeEnded matches a line in which localcluster says that a node ended by itself, with or without a panic.
var nodeEnded = regexp.MustCompile(`.*\bnode\d+(: exit status |: signal: | exited: ).*`)

// Expect says that the test fails because of the bug that journal/bugs/NAME.md describes, with
// output that matches the regular expression symptom. The test must begin with
//
//	if knownbug.Expect(t, "NAME", "SYMPTOM") {
//		return
//	}
//
// Expect runs the test in a process of its own, where it returns false. Any other failure
// there fails the test, and so does a data race, a panic or a node's end beside the symptom.
// A pass is only reported, since some bugs do not show every time.
func Expect(t *testing.T, name, symptom string) (done bool) {
	t.Helper()
	if os.Getenv(runningVariable) != "" {
		return false
	}
	output, err := run(t.Context(), t, name)
	judge(t, name, symptom, output, err)
	return true
}

var heavy = flag.Bool("heavy-bugs", false, "run the tests of open bugs that overload a machine")

// ExpectHeavy is Expect for a test that is skipped without -heavy-bugs.
func ExpectHeavy(t *testing.T, name, symptom string) (done bool) {
	t.Helper()
	if !*heavy && os.Getenv(runningVariable) == "" {
		t.Skip("runs with -heavy-bugs")
	}
	return Expect(t, name, symptom)
}

func run(ctx context.Context, t *testing.T, name string) (output []byte, err error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	test := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+pattern, "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	test.Env = append(os.Environ(), runningVariable+"="+name)
	return test.CombinedOutput()
}

func judge(t *testing.T, name, symptom string, output []byte, err error) {
	t.Helper()
	shows := regexp.MustCompile(symptom).Match
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("%s", output)
	case err == nil:
		report(t, "%s: %s PASSED. If the bug is fixed, take it off the list", name, t.Name())
	case crash.Match(output):
		t.Errorf("the known bug %s does not explain a data race or a panic: %v\n%s", name, err, output)
	case slices.ContainsFunc(nodeEnded.FindAll(output, -1), func(line []byte) bool { return !shows(line) }):
		t.Errorf("the known bug %s does not explain that a node ended: %v\n%s", name, err, output)
	case shows(output):
		report(t, "%s: %s fails, as expected", name, t.Name())
	default:
		t.Errorf("the known bug %s shows as %q, but the test failed in another way: %v\n%s", name, symptom, err, output)
	}
}

func report(t *testing.T, format string, args ...any) {
	t.Helper()
	t.Logf("known bug "+format, args...)
	path := os.Getenv(reportVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := fmt.Fprintf(file, format+"\n", args...); err != nil {
		t.Fatal(err)
	}
}
