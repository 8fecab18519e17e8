package shelf

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

var keepFormat = flag.Bool("shelf.keep", false, "write the present version's files to testdata")

// The files of each version are kept, and must open for ever.
func TestEveryVersionOfTheFormatOpens(t *testing.T) {
	r := withEveryKindOfFile(t)
	r.stage(350, 355, 10)
	r.keepStages()
	if *keepFormat {
		var b bytes.Buffer
		archive, files := zip.NewWriter(&b), map[string][]byte{}
		for name, n := range r.disk.names {
			files[name] = n.data
		}
		for key, value := range r.description {
			files["description/"+fmt.Sprintf("%x", key)] = value
		}
		for key, value := range r.want.pairs.Scan {
			files["pairs"] = fmt.Appendf(files["pairs"], "%q %x\n", key, value)
		}
		for _, name := range slices.Sorted(maps.Keys(files)) {
			w, err := archive.Create(name)
			must(t, err)
			_, err = w.Write(files[name])
			must(t, err)
		}
		must(t, errors.Join(archive.Close(), os.MkdirAll("testdata", 0o755), os.WriteFile(keptPath(formatVersion), b.Bytes(), 0o644)))
	}
	for version := 1; version <= formatVersion; version++ {
		archive, err := zip.OpenReader(keptPath(version))
		must(t, err)
		disk := newTestDisk()
		r.description, r.want = map[string][]byte{}, newModel()
		for _, f := range archive.File {
			content, err := fs.ReadFile(archive, f.Name)
			must(t, err)
			var key string
			if _, err := fmt.Sscanf(f.Name, "description/%x", &key); err == nil {
				r.description[key] = content
			} else if f.Name != "pairs" {
				disk.names[f.Name] = &inode{data: content}
			} else {
				for line := range bytes.Lines(content) {
					var value []byte
					_, err := fmt.Sscanf(string(line), "%q %x", &key, &value)
					must(t, err)
					r.want.pairs.Set(key, value)
				}
			}
		}
		must(t, archive.Close())
		if r.want.pairs.Len() < 300 {
			t.Fatal("the kept pairs are too few")
		}
		r.openOn(disk).verify()
	}
}

func keptPath(version int) string { return "testdata/version" + strconv.Itoa(version) + ".zip" }

func TestAnIndexOfALaterVersionIsNotDamage(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 3, 10)
	r.restart()
	index := records(r)[0]
	index.content(r)[0]++
	index.reseal(r)
	if _, _, err := r.Get(keyOf(1), nil); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

// A record is an index, a block or a list, which a test may forge. The twins of a block are one.
type record struct {
	name   string
	origin int64
	twins
}

func (c record) content(r *rig) []byte {
	return r.disk.names[c.name].data[c.origin+c.offset:][:c.length-checksumBytes]
}

func (c record) reseal(r *rig) {
	copy(r.disk.names[c.name].data[c.origin+c.offset+c.distance:], c.seal(c.content(r), 0, nil))
}

func records(r *rig) (all []record) {
	s := r.openOn(r.disk)
	defer s.Close()
	for _, h := range s.shelves.Values() {
		if b := h.contents.base; b != nil {
			all = append(all, record{b.file.name(), b.origin, b.index})
			var reader baseReader
			must(r, reader.start(s.Store, b, h.span))
			for i := range reader.run.Len() - 1 {
				info := reader.moveTo(i)
				all = append(all, record{b.file.name(), b.origin, twins{address{b.index.owner, info.offset}, info.length, 0}})
			}
		}
		for _, t := range h.contents.tiers {
			must(r, h.contents.eachList(t, func(tray *file, at twins, _ *sorted.Run) { all = append(all, record{tray.name(), 0, at}) }))
		}
	}
	return all
}

func smallStore(t testing.TB) *rig {
	r := newRig(t, Options{ShelfBytes: 16 << 10, Columns: 1})
	r.stage(0, 100, 100)
	r.stage(100, 103, 10)
	for i := range 3 {
		r.write(r.pair(30*i, 10), r.pair(101, 10), Write{Key: keyOf(30*i + 1), Delete: true})
		r.checkpoint()
	}
	r.stage(60, 62, 10)
	r.keepStages()
	return r
}

// exercise does everything to a store whose answers may be anything. It must neither panic nor hang.
func exercise(s *Store) {
	defer s.Close()
	v := s.View(everything)
	defer v.Close()
	for i := 0; i < 110; i += 10 {
		_, _, _ = s.Get(keyOf(i), nil)
	}
	for _, how := range []manner{{}, {back: true}, {bulk: true}, {blank: true}} {
		_ = v.scan(spanOf(5, 102), how, func(_, _ []byte) bool { return true })
	}
	_ = v.Weigh(everything, func([]byte, Size) {})
	_ = v.Check(everything, noPause, func(Finding) {})
	_ = errors.Join(s.Apply([]Write{{Key: keyOf(7)}}), s.Drop(spanOf(50, 55)), s.Renew(everything))
	for range 4 {
		_, _ = s.Tidy(noPause)
	}
	if cp, err := s.Checkpoint(); err == nil {
		_ = errors.Join(cp.Commit(func([]Write) error { return nil }), s.Sweep())
	}
}

func addEdits(f *testing.F) {
	rng := rand.New(rand.NewPCG(0, 0))
	for range 200 {
		edit := make([]byte, 1+rng.IntN(6))
		fillRandomly(rng, edit)
		f.Add(uint8(rng.Uint32()), uint16(rng.IntN(60)), edit)
	}
}

// FuzzRecords forges records with sound checksums, so that their readers meet them.
func FuzzRecords(f *testing.F) {
	sound := smallStore(f)
	all := records(sound)
	addEdits(f)
	f.Fuzz(func(t *testing.T, which uint8, at uint16, edit []byte) {
		r, c := *sound, all[int(which)%len(all)]
		r.TB, r.disk = t, sound.disk.clone()
		content := c.content(&r)
		copy(content[int(at)%len(content):], edit)
		c.reseal(&r)
		exercise(r.openOn(r.disk).Store)
	})
}

// FuzzDescription forges the digest too.
func FuzzDescription(f *testing.F) {
	sound := smallStore(f)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(sound.description)), func(key string) bool { return key == headKey })
	addEdits(f)
	f.Fuzz(func(t *testing.T, which uint8, at uint16, edit []byte) {
		description, key := maps.Clone(sound.description), keys[int(which)%len(keys)]
		value := description[key]
		i := int(at) % len(value)
		description[key] = slices.Concat(value[:i], edit, value[i+1:])
		var c checkpoints
		c.init()
		for _, key := range keys {
			c.describe(nil, key, description[key])
		}
		description[headKey] = describeHead(sound.dir.lastNumber.Load(), c.digest)
		if s, err := Open(sound.optionsOn(sound.disk.clone()), description); err == nil {
			exercise(s)
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNoFrozen) {
			t.Fatal(err)
		}
	})
}
