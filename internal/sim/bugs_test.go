package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	tryBugs  = flag.Bool("bugs", false, "run TestDeliberateBugs, which takes minutes")
	bugSeeds = flag.String("bug-seeds", "3000", "how many seeds a deliberate bug may survive")
)

var (
	patchedFile = regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`)
	breaks      = regexp.MustCompile(`(?m)^Breaks: (.+)$`)
	failedCase  = regexp.MustCompile(`--- FAIL: TestScripts/(\S+)`)
	violation   = regexp.MustCompile(`(seed \d+: )?([a-z-]+) broken at .*`)
)

// TestDeliberateBugs shows that the checks can fail. It builds the simulator with
// each patch of testdata/bugs laid over the source, which stays as it is, and
// requires that the random runs or a script report a promise that the patch names.
//
//	go test ./internal/sim -run DeliberateBugs -v -timeout 0 -bugs
func TestDeliberateBugs(t *testing.T) {
	if !*tryBugs {
		t.Skip("needs -bugs")
	}
	patches, err := filepath.Glob("testdata/bugs/*.patch")
	must(err)
	for _, patch := range patches {
		t.Run(strings.TrimSuffix(filepath.Base(patch), ".patch"), func(t *testing.T) {
			binary, promises := buildWith(t, patch)
			caught := false
			for _, by := range [][]string{{"-test.run=TestScripts"}, {"-test.run=TestSeeds", "-failures=1", "-seeds=" + *bugSeeds}} {
				out, _ := exec.Command(binary, by...).CombinedOutput() // It is meant to fail.
				for _, at := range violation.FindAllSubmatchIndex(out, -1) {
					if strings.Contains(promises, string(out[at[4]:at[5]])) {
						where := ""
						if cases := failedCase.FindAllSubmatch(out[:at[0]], -1); cases != nil {
							where = "script " + string(cases[len(cases)-1][1]) + ": "
						}
						t.Logf("caught by %s%s", where, out[at[0]:at[1]])
						caught = true
						break
					}
				}
			}
			if !caught {
				t.Errorf("survived: nothing reported %s", promises)
			}
		})
	}
}

// buildWith returns the test binary with a patch in it, and the promises that the
// patch says it breaks.
func buildWith(t *testing.T, patch string) (binary, promises string) {
	text, err := os.ReadFile(patch)
	must(err)
	root, err := filepath.Abs("../..")
	must(err)
	dir, replace := t.TempDir(), map[string]string{}
	for _, match := range patchedFile.FindAllStringSubmatch(string(text), -1) {
		original, copied := filepath.Join(root, match[1]), filepath.Join(dir, match[1])
		source, err := os.ReadFile(original)
		must(err)
		must(os.MkdirAll(filepath.Dir(copied), 0o755))
		must(os.WriteFile(copied, source, 0o644))
		replace[original] = copied
	}
	apply := exec.Command("git", "apply", "-C1", "-")
	apply.Dir, apply.Stdin = dir, strings.NewReader(string(text))
	if out, err := apply.CombinedOutput(); err != nil {
		t.Fatalf("the patch no longer applies: %v\n%s", err, out)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	binary = filepath.Join(dir, "sim.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("the patched code does not build: %v\n%s", err, out)
	}
	return binary, breaks.FindStringSubmatch(string(text))[1]
}
