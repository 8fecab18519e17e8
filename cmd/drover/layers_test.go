package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// The table of packages in docs/internals/architecture.md is the rule, so it cannot go stale.
func TestImportsPointDownTheListOfPackages(t *testing.T) {
	const module = "github.com/drover-kv/drover/"
	root := os.DirFS("../..")
	doc, err := fs.ReadFile(root, "docs/internals/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(doc), "## Packages")
	rows := map[string]int{}
	for i, row := range regexp.MustCompile("(?m)^\\| (`.*?`) \\|").FindAllStringSubmatch(table, -1) {
		for name := range strings.SplitSeq(row[1], ", ") {
			rows[family(strings.Trim(name, "`"))] = i + 1
		}
	}

	check := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		if rows[family(path)] == 0 {
			t.Errorf("%s: %s is not listed", path, family(path))
		}
		for _, spec := range file.Imports {
			if used, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours && rows[family(used)] < rows[family(path)] {
				t.Errorf("%s imports %s, which is not listed below it", path, used)
			}
		}
		return nil
	}
	for _, dir := range []string{"cmd", "client", "internal"} {
		if err := fs.WalkDir(root, dir, check); err != nil {
			t.Error(err)
		}
	}
}

// family returns the listed package that a path is, or lies within.
func family(path string) string {
	parts := strings.Split(strings.TrimPrefix(path, "internal/"), "/")
	if parts[0] == "client" {
		return parts[0]
	}
	return parts[0] + "/" + parts[1]
}
