package sim

import (
	"errors"
	"testing"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

func TestParityIsLeftOnlyForRotJustPastTheEndOfTheLog(t *testing.T) {
	sound, opts := memfs.New(), raftlog.Options{SegmentBytes: 64 << 10}
	l, err := raftlog.Open(sound, opts)
	must(err)
	l.UseSectors()
	for i := range 20 {
		if i >= 3 { // The first three make a segment.
			l.Group(2).Reset(raftlog.State{}, 1, 1)
		}
		l.Touch()
		b := l.Seal()
		must(b.Write())
		l.Finish(b)
	}
	name, end := l.LocateEnd()
	from, to := raftlog.ParityOf(name)
	for sectorsPast, wantLeft := range []bool{false, true, false} {
		files, flip := sound.Clone(), flippedByte{name, end + 512*sectorsPast}
		files.Flip(flip.file, flip.offset)
		withholdParity(files, opts, name, []flippedByte{flip})
		if left := string(files.Content(name)[from:to]) == string(sound.Content(name)[from:to]); left != wantLeft {
			t.Fatalf("with rot %d sectors past the end, parity is left: %v", sectorsPast, left)
		}
		if !wantLeft {
			continue
		}
		if again, err := raftlog.Open(files.Clone(), opts); err != nil || again.Synced() != l.Synced() {
			t.Fatalf("with its parity, the log does not open whole: %v", err)
		}
		files.ZeroParity(name)
		if _, err := raftlog.Open(files, opts); !errors.Is(err, raftlog.ErrDamaged) {
			t.Fatalf("with no proof of where it ends, the log opens with %v", err)
		}
	}
}
