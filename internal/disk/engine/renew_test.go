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
)

// The old tables lie at the bottom or above it, and new ones lie over them.
func TestTheScrubRenewsOldTablesAndChangesNoKey(t *testing.T) {
	for _, atBottom := range []bool{false, true} {
		s := newSite(t, inlineBytes, compacted)
		for space := range engine.Space(3) {
			pairs := map[string]string{"": "first", "\x00": "second", strings.Repeat("\x00", 4096): "longest"}
			for k := range 1000 {
				pairs[fmt.Sprint("s", k)] = strings.Repeat("v", k)
			}
			must(t, engine.AddTable(siteDir, s.options(), 2+space, pairs, false))
		}
		if atBottom {
			must(t, engine.CompactWithoutBounds(siteDir, s.options()))
		}
		var free atomic.Int64
		options := s.options()
		options.Room = func() ranges.Room { return ranges.Room{Free: 1<<30 + free.Load(), Margin: 1 << 30} }
		options.MemoryBytes = 64 << 20
		db, err := engine.Open(siteDir, options)
		must(t, err)
		write(db, engine.Home{Space: 2}, "s1=new", "s2")
		all := func() []string {
			return []string{scan(t, db, 1, everything), scan(t, db, 2, everything), scan(t, db, 3, everything), scan(t, db, 4, everything)}
		}
		want := all()

		awaitWholeScrub(t, db)
		expect(t, "old tables stay while there is no room", db.OldTables() > 0, true)
		free.Store(1 << 30)
		awaitWholeScrub(t, db)
		expect(t, "old tables", db.OldTables(), 0)
		must(t, db.Close())

		db, err = s.open()
		must(t, err)
		expect(t, "the keys are as they were", slices.Equal(all(), want), true)
		must(t, db.Close())
	}
}

// awaitWholeScrub returns after a pass that began after the call.
func awaitWholeScrub(t *testing.T, db *engine.DB) {
	passes := db.Metrics().ScrubPasses
	db.SetScrubRate(fullSpeed)
	eventually(t, "a whole pass", func() bool { return db.Metrics().ScrubPasses > passes+1 })
}

// To write one old table again, Pebble first merges the table above it with all that lie beneath that.
func TestTheScrubRenewsNoTableWithoutRoomForThoseThatGoWithIt(t *testing.T) {
	const tables, valueBytes = 12, 100
	s := newSite(t, inlineBytes, compacted)
	values := rand.NewChaCha8([32]byte{})
	for table := range tables {
		pairs := map[string]string{}
		for k := range 1000 {
			value := make([]byte, valueBytes)
			_, _ = values.Read(value) // It cannot fail.
			pairs[fmt.Sprintf("k%02d/%d", table, k)] = string(value)
		}
		must(t, engine.AddTable(siteDir, s.options(), 2, pairs, false))
		must(t, engine.CompactWithoutBounds(siteDir, s.options()))
	}
	must(t, engine.AddTable(siteDir, s.options(), 2, map[string]string{"a": "", "z": ""}, true))
	options := s.options()
	options.Room = func() ranges.Room { return ranges.Room{Free: 1<<30 + tables/2*1000*valueBytes, Margin: 1 << 30} }
	options.MemoryBytes = 64 << 20
	db, err := engine.Open(siteDir, options)
	must(t, err)
	expect(t, "old tables at first", db.OldTables(), tables)
	awaitWholeScrub(t, db)
	expect(t, "old tables", db.OldTables(), tables)
	must(t, db.Close())
}
