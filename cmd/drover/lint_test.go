package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A reader skims an if header for its condition, and misses an assignment that hides there.
func TestNoIfHeaderChangesState(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if statement, ok := node.(*ast.IfStmt); ok && changesState(statement.Init) {
				t.Errorf("%v: put this statement on a line of its own", files.Position(statement.Init.Pos()))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// changesState allows a declaration, and Go's usual check of an error.
func changesState(init ast.Stmt) bool {
	assignment, ok := init.(*ast.AssignStmt)
	if !ok {
		return init != nil
	}
	if assignment.Tok == token.DEFINE {
		return false
	}
	for _, target := range assignment.Lhs {
		if name, ok := target.(*ast.Ident); !ok || (name.Name != "_" && name.Name != "err") {
			return true
		}
	}
	return false
}

// A plain `go test` skips a test that calls needsCores, and .ci/run finds it by that line. Elsewhere, the call would have it run nowhere.
func TestNeedsCoresIsTheFirstLineOfATest(t *testing.T) {
	paths, err := filepath.Glob("../../internal/testing/e2e/*_test.go")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files: %v", len(paths), err)
	}
	proper := regexp.MustCompile(`(?m)^func needsCores\(|^(//gate:(race|disk)\n)*func Test\w+\(t \*testing.T\) \{.*\n\tneedsCores\(t, [1-9]\d?\)`)
	stray := regexp.MustCompile(`(?m)^(.*needsCores\(|//gate:).*`)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range stray.FindAll(proper.ReplaceAll(text, nil), -1) {
			t.Errorf("%s: %q is out of place: see Tests in CONTRIBUTING.md", path, line)
		}
	}
}

// ceilings has the types that were over the limit when their casts were first counted. A figure here may only fall.
var ceilings = map[string]int{
	"internal/kv/replica.Replica":        234,
	"internal/kv/store.Store":            180,
	"internal/cluster/placement.Planner": 163,
}

// Limits on files and functions can be met by cutting text. This one takes dividing state,
// so the methods of a cast, such as `type txnHost Replica`, count as those of the type that it is cast from.
func TestNoTypeHasTooManyMethods(t *testing.T) {
	const most = 150
	methods, castFrom := map[string]int{}, map[string]string{}
	method := regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		pkg := strings.TrimPrefix(filepath.Dir(path), "../../") + "."
		for _, m := range method.FindAllSubmatch(text, -1) {
			methods[pkg+string(m[1])]++
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.TypeSpec); ok {
				if from, ok := spec.Type.(*ast.Ident); ok && types.Universe.Lookup(from.Name) == nil && from.Name != spec.Name.Name {
					castFrom[pkg+spec.Name.Name] = pkg + from.Name
				}
			}
		}
		return nil
	})
	if err != nil || len(methods) == 0 {
		t.Fatalf("found %d types: %v", len(methods), err)
	}
	withCasts := map[string]int{}
	for name, n := range methods {
		for castFrom[name] != "" {
			name = castFrom[name]
		}
		withCasts[name] += n
	}
	for name, n := range withCasts {
		if limit := max(most, ceilings[name]); n > limit {
			t.Errorf("%s has %d methods with its casts, and may have %d: give a part of its state a type of its own", name, n, limit)
		} else if n < ceilings[name] {
			t.Logf("%s has %d methods with its casts: its ceiling of %d can fall", name, n, limit)
		}
	}
}

// A bubble that is entered otherwise crashes the race detector now and then.
func TestVirtualTimeIsEnteredInOnePlace(t *testing.T) {
	direct := regexp.MustCompile(`synctest\.Test\(`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || filepath.Base(filepath.Dir(path)) == "virtual" {
			return err
		}
		text, err := os.ReadFile(path)
		if direct.Match(text) {
			t.Errorf("%s: call virtual.Test or bubble.Test", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
