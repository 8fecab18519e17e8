package salvage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// This aims at journal/bugs/a-short-tray-is-salvaged-for-ever.md, and has never shown it.
func TestATrayThatIsCutShortIsSalvagedOnce(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 1))
		sound := shelvedSite(t, func(s *Site, db *engine.DB) {
			if seed%2 == 0 {
				Compacted(s, db)
			}
			churn(s, db, rng)
		})
		for i := range 8 {
			s := sound.Fork()
			if i%2 == 1 {
				s.SalvageRoom = func() ranges.Room { return ranges.Room{Free: 20 << 20, Reserve: 64 << 20} }
			}
			trays := s.Files(".tray")
			if len(trays) == 0 {
				continue
			}
			path := trays[rng.IntN(len(trays))]
			c := s.Read(path)
			s.Replace(path, c[:rng.IntN(len(c)/4096+1)*4096])
			_, err := s.Run()
			if engine.IsDamaged(err) {
				_, err = s.Run()
			}
			if err != nil {
				t.Errorf("seed %d, cut %d: %v", seed, i, err)
			}
		}
	}
}

// churn writes and deletes over many checkpoints, and replaces some ranges by snapshots.
func churn(s *Site, db *engine.DB, rng *rand.Rand) {
	var homes []engine.Home
	for r := range SiteRanges {
		homes = append(homes, engine.Home{Space: 1, Range: ranges.RangeID(r)})
	}
	for version := range 5 + rng.IntN(40) {
		if r := rng.IntN(SiteRanges); rng.IntN(8) == 0 {
			Drop(db, homes[r], SiteSpan(r))
			homes[r] = CommitStage(s.T, db, ranges.RangeID(r), fmt.Sprintf("r%02d/000=x", r))
		}
		for range 1 + rng.IntN(4) {
			r := rng.IntN(SiteRanges)
			for range rng.IntN(30) {
				change := fmt.Sprintf("r%02d/%03d", r, rng.IntN(SiteKeys))
				if rng.IntN(4) > 0 {
					change += fmt.Sprintf("=%1000d", version)
				}
				Write(db, homes[r], change)
			}
		}
		Must(s.T, db.FlushNow())
	}
}
