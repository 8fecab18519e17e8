package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// withEveryKindOfFile returns a store with bases in files of their own and in a shared one, and trays with values,
// deletes and tiers of two levels.
func withEveryKindOfFile(t *testing.T) *rig {
	r := newRig(t, Options{ShelfBytes: 1 << 20, SpillBytes: 1 << 10, Columns: 2})
	r.stage(0, 200, 200)
	r.stage(200, 300, 200)
	r.stage(300, 400, 200)
	for range tierLists + 2 {
		for range 6 {
			w := r.pair(r.rng.IntN(400), 200)
			w.Delete = r.rng.IntN(4) == 0
			r.write(w)
		}
		must(t, r.change(func() error { return errors.Join(r.spill(inOrder(r.buffered), false), r.saveRuns()) }))
	}
	r.restart()
	if c := r.shelfOf(string(keyOf(0))).contents; len(c.tiers) != 2 || len(c.base.file.users) != 1 || len(r.shelfOf(string(keyOf(200))).contents.base.file.users) != 2 {
		t.Fatalf("the store lacks something: %+v", c)
	}
	return r
}

// A harm spoils one page of a file, and returns what mends it.
type harm func(d *testDisk, name string, page []byte, offset int64) (mend func())

func overwriting(spoil func(d *testDisk, name string, page []byte, offset int64)) harm {
	return func(d *testDisk, name string, page []byte, offset int64) func() {
		was := bytes.Clone(page)
		spoil(d, name, page, offset)
		return func() { copy(page, was) }
	}
}

var harms = map[string]harm{
	"a bit":  overwriting(func(_ *testDisk, _ string, page []byte, offset int64) { page[int(offset/61)%min(len(page), 300)] ^= 4 }),
	"zeroes": overwriting(func(_ *testDisk, _ string, page []byte, _ int64) { clear(page) }),
	"another page": overwriting(func(d *testDisk, name string, page []byte, offset int64) {
		data := d.names[name].data
		copy(page, data[int(offset+pageBytes)%(len(data)&^(pageBytes-1)):])
	}),
	"a bad sector": func(d *testDisk, name string, _ []byte, offset int64) func() {
		d.before = func(op operation) error {
			if op.kind == "read" && op.name == name && op.offset < offset+pageBytes && op.offset+op.length > offset {
				return syscall.EIO
			}
			return nil
		}
		return func() { d.before = nil }
	},
}

// lostKeys reads all in every way, and returns the spans that Check reports lost. No read may fail outside them.
func (r *rig) lostKeys() (lost ranges.Spans, findings []Finding) {
	findings = r.check()
	for _, f := range findings {
		if !f.Spare {
			lost = ranges.Union(append(lost, f.Span)...)
		}
	}
	reported := func(failed *ReadError) {
		if failed != nil && !slices.Equal(ranges.Union(append(slices.Clone(lost), failed.Span)...), lost) {
			r.Fatalf("%v, but Check reported only %v", failed, lost)
		}
	}
	for i := range 400 {
		reported(getFor(r, r.Store, r.want, keyOf(i)))
	}
	v := r.View(everything)
	defer v.Close()
	for _, how := range []manner{{}, {back: true}, {bulk: true}} {
		for span, more := everything, true; more; {
			failed := scanFor(r, v, r.want, span, how, noLimit)
			reported(failed)
			if failed == nil {
				break
			} else if how.back {
				span.End, more = failed.Span.Start, failed.Span.Start != ""
			} else {
				span.Start, more = failed.Span.End, failed.Span.End != ""
			}
		}
	}
	return lost, findings
}

// outlast has the store fold all, and then either mends the disk and wants all keys back, or drops what is lost.
func (r *rig) outlast(lost ranges.Spans, mend func()) {
	must(r, r.Renew(everything))
	r.settle()
	r.lostKeys()
	if mend != nil {
		mend()
	} else {
		for _, span := range lost {
			r.drop(span)
		}
	}
	must(r, r.Retry())
	must(r, r.Renew(everything))
	if met := r.settle(); len(met) > 0 {
		r.Fatal(met)
	}
	holds(r, r.Store, r.want, manner{})
	if findings := r.check(); len(findings) > 0 {
		r.Fatal(findings)
	}
}

func TestABadPageCostsOnlyWhatItHolds(t *testing.T) {
	t.Parallel()
	for what, harm := range harms {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			sound := withEveryKindOfFile(t)
			losses, spares := map[string]int{}, map[string]int{}
			for _, name := range sound.disk.files() {
				_, kind, _ := strings.Cut(name, ".")
				for offset := 0; offset < len(sound.disk.names[name].data); offset += pageBytes {
					r := sound.openOn(sound.disk.clone())
					data := r.disk.names[name].data
					mend := harm(r.disk, name, data[offset:min(offset+pageBytes, len(data))], int64(offset))
					lost, findings := r.lostKeys()
					keys := 0
					for _, span := range lost {
						keys += len(r.want.keys(span, false))
					}
					// A page can reach into three blocks of 20 pairs, if one is the last of its base.
					if most := map[string]int{"base": 60, "tray": 22}[kind]; keys > most {
						t.Fatalf("the page at %d of %s cost %d keys: %v", offset, name, keys, findings)
					}
					losses[kind] += keys
					spares[kind] += len(slices.DeleteFunc(findings, func(f Finding) bool { return !f.Spare }))
					r.outlast(lost, pick(r.rng, mend, nil))
				}
			}
			if losses["base"] == 0 || losses["tray"] == 0 || spares["tray"] == 0 || spares["base"] == 0 && what != "a bit" {
				t.Fatalf("the harm missed something: %v, %v", losses, spares)
			}
		})
	}
}

func TestAFileThatIsMissingOrCutShort(t *testing.T) {
	t.Parallel()
	sound := withEveryKindOfFile(t)
	for _, name := range sound.disk.files() {
		for _, eighths := range []int{-1, 0, 3, 7} {
			r := sound.openOn(sound.disk.clone())
			n := r.disk.names[name]
			whole := n.data
			n.data = whole[:len(whole)*max(eighths, 0)/8]
			if eighths < 0 {
				delete(r.disk.names, name)
			}
			lost, findings := r.lostKeys()
			if len(findings) == 0 || !errors.Is(findings[0], ErrDamaged) || !strings.HasSuffix(findings[0].Path, name) || slices.Equal(lost, ranges.Spans{everything}) {
				t.Fatalf("%d eighths of %s: %v", eighths, name, findings)
			}
			r.outlast(lost, pick(r.rng, nil, func() { n.data, r.disk.names[name] = whole, n }))
		}
	}
}

// spoil flips a bit for good, of a file that is all durable.
func (r *rig) spoil(f *file, offset int64) {
	n := r.disk.names[f.name()]
	n.data = bytes.Clone(n.data)
	n.data[offset] ^= 1
	n.durable = n.data
}

func TestALostListBringsNoOldValueBack(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 10, 10)
	r.stage(10, 20, 10)
	r.write(r.pair(1, 10), Write{Key: keyOf(2), Delete: true})
	r.checkpoint()
	c := r.shelfOf(string(keyOf(1))).contents
	r.write(r.pair(3, 10))
	r.restart()
	at := c.tiers[0].last
	r.spoil(c.trays[0], at.offset)
	r.spoil(c.trays[0], at.offset+at.distance)
	for range 2 {
		for i := range 20 {
			if failed := getFor(t, r.Store, r.want, keyOf(i)); (failed != nil) != (i < 10) || failed != nil && failed.Span != spanOf(0, 10) {
				t.Fatalf("key %d: %v", i, failed)
			}
		}
		// Neither a fold, nor the filling of a tier, nor a cut takes the list for empty.
		must(t, r.Renew(everything))
		for range 2 * tierLists {
			r.write(r.pair(3, 10))
			r.settle()
		}
		r.restart()
	}
	r.drop(spanOf(5, 10))
	if getFor(t, r.Store, r.want, keyOf(1)) == nil {
		t.Fatal("a cut lost the tier that it could not read")
	}
	r.outlast(ranges.Spans{spanOf(0, 5)}, nil)
}

func TestDamageThatStaysDoesNotFillTheDisk(t *testing.T) {
	t.Parallel()
	for _, kind := range []fileKind{baseFile, trayFile} {
		r := newRig(t, tiny)
		r.stage(0, 3000, 100)
		r.write(r.pair(0, 100))
		r.restart()
		c := r.shelfOf(string(keyOf(0))).contents
		r.spoil(map[fileKind]*file{baseFile: c.base.file, trayFile: c.trays[0]}[kind], 0)
		met := 0
		for range 150 {
			for range 150 {
				r.write(r.pair(50+r.rng.IntN(2950), 100))
			}
			met += len(r.settle())
			if bytes, data := r.disk.bytes(), r.want.size(everything).Bytes; bytes > 2*data || r.Delay(1<<20) > 0 {
				t.Fatalf("%d bytes of files for %d: %+v", bytes, data, r.Stats())
			}
		}
		if lost, _ := r.lostKeys(); len(lost) != 1 || met == 0 || met > 3 || r.Stats().Unfoldable != 1 {
			t.Fatalf("lost %v; folds met it %d times: %+v", lost, met, r.Stats())
		}
	}
}

// The same bytes in the same place of another tray, as a lost write or a wrong file would leave them.
func TestARecordOfAnotherFileIsDamage(t *testing.T) {
	r := newRig(t, tiny)
	var trays []string
	for range 2 {
		r.write(r.pair(0, 10))
		r.restart()
		c := r.shelfOf("").contents
		trays = append(trays, c.trays[len(c.trays)-1].name())
	}
	copy(r.disk.names[trays[1]].data[:10+checksumBytes], r.disk.names[trays[0]].data)
	if failed := getFor(t, r.Store, r.want, keyOf(0)); failed == nil || failed.Span != only(keyOf(0)) {
		t.Fatal(failed)
	}
}

func TestOnlyAWholeDescriptionOpens(t *testing.T) {
	r := withEveryKindOfFile(t)
	older := maps.Clone(r.description)
	r.write(r.pair(1, 10), r.pair(250, 10))
	r.checkpoint()
	for key, value := range r.description {
		wrong := [][]byte{nil, value[:len(value)-1], older[key]}
		for i := range value {
			wrong = append(wrong, slices.Concat(value[:i], []byte{value[i] ^ 1}, value[i+1:]))
		}
		for _, other := range wrong {
			description := maps.Clone(r.description)
			applyTo(description, []Write{{[]byte(key), other, other == nil}})
			if _, err := Open(r.optionsOn(r.disk), description); !bytes.Equal(other, value) && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
				t.Fatalf("with %q = %x for %x: %v", key, other, value, err)
			}
		}
	}
	r.description[headKey][0]++
	if _, err := Open(r.optionsOn(r.disk), r.description); !errors.Is(err, ErrVersion) {
		t.Fatal(err)
	}
}

func TestALostOrOldDescriptionDestroysNoFile(t *testing.T) {
	r := withEveryKindOfFile(t)
	older := maps.Clone(r.description)
	must(t, r.Renew(everything))
	r.settle()
	files := fmt.Sprint(r.disk.files())
	if _, err := Create(r.optionsOn(r.disk), r.save); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	if _, err := Open(r.optionsOn(r.disk), nil); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	s, err := Open(r.optionsOn(r.disk), older)
	must(t, err)
	must(t, s.Sweep())
	if now := fmt.Sprint(r.disk.files()); now != files || getFor(t, s, r.want, keyOf(0)) == nil {
		t.Fatalf("%s became %s", files, now)
	}
}

func TestAFullDiskRefusesWritesAndLosesNothing(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 2000, 100)
	r.checkpoint()
	room := r.disk.bytes() + 20<<10
	r.disk.before = func(op operation) error {
		if op.kind == "write" && r.disk.bytes()+op.length > room {
			return syscall.ENOSPC
		}
		return nil
	}
	refused := 0
	for range 2000 {
		writes := []Write{r.pair(r.rng.IntN(1000), 100)}
		if err := r.Apply(writes); err == nil {
			r.want.apply(writes)
		} else if errors.Is(err, syscall.ENOSPC) {
			refused++
		}
	}
	must(t, r.Renew(spanOf(0, 1)))
	_, foldErr := r.Tidy(noPause)
	_, checkpointErr := r.Checkpoint()
	if refused < 1000 || !errors.Is(foldErr, syscall.ENOSPC) || !errors.Is(checkpointErr, syscall.ENOSPC) {
		t.Fatal(refused, foldErr, checkpointErr)
	}
	r.drop(spanOf(1000, 2000))
	r.verify()
	room += 1 << 20
	r.settle()
	r.hasNoLeftovers()
	r.restart()
	r.verify()
}

// A stoppedReader fails every read, as a scrub's does once its store has stopped.
type stoppedReader struct{ reads int }

func (r *stoppedReader) ReadAt([]byte, int64) (int, error) { r.reads++; return 0, ErrClosed }

func (r *stoppedReader) pause(int64) error {
	if r.reads > 0 {
		return ErrClosed
	}
	return nil
}

func TestACheckOfAFileEndsWhenItIsToldTo(t *testing.T) {
	r := newRig(t, Options{ShelfBytes: 1 << 20, SpillBytes: 1 << 10, Columns: 1})
	for i := range 500 {
		r.write(r.pair(i, 200))
	}
	r.checkpoint()
	view, in, findings := r.View(ranges.Span{}), new(stoppedReader), 0
	defer view.Close()
	err := view.CheckFile(ranges.Span{}, r.Files()[0].Number, in, in.pause, func(Finding) { findings++ })
	if !errors.Is(err, ErrClosed) || in.reads > 10 {
		t.Errorf("it ends with %v, after %d reads and %d findings", err, in.reads, findings)
	}
}
