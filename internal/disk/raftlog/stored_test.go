package raftlog_test

import (
	"archive/zip"
	"flag"
	"fmt"
	iofs "io/fs"
	"os"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

var storeLog = flag.String("store-log", "", "write a log of this build to this zip file, for testdata")

// A stored log has a frame for an entry of each of these sizes, in several segments.
var (
	storedSizes   = []int{100, 3800, 4000, 9000, 100, 7800, 8000, 13_000, 4500, 30_000, 100, 20_000, 9000, 100, 5000}
	storedOptions = raftlog.Options{SegmentBytes: 64 << 10}
)

func writeStoredLog(t *testing.T, path string) {
	fs := memfs.New()
	l := open(t, fs, storedOptions)
	for _, size := range storedSizes {
		add(l.Group(2), size)
		flush(t, l)
	}
	names, err := fs.List()
	must(t, err)
	file, err := os.Create(path)
	must(t, err)
	archive := zip.NewWriter(file)
	for _, name := range names {
		w, err := archive.Create(name)
		must(t, err)
		_, err = w.Write(fs.Content(name))
		must(t, err)
	}
	must(t, archive.Close())
	must(t, file.Close())
}

// eachStoredLog runs test on a log of a6d7991e, which balanced no frame, and on one of a build that does.
func eachStoredLog(t *testing.T, test func(*testing.T, *memfs.FS)) {
	for _, name := range []string{"unbalanced", "balanced"} {
		t.Run(name, func(t *testing.T) {
			archive, err := zip.OpenReader("testdata/" + name + ".zip")
			must(t, err)
			defer archive.Close()
			fs := memfs.New()
			for _, stored := range archive.File {
				content, err := iofs.ReadFile(archive, stored.Name)
				must(t, err)
				f, err := fs.Open(stored.Name)
				must(t, err)
				_, err = f.WriteAt(content, 0)
				must(t, err)
				must(t, f.Sync())
			}
			must(t, fs.Sync())
			test(t, fs)
		})
	}
}

func expectSizes(t *testing.T, l *raftlog.Log, sizes []int, when string) {
	t.Helper()
	g := l.Group(2)
	if int(g.Last()) != len(sizes) {
		t.Fatalf("%s, it has %d entries of %d", when, g.Last(), len(sizes))
	}
	for n, size := range sizes {
		i := ranges.Index(n + 1)
		if got, err := g.Entries(i, i+1, 0); err != nil || !sameEntry(got[0], entry(i, 1, size)) {
			t.Fatalf("%s, entry %d is wrong: %v", when, i, err)
		}
	}
}

func TestStoredLogsOpenWholeAndGoOnInSectors(t *testing.T) {
	if *storeLog != "" {
		writeStoredLog(t, *storeLog)
	}
	eachStoredLog(t, func(t *testing.T, fs *memfs.FS) {
		sizes := slices.Clone(storedSizes)
		for _, size := range storedSizes {
			l := open(t, fs, storedOptions)
			expectSizes(t, l, sizes, "after a start")
			add(l.Group(2), size)
			flush(t, l)
			sizes = append(sizes, size)
			scrub(l)
			if l.DamagedFiles() != 0 {
				t.Fatalf("with %d entries, %d files pass for damaged", len(sizes), l.DamagedFiles())
			}
		}
	})
}

func TestStoredLogsOutlastAnyBadPageInSectors(t *testing.T) {
	eachStoredLog(t, func(t *testing.T, sound *memfs.FS) {
		sizes := slices.Clone(storedSizes)
		for range 2 { // The second time, the last segment also has a frame of this build.
			names, err := sound.List()
			must(t, err)
			for _, name := range names {
				for page := 0; page < len(sound.Content(name)); page += 4096 {
					fs := sound.Clone()
					for sector := range 8 {
						fs.Zero(name, page+sector*512)
					}
					for start := range 2 { // The second finds the page as the first has rebuilt it.
						expectSizes(t, open(t, fs, storedOptions), sizes, fmt.Sprintf("at start %d without the page at %d of %s", start+1, page, name))
					}
				}
			}
			l := open(t, sound, storedOptions)
			add(l.Group(2), 6000)
			flush(t, l)
			sizes = append(sizes, 6000)
		}
	})
}

func TestStoredLogsLeaveWholeRemainsInSectors(t *testing.T) {
	eachStoredLog(t, func(t *testing.T, fs *memfs.FS) {
		fs.Corrupt("MARK", func(b []byte) []byte { clear(b); return b })
		remains, err := raftlog.OpenRemains(fs, storedOptions)
		must(t, err)
		if remains.Damage == nil || len(remains.Parts) != 1 {
			t.Fatalf("without its mark it has %d parts, and the damage %v", len(remains.Parts), remains.Damage)
		}
		expectSizes(t, remains.Parts[0], storedSizes, "without its mark")
	})
}
