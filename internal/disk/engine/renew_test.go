package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// The old tables lie at the bottom or above it, and new ones lie over them.
func TestTheScrubRenewsOldTablesAndChangesNoKey(t *testing.T) {
	for _, atBottom := range []bool{false, true} {
		s := NewSite(t, InlineBytes, Compacted)
		for space := range engine.Space(3) {
			pairs := map[string]string{"": "first", "\x00": "second", strings.Repeat("\x00", 4096): "longest"}
			for k := range 1000 {
				pairs[fmt.Sprint("s", k)] = strings.Repeat("v", k)
			}
			Must(t, engine.AddTable(SiteDir, s.Options(), 2+space, pairs, false))
		}
		if atBottom {
			Must(t, engine.CompactWithoutBounds(SiteDir, s.Options()))
		}
		var free atomic.Int64
		options := s.Options()
		options.Room = func() ranges.Room { return ranges.Room{Free: 1<<30 + free.Load(), Margin: 1 << 30} }
		options.MemoryBytes = 64 << 20
		db, err := engine.Open(SiteDir, options)
		Must(t, err)
		Write(db, engine.Home{Space: 2}, "s1=new", "s2")
		all := func() []string {
			return []string{Scan(t, db, 1, Everything), Scan(t, db, 2, Everything), Scan(t, db, 3, Everything), Scan(t, db, 4, Everything)}
		}
		want := all()

		AwaitWholeScrub(t, db)
		Expect(t, "old tables stay while there is no room", db.OldTables() > 0, true)
		free.Store(1 << 30)
		AwaitWholeScrub(t, db)
		Expect(t, "old tables", db.OldTables(), 0)
		Must(t, db.Close())

		db, err = s.Open()
		Must(t, err)
		Expect(t, "the keys are as they were", slices.Equal(all(), want), true)
		Must(t, db.Close())
	}
}

// To write one old table again, Pebble first merges the table above it with all that lie beneath that.
func TestTheScrubRenewsNoTableWithoutRoomForThoseThatGoWithIt(t *testing.T) {
	const tables, valueBytes = 12, 100
	s := NewSite(t, InlineBytes, Compacted)
	values := rand.NewChaCha8([32]byte{})
	for table := range tables {
		pairs := map[string]string{}
		for k := range 1000 {
			value := make([]byte, valueBytes)
			_, _ = values.Read(value) // It cannot fail.
			pairs[fmt.Sprintf("k%02d/%d", table, k)] = string(value)
		}
		Must(t, engine.AddTable(SiteDir, s.Options(), 2, pairs, false))
		Must(t, engine.CompactWithoutBounds(SiteDir, s.Options()))
	}
	Must(t, engine.AddTable(SiteDir, s.Options(), 2, map[string]string{"a": "", "z": ""}, true))
	options := s.Options()
	options.Room = func() ranges.Room { return ranges.Room{Free: 1<<30 + tables/2*1000*valueBytes, Margin: 1 << 30} }
	options.MemoryBytes = 64 << 20
	db, err := engine.Open(SiteDir, options)
	Must(t, err)
	Expect(t, "old tables at first", db.OldTables(), tables)
	AwaitWholeScrub(t, db)
	Expect(t, "old tables", db.OldTables(), tables)
	Must(t, db.Close())
}
