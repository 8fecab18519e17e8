package raftlog_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

var (
	errCrashed = errors.New("crashed")
	small      = raftlog.Options{SegmentBytes: 16 << 10, RetentionBytes: 64 << 10, LimitBytes: 256 << 10}
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs raftlog.FS, opts raftlog.Options) *raftlog.Log {
	t.Helper()
	l, err := raftlog.Open(fs, opts)
	must(t, err)
	must(t, chooseFormat(t, l))
	return l
}

func failing(op memfs.Op, err error) func(memfs.Op, string) error {
	return func(o memfs.Op, _ string) error {
		if o == op {
			return err
		}
		return nil
	}
}

func entry(index ranges.Index, term ranges.Term, size int) *raftpb.Entry {
	return &raftpb.Entry{
		Index: new(uint64(index)), Term: new(uint64(term)), Type: new(raftpb.EntryType(index % 3)),
		Data: bytes.Repeat([]byte{byte(index) ^ byte(term) | 0x80}, size),
	}
}

func add(g *raftlog.Group, size int) {
	g.Append(raftlog.State{Replica: 1, Term: 1}, []*raftpb.Entry{entry(g.Last()+1, 1, size)})
	g.Evict(g.Last())
}

func flush(t testing.TB, l *raftlog.Log) {
	t.Helper()
	l.TrimCache()
	if b := l.Seal(); b != nil {
		must(t, b.Write())
		l.Finish(b)
	}
}

func doMaintenance(t testing.TB, l *raftlog.Log) {
	t.Helper()
	if c := l.Maintenance(); c != nil {
		must(t, c.Do())
		l.FinishMaintenance(c)
	}
}

// reclaim is Reclaim with its reads done at once.
func reclaim(l *raftlog.Log, allow raftlog.Truncator) raftlog.Reclaimed {
	for {
		r := l.Reclaim(allow)
		if r.Gather == nil {
			return r
		}
		r.Gather.Do()
		l.FinishGather(r.Gather)
	}
}

func everything(g *raftlog.Group, _ bool) (ranges.Index, bool) { return g.Last(), false }

// oddOnly keeps all the entries of the ranges with even IDs.
func oddOnly(g *raftlog.Group, _ bool) (ranges.Index, bool) {
	return g.Last() * ranges.Index(g.ID()%2), false
}

// churn writes n entries of 1,000 bytes to range 1, and keeps house meanwhile.
func churn(t testing.TB, l *raftlog.Log, n int, allow raftlog.Truncator) (last raftlog.Reclaimed) {
	t.Helper()
	for range n {
		add(l.Group(1), 1000)
		for last = reclaim(l, allow); last.More; {
			flush(t, l)
			last = reclaim(l, allow)
		}
		flush(t, l)
		doMaintenance(t, l)
	}
	return last
}

func TestATombstoneOutlivesItsSegment(t *testing.T) {
	dir := raftlog.Dir(t.TempDir() + "/log")
	l, tombstone := open(t, dir, small), raftlog.State{Replica: 7, Removed: true}
	l.Group(9).Reset(tombstone, 40, 3)
	churn(t, l, 300, everything)
	must(t, l.Close())

	l = open(t, dir, small)
	defer l.Close()
	if term, _ := l.Lookup(9).Term(40); l.Lookup(9).State() != tombstone || term != 3 {
		t.Errorf("got %+v and term %d", l.Lookup(9).State(), term)
	}
	if kept := l.Group(1).BytesAfter(0); kept < int64(1000*batches(t, 60)) || kept > 90_000 {
		t.Errorf("kept %d bytes under a retention of %d", kept, small.RetentionBytes)
	}
}

func TestNoFrameIsSealedUntilTheLastIsSynced(t *testing.T) {
	l := open(t, memfs.New(), small)
	add(l.Group(1), 100)
	first := l.Seal()
	add(l.Group(1), 100)
	if l.Seal() != nil {
		t.Fatal("two frames may be written at once")
	}
	must(t, first.Write())
	l.Finish(first)
	if l.Seal() == nil {
		t.Error("the second frame was not sealed")
	}
}

func TestASteadyLogOnlyRecycles(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	churn(t, l, 300, everything)
	fs.SetHook(failing(memfs.Create, errors.New("a steady log needs no new file")))
	churn(t, l, 1000, everything)
}

func TestALogThatIsFreedInBurstsOnlyRecycles(t *testing.T) {
	fs, opts := memfs.New(), small
	opts.LimitBytes = 2 << 20
	l := open(t, fs, opts)
	atEachFlush := func(g *raftlog.Group, _ bool) (ranges.Index, bool) { return g.Last() / 300 * 300, true }
	churn(t, l, 1000, atEachFlush)
	fs.SetHook(failing(memfs.Create, errors.New("what one flush frees lasts until the next")))
	churn(t, l, 1000, atEachFlush)
}

// It is the race detector that judges this.
func TestAFetchSharesNothingWithTheLog(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, raftlog.Options{})
	add(l.Group(1), 100)
	flush(t, l)
	must(t, l.Close())
	l = open(t, fs, raftlog.Options{}) // So that the entry is only on disk.
	fetch, done := l.Group(1).Fetch(1, 2, 1000), make(chan struct{})
	add(l.Group(1), 100)
	batch := l.Seal()
	must(t, batch.Write())
	go func() {
		fetch.Do()
		close(done)
	}()
	l.Finish(batch)
	<-done
	_, err := l.Group(1).FinishFetch(fetch)
	must(t, err)
}

func TestAnIdleLogTakesLittleRoom(t *testing.T) {
	l := open(t, memfs.New(), raftlog.Options{})
	churn(t, l, 10, everything)
	if l.DiskBytes() > 16<<10 {
		t.Errorf("10 kB of entries take %d bytes", l.DiskBytes())
	}
}

func TestALogThatIsOnlyTouchedStaysSmall(t *testing.T) {
	fs := memfs.New()
	for range 10 {
		l := open(t, fs, small)
		for range 1500 {
			l.Touch()
			reclaim(l, everything)
			flush(t, l)
			doMaintenance(t, l)
		}
		if l.DiskBytes() > small.LimitBytes {
			t.Fatalf("empty frames take %d bytes", l.DiskBytes())
		}
	}
}

func TestPinnedEntriesBlockUntilTheLimit(t *testing.T) {
	l := open(t, memfs.New(), small)
	pinned := func(g *raftlog.Group, force bool) (ranges.Index, bool) {
		if force {
			return g.Last(), false
		}
		return 0, false
	}
	if r := churn(t, l, batches(t, 200), pinned); !r.Blocked || l.Group(1).Truncated() != 0 {
		t.Errorf("under the limit: %+v, truncated through %d", r, l.Group(1).Truncated())
	}
	churn(t, l, 800, pinned)
	if l.DiskBytes() > 2*small.LimitBytes {
		t.Errorf("over the limit: %d bytes", l.DiskBytes())
	}
}

func TestASmallPinnedLogIsRelocatedRatherThanWaitedFor(t *testing.T) {
	l := open(t, memfs.New(), small)
	add(l.Group(2), 100)
	r := churn(t, l, 200, oddOnly)
	if r.Blocked || l.Group(1).Truncated() == 0 || l.Group(2).BytesAfter(0) != 100 {
		t.Errorf("%+v, truncated through %d and %d", r, l.Group(1).Truncated(), l.Group(2).Truncated())
	}
}

// keptUnlessForced is the Truncator of a node whose peer is away.
func keptUnlessForced(g *raftlog.Group, force bool) (ranges.Index, bool) {
	if force {
		return g.Last(), false
	}
	return 0, false
}

func TestABusyRangeDoesNotCostQuietOnesTheirEntries(t *testing.T) {
	const quiet = 100 // Together they are more than is cheap to relocate out of one segment.
	l := open(t, memfs.New(), small)
	for id := range ranges.RangeID(quiet) {
		add(l.Group(2+id), 100)
	}
	churn(t, l, 2000, keptUnlessForced)
	for id := range ranges.RangeID(quiet) {
		g := l.Group(2 + id)
		if g.Truncated() != 0 {
			t.Fatalf("range %d has lost its entry", g.ID())
		}
		if got, err := g.Entries(1, 2, math.MaxUint64); err != nil || !sameEntry(got[0], entry(1, 1, 100)) {
			t.Fatalf("range %d has a wrong entry: %v", g.ID(), err)
		}
	}
	if l.Group(1).Truncated() == 0 || l.DiskBytes() > 2*small.LimitBytes || l.Appended() > 2000*(1300+extraPadding(t)) {
		t.Errorf("truncated through %d, with %d bytes on disk and %d written", l.Group(1).Truncated(), l.DiskBytes(), l.Appended())
	}
}

func TestManySmallRangesDoNotTakeALogPastItsLimit(t *testing.T) {
	l := open(t, memfs.New(), small)
	for id := range ranges.RangeID(600) {
		add(l.Group(2+id), 1000)
		churn(t, l, 1, keptUnlessForced)
	}
	if l.DiskBytes() > 2*small.LimitBytes || l.Appended() > 1200*1400 {
		t.Errorf("%d bytes on disk and %d written", l.DiskBytes(), l.Appended())
	}
}

// A store calls Reclaim once in a turn, and one call relocates only one of these ranges.
func TestABusyRangeDoesNotOutrunTheRelocationOfQuietOnes(t *testing.T) {
	opts := raftlog.Options{SegmentBytes: 64 << 10, RetentionBytes: 256 << 10, LimitBytes: 4 << 20}
	fs := memfs.New()
	l := open(t, fs, opts)
	for range 64 {
		for id := range ranges.RangeID(150) {
			add(l.Group(2+id), 1)
		}
		flush(t, l)
		doMaintenance(t, l)
	}
	for range 400 {
		add(l.Group(1), 32<<10)
		reclaim(l, keptUnlessForced)
		flush(t, l)
		doMaintenance(t, l)
		if l.DiskBytes()-parityBytes(t, fs) > opts.LimitBytes*3/2 {
			t.Fatalf("%d bytes on disk under a limit of %d", l.DiskBytes(), opts.LimitBytes)
		}
	}
}

func TestReclaimRestsWhenStatesAloneExceedTheRetention(t *testing.T) {
	l := open(t, memfs.New(), raftlog.Options{SegmentBytes: 1024, RetentionBytes: 1024, LimitBytes: 2048})
	for id := range ranges.RangeID(1000) {
		l.Group(id).Reset(raftlog.State{Replica: 1}, 5, 5)
		flush(t, l)
	}
	for range 1000 {
		reclaim(l, everything)
		flush(t, l)
	}
	reclaim(l, everything)
	if l.Unsynced() != 0 {
		t.Error("an idle log is still writing")
	}
}

func TestALargeLogWaitsForAFlushThatIsAskedForEarly(t *testing.T) {
	l := open(t, memfs.New(), small)
	unflushed := func(*raftlog.Group, bool) (ranges.Index, bool) { return 0, true }
	if r := churn(t, l, batches(t, 100), unflushed); !r.Blocked || r.FlushNow {
		t.Errorf("a little past the retention: %+v", r)
	}
	if r := churn(t, l, batches(t, 30), unflushed); !r.FlushNow {
		t.Errorf("halfway to the limit: %+v", r)
	}
	if r := churn(t, l, batches(t, 270), unflushed); !r.FlushNow || l.Appended() > 400*1100 {
		t.Errorf("past the limit: %+v, and 400 kB of entries took %d bytes", r, l.Appended())
	}
}

func TestALargeLogIsRelocatedAPieceAtATime(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	for range 150 {
		add(l.Group(2), 1000)
		flush(t, l)
	}
	for range 400 {
		add(l.Group(1), 1000)
		for range 3 { // As if the disk were slow.
			reclaim(l, oddOnly)
		}
		if l.Unsynced() > small.SegmentBytes/2 {
			t.Fatalf("one batch has %d bytes", l.Unsynced())
		}
		flush(t, l)
		doMaintenance(t, l)
	}
	for _, g := range []*raftlog.Group{l.Group(2), open(t, fs.Clone(), small).Group(2)} {
		if got, err := g.Entries(1, 151, math.MaxUint64); err != nil || !sameEntry(got[149], entry(150, 1, 1000)) {
			t.Errorf("the relocated log is wrong: %v", err)
		}
	}
	if l.Group(1).Truncated() == 0 {
		t.Error("the large log still holds the oldest segment")
	}
}

func TestARelocationFollowsChangesBetweenItsPieces(t *testing.T) {
	replaced := []*raftpb.Entry{entry(2, 2, 1000)}
	for i := range ranges.Index(298) {
		replaced = append(replaced, entry(i+3, 2, 1000))
	}
	for name, c := range map[string]struct {
		change func(*raftlog.Group)
		term   ranges.Term
		first  ranges.Index
	}{
		"overwritten": {func(g *raftlog.Group) { g.Append(raftlog.State{Replica: 1, Term: 2}, replaced) }, 2, 1},
		"truncated":   {func(g *raftlog.Group) { g.Truncate(1) }, 1, 2},
	} {
		fs := memfs.New()
		l := open(t, fs, small)
		g := l.Group(2)
		for range 300 { // Past the limit.
			add(g, 1000)
			flush(t, l)
		}
		for pieces := 0; pieces < 1000 && reclaim(l, oddOnly).More; pieces++ {
			flush(t, l)
			if pieces == 2 {
				c.change(g)
				g.Evict(g.Last())
			}
		}
		flush(t, l)
		if g.Truncated()+1 != c.first {
			t.Errorf("%s: truncated through %d", name, g.Truncated())
		}
		for _, g := range []*raftlog.Group{g, open(t, fs, small).Group(2)} {
			if got, err := g.Entries(2, 3, 0); err != nil || !sameEntry(got[0], entry(2, c.term, 1000)) || g.Last() != 300 {
				t.Errorf("%s: the relocated log is wrong: %v", name, err)
			}
		}
	}
}

func TestAFetchThatIsOvertakenByARelocationIsNotDamage(t *testing.T) {
	for name, before := range map[string]int{"segment deleted": 0, "segment reused": 300} {
		l := open(t, raftlog.Dir(t.TempDir()+"/log"), small)
		churn(t, l, before, everything)
		g := l.Group(2)
		add(g, 100)
		flush(t, l)
		fetch := g.Fetch(1, 2, 1000)
		churn(t, l, 200, oddOnly)
		fetch.Do()
		if got, err := g.FinishFetch(fetch); err != nil || len(got) != 0 || g.Lost() != 0 || l.DamagedFiles() != 0 {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
		_, err := g.Entries(1, 2, 1000)
		must(t, err)
		must(t, l.Close())
	}
}

func TestALogOutlastsALackOfDescriptors(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	for _, op := range []memfs.Op{memfs.Create, memfs.SyncDir, memfs.Remove} {
		fs.SetHook(failing(op, syscall.EMFILE))
		churn(t, l, 200, everything)
	}
	fs.SetHook(nil)
	churn(t, l, 300, everything)
	if last := open(t, fs.Clone(), small).Group(1).Last(); last != 900 || l.DiskBytes() > small.LimitBytes {
		t.Errorf("the log ends at %d and takes %d bytes", last, l.DiskBytes())
	}
}

func TestAFullDisk(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	add(l.Group(1), 1000)
	flush(t, l)
	before, _ := fs.List()
	fs.SetHook(failing(memfs.Write, syscall.ENOSPC))
	doMaintenance(t, l)
	if names, _ := fs.List(); !slices.Equal(names, before) || l.Maintenance() != nil {
		t.Errorf("a spare that did not fit is left over or tried again at once: %v", names)
	}
	add(l.Group(1), 1000)
	if err := l.Seal().Write(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
}

// segmentsOf returns the files that hold entries, oldest first.
func segmentsOf(t *testing.T, fs *memfs.FS) []string {
	names, err := fs.List()
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, ".seg") || len(bytes.Trim(fs.Content(name), "\x00")) == 0
	})
}

// firstSegment returns the oldest file in the test's format. A log in format 3 begins with a file in format 2 that holds no entry.
func firstSegment(t *testing.T, fs *memfs.FS) string {
	names := segmentsOf(t, fs)
	return names[slices.IndexFunc(names, func(name string) bool { return hasSectors(name) == inSectors(t) })]
}

func flipAt(offset int) func([]byte) []byte {
	return func(b []byte) []byte { b[offset] ^= 4; return b }
}

func flipLast(b []byte) []byte { return flipAt(len(bytes.TrimRight(b, "\x00")) - 1)(b) }

func TestDamageIsNeverTakenForATornTail(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, small)
	oldMark := fs.Content("MARK")
	churn(t, l, 40, everything)
	segments := segmentsOf(t, fs)
	expect := func(fs *memfs.FS, what string) {
		t.Helper()
		l, err := raftlog.Open(fs, small)
		if inPayload := strings.Contains(what, ".seg last byte"); inPayload {
			if err != nil || l.Group(1).Lost() == 0 || l.Group(1).Last() != 40 {
				t.Errorf("%s: got %v, or else lost no entry or shortened the log", what, err)
			}
		} else if !errors.Is(err, raftlog.ErrDamaged) {
			t.Errorf("%s: got %v", what, err)
		}
	}
	for i, name := range append(segments, "MARK") {
		for what, damage := range map[string]func(*memfs.FS){
			"first header": func(fs *memfs.FS) { flipBits(fs, name, 9, 0x0c) }, // One bit would be mended.
			"last byte":    func(fs *memfs.FS) { fs.Corrupt(name, flipLast) },
			"short":        func(fs *memfs.FS) { fs.Corrupt(name, func(b []byte) []byte { return b[:min(len(b)/2, 600)] }) },
			"zeroed":       func(fs *memfs.FS) { fs.Corrupt(name, func(b []byte) []byte { clear(b); return b }) },
			"missing":      func(fs *memfs.FS) { must(t, fs.Remove(name)) },
		} {
			damaged := dropParity(fs.Clone())
			damage(damaged)
			expect(damaged.Clone(), name+" "+what)
			// After a power loss the mark is old, and later frames must tell.
			if i < len(segments)-1 || (i < len(segments) && what == "first header") {
				damaged.Corrupt("MARK", func([]byte) []byte { return slices.Clone(oldMark) })
				expect(damaged, name+" "+what+" under an old mark")
			}
		}
	}
}

// Two torn writes of the same entry, under different votes, must not add up to
// the first one, which a restart has already declared lost.
func TestATornFrameNeverComesBack(t *testing.T) {
	for seed := range uint64(300) {
		fs, rng := memfs.New(), rand.New(rand.NewPCG(seed, 0))
		for vote := ranges.ReplicaID(1); ; vote++ {
			l := open(t, fs, small)
			if got := l.Group(1).State().Vote; got != 0 {
				if got != vote-1 {
					t.Fatalf("seed %d: vote %d came back after vote %d", seed, got, vote-1)
				}
				break
			}
			l.Group(1).Append(raftlog.State{Vote: vote}, []*raftpb.Entry{entry(1, 1, 900)})
			fs.SetHook(failing(memfs.SyncFile, errCrashed))
			_ = l.Seal().Write()
			fs.SetHook(nil)
			fs.Crash(rng)
		}
	}
}

// The groups begin in different segments, so each copy frees less than it takes.
func TestAScarceLogGrowsByNoMoreThanItsCopyRoom(t *testing.T) {
	const copyRoom = 32 << 10
	l := open(t, memfs.New(), raftlog.Options{SegmentBytes: 16 << 10, RetentionBytes: 64 << 10, LimitBytes: 4 << 20})
	for _, entries := range []int{19, 9} {
		for id := range ranges.RangeID(30) {
			for range entries {
				add(l.Group(1+id), 1000)
				flush(t, l)
				doMaintenance(t, l)
			}
		}
	}
	before := l.DiskBytes()
	l.SetScarce(true)
	l.SetCopyRoom(copyRoom)
	for more := true; more; {
		more = reclaim(l, func(*raftlog.Group, bool) (ranges.Index, bool) { return 0, false }).More
		flush(t, l)
		doMaintenance(t, l)
		if grown := l.DiskBytes() - before; grown > copyRoom+small.SegmentBytes { // The head's spare comes on top.
			t.Fatalf("it has grown by %d bytes", grown)
		}
	}
}
