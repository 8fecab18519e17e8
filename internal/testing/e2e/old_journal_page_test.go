package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// The pages of the first run's journal were folded and deleted by the second, so no replica needs them.
// Each case flips one bit, at another place in their table.
func TestABadPageOfAnEarlierJournalCostsOneNodeNoKey(t *testing.T) {
	needsCores(t, 2)
	const places = 12
	for place := range places {
		t.Run(fmt.Sprint(place), func(t *testing.T) { rotEarlierJournal(t, float64(place)/places) })
	}
}

// withEarlierJournal returns a stopped node whose journal has been folded, and the table that still holds its pages.
func withEarlierJournal(t *testing.T) (_ *stocked, table string) {
	s := cluster{localtest.Start(t, localcluster.Options{Nodes: 1}), t}.stock(smallValues)
	dir := filepath.Join(s.Node(0).Dir, "store/data")
	paths, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	for _, path := range paths { // The journal has tables of its own, without the clients' values.
		if content, _ := os.ReadFile(path); !bytes.Contains(content, []byte("<value ")) && bytes.Contains(content, []byte("journal")) {
			table = path
		}
	}
	check(t, engine.FoldJournal(dir, engine.Options{MustExist: true}))
	return s, table
}

func rotEarlierJournal(t *testing.T, share float64) {
	t.Parallel()
	s, table := withEarlierJournal(t)
	n := s.Node(0)
	content, err := os.ReadFile(table)
	check(t, err)
	content[int(share*float64(len(content)))] ^= 4
	check(t, os.WriteFile(table, content, 0o600))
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
