package shelf

import (
	"bytes"
	"io"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// This does what a salvage does, to a store with any history. Whatever it overlooked would stop the node again.
func TestOneCheckFindsAllThatAShortFileHasLost(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		w := newWorld(t, 5e6+seed)
		for range 8 {
			for range 60 {
				w.step()
			}
			r := w.openOn(w.disk.afterCrash(w.rng))
			files := r.Files()
			if len(files) == 0 || len(r.FrozenSpans()) > 0 {
				continue
			}
			r.want = w.durable.copy()
			f := pick(w.rng, files...)
			n := r.disk.names[f.Name]
			n.data = n.data[:w.rng.IntN(len(n.data)+1)]
			n.durable = n.data
			r = r.openOn(r.disk)
			r.salvage(f, n.data)
			r.restart()
			r.verify()
			must(t, r.Renew(everything))
			if met := r.settle(); len(met) > 0 {
				t.Fatal(met)
			}
		}
	})
}

func (r *rig) salvage(f File, content []byte) {
	var findings []Finding
	for _, span := range r.Users(f.Number) {
		v := r.View(span)
		must(r, v.CheckFile(span, f.Number, bytes.NewReader(content), noPause, func(f Finding) { findings = append(findings, f) }))
		v.Close()
	}
	*r = *r.openOn(r.disk)
	var doubtful []ranges.Span
	for _, found := range findings {
		if found.Spare {
			doubtful = append(doubtful, found.Span)
		} else {
			r.drop(found.Span)
		}
	}
	for _, span := range ranges.Union(doubtful...) {
		must(r, r.Rewrite(span))
	}
}

type countingReader struct {
	io.ReaderAt
	bytes int
}

func (r *countingReader) ReadAt(b []byte, offset int64) (int, error) {
	r.bytes += len(b)
	return r.ReaderAt.ReadAt(b, offset)
}

func TestACheckTakesNoLongerForEachValueThatIsLost(t *testing.T) {
	t.Parallel()
	const pairs = 4000
	r := newRig(t, Options{})
	for i := range pairs {
		r.write(r.pair(i, 100))
	}
	r.checkpoint()
	f, v := r.Files()[0], r.View(everything)
	defer v.Close()
	content := bytes.Clone(r.disk.names[f.Name].data)
	clear(content[:pairs/2*(100+checksumBytes)])
	in, lost := &countingReader{ReaderAt: bytes.NewReader(content)}, 0
	must(t, v.CheckFile(everything, f.Number, in, noPause, func(Finding) { lost++ }))
	if lost != pairs/2 || in.bytes > 4*len(content) {
		t.Fatalf("%d values are lost, and %d bytes were read of a file of %d", lost, in.bytes, len(content))
	}
}
