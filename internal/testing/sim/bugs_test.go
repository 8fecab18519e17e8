package sim

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/keptbug"
)

var tryBugs = flag.Bool("bugs", false, "run TestDeliberateBugs, which builds the simulator again")

var failedScript = regexp.MustCompile(`--- FAIL: (TestScripts/)?`)

var violation = regexp.MustCompile(`([a-z-]+) broken at .*`)

// TestDeliberateBugs shows that the scripts can fail. It puts each kept bug back in turn, and
// requires that the bug's script fail for a reason that the bug names. A random run does not
// count, since any change to the code changes what its seed does.
//
//	go test ./internal/testing/sim -run DeliberateBugs -v -bugs
func TestDeliberateBugs(t *testing.T) {
	if !*tryBugs {
		t.Skip("needs -bugs")
	}
	binary := filepath.Join(t.TempDir(), "sim.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-tags", keptbug.BuildTag, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, b := range keptbug.All() {
		if b.Script == "" {
			continue
		}
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			output := runScriptsWith(b, binary, "^"+b.Script+"$")
			if caught := catches(b, output); len(caught) > 0 {
				t.Log(caught[0])
				return
			}
			others := catches(b, runScriptsWith(b, binary, "."))
			t.Errorf("%q does not report %s. These scripts do:\n%s\nIts output is:\n%s", b.Script, b.Breaks, strings.Join(others, "\n"), output)
		})
	}
}

// runScriptsWith runs the scripts that match a pattern, with b put back.
func runScriptsWith(b keptbug.Bug, binary, pattern string) string {
	if !strings.HasPrefix(pattern, "^Test") { // A scene in which work costs CPU is a test of its own.
		pattern = "TestScripts/" + pattern
	}
	cmd := exec.Command(binary, "-test.run="+pattern)
	cmd.Env = append(os.Environ(), b.Env())
	output, _ := cmd.CombinedOutput() // It is meant to fail.
	return string(output)
}

// catches describes the scripts in a test's output that failed as b says.
func catches(b keptbug.Bug, output string) (caught []string) {
	for _, failure := range failedScript.Split(output, -1)[1:] {
		script, _, _ := strings.Cut(failure, " ")
		if match := violation.FindStringSubmatch(failure); match != nil && slices.Contains(b.Breaks, match[1]) {
			caught = append(caught, script+": "+match[0])
		} else if match == nil && slices.Contains(b.Breaks, script) {
			caught = append(caught, script+": its output differs")
		}
	}
	return caught
}
