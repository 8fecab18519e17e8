package salvage_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// crampedRoom is the least with which a node starts at all.
var crampedRoom = ranges.Room{Free: 16 << 20, Reserve: 256 << 20, Margin: 512 << 20}

// cramp leaves a site's salvages crampedRoom. Its DB has what the log would then lend.
func cramp(s *Site) {
	s.SalvageRoom = func() ranges.Room { return crampedRoom }
	s.Room = func() ranges.Room { return ranges.Room{Free: 128 << 20, Reserve: 256 << 20, Margin: 512 << 20} }
}

// salvageCramped leaves a site just as its salvages do, since only copies of it run. It returns the replicas that are kept.
func salvageCramped(s *Site) map[ranges.RangeID]string {
	cramp(s)
	opts := s.Options()
	opts.Room = s.SalvageRoom
	for restarts := 0; ; restarts++ {
		_, err := salvage.Run(SiteDir, opts, SpanOf)
		Must(s.T, err)
		kept, err := s.Fork().Run()
		if !engine.IsDamaged(err) || restarts == 3 {
			Must(s.T, err)
			return kept
		}
		Must(s.T, salvage.NoteDamage(SiteDir, opts, err))
	}
}

func TestASalvageOnAFullDiskEnds(t *testing.T) {
	s := noted(t)
	cramp(s)
	s.Fork().Heals(4, SiteRanges)
	salvageCramped(s)
	left := dbfiles.ReadUnfinished(s.Mem, SiteDir).Files
	Expect(t, "files are left", len(left) > 0, true)

	// Given room, the DB stops for the rest.
	var free atomic.Int64
	opts, stopped := s.Options(), make(chan error, 1)
	opts.Room, opts.OnFatal = func() ranges.Room { return ranges.Room{Free: free.Load()} }, func(err error) { stopped <- err }
	db, err := engine.Open(SiteDir, opts)
	Must(t, err)
	free.Store(1 << 30)
	cause := <-stopped
	db.Close()
	Expect(t, "it asks for a salvage", engine.IsDamaged(cause), true)
	s = s.Fork()
	Must(t, salvage.NoteDamage(SiteDir, s.Options(), cause))

	s.Fork().Heals(4, SiteRanges) // The room may be gone again by then.
	s.Room, s.SalvageRoom = nil, nil
	Expect(t, "lost", fmt.Sprint(s.Heal(0)), fmt.Sprint([]int{4, SiteRanges}))
	for _, name := range append(left, dbfiles.UnfinishedName) {
		Expect(t, name, len(s.Files(name)), 0)
	}
}

// The cut for a bad filter spans the whole table, whose keys are all sound.
func TestASalvageThatMustCopyEndsOnAFullDisk(t *testing.T) {
	if knownbug.Expect(t, "salvage-waits-for-room", "cannot be salvaged") {
		return
	}
	s := NewSite(t, InlineBytes, Compacted)
	path, _ := s.Find(SiteValue(7, 0, 0))
	s.Flip(path, s.MiddleOfFilter(path))
	s.SalvageRoom = func() ranges.Room {
		room := crampedRoom
		room.Free += int64(len(s.Read(path)))/2 - draftedBytes(s)
		return room
	}
	s.Heals()
}

// draftedBytes returns the size of the files that only a salvage's drafts have.
func draftedBytes(s *Site) (total int64) {
	for i := range 4 {
		dir := fmt.Sprint(SiteDir, ".draft-", i)
		names, _ := s.Mem.List(dir) // Most do not exist.
		for _, name := range names {
			if info, err := s.Mem.Stat(dir + "/" + name); err == nil && len(s.Files(name)) == 0 {
				total += info.Size()
			}
		}
	}
	return total
}

func TestAFullDiskCostsASalvageNoReplica(t *testing.T) {
	var sound []*Site
	for _, valueBytes := range []int{InlineBytes, SeparateBytes} {
		sound = append(sound, NewSite(t, valueBytes, Compacted), NewSite(t, valueBytes, Layered))
	}
	for seed := range *salvageSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := sound[seed%len(sound)].Fork(), rand.New(rand.NewPCG(uint64(seed), 2))
			s.T = t
			for range 1 + rng.IntN(2) {
				harm(s, rng)
			}
			damaged := s.Fork()
			cramp(s)
			for _, r := range s.Heal(3) {
				if reads(damaged, r) {
					t.Fatalf("r%d could be read, and was given up", r)
				}
			}
		})
	}
}

// freesDrops has a running DB drop the ranges from first on. Without a restart, it must free their values and keep all others.
func freesDrops(t *testing.T, opts engine.Options, kept map[ranges.RangeID]string, first int) {
	db, err := engine.Open(SiteDir, opts)
	Must(t, err)
	defer db.Close()
	for r := first; r < SiteRanges; r++ {
		Drop(db, engine.Home{Space: 1, Range: ranges.RangeID(r)}, SiteSpan(r))
		delete(kept, ranges.RangeID(r))
	}
	Must(t, db.FlushNow())
	Eventually(t, "blob files may be rewritten", func() bool { return db.Err() != nil || db.RewritesValues() })
	Must(t, db.CompactNow()) // Only then are all dead values counted.
	Eventually(t, "the dead values go", func() bool { return db.Err() != nil || db.DeadValueBytes() < SiteKeys*SeparateBytes/2 })
	got, err := Dump(db)
	Must(t, err)
	Expect(t, "the replicas are as they were", maps.Equal(got, kept), true)
}

func TestDeletesFreeRoomAfterACrampedSalvage(t *testing.T) {
	s := noted(t)
	kept := salvageCramped(s)
	s.Room = func() ranges.Room { return ranges.Room{Free: 16 << 20, Reserve: 32 << 20, Margin: 64 << 20} }
	for _, first := range []int{18, 5} {
		freesDrops(t, s.Fork().Options(), maps.Clone(kept), first)
	}
}

// A node that waits for room counts as starting, perhaps for days.
func TestDeletesFreeRoomWhileASalvageAwaitsItsTurn(t *testing.T) {
	s := noted(t)
	kept := salvageCramped(s)
	opts, enough := s.Options(), dbfiles.ReadUnfinished(s.Mem, SiteDir).FreeBytes+1
	opts.Room = func() ranges.Room { return ranges.Room{Free: enough, Reserve: enough, Margin: 2 * enough} } // It bears no waste.
	opts.Postpone = func() bool { return true }
	freesDrops(t, opts, kept, 18)
}

func TestNoRewriteMeetsTheDamageThatASalvageLeft(t *testing.T) {
	sound := []*Site{NewSite(t, SeparateBytes, Compacted), NewSite(t, SeparateBytes, Layered), NewSite(t, SeparateBytes, compactedUnderAView)}
	for seed := range *salvageSeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel() // It mostly waits.
			s, rng := sound[seed%len(sound)].Fork(), rand.New(rand.NewPCG(uint64(seed), 3))
			s.T = t
			for range 1 + rng.IntN(2) {
				harm(s, rng)
			}
			kept := salvageCramped(s)
			if seed%2 == 0 {
				isolateWithRoom(s)
			}
			freesDrops(t, s.Options(), kept, 16)
		})
	}
}

// The bad table spans all but the last key of the one beneath it.
func TestACutTableOfOneKeyIsReplaced(t *testing.T) {
	s := NewSite(t, SeparateBytes, Compacted)
	Must(t, engine.AddTable(SiteDir, s.Options(), 1, map[string]string{"r00/000": "the first", "r19/098": "the last"}, true))
	path, _ := s.Find("the first")
	s.Flip(path, s.MiddleOfFilter(path))
	salvageCramped(s)
	isolateWithRoom(s)
}

// isolateWithRoom runs a DB that has no other reason to compact, and never gets its turn to restart.
func isolateWithRoom(s *Site) {
	opts := s.Options()
	opts.Room, opts.Postpone = nil, func() bool { return true }
	db, err := engine.Open(SiteDir, opts)
	Must(s.T, err)
	Eventually(s.T, "blob files may be rewritten", func() bool { return db.Err() != nil || db.RewritesValues() })
	Must(s.T, db.Close())
}

// compactedUnderAView leaves two versions of each key in the lowest level, where no compaction comes by itself.
func compactedUnderAView(s *Site, db *engine.DB) {
	db.View(1, Everything)
	s.Overwrite(db, 1, 1)
	Compacted(s, db)
}

// The scrub passes over such a file. The second bad block holds a replica's value, or one that is overwritten.
func TestAFileThatASalvageLeftGoesBadAgain(t *testing.T) {
	for _, key := range []int{51, 50} {
		s := noted(t)
		kept := salvageCramped(s)
		s.Flip(s.Find(SiteValue(9, key, 0)))
		db, err := s.Open()
		Must(t, err)
		Eventually(t, "the DB stops, or goes on without the block", func() bool { return db.Err() != nil || db.RewritesValues() })
		cause := db.Close()
		s = s.Fork()
		if engine.IsDamaged(cause) {
			Must(t, salvage.NoteDamage(SiteDir, s.Options(), cause))
			delete(kept, 9)
		}
		salvageCramped(s)
		freesDrops(t, s.Options(), kept, 18)
	}
}
