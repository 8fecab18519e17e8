package salvage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// These are the tests that do not rest on the blocks of Pebble's tables, as they stand.
func TestOnShelves(t *testing.T) {
	OnShelves(t,
		TestABadBlockCostsOneReplica, TestBadBlocksFarApartSpareTheReplicasBetween, TestAnUnreadableSectorCostsOneReplica, TestSalvageOfRandomDamage,
		TestSalvageSurvivesAPowerCutAtAnyStep, TestSalvageSurvivesAnyFailedOperation, TestASalvageWithoutRoomChangesNothing,
		TestAnOutageOfAnyLengthDuringASalvageCostsNoReplica, TestAnOutageCostsNoReplicaAlthoughTheNoteIsCached, TestSoundReplicasServeOnAfterAReadHasMetDamage,
		TestABadManifestOrJournalWithoutACopyCostsAllTheData, TestABadBlockOfRecordsCostsNoReplica, TestWarmingLeavesDamageToOtherReaders,
		TestAnArchiveGivesWhatIsSoundAndNothingElse, TestAnArchiveHasAReplicaWhoseRecordsAreDamaged,
	)
}

func shelvedSite(t *testing.T, more func(*Site, *engine.DB)) *Site {
	engine.SetUsualLayout(engine.OnShelves)
	defer engine.SetUsualLayout(engine.OnPebble)
	return NewSite(t, SeparateBytes, more)
}

// The sector stays bad, so only a new base ends the reports.
func TestAnUnreadableCopyOfAnIndexCostsNothing(t *testing.T) {
	s := shelvedSite(t, Compacted)
	path, _ := s.Find(SiteValue(7, 0, 0))
	var first atomic.Int64 // A start reads the first copy before any block.
	s.Hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path && (first.CompareAndSwap(0, op.Offset) || op.Offset/4096 == first.Load()/4096) {
			return syscall.EIO
		}
		return nil
	}
	s.Heals()
	found := salvage.Findings(SiteDir, s.Options())
	Expect(t, "findings", fmt.Sprint(len(found), found[0].Damaged), fmt.Sprint(1, []string{s.Mem.PathBase(path)}))
	Expect(t, "the file stays", slices.Contains(s.Files(".base"), path), false)
}

func TestAReportOfShelvesThatNoCheckBearsOutDoesNotRecur(t *testing.T) {
	s := shelvedSite(t, Compacted)
	path, _ := s.Find(SiteValue(7, 0, 0))
	for range 2 {
		Must(t, salvage.NoteDamage(SiteDir, s.Options(), Blame(path, true)))
		_, err := salvage.Run(SiteDir, s.Options(), SpanOf)
		Must(t, err)
	}
	found := salvage.Findings(SiteDir, s.Options())
	Expect(t, "false alarms", fmt.Sprint(found[0].FalseAlarm, found[1].FalseAlarm), "true false")
	s.Hook = FailReads(s.Mem.PathBase(path), func() bool { return true })
	s.Heals()
}

// Half of each range's values are still Pebble's, and half are in trays.
func TestSalvageDuringAConversion(t *testing.T) {
	sound := NewSite(t, SeparateBytes, Compacted)
	sound.Room = func() ranges.Room { return ranges.Room{Free: 28 << 20, Reserve: 64 << 20} } // Enough for trays, and for no fold.
	opts := sound.Options()
	opts.Convert = true
	db, err := engine.Open(SiteDir, opts)
	Must(t, err)
	sound.Overwrite(db, 1, 2)
	sound.Want, err = Dump(db)
	Must(t, errors.Join(err, db.Close()))
	Expect(t, "bases", len(sound.Files(".base")), 0)

	s := sound.Fork()
	s.Flip(s.Find(SiteValue(3, 51, 0)))
	s.Flip(s.Find(SiteValue(9, 50, 1)))
	archive, err := salvage.OpenArchive(SiteDir, s.Fork().Options())
	Must(t, err)
	defer archive.Close()
	whole, err := salvage.OpenArchive(SiteDir, sound.Fork().Options())
	Must(t, err)
	defer whole.Close()
	for r := range SiteRanges {
		Expect(t, "readable in part", compareReadable(t, whole, archive, engine.Home{Space: 1, Range: ranges.RangeID(r)}), r == 3 || r == 9)
	}
	s.Room = nil
	s.Heals(3, 9)

	for seed := range uint64(*salvageSeeds / 4) {
		s := sound.Fork()
		harm(s, rand.New(rand.NewPCG(seed, 2)))
		s.Room = nil
		s.Heal(3)
	}
}

// One block of Pebble's has the records of both spaces, and so spans the place where the second's data would be.
func TestABadBlockOfRecordsCostsNoDataOnShelves(t *testing.T) {
	s := shelvedSite(t, func(s *Site, db *engine.DB) {
		for _, id := range []ranges.RangeID{SiteRanges, SiteRanges + 1} {
			CommitStage(t, db, id, fmt.Sprintf("r%02d/000=value", id))
		}
		Load(t, db)
		Compacted(s, db)
	})
	tables := s.Files(".sst")
	records := tables[len(tables)-1]
	Expect(t, "it has a copy", slices.Contains(s.Files(".copy"), dbfiles.CopyName(records)), false)
	s.Flip(records, 10)
	archive, err := salvage.OpenArchive(SiteDir, s.Fork().Options())
	Must(t, err)
	defer archive.Close()
	unreadable, err := archive.Unreadable(3, Everything)
	Must(t, err)
	Expect(t, "unreadable", len(unreadable), 0)
	s.Heals()
	Expect(t, "findings", len(salvage.Findings(SiteDir, s.Options())), 1)
}
