package raftlog_test

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

func TestARecallReadsOnlyInItsFetches(t *testing.T) {
	fs, _ := threeEntries(t, 100)
	g, trying, found, fetches := open(t, fs, small).Group(2), false, 0, 0
	fs.SetHook(func(memfs.Op, string) error {
		if trying {
			t.Error("Try waited for the disk")
		}
		return nil
	})
	readTwo := func() {
		trying, found = true, 0
		for _, i := range []ranges.Index{1, 3} {
			if got, err := g.Entries(i, i+1, 0); err == nil && sameEntry(got[0], entry(i, 1, 100)) {
				found++
			}
		}
		trying = false
	}
	var recall raftlog.Recall
	for f := recall.Try(g, readTwo); f != nil; f = recall.Try(g, readTwo) {
		f.Do()
		must(t, recall.Finish(g, f))
		fetches++
	}
	if found != 2 || fetches != 2 {
		t.Errorf("found %d entries with %d fetches", found, fetches)
	}
}
