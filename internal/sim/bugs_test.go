package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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
	violation   = regexp.MustCompile(`(seed \d+: )?([a-z-]+) broken at .*`)
)

// TestDeliberateBugs shows that the checks can fail. It builds the simulator with
// each patch of testdata/bugs laid over the source, which stays as it is, and
// requires that a random run or a script fail, and for a reason that the patch names.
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
			binary, broken := buildWith(t, patch)
			scripts, _ := exec.Command(binary, "-test.run=TestScripts").CombinedOutput() // These are meant to fail.
			runs, _ := exec.Command(binary, "-test.run=TestSeeds", "-failures=3", "-seeds="+*bugSeeds).CombinedOutput()
			byScript, bySeed := catchingScript(string(scripts), broken), catchingSeed(string(runs), broken)
			if byScript == "" && bySeed == "" {
				t.Fatalf("survived: nothing reported %s", broken)
			}
			t.Logf("caught by %s; %.150s", cmp.Or(byScript, "no script"), cmp.Or(bySeed, "no seed"))
		})
	}
}

func catchingSeed(output string, broken []string) string {
	for _, match := range violation.FindAllStringSubmatch(output, -1) {
		if slices.Contains(broken, match[2]) {
			return match[0]
		}
	}
	return ""
}

func catchingScript(output string, broken []string) string {
	var names []string
	for _, failure := range strings.Split(output, "--- FAIL: TestScripts/")[1:] {
		name, _, _ := strings.Cut(failure, " ")
		if slices.Contains(broken, name) || catchingSeed(failure, broken) != "" {
			names = append(names, name)
		}
	}
	if len(names) > 3 {
		return fmt.Sprintf("%d scripts", len(names))
	}
	return strings.Join(names, ", ")
}

// buildWith returns the test binary with a patch in it, and the promises and scripts that
// the patch says it breaks.
func buildWith(t *testing.T, patch string) (binary string, broken []string) {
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
	return binary, strings.Fields(breaks.FindStringSubmatch(string(text))[1])
}
