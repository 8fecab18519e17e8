package keptbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTableMatchesTheSource(t *testing.T) {
	points := findPoints(t)
	for _, b := range All() {
		if points[b.Name] == "" {
			t.Errorf("%s is listed twice, or the source has no mutant.On(%[1]q)", b.Name)
		}
		delete(points, b.Name)
		if b.Description == "" || len(b.Breaks) == 0 || b.Script+b.Faults == "" {
			t.Errorf("%s needs a description, `Breaks: PROMISE...`, and `Script: NAME` or `Faults: FAULT,...`", b.Name)
		}
		if _, err := os.Stat("../sim/testdata/scripts/" + b.Script); err != nil && !strings.HasPrefix(b.Script, "Test") {
			t.Errorf("%s: %v", b.Name, err)
		}
	}
	for name, path := range points {
		t.Errorf("%s has mutant.On(%s), which bugs.txt does not list", path, name)
	}
}

// findPoints returns, for each argument of mutant.On, a file that has it.
func findPoints(t *testing.T) map[string]string {
	root, call, points := os.DirFS("../../.."), regexp.MustCompile(`mutant\.On\("?([^")]*)`), map[string]string{}
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range call.FindAllSubmatch(source, -1) {
			points[string(match[1])] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return points
}
