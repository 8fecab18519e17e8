package scrub_test

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// A running DB has its manifest and its journal of records in memory, and serves every key. The
// scrub, which is there to save data, must not turn a bad copy of either into the loss of all of it.
func TestWhatTheScrubFindsInTheManifestOrJournalCostsNoData(t *testing.T) {
	for name, harm := range map[string]func(*Site){
		"manifest":    func(s *Site) { s.Flip(s.Manifest(), 20) },
		"no manifest": func(s *Site) { s.Remove(s.Manifest()) },
		"its copy":    func(s *Site) { s.Flip(s.Manifest()+".copy", 20) },
		"both":        func(s *Site) { s.Flip(s.Manifest(), 20); s.Flip(s.Manifest()+".copy", 20) },
		"journal":     func(s *Site) { s.Flip(s.Find("progress 0 of 7.")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := NewSite(t, InlineBytes, nil)
			options := s.Options()
			options.OnFatal = func(error) {}
			db, err := engine.Open(SiteDir, options)
			Must(t, err)
			defer db.Close()
			_, err = Dump(db)
			Must(t, err)

			harm(s)
			served, err := Dump(db)
			Must(t, err)
			Expect(t, "replicas that the running DB serves after the harm", len(served), SiteRanges)
			err = db.ScrubNow()
			*s = *s.Fork() // The node restarts.
			if engine.IsDamaged(err) {
				Must(t, salvage.NoteDamage(SiteDir, engine.Options{FS: s.Mem}, err))
			} else {
				Must(t, err)
			}
			// A replica may go with a neighbour's bad block.
			if lost := s.Heal(2); len(lost) > 1 {
				t.Errorf("%d of %d replicas are lost: %s", len(lost), SiteRanges, fmt.Sprint(lost))
			}
		})
	}
}
