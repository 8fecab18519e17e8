package raftlog_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// middleOf returns where the middle of a payload of range 2 lies.
func middleOf(l *raftlog.Log, i ranges.Index, size int) (name string, offset int) {
	name, offset, _ = l.Group(2).Locate(i)
	return name, offset + size/2
}

// threeEntries returns a log in which range 2 has that many, each in a batch of its own.
func threeEntries(t *testing.T, size int) (*memfs.FS, *raftlog.Log) {
	fs := memfs.New()
	l := open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
	for range 3 {
		add(l.Group(2), size)
		flush(t, l)
	}
	return fs, l
}

// expectLost checks that of the three entries just the second cannot be read.
func expectLost(t *testing.T, g *raftlog.Group, size int) {
	t.Helper()
	for i := ranges.Index(1); i <= 3; i++ {
		got, err := g.Entries(i, i+1, math.MaxUint64)
		if i == 2 && (!errors.Is(err, raftlog.ErrLostEntry) || errors.Is(err, raftlog.ErrDamaged)) {
			t.Fatalf("the lost entry reads with %v", err)
		} else if i != 2 && (err != nil || !sameEntry(got[0], entry(i, 1, size))) {
			t.Fatalf("entry %d is wrong: %v", i, err)
		}
	}
	if term, _ := g.Term(2); g.Lost() != 2 || term != 1 || g.Last() != 3 {
		t.Fatalf("lost %d of %d, with term %d", g.Lost(), g.Last(), term)
	}
}

// heal does the log's maintenance until it has no damaged segment.
func heal(t *testing.T, l *raftlog.Log) {
	t.Helper()
	for range 100 {
		reclaim(l, oddOnly)
		flush(t, l)
		doMaintenance(t, l)
		if !l.Healing() {
			return
		}
	}
	t.Fatal("the log does not heal")
}

func scrub(l *raftlog.Log) {
	for passed := false; !passed; {
		step := l.Scrub()
		step.Do()
		_, passed = l.FinishScrub(step)
	}
}

func TestABadPayloadCostsOneEntry(t *testing.T) {
	const size = 10_000 // So that a whole page can be unreadable.
	for how, damage := range map[string]func(*memfs.FS, string, int){"rotten": (*memfs.FS).Flip, "unreadable": (*memfs.FS).Spoil} {
		t.Run(how, func(t *testing.T) {
			fs, l := threeEntries(t, size)
			name, offset := middleOf(l, 2, size)
			damage(fs, name, offset)
			if reopened := open(t, dropParity(fs.Clone()), small).Group(2); reopened.Lost() != 2 {
				t.Errorf("Open finds entry %d lost", reopened.Lost())
			} else {
				expectLost(t, reopened, size)
			}
			expectLost(t, l.Group(2), size)

			heal(t, l)
			if names, _ := fs.List(); slices.Contains(names, name) {
				t.Errorf("%s is still there", name)
			}
			expectLost(t, l.Group(2), size)
			relocated := open(t, fs, small)
			expectLost(t, relocated.Group(2), size)
			if relocated.DamagedFiles() != 0 || len(relocated.WithLostEntries()) != 1 {
				t.Error("the relocated log is damaged, or does not list the loss")
			}
		})
	}
}

func TestALossEndsWithItsEntry(t *testing.T) {
	state := raftlog.State{Replica: 1, Term: 2}
	for how, c := range map[string]struct {
		change func(*raftlog.Group)
		want   ranges.Index
	}{
		"one truncated":   {func(g *raftlog.Group) { g.Truncate(1) }, 3},
		"both truncated":  {func(g *raftlog.Group) { g.Truncate(3) }, 0},
		"one overwritten": {func(g *raftlog.Group) { g.Append(state, []*raftpb.Entry{entry(3, 2, 1)}) }, 1},
		"reset":           {func(g *raftlog.Group) { g.Reset(state, 2, 2) }, 0},
	} {
		fs, l := threeEntries(t, 100)
		fs.Flip(middleOf(l, 1, 100))
		fs.Flip(middleOf(l, 3, 100))
		g := open(t, dropParity(fs), small).Group(2)
		c.change(g)
		if g.Lost() != c.want {
			t.Errorf("%s: lost %d, want %d", how, g.Lost(), c.want)
		}
	}
}

func TestAPassingReadErrorIsNotDamage(t *testing.T) {
	fs, l := threeEntries(t, 100)
	fs.FailReads(3)
	_, err := l.Group(2).Entries(1, 4, math.MaxUint64)
	must(t, err)
	fs.FailReads(3)
	scrub(l)
	fs.FailReads(3)
	if l.DamagedFiles()+open(t, fs, small).DamagedFiles() != 0 {
		t.Error("a sound file counts as damaged")
	}
}

func TestAnUnreadableRecordIsDamage(t *testing.T) {
	fs, _ := threeEntries(t, 100)
	for _, name := range []string{firstSegment(t, fs), "MARK"} {
		spoiled := dropParity(fs.Clone())
		spoiled.Spoil(name, 0)
		if _, err := raftlog.Open(spoiled, small); !errors.Is(err, raftlog.ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnUnreadableTailIsNotTakenForTheEnd(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	oldMark := fs.Content("MARK")
	add(l.Group(2), 100)
	flush(t, l)
	name, offset := middleOf(l, 1, 100)
	fs.Spoil(name, offset)
	fs.Corrupt("MARK", func([]byte) []byte { return oldMark })
	fs.ZeroParity(name)
	if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// A later frame shows that a sync returned, whatever the mark says.
func TestARottenLastEntryIsKeptOnceAFrameFollowsIt(t *testing.T) {
	for seed := range uint64(100) {
		fs, l := threeEntries(t, 100)
		l.Touch()
		flush(t, l)
		fs.Flip(middleOf(l, 3, 100))
		rng := rand.New(rand.NewPCG(seed, 0))
		for range 2 {
			fs.Crash(rng)
			if g := open(t, dropParity(fs), small).Group(2); g.Last() != 3 || g.Lost() != 3 {
				t.Fatalf("seed %d: lost %d of %d", seed, g.Lost(), g.Last())
			}
		}
	}
}

// The last frame has been acknowledged too, so no power cut may make damage to it look like a torn write.
func TestARottenLastEntryIsKeptThroughAPowerCut(t *testing.T) {
	for seed := range uint64(100) {
		fs, l := threeEntries(t, 100)
		fs.Flip(middleOf(l, 3, 100))
		fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		if g := open(t, dropParity(fs), small).Group(2); g.Last() != 3 || g.Lost() != 3 {
			t.Fatalf("seed %d: lost %d of %d", seed, g.Lost(), g.Last())
		}
	}
}

func TestATornPayloadIsNotALostEntry(t *testing.T) {
	for seed := range uint64(200) {
		fs, l := threeEntries(t, 100)
		add(l.Group(2), 5000)
		fs.SetHook(failing(memfs.SyncFile, errCrashed))
		_ = l.Seal().Write()
		fs.SetHook(nil)
		fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		if l := open(t, fs, small); l.Group(2).Lost() != 0 || l.DamagedFiles() != 0 {
			t.Fatalf("seed %d: a power cut alone has lost an entry", seed)
		}
	}
}

func TestAScrubThatIsOvertakenFindsNothing(t *testing.T) {
	l := open(t, memfs.New(), small)
	for range 20 {
		churn(t, l, 1, everything)
		step := l.Scrub()
		churn(t, l, 150, everything)
		step.Do()
		l.FinishScrub(step)
	}
	scrub(l)
	if l.DamagedFiles() != 0 {
		t.Error("a sound file counts as damaged")
	}
}

// An outageFS fails the next reads of one segment, but none of the mark.
type outageFS struct {
	raftlog.FS
	segment  string
	failures *int
}

type outageFile struct {
	raftlog.File
	failures *int
}

func (fs outageFS) Open(name string) (raftlog.File, error) {
	f, err := fs.FS.Open(name)
	if err != nil || name != fs.segment {
		return f, err
	}
	return outageFile{f, fs.failures}, nil
}

func (f outageFile) ReadAt(b []byte, offset int64) (int, error) {
	if *f.failures > 0 {
		*f.failures--
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestAnOutageOfAnyLengthDuringOpenIsNotDamage(t *testing.T) {
	files := memfs.New()
	options := raftlog.Options{SegmentBytes: 1 << 20}
	l := open(t, files, options)
	for range 60 {
		add(l.Group(2), 10_000)
	}
	flush(t, l)
	opened, segment := 0, firstSegment(t, files)
	for length := range 1000 {
		reopened, err := raftlog.Open(outageFS{files.Clone(), segment, &length}, options)
		switch {
		case err != nil && !errors.Is(err, raftlog.ErrOutage):
			t.Fatalf("a sound log: %v", err)
		case err == nil && reopened.DamagedFiles() > 0:
			t.Fatal("a sound file counts as damaged")
		case err == nil:
			opened++
		}
	}
	if opened < 100 {
		t.Errorf("the log outlasted only %d outages", opened)
	}
}
