package engine_test

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/disk/engine"
)

// A running DB has its manifest and its journal of records in memory, and serves every key. The
// scrub, which is there to save data, must not turn a bad copy of either into the loss of all of it.
func TestWhatTheScrubFindsInTheManifestOrJournalCostsNoData(t *testing.T) {
	for name, harm := range map[string]func(*site){
		"manifest":    func(s *site) { s.flip(s.manifest(), 20) },
		"no manifest": func(s *site) { s.remove(s.manifest()) },
		"its copy":    func(s *site) { s.flip(s.manifest()+".copy", 20) },
		"both":        func(s *site) { s.flip(s.manifest(), 20); s.flip(s.manifest()+".copy", 20) },
		"journal":     func(s *site) { s.flip(s.find("progress 0 of 7.")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, inlineBytes, nil)
			options := s.options()
			options.OnFatal = func(error) {}
			db, err := engine.Open(siteDir, options)
			must(t, err)
			defer db.Close()
			_, err = dump(db)
			must(t, err)

			harm(s)
			served, err := dump(db)
			must(t, err)
			expect(t, "replicas that the running DB serves after the harm", len(served), siteRanges)
			err = db.ScrubNow()
			*s = *s.fork() // The node restarts.
			if engine.IsDamaged(err) {
				must(t, engine.NoteDamage(siteDir, engine.Options{FS: s.mem}, err))
			} else {
				must(t, err)
			}
			// A replica may go with a neighbour's bad block.
			if lost := s.heal(2); len(lost) > 1 {
				t.Errorf("%d of %d replicas are lost: %s", len(lost), siteRanges, fmt.Sprint(lost))
			}
		})
	}
}
