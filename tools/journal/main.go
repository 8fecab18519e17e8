// Journal writes journal/INDEX.md, which lists every entry by its title. Run it from the root of the repository:
//
//	go run ./tools/journal
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"strings"
)

const indexName = "INDEX.md"

// An entry is one file of the journal.
type entry struct {
	path, title string
	open        bool // A bug that is not fixed has the line "Status: open." under its title.
}

var sections = []struct {
	heading, folder string
	open            bool
}{
	{"Decisions", "decisions", false},
	{"Measurements", "measurements", false},
	{"Open bugs", "bugs", true},
	{"Closed bugs", "bugs", false},
}

func main() {
	text, err := index(os.DirFS("journal"))
	if err == nil {
		err = os.WriteFile("journal/"+indexName, []byte(text), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// index lists entries in the order of their names, so that two new ones seldom touch the same line.
func index(journal fs.FS) (string, error) {
	var text strings.Builder
	text.WriteString("# Index of the journal\n\nWritten by `go run ./tools/journal`.\n")
	for _, section := range sections {
		entries, err := read(journal, section.folder)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&text, "\n## %s\n", section.heading)
		for _, e := range entries {
			if e.open == section.open {
				fmt.Fprintf(&text, "- [%s](%s)\n", e.title, e.path)
			}
		}
	}
	return text.String(), nil
}

func read(journal fs.FS, folder string) ([]entry, error) {
	files, err := fs.ReadDir(journal, folder)
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, file := range files {
		if file.IsDir() { // The reports of runs.
			continue
		}
		path := folder + "/" + file.Name()
		content, err := fs.ReadFile(journal, path)
		if err != nil {
			return nil, err
		}
		first, rest, _ := strings.Cut(string(content), "\n")
		title, ok := strings.CutPrefix(first, "# ")
		if !ok {
			return nil, fmt.Errorf("journal/%s must begin with a title, as in \"# Title\"", path)
		}
		entries = append(entries, entry{path, title, folder == "bugs" && strings.HasPrefix(strings.TrimSpace(rest), "Status: open.")})
	}
	return entries, nil
}
