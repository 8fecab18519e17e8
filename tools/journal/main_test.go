package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestTheIndexIsCurrent(t *testing.T) {
	journal := os.DirFS("../../journal")
	want, err := index(journal)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := fs.ReadFile(journal, indexName); string(got) != want {
		t.Error("journal/INDEX.md is out of date: run `go run ./tools/journal`")
	}
	if loose, _ := fs.Glob(journal, "*.md"); len(loose) != 2 {
		t.Errorf("entries belong in decisions, measurements or bugs, but journal holds %v", loose)
	}
}

var (
	markdownLink    = regexp.MustCompile(`\]\(([\w./-]+\.md)[#)]`)
	entryInComment  = regexp.MustCompile(`\bjournal/[a-z/]*[a-z0-9.-]+\.md`)
	expectedFailure = regexp.MustCompile(`knownbug\.Expect\w*\(t, "([a-z0-9-]+)"`)
)

// Links lead to files that exist, and a test is expected to fail only for a bug that is open.
func TestReferencesHold(t *testing.T) {
	root := os.DirFS("../..")
	bugs, err := read(os.DirFS("../../journal"), "bugs")
	if err != nil {
		t.Fatal(err)
	}
	open := map[string]bool{}
	for _, bug := range bugs {
		open[strings.TrimSuffix(path.Base(bug.path), ".md")] = bug.open
	}
	err = fs.WalkDir(root, ".", func(name string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if file.Name() == ".git" || file.Name() == "node_modules" || name == "bin" {
			return fs.SkipDir
		}
		if path.Ext(name) != ".md" && path.Ext(name) != ".go" {
			return nil
		}
		content, err := fs.ReadFile(root, name)
		for _, target := range references(name, string(content)) {
			if _, err := fs.Stat(root, target); err != nil {
				t.Errorf("%s refers to %s, which does not exist", name, target)
			}
		}
		for _, match := range expectedFailure.FindAllStringSubmatch(string(content), -1) {
			if path.Ext(name) == ".go" && !open[match[1]] {
				t.Errorf("%s expects a failure, but journal/bugs/%s.md does not say that the bug is open", name, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func references(name, content string) (targets []string) {
	if path.Ext(name) == ".go" {
		return entryInComment.FindAllString(content, -1)
	}
	for _, match := range markdownLink.FindAllStringSubmatch(content, -1) {
		targets = append(targets, path.Join(path.Dir(name), match[1]))
	}
	return targets
}
