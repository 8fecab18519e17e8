package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/format-N anew; only for a new format")

// A memory is a backup's directory.
type memory map[string][]byte

func (m memory) Read(_ context.Context, name string) ([]byte, error) {
	if content, found := m[name]; found {
		return content, nil
	}
	return nil, fs.ErrNotExist
}

func (m memory) Write(_ context.Context, name string, content []byte) error {
	m[name] = content
	return nil
}

func (m memory) addPart(to *Manifest, records []Record, spans ...Span) {
	var content bytes.Buffer
	w := NewPartWriter(to.ID, &content)
	for _, r := range records {
		w.Add(r)
	}
	for _, span := range spans {
		w.Cover(span)
	}
	part := w.Finish()
	m[part.Name], to.Parts = content.Bytes(), append(to.Parts, part)
	to.Add(part.Counts)
}

// readAll returns the records of a backup, in the order of their keys.
func (m memory) readAll() (records []Record, err error) {
	manifest, err := Load(context.Background(), m)
	if err != nil {
		return nil, err
	}
	for _, part := range manifest.Parts {
		err = errors.Join(err, part.Read(m[part.Name], func(r Record) error {
			records = append(records, Record{bytes.Clone(r.Key), bytes.Clone(r.Value), r.TTL})
			return nil
		}))
	}
	slices.SortFunc(records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	return records, err
}

var sample = []Record{
	{Key: []byte{}, Value: []byte("of the empty key")},
	{Key: []byte("a"), Value: []byte{}, TTL: time.Hour},
	{Key: []byte("m\x80"), Value: bytes.Repeat([]byte("long"), blockBytes)},
	{Key: []byte("\xff\xff"), Value: []byte{0}, TTL: time.Millisecond},
}

func sampleBackup(t *testing.T) memory {
	dir, m := memory{}, &Manifest{Summary: Summary{ID: NewID()}, Index: Index{Splits: []api.Key{"m\x80"}}}
	dir.addPart(m, []Record{sample[0], sample[1], sample[3]}, Span{"", "m\x80"}, Span{"\xfe", ""})
	dir.addPart(m, sample[2:3], Span{"m\x80", "m\x81"})
	dir.addPart(m, nil, Span{"m\x81", "\xfe"})
	if err := m.Save(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func holdsSample(t *testing.T, dir memory) {
	t.Helper()
	if records, err := dir.readAll(); err != nil || !reflect.DeepEqual(records, sample) {
		t.Fatalf("read %.40q, %v", records, err)
	}
}

func TestRoundTrip(t *testing.T) { holdsSample(t, sampleBackup(t)) }

// A backup outlives the version that wrote it.
func TestEveryFormatStaysReadable(t *testing.T) {
	if *rewrite {
		for name, content := range sampleBackup(t) {
			path := filepath.Join(fmt.Sprint("testdata/format-", format), name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for f := 1; f <= format; f++ {
		paths, _ := filepath.Glob(fmt.Sprintf("testdata/format-%d/*", f))
		dir := memory{}
		for _, path := range paths {
			dir[filepath.Base(path)], _ = os.ReadFile(path) // A file that is missing fails below.
		}
		holdsSample(t, dir)
	}
}

func TestNoBitCanChangeUnnoticed(t *testing.T) {
	dir := sampleBackup(t)
	for name, content := range dir {
		refused := func(how string, changed []byte) {
			dir[name] = changed
			if _, err := dir.readAll(); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s, %s, gave %v", name, how, err)
			}
		}
		for i := range content {
			flipped := bytes.Clone(content)
			flipped[i] ^= 1 << (i % 8)
			refused(fmt.Sprint("flipped at ", i), flipped)
			refused(fmt.Sprint("cut at ", i), content[:i])
		}
		refused("with more", append(bytes.Clone(content), '\n'))
		dir[name] = content
	}
}

func TestSpansMustTile(t *testing.T) {
	for name, spans := range map[string][]Span{
		"none":            nil,
		"no start":        {{"a", ""}},
		"no end":          {{"", "a"}},
		"a gap":           {{"", "a"}, {"b", ""}},
		"an overlap":      {{"", "b"}, {"a", ""}},
		"twice":           {{"", ""}, {"", ""}},
		"within the last": {{"", ""}, {"a", "b"}},
		"backwards":       {{"", "b"}, {"b", "a"}, {"a", ""}},
	} {
		dir, m := memory{}, &Manifest{Summary: Summary{ID: NewID()}}
		for _, span := range spans {
			dir.addPart(m, nil, span)
		}
		if err := m.Save(t.Context(), dir); !errors.Is(err, ErrDamaged) || dir[ManifestName] != nil {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// Only a bug could write these, since their checksums are right.
func TestKeysMustAscendWithinTheirSpans(t *testing.T) {
	for _, keys := range [][]string{{"a"}, {"c"}, {"z"}, {"b2", "b1"}, {"b", "b"}} {
		dir, m := memory{}, &Manifest{Summary: Summary{ID: NewID()}}
		var records []Record
		for _, key := range keys {
			records = append(records, Record{Key: []byte(key)})
		}
		dir.addPart(m, records, Span{"b", "c"}, Span{"d", "e"})
		if err := m.Parts[0].Read(dir[m.Parts[0].Name], func(Record) error { return nil }); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q gave %v", keys, err)
		}
	}
}

func TestTimeToLiveIsRoundedUp(t *testing.T) {
	dir, m := memory{}, &Manifest{Summary: Summary{ID: NewID()}}
	dir.addPart(m, []Record{{Key: []byte("k"), TTL: 1}}, Span{})
	err := m.Save(t.Context(), dir)
	if records, _ := dir.readAll(); err != nil || len(records) != 1 || records[0].TTL != time.Millisecond {
		t.Fatal(records, err)
	}
}

func TestLargeIndexIsSavedInPages(t *testing.T) {
	dir, m := memory{}, &Manifest{Summary: Summary{ID: NewID()}}
	spans := []Span{{}}
	for i := range 70_000 {
		key := api.Key(fmt.Sprintf("user/%016d", i))
		spans[i].End, m.Splits = key, append(m.Splits, key)
		spans = append(spans, Span{Start: key})
	}
	dir.addPart(m, nil, spans...)
	if err := m.Save(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	present := Sizes{UnfinishedName: 16}
	for name, content := range dir {
		present[name] = int64(len(content))
		if len(content) > pageBytes || !Owns(name) {
			t.Errorf("%s has %d bytes", name, len(content))
		}
	}
	loaded, err := Load(t.Context(), dir)
	if err != nil || !reflect.DeepEqual(loaded, m) {
		t.Fatalf("the manifest has changed, or %v", err)
	}
	if left := loaded.Leftovers(present); !slices.Equal(left, []string{UnfinishedName}) {
		t.Fatalf("would delete %q", left)
	}
}
