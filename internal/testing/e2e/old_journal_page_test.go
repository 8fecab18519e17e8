package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The pages of the first run's journal were folded and deleted by the second, so no replica needs them.
// Each case flips one bit, at another place in their table.
func TestABadPageOfAnEarlierJournalCostsOneNodeNoKey(t *testing.T) {
	long(t)
	const places = 12
	for place := range places {
		t.Run(fmt.Sprint(place), func(t *testing.T) { rotEarlierJournal(t, float64(place)/places) })
	}
}

func rotEarlierJournal(t *testing.T, share float64) {
	s := stock(t, 1, smallValues)
	n := s.Node(0)
	var pages []string // The journal has tables of its own, without the clients' values.
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "store/data/*.sst"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); !bytes.Contains(content, []byte("<value ")) && bytes.Contains(content, []byte("journal")) {
			pages = append(pages, path)
		}
	}
	s.resume()
	s.run("put", "r03/new", "value")
	check(t, n.Stop(testContext(t)))
	content, err := os.ReadFile(pages[len(pages)-1])
	check(t, err)
	content[int(share*float64(len(content)))] ^= 4
	check(t, os.WriteFile(pages[len(pages)-1], content, 0o600))
	check(t, n.Start())
	_, _ = s.Run(testContext(t), "set", "scrub-rate", "1GiB") // The start may have found it already.
	s.found(n)

	db, lost := s.dial(n), 0
	soon, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for r := range storedRanges {
		if got, _, err := db.Get(soon, storedKey(r, 0)); err != nil || !bytes.Equal(got, s.value(r, 0)) {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d ranges cannot be read", lost, storedRanges)
	}
}
