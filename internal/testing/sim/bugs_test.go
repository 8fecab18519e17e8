package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var tryBugs = flag.Bool("bugs", false, "run TestDeliberateBugs, which builds the simulator once for each")

var (
	patchedFile = regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`)
	violation   = regexp.MustCompile(`([a-z-]+) broken at .*`)
)

// A keptBug is a patch in testdata/bugs that puts a known mistake into the source. It
// opens with a description and these two lines:
//
//	Breaks: the promises that the mistake breaks
//	Script: the script in testdata/scripts that fails because one of them does
//
// A mistake that shows only in the answers or counts that the script prints lists the script under
// Breaks. The script must then fail because its output differs.
type keptBug struct {
	name, patch, script string
	breaks              []string
}

// forEachBug runs f on all kept bugs side by side.
func forEachBug(t *testing.T, f func(*testing.T, keptBug)) {
	paths, err := filepath.Glob("testdata/bugs/*.patch")
	must(err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(err)
		b := keptBug{name: strings.TrimSuffix(filepath.Base(path), ".patch"), patch: string(text)}
		b.script, b.breaks = b.header("Script"), strings.Fields(b.header("Breaks"))
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			f(t, b)
		})
	}
}

func (b keptBug) header(name string) string {
	_, rest, _ := strings.Cut(b.patch, "\n"+name+": ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// TestKeptBugsAreCurrent is the part of TestDeliberateBugs that needs no compiler.
func TestKeptBugsAreCurrent(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git, to apply the patches")
	}
	forEachBug(t, func(t *testing.T, b keptBug) {
		if _, err := os.Stat(filepath.Join("testdata/scripts", b.script)); err != nil || b.script == "" || len(b.breaks) == 0 {
			t.Errorf("the patch needs a line `Breaks: PROMISE...` and a line `Script: NAME`, with a script that exists; it has %q and %q", b.breaks, b.script)
		}
		b.apply(t)
	})
}

// TestDeliberateBugs shows that the scripts can fail. It builds the simulator with each
// kept bug laid over the source, which stays as it is, and requires that the bug's script
// fail for a reason that the patch names. A random run does not count, since any change
// to the code changes what its seed does.
//
//	go test ./internal/testing/sim -run DeliberateBugs -v -bugs
func TestDeliberateBugs(t *testing.T) {
	if !*tryBugs {
		t.Skip("needs -bugs")
	}
	forEachBug(t, func(t *testing.T, b keptBug) {
		binary := filepath.Join(t.TempDir(), "sim.test")
		build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", b.apply(t), "-o", binary)
		if out, err := build.CombinedOutput(); err != nil {
			t.Fatalf("the patched code does not build: %v\n%s", err, out)
		}
		if caught := b.catches(binary, "^"+b.script+"$"); len(caught) > 0 {
			t.Log(caught[0])
		} else {
			output, err := exec.Command(binary, "-test.run=TestScripts/^"+b.script+"$").CombinedOutput()
			t.Errorf("%q does not report %s. These scripts do:\n%s\nIt ends with %v:\n%s", b.script, b.breaks, strings.Join(b.catches(binary, "."), "\n"), err, output)
		}
	})
}

// catches runs the scripts that match a pattern, and describes those that fail as b says.
func (b keptBug) catches(binary, pattern string) (caught []string) {
	output, _ := exec.Command(binary, "-test.run=TestScripts/"+pattern).CombinedOutput() // It is meant to fail.
	for _, failure := range strings.Split(string(output), "--- FAIL: TestScripts/")[1:] {
		script, _, _ := strings.Cut(failure, " ")
		if match := violation.FindStringSubmatch(failure); match != nil && slices.Contains(b.breaks, match[1]) {
			caught = append(caught, script+": "+match[0])
		} else if match == nil && slices.Contains(b.breaks, script) {
			caught = append(caught, script+": its output differs")
		}
	}
	return caught
}

// apply patches copies of the source files, and returns the path of an overlay that has
// the go command use them.
func (b keptBug) apply(t *testing.T) (overlay string) {
	root, err := filepath.Abs("../../..")
	must(err)
	dir, replace := t.TempDir(), map[string]string{}
	for _, match := range patchedFile.FindAllStringSubmatch(b.patch, -1) {
		original, copied := filepath.Join(root, match[1]), filepath.Join(dir, match[1])
		source, err := os.ReadFile(original)
		if err != nil {
			t.Fatalf("the patch no longer applies: %v", err)
		}
		must(os.MkdirAll(filepath.Dir(copied), 0o755))
		must(os.WriteFile(copied, source, 0o644))
		replace[original] = copied
	}
	b.checkAnchors(t, root)
	apply := exec.Command("git", "apply", "-C1", "-")
	apply.Dir, apply.Stdin = dir, strings.NewReader(b.patch)
	if out, err := apply.CombinedOutput(); err != nil {
		t.Fatalf("the patch no longer applies: %v\n%s", err, out)
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	overlay = filepath.Join(dir, "overlay.json")
	must(os.WriteFile(overlay, text, 0o644))
	return overlay
}

// checkAnchors fails if a hunk fits in more than one place. Git drops context until a hunk
// applies, down to one line on each side, and then takes whichever place is nearest.
func (b keptBug) checkAnchors(t *testing.T, root string) {
	for _, file := range strings.Split(b.patch, "\n+++ b/")[1:] {
		file, _, _ = strings.Cut(file, "\n--- a/")
		hunks := strings.Split(file, "\n@@")
		source, err := os.ReadFile(filepath.Join(root, strings.TrimSpace(hunks[0])))
		must(err)
		for _, hunk := range hunks[1:] {
			lines := strings.Split(strings.TrimSuffix(hunk, "\n"), "\n")[1:]
			changed := func(line string) bool { return strings.HasPrefix(line, "+") || strings.HasPrefix(line, "-") }
			from, to := slices.IndexFunc(lines, changed), len(lines)
			for !changed(lines[to-1]) {
				to--
			}
			anchor := "\n"
			for _, line := range lines[max(0, from-1):min(len(lines), to+1)] {
				if line == "" || line[0] == ' ' || line[0] == '-' {
					anchor += line[min(1, len(line)):] + "\n"
				}
			}
			if n := strings.Count(string(source), anchor); n > 1 {
				t.Errorf("these lines are in %s %d times, so the patch may change the wrong ones:%s", hunks[0], n, anchor)
			}
		}
	}
}
