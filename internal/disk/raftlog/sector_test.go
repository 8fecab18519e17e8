package raftlog_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// inSectors reports whether a test is of format 3, which its name says.
func inSectors(t testing.TB) bool { return strings.Contains(t.Name(), "InSectors") }

func hasSectors(name string) bool {
	_, parityEnd := raftlog.ParityOf(name)
	return parityEnd > 0
}

// inFile returns where a segment's file has the byte that lies so far into the segment.
func inFile(t testing.TB, distance int) int {
	if !inSectors(t) {
		return distance
	}
	offset := distance/496*512 + distance%496
	if offset >= 4096 {
		offset += 2 * 4096 // The parity.
	}
	return offset
}

// extraPadding returns how much more of the log a batch of churn takes than in format 2.
func extraPadding(t testing.TB) raftlog.Position {
	if !inSectors(t) {
		return 0
	}
	return 3*496 - 1088
}

// batches returns how many batches of churn take as much of the log as n do in format 2.
func batches(t testing.TB, n int) int { return n * 1088 / int(1088+extraPadding(t)) }

// chooseFormat takes a new log to the format that the test is of.
func chooseFormat(t testing.TB, l *raftlog.Log) error {
	if !inSectors(t) {
		return nil
	}
	l.UseSectors()
	if l.Synced() > 0 {
		return nil
	}
	for range 3 { // They write the mark, make a file, and name it.
		l.Touch()
		b := l.Seal()
		if err := b.Write(); err != nil {
			return err
		}
		l.Finish(b)
	}
	return nil
}

func TestEachOperationFailsInSectors(t *testing.T) { TestEachOperationFailsInTurn(t) }
func TestACrashAtEachStepInSectors(t *testing.T)   { TestRandomWorkSurvivesACrashAtEveryStep(t) }

func TestTheSameHoldsInSectors(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"ALossEndsWithItsEntry":                               TestALossEndsWithItsEntry,
		"APassingReadErrorIsNotDamage":                        TestAPassingReadErrorIsNotDamage,
		"ARottenLastEntryIsKeptOnceAFrameFollowsIt":           TestARottenLastEntryIsKeptOnceAFrameFollowsIt,
		"ARottenLastEntryIsKeptThroughAPowerCut":              TestARottenLastEntryIsKeptThroughAPowerCut,
		"ABadPayloadCostsOneEntry":                            TestABadPayloadCostsOneEntry,
		"ATornPayloadIsNotALostEntry":                         TestATornPayloadIsNotALostEntry,
		"AScrubThatIsOvertakenFindsNothing":                   TestAScrubThatIsOvertakenFindsNothing,
		"ASteadyLogOnlyRecycles":                              TestASteadyLogOnlyRecycles,
		"AFetchSharesNothingWithTheLog":                       TestAFetchSharesNothingWithTheLog,
		"ALogThatIsOnlyTouchedStaysSmall":                     TestALogThatIsOnlyTouchedStaysSmall,
		"ReclaimRestsWhenStatesAloneExceedTheRetention":       TestReclaimRestsWhenStatesAloneExceedTheRetention,
		"ALargeLogIsRelocatedAPieceAtATime":                   TestALargeLogIsRelocatedAPieceAtATime,
		"ALogOutlastsALackOfDescriptors":                      TestALogOutlastsALackOfDescriptors,
		"ATornFrameNeverComesBack":                            TestATornFrameNeverComesBack,
		"TwoBitsOfARecordAreNeverMendedWrongly":               TestTwoBitsOfARecordAreNeverMendedWrongly,
		"AMendedEntryReadsFromALogThatIsNotWritten":           TestAMendedEntryReadsFromALogThatIsNotWritten,
		"NoSingleSectorCostsTheLog":                           TestNoSingleSectorCostsTheLog,
		"TwoBadSectorsAreNeverRebuiltWrongly":                 TestTwoBadSectorsAreNeverRebuiltWrongly,
		"AnUnreadableEndIsRebuiltAfterAPowerCut":              TestAnUnreadableEndIsRebuiltAfterAPowerCut,
		"TwoBadPayloadsCostNoMoreThanTheirEntries":            TestTwoBadPayloadsCostNoMoreThanTheirEntries,
		"ARebuiltPayloadThatCannotBeWrittenCostsOnlyItsEntry": TestARebuiltPayloadThatCannotBeWrittenCostsOnlyItsEntry,
		"RandomWorkSurvivesABadPageAfterEachPowerCut":         TestRandomWorkSurvivesABadPageAfterEachPowerCut,
		"WideDamageIsNeverRebuiltWrongly":                     TestWideDamageIsNeverRebuiltWrongly,
		"AnOldSecondMarkNeverOpensAnOldLog":                   TestAnOldSecondMarkNeverOpensAnOldLog,
		"TheScrubFindsRotBetweenFrames":                       TestTheScrubFindsRotBetweenFrames,
		"TheRemainsOfALogHoldOnlyWhatWasWritten":              TestTheRemainsOfALogHoldOnlyWhatWasWritten,
		"TheRemainsOfALogLackOnlyTheFramesThatAreDamaged":     TestTheRemainsOfALogLackOnlyTheFramesThatAreDamaged,
		"StartAndWriteMakeOneLog":                             TestStartAndWriteMakeOneLog,
		"AnUnreadableRecordIsDamage":                          TestAnUnreadableRecordIsDamage,
		"AnUnreadableTailIsNotTakenForTheEnd":                 TestAnUnreadableTailIsNotTakenForTheEnd,
		"AnOutageOfAnyLengthDuringOpenIsNotDamage":            TestAnOutageOfAnyLengthDuringOpenIsNotDamage,
		"ABadSectorInAStoppedLogDoesNotCostTheStore":          TestABadSectorInAStoppedLogDoesNotCostTheStore,
		"ALogOpensOnceNoDamageIsOnDisk":                       TestALogOpensOnceNoDamageIsOnDisk,
		"ThreeFlippedBitsDoNotPassForAnother":                 TestThreeFlippedBitsDoNotPassForAnother,
		"OneBitIsMendedAnywhereInALargeFrame":                 TestOneBitIsMendedAnywhereInALargeFrame,
		"EachBitOfAFrameIsMended":                             TestEachBitOfAFrameIsMended,
		"ARebuiltPageThatCannotBeWrittenIsDamage":             TestARebuiltPageThatCannotBeWrittenIsDamage,
		"AFullDisk":                                       TestAFullDisk,
		"ATombstoneOutlivesItsSegment":                    TestATombstoneOutlivesItsSegment,
		"PinnedEntriesBlockUntilTheLimit":                 TestPinnedEntriesBlockUntilTheLimit,
		"ABusyRangeDoesNotCostQuietOnesTheirEntries":      TestABusyRangeDoesNotCostQuietOnesTheirEntries,
		"ALargeLogWaitsForAFlushThatIsAskedForEarly":      TestALargeLogWaitsForAFlushThatIsAskedForEarly,
		"ABusyRangeDoesNotOutrunTheRelocationOfQuietOnes": TestABusyRangeDoesNotOutrunTheRelocationOfQuietOnes,
		"NoFrameIsSealedUntilTheLastIsSynced":             TestNoFrameIsSealedUntilTheLastIsSynced,
		"ALogThatIsFreedInBurstsOnlyRecycles":             TestALogThatIsFreedInBurstsOnlyRecycles,
		"ASmallPinnedLogIsRelocatedRatherThanWaitedFor":   TestASmallPinnedLogIsRelocatedRatherThanWaitedFor,
		"ManySmallRangesDoNotTakeALogPastItsLimit":        TestManySmallRangesDoNotTakeALogPastItsLimit,
		"ARelocationFollowsChangesBetweenItsPieces":       TestARelocationFollowsChangesBetweenItsPieces,
		"AScarceLogGrowsByNoMoreThanItsCopyRoom":          TestAScarceLogGrowsByNoMoreThanItsCopyRoom,
		"AFetchThatIsOvertakenByARelocationIsNotDamage":   TestAFetchThatIsOvertakenByARelocationIsNotDamage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// A lastBatch has written a fourth entry, and with it these sectors.
type lastBatch struct {
	fs      *memfs.FS
	name    string
	before  []byte
	written []int // Offsets.
}

func writeLastBatch(t *testing.T, size int) (b lastBatch) {
	b.fs = memfs.New()
	l := open(t, b.fs, raftlog.Options{SegmentBytes: 512 << 10})
	for _, size := range []int{3000, 100, 900, size} {
		doMaintenance(t, l)
		before := b.fs.Clone()
		add(l.Group(2), size)
		flush(t, l)
		b.name, _, _ = l.Group(2).Locate(l.Group(2).Last())
		b.before = before.Content(b.name)
	}
	for offset, after := 0, b.fs.Content(b.name); offset < len(after); offset += 512 {
		if !bytes.Equal(after[offset:][:512], b.before[offset:][:512]) {
			b.written = append(b.written, offset)
		}
	}
	return b
}

// without returns a copy of the disk on which those sectors are as before the batch.
func (b lastBatch) without(offsets ...int) *memfs.FS {
	fs := b.fs.Clone()
	fs.Corrupt(b.name, func(content []byte) []byte {
		for _, offset := range offsets {
			copy(content[offset:][:512], b.before[offset:])
		}
		return content
	})
	return fs
}

func (b lastBatch) harm(rng *rand.Rand, fs *memfs.FS, offset int) {
	switch rng.IntN(4) {
	case 0:
		fs.Zero(b.name, offset)
	case 1:
		fs.Flip(b.name, offset+rng.IntN(512))
	case 2:
		fs.Spoil(b.name, offset)
	default:
		fs.Misplace(b.name, offset, len(b.before)-512) // That one is validly old.
	}
}

func someOf(rng *rand.Rand, all []int) []int {
	share := rng.Float64()
	return slices.DeleteFunc(slices.Clone(all), func(int) bool { return rng.Float64() > share })
}

func TestNoDamageCutsOffASyncedFrameInSectors(t *testing.T) {
	rng, outcomes := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for _, size := range []int{10, 2000, 10_000} {
		b := writeLastBatch(t, size)
		for range 1000 {
			fs, harmed := b.fs.Clone(), someOf(rng, b.written)
			for _, offset := range harmed {
				b.harm(rng, fs, offset)
			}
			l, err := raftlog.Open(fs, small)
			if errors.Is(err, raftlog.ErrDamaged) {
				outcomes["the log"]++
				continue
			}
			must(t, err)
			if l.Group(2).Last() != 4 {
				t.Fatalf("damage at %v has cut off an entry of %d bytes", harmed, size)
			}
			if got, err := l.Group(2).Entries(4, 5, 0); errors.Is(err, raftlog.ErrLostEntry) {
				outcomes["the entry"]++
			} else if err != nil || !sameEntry(got[0], entry(4, 1, size)) {
				t.Fatalf("after damage at %v, the entry is wrong: %v", harmed, err)
			} else {
				outcomes["nothing"]++
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("some outcome never came: %v", outcomes)
	}
}

// Half of the tears come with one bad page, anywhere in the file.
func TestATearCostsAtMostItsFrameInSectors(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{10, 2000, 10_000} {
		b := writeLastBatch(t, size)
		for n := range 1000 {
			unwritten, page := someOf(rng, b.written), -1
			fs := b.without(unwritten...)
			if n%2 == 1 {
				page = rng.IntN(len(b.before)/4096 - 1)
				for _, sector := range someOf(rng, []int{0, 1, 2, 3, 4, 5, 6, 7}) {
					b.harm(rng, fs, page*4096+sector*512)
				}
			}
			l, err := raftlog.Open(fs, small)
			if err == nil {
				_, err = l.Group(2).Entries(1, max(l.Group(2).Last(), 3)+1, math.MaxUint64)
			}
			if err != nil || page < 0 && l.DamagedFiles() > 0 || len(unwritten) == 0 && l.Group(2).Last() != 4 {
				t.Fatalf("an entry of %d bytes, without %v and with page %d bad: %v", size, unwritten, page, err)
			}
		}
	}
}

// A disk that confirms a write and drops it makes the frame look torn, until something else shows that it was synced.
func TestADroppedWriteInSectors(t *testing.T) {
	b := writeLastBatch(t, 10_000)
	last := b.written[len(b.written)-16:]
	if g := open(t, b.without(last[:8]...), small).Group(2); g.Last() != 4 || g.Lost() != 0 {
		t.Errorf("one page is not rebuilt: entry %d of %d is lost", g.Lost(), g.Last())
	}
	l := open(t, b.fs, small)
	l.Touch()
	flush(t, l)
	if g := open(t, b.without(last...), small).Group(2); g.Last() != 4 || g.Lost() != 4 {
		t.Errorf("two pages go unnoticed: entry %d of %d is lost", g.Lost(), g.Last())
	}
}

func TestTheScrubFindsAnyBadSectorInSectors(t *testing.T) {
	opts := raftlog.Options{SegmentBytes: 32 << 10}
	sound := memfs.New()
	l := open(t, sound, opts)
	churn(t, l, 60, everything)
	full, _, _ := l.Group(1).Locate(30)
	head, end := l.LocateEnd()
	for name, from := range map[string]int{full: 0, head: max(end, 3*4096)} { // The head's parity is written anew by each batch.
		for offset := from; offset < len(sound.Content(name)); offset += 512 {
			fs := sound.Clone()
			l := open(t, fs, opts)
			fs.Zero(name, offset)
			scrub(l)
			if l.DamagedFiles() != 1 {
				t.Fatalf("the scrub passes over byte %d of %s", offset, name)
			}
		}
	}
}

func TestABatchIsOneSyncInSectors(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, raftlog.Options{})
	churn(t, l, 100, everything)
	syncs := 0
	fs.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.SyncFile || op == memfs.SyncDir {
			syncs++
		}
		return nil
	})
	for range 100 {
		add(l.Group(1), 1000)
		flush(t, l)
	}
	if syncs != 100 {
		t.Errorf("100 batches took %d syncs", syncs)
	}
}

// largeFrames returns a log whose frames are balanced, all or all but one.
func largeFrames(t *testing.T, third int) (*memfs.FS, *raftlog.Log, []int) {
	fs, sizes := memfs.New(), []int{4000, 9000, third, 4500, 13_000}
	l := open(t, fs, raftlog.Options{SegmentBytes: 512 << 10})
	for _, size := range sizes {
		add(l.Group(2), size)
		flush(t, l)
	}
	return fs, l, sizes
}

func TestALargeBatchIsOneWriteInSectors(t *testing.T) {
	fs := memfs.New()
	l := open(t, fs, raftlog.Options{})
	churn(t, l, 100, everything)
	writes := 0
	fs.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.Write {
			writes++
		}
		return nil
	})
	add(l.Group(2), 4000)
	flush(t, l)
	if writes != 1 {
		t.Errorf("it took %d", writes)
	}
}

func TestBalancedFramesOutlastAnyBadPageInSectors(t *testing.T) {
	for _, third := range []int{100, 5000} {
		sound, l, sizes := largeFrames(t, third)
		name, _ := l.LocateEnd()
		for page := 0; page < len(sound.Content(name)); page += 4096 {
			fs := sound.Clone()
			for sector := range 8 {
				fs.Zero(name, page+sector*512)
			}
			g := open(t, fs, small).Group(2)
			for n, size := range sizes {
				i := ranges.Index(n + 1)
				if got, err := g.Entries(i, i+1, 0); err != nil || !sameEntry(got[0], entry(i, 1, size)) {
					t.Fatalf("without the page at %d, entry %d is wrong: %v", page, i, err)
				}
			}
		}
	}
}

// The segment's parity knows nothing of them, so it must not pass for proof that they were never synced.
func TestBalancedFramesThatAreWipedOutAreDamageInSectors(t *testing.T) {
	sound, l, _ := largeFrames(t, 100)
	name, offset, _ := l.Group(2).Locate(4)
	offset -= offset % 512
	for end := offset; end <= len(sound.Content(name)); end += 512 {
		fs := sound.Clone()
		fs.Corrupt(name, func(b []byte) []byte { clear(b[offset:]); return b[:end] })
		if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
			t.Fatalf("zeros from %d to the file's end at %d give %v", offset, end, err)
		}
	}
}

func TestTheScrubReadsWhatBalancesAFrameInSectors(t *testing.T) {
	sound, l, sizes := largeFrames(t, 5000)
	name, _ := l.LocateEnd()
	offsets := raftlog.BalanceOf(name, sound.Content(name))
	if len(offsets) != 8*len(sizes) {
		t.Fatalf("%d sectors balance %d frames", len(offsets), len(sizes))
	}
	for _, offset := range offsets {
		fs := sound.Clone()
		l := open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
		scrub(l)
		before := l.DamagedFiles()
		fs.Zero(name, offset)
		scrub(l)
		if before != 0 || l.DamagedFiles() != 1 {
			t.Fatalf("the scrub finds %d bad files before byte %d is damaged, and %d after", before, offset, l.DamagedFiles())
		}
	}
}

func TestALogChangesItsFormatThroughACrashAtEveryStep(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := sweptModel(t, seed)
			m.restart()
			for range 30 * seed {
				m.step()
			}
			if parityBytes(t, m.fs) != 0 || m.fs.Content(raftlog.MarkName)[4] != 2 {
				t.Fatal("the log has left format 2 by itself")
			}
			for range 300 {
				m.log.UseSectors()
				m.step()
			}
			if parityBytes(t, m.fs) == 0 || m.fs.Content(raftlog.MarkName)[4] != 3 {
				t.Error("the log has not come to format 3")
			}
		})
	}
}

func TestNoSingleSectorCostsALogOfBothFormats(t *testing.T) {
	m := longModel(t, 0)
	m.log = open(t, m.fs, m.opts)
	m.log.UseSectors()
	for range 12 {
		must(t, m.round())
	}
	for _, name := range append(segmentsOf(t, m.fs), raftlog.MarkName) {
		for offset := 0; offset < len(m.fs.Content(name)); offset += 512 {
			for how, harm := range sectorHarms {
				fs := m.fs.Clone()
				harm(fs, name, offset)
				if l, err := raftlog.Open(fs, m.opts); err != nil || m.lostIn(l) > 0 {
					t.Fatalf("byte %d of %s %s costs an entry, or gives %v", offset, name, how, err)
				}
			}
		}
	}
}

// It is the race detector that judges this, beside the reads.
func TestGroupsAreUsedBesideSealAndFinishInSectors(t *testing.T) {
	l := open(t, memfs.New(), small)
	var running sync.WaitGroup
	for _, g := range []*raftlog.Group{l.Group(1), l.Group(2), l.Group(3)} {
		running.Go(func() {
			for i := ranges.Index(1); i < 300; i++ {
				add(g, 700)
				if got, err := g.Entries(i, i+1, 0); err != nil || !sameEntry(got[0], entry(i, 1, 700)) || l.Unsynced() < 0 {
					t.Errorf("entry %d of %v is wrong: %v", i, g.ID(), err)
				}
				if b := l.Seal(); b != nil && b.Write() == nil {
					l.Finish(b)
				}
			}
		})
	}
	running.Wait()
}

// parityBytes returns how much of the segments' files is parity.
func parityBytes(t *testing.T, fs *memfs.FS) (sum int64) {
	names, err := fs.List()
	must(t, err)
	for _, name := range names {
		from, to := raftlog.ParityOf(name)
		sum += int64(to - from)
	}
	return sum
}
