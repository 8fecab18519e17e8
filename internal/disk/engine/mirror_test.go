package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// stageLone adds a replica that has a space to itself.
func stageLone(t *testing.T, db *engine.DB) engine.Home {
	db.Stage(SiteRanges).Abort() // That was the space of the site's other replicas.
	stage := db.Stage(SiteRanges)
	for k := range SiteKeys {
		Must(t, stage.Add(fmt.Appendf(nil, "r20/%03d", k), fmt.Appendf(nil, "%-100s", SiteValue(SiteRanges, k, 0))))
	}
	home, err := stage.Commit([]engine.Record{{Name: []byte("a"), Value: []byte("by a snapshot")}, {Name: []byte("b")}, {Name: []byte("c")}})
	Must(t, err)
	return home
}

// loneSite returns a site with such a replica, whose records have changed since.
// They lie in one table with its keys, and one more change is in the journal.
func loneSite(t *testing.T) (s *Site, home engine.Home) {
	change := func(db *engine.DB, kind engine.OpKind, name, value string) {
		b := &engine.Batch{}
		b.Add(kind, home, []byte(name), []byte(value))
		db.Write(b)
	}
	s = NewSite(t, InlineBytes, func(s *Site, db *engine.DB) {
		home = stageLone(t, db)
		change(db, engine.DeleteRecord, "b", "")
		change(db, engine.PutRecord, "c", "folded")
		Load(t, db)
		Must(t, db.FlushNow())
		Compacted(s, db)
		change(db, engine.PutRecord, "d", "journaled")
		Must(t, db.CheckInvariants())
	})
	return s, home
}

// archivedWithout returns what an Archive makes of a home's records once their own block is bad.
func archivedWithout(s *Site, home engine.Home) string {
	path, _ := s.Find(SiteValue(SiteRanges, SiteKeys-1, 0))
	s.Flip(path, bytes.Index(s.Read(path), []byte("by a snapshot")))
	a, err := salvage.OpenArchive(SiteDir, s.Options())
	Must(s.T, err)
	defer a.Close()
	records, err := a.Load()
	Must(s.T, err)
	unreadable, err := a.Unreadable(home.Space, SiteSpan(SiteRanges))
	Must(s.T, err)
	Expect(s.T, "a key is lost that lies far from the records", unreadable.Contains("r20/050"), false)
	return fmt.Sprintf("%s", records[home])
}

func TestTheMirrorHasTheRecordsOfASnapshot(t *testing.T) {
	var home engine.Home
	s := NewSite(t, InlineBytes, func(_ *Site, db *engine.DB) { home = stageLone(t, db) })
	Expect(t, "records", archivedWithout(s, home), "[{a by a snapshot} {b } {c }]")
}

func TestTheMirrorFollowsChangesOfRecords(t *testing.T) {
	s, home := loneSite(t)
	Expect(t, "records", archivedWithout(s, home), "[{a by a snapshot} {c folded} {d journaled}]")
}

// Records that are older than the keys would have a recovery apply writes twice.
func TestAMirrorThatAnOlderVersionHasLeftBehindIsNotUsedUntilItIsRenewed(t *testing.T) {
	const meta = "\x00\x00\x00\x00\x00"
	for name, alsoChange := range map[string]func(*pebble.DB) error{
		"a fold": func(p *pebble.DB) error {
			return p.DeleteRange([]byte(meta+"journal"), []byte(meta+"k"), pebble.NoSync)
		},
		"a batch": func(p *pebble.DB) error {
			return p.Set([]byte(meta+"batches"), []byte("\x00\x00\x00\x01zzzz"), pebble.NoSync)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, home := loneSite(t)
			key := func(name string) []byte {
				return append([]byte{0, 0, 0, byte(home.Space), 2, 0, 0, 0, 0, 0, 0, 0, SiteRanges}, name...)
			}
			p, err := pebble.Open(SiteDir, &pebble.Options{FS: s.Mem, DisableWAL: true, DisableAutomaticCompactions: true})
			Must(t, err)
			Must(t, errors.Join(p.Delete(key("c"), pebble.NoSync), p.Set(key("d"), []byte("journaled"), pebble.NoSync), alsoChange(p), p.Flush(), p.Close()))
			Expect(t, "records", archivedWithout(s.Fork(), home), "[]")

			db, err := s.Open()
			Must(t, err)
			Load(t, db)
			Must(t, errors.Join(db.CheckInvariants(), db.Close()))
			Expect(t, "renewed records", archivedWithout(s, home), "[{a by a snapshot} {d journaled}]")
		})
	}
}
