package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/disk/engine"
)

// stageLone adds a replica that has a space to itself.
func stageLone(t *testing.T, db *engine.DB) engine.Home {
	db.Stage(siteRanges).Abort() // That was the space of the site's other replicas.
	stage := db.Stage(siteRanges)
	for k := range siteKeys {
		must(t, stage.Add(fmt.Appendf(nil, "r20/%03d", k), fmt.Appendf(nil, "%-100s", siteValue(siteRanges, k, 0))))
	}
	home, err := stage.Commit([]engine.Record{{Name: []byte("a"), Value: []byte("by a snapshot")}, {Name: []byte("b")}, {Name: []byte("c")}})
	must(t, err)
	return home
}

// loneSite returns a site with such a replica, whose records have changed since.
// They lie in one table with its keys, and one more change is in the journal.
func loneSite(t *testing.T) (s *site, home engine.Home) {
	change := func(db *engine.DB, kind engine.OpKind, name, value string) {
		b := &engine.Batch{}
		b.Add(kind, home, []byte(name), []byte(value))
		db.Write(b)
	}
	s = newSite(t, inlineBytes, func(s *site, db *engine.DB) {
		home = stageLone(t, db)
		change(db, engine.DeleteRecord, "b", "")
		change(db, engine.PutRecord, "c", "folded")
		load(t, db)
		must(t, db.FlushNow())
		compacted(s, db)
		change(db, engine.PutRecord, "d", "journaled")
		must(t, db.CheckInvariants())
	})
	return s, home
}

// archivedWithout returns what an Archive makes of a home's records once their own block is bad.
func (s *site) archivedWithout(home engine.Home) string {
	path, _ := s.find(siteValue(siteRanges, siteKeys-1, 0))
	s.flip(path, bytes.Index(s.read(path), []byte("by a snapshot")))
	a, err := engine.OpenArchive(siteDir, s.options())
	must(s.t, err)
	defer a.Close()
	records, err := a.Load()
	must(s.t, err)
	unreadable, err := a.Unreadable(home.Space, siteSpan(siteRanges))
	must(s.t, err)
	expect(s.t, "a key is lost that lies far from the records", unreadable.Contains("r20/050"), false)
	return fmt.Sprintf("%s", records[home])
}

func TestTheMirrorHasTheRecordsOfASnapshot(t *testing.T) {
	var home engine.Home
	s := newSite(t, inlineBytes, func(_ *site, db *engine.DB) { home = stageLone(t, db) })
	expect(t, "records", s.archivedWithout(home), "[{a by a snapshot} {b } {c }]")
}

func TestTheMirrorFollowsChangesOfRecords(t *testing.T) {
	s, home := loneSite(t)
	expect(t, "records", s.archivedWithout(home), "[{a by a snapshot} {c folded} {d journaled}]")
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
				return append([]byte{0, 0, 0, byte(home.Space), 2, 0, 0, 0, 0, 0, 0, 0, siteRanges}, name...)
			}
			p, err := pebble.Open(siteDir, &pebble.Options{FS: s.mem, DisableWAL: true, DisableAutomaticCompactions: true})
			must(t, err)
			must(t, errors.Join(p.Delete(key("c"), pebble.NoSync), p.Set(key("d"), []byte("journaled"), pebble.NoSync), alsoChange(p), p.Flush(), p.Close()))
			expect(t, "records", s.fork().archivedWithout(home), "[]")

			db, err := s.open()
			must(t, err)
			load(t, db)
			must(t, errors.Join(db.CheckInvariants(), db.Close()))
			expect(t, "renewed records", s.archivedWithout(home), "[{a by a snapshot} {d journaled}]")
		})
	}
}
