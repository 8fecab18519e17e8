package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openSmall(t *testing.T, fs vfs.FS) *DB {
	t.Helper()
	db, err := Open("db", Options{FS: fs, MemoryBytes: 8 << 20})
	check(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func writeRecord(t *testing.T, db *DB, home Home, value string) {
	t.Helper()
	db.Write(&Batch{Ops: []Op{{Kind: PutRecord, Home: home, Key: []byte("r"), Value: []byte(value)}}})
	check(t, db.catchUp())
}

// Each restart finds the journal that the last one left, in any state of folding.
func TestRecordsSurviveRestartsWithoutALoad(t *testing.T) {
	rng, fs := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	want := map[Home]map[string]string{}
	for restart := range 40 {
		db := openSmall(t, fs)
		for range rng.IntN(200) {
			home, name := Home{1, ranges.RangeID(rng.IntN(20))}, fmt.Sprint(rng.IntN(20))
			b := &Batch{}
			switch n := rng.IntN(30); {
			case n == 0:
				b.Drop(home, ranges.Span{})
				delete(want, home)
			case n < 6:
				b.Add(DeleteRecord, home, []byte(name), nil)
				delete(want[home], name)
				if len(want[home]) == 0 {
					delete(want, home)
				}
			default:
				if want[home] == nil {
					want[home] = map[string]string{}
				}
				want[home][name] = strings.Repeat(fmt.Sprint(rng.Uint32()), rng.IntN(100))
				b.Add(PutRecord, home, []byte(name), []byte(want[home][name]))
			}
			db.Write(b)
			if rng.IntN(4) == 0 {
				check(t, db.catchUp())
			}
		}
		check(t, db.Close())
		got := map[Home]map[string]string{}
		check(t, openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{})).Load(func(home Home, records []Record) error {
			got[home] = map[string]string{}
			for _, r := range records {
				got[home][string(r.Name)] = string(r.Value)
			}
			return nil
		}))
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("after restart %d, the records differ", restart)
		}
	}
}

func TestJournalIsBounded(t *testing.T) {
	for _, value := range []string{"", strings.Repeat(".", 1000)} {
		db := openSmall(t, vfs.NewMem())
		for range maxJournalPages + 1 {
			writeRecord(t, db, Home{1, 1}, value)
		}
		var stored journal
		_, err := stored.recover(db.pebble)
		check(t, err)
		if limit := db.opts.MemtableBytes() / journalShare; stored.pages > maxJournalPages || int64(len(stored.changes)) > limit+2000 {
			t.Errorf("%d pages hold %d bytes", stored.pages, len(stored.changes))
		}
	}
}

func TestSpaceKnownOnlyToTheJournalIsNotReused(t *testing.T) {
	fs := vfs.NewMem()
	db := openSmall(t, fs)
	writeRecord(t, db, Home{7, 1}, "")
	check(t, db.Close())
	if home, err := openSmall(t, fs).Stage(1).Commit([]Record{{}}); err != nil || home.Space != 8 {
		t.Fatalf("got space %d, and error %v", home.Space, err)
	}
}

func TestMissingOrMalformedPageIsDamage(t *testing.T) {
	for name, harm := range map[string]func(*pebble.DB) error{
		"missing":   func(p *pebble.DB) error { return p.Delete(pageKey(0), pebble.NoSync) },
		"cut short": func(p *pebble.DB) error { return p.Set(pageKey(1), []byte{byte(PutRecord), 1}, pebble.NoSync) },
		"data":      func(p *pebble.DB) error { return p.Set(pageKey(1), appendChange(nil, &Op{}), pebble.NoSync) },
	} {
		fs := vfs.NewMem()
		db := openSmall(t, fs)
		writeRecord(t, db, Home{1, 1}, "a")
		writeRecord(t, db, Home{1, 1}, "b")
		check(t, harm(db.pebble))
		check(t, db.Close())
		if _, err := Open("db", Options{FS: fs}); !IsDamaged(err) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheLatestChangesAreThoseThatAMapKeeps(t *testing.T) {
	for seed := range uint64(20) {
		type name struct {
			Home
			key string
		}
		rng, want := rand.New(rand.NewPCG(seed, 0)), map[name]Op{}
		var j journal
		for i := range rng.IntN(5000) {
			// Some keys begin with others, and one is empty.
			op := Op{Kind: PutRecord, Home: Home{Space(rng.IntN(200)), 1}, Key: make([]byte, rng.IntN(12)), Value: fmt.Append(nil, i)}
			switch rng.IntN(100) {
			case 0:
				op.Kind = Drop
				maps.DeleteFunc(want, func(n name, _ Op) bool { return n.Home == op.Home })
			case 1, 2, 3:
				op.Kind = DeleteRecord
				fallthrough
			default:
				want[name{op.Home, string(op.Key)}] = op
			}
			j.changes = appendChange(j.changes, &op)
			if rng.IntN(100) < int(seed) {
				j.last.catchUp(j.changes)
			}
		}
		got := j.latest()
		for _, op := range got {
			if last := want[name{op.Home, string(op.Key)}]; last.Kind != op.Kind || string(last.Value) != string(op.Value) {
				t.Fatalf("seed %d: got %+v, want %+v", seed, op, last)
			}
		}
		if len(got) != len(want) {
			t.Fatalf("seed %d: got %d records, want %d", seed, len(got), len(want))
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(appendChange(appendChange(nil, &Op{Kind: Drop}), &Op{Kind: PutRecord, Home: Home{1, 2}, Key: []byte("r")}))
	f.Fuzz(func(t *testing.T, page []byte) {
		highest, err := vetPage(page)
		for _, op := range (&journal{changes: page}).latest() {
			if err == nil && (op.Home.Space > highest || (op.Kind != PutRecord && op.Kind != DeleteRecord)) {
				t.Fatalf("folded %+v", op)
			}
		}
	})
}

// BenchmarkFold finds the latest of 8 MB of changes, as under `drover-lab bench peak`.
func BenchmarkFold(b *testing.B) {
	var j journal
	for len(j.changes) < 8<<20 {
		home := Home{Space(rand.IntN(1000)), 1}
		for range 4 {
			j.changes = appendChange(j.changes, &Op{Kind: PutRecord, Home: home, Key: fmt.Appendf(nil, "s%08d", rand.IntN(32)), Value: make([]byte, 8)})
		}
		j.changes = appendChange(j.changes, &Op{Kind: PutRecord, Home: home, Key: []byte("p"), Value: make([]byte, 30)})
	}
	for b.Loop() {
		(&journal{changes: j.changes}).latest()
	}
}
