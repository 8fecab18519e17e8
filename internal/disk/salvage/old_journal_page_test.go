package salvage_test

import (
	"bytes"
	"testing"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// Only the current journal of records may cost all the data. These pages have been folded, and
// their deletion is durable, so nothing needs them.
func TestABadPageOfAnEarlierJournalCostsNoData(t *testing.T) {
	s := NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		Load(s.T, db) // This folds the journal.
		Must(s.T, db.FlushNow())
	})
	for _, path := range s.Files(".sst") { // The oldest copy of the record is the one in the page.
		if at := bytes.Index(s.Read(path), []byte("progress 0 of 7.")); at >= 0 {
			s.Flip(path, at)
			break
		}
	}
	if lost := s.Heal(2); len(lost) > 0 {
		t.Errorf("%d of %d replicas are lost", len(lost), SiteRanges)
	}
}
