package raftlog_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// byteStride is odd, so a sweep of a file of 32 KB meets every place within a sector.
const byteStride = 31

// This is TestDamageIsNeverTakenForATornTail for format 3. Either the log says that it is damaged, or it ends where it did.
func TestDamageIsNeverTakenForATornTailInSectors(t *testing.T) {
	const entries = 60
	sound := memfs.New()
	l := open(t, sound, raftlog.Options{SegmentBytes: 32 << 10})
	oldMark := sound.Content(raftlog.MarkName)
	churn(t, l, entries, everything)
	lastPayloads := map[string]int{}
	for i := range ranges.Index(entries) {
		name, offset, _ := l.Group(1).Locate(i + 1)
		lastPayloads[name] = offset
	}
	for name, lastPayload := range lastPayloads {
		harms := map[string]func([]byte) []byte{
			"first header": func(b []byte) []byte { b[9] ^= 0x0c; return b },
			"last payload": flipAt(lastPayload),
			"missing":      nil,
		}
		for at := 0; at <= lastPayload; at += 512 {
			harms[fmt.Sprint("cut at ", at)] = func(b []byte) []byte { return b[:at] }
			harms[fmt.Sprint("zeroed from ", at)] = func(b []byte) []byte { clear(b[at:]); return b }
		}
		underOldMark := sound.Clone()
		underOldMark.Corrupt(raftlog.MarkName, func([]byte) []byte { return slices.Clone(oldMark) })
		for state, before := range map[string]*memfs.FS{"as written": sound, "under an old mark": underOldMark, "without parity": dropParity(underOldMark.Clone())} {
			for what, harm := range harms {
				fs := before.Clone()
				if harm == nil {
					must(t, fs.Remove(name))
				} else {
					fs.Corrupt(name, harm)
				}
				if l, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
					must(t, err)
					if err := wholeOrReportedLost(l.Group(1), entries); err != nil {
						t.Fatalf("%s %s, %s: %v", name, what, state, err)
					}
				}
			}
		}
	}
}

// wholeOrReportedLost checks the entries that churn has given g.
func wholeOrReportedLost(g *raftlog.Group, last ranges.Index) error {
	if g.Last() != last {
		return fmt.Errorf("the log ends at %d", g.Last())
	}
	for i := ranges.Index(1); i <= last; i++ {
		got, err := g.Entries(i, i+1, math.MaxUint64)
		if !errors.Is(err, raftlog.ErrLostEntry) && (err != nil || !sameEntry(got[0], entry(i, 1, 1000))) {
			return fmt.Errorf("entry %d is wrong: %v", i, err)
		}
	}
	return nil
}

// Without its parity, the sector after the last frame is all that shows where the log ends. A bad bit there is damage.
func TestNoSingleBitOfAFrameCostsTheLogInSectors(t *testing.T) {
	m := sweptModel(t, 2)
	must(t, m.live(m.fs, 8))
	head, end := open(t, m.fs, m.opts).LocateEnd()
	dropParity(m.fs)
	for _, name := range segmentsOf(t, m.fs) {
		for offset, size := 0, len(m.fs.Content(name)); offset < size; offset += byteStride {
			fs := m.fs.Clone()
			flipBits(fs, name, offset, 1<<(offset%7+offset/7%2))
			l, err := raftlog.Open(fs, m.opts)
			if name == head && offset/512 == end/512+1 && errors.Is(err, raftlog.ErrDamaged) {
				continue
			}
			if err != nil || m.lostIn(l) > 1 {
				t.Fatalf("a bit of byte %d of %s costs several entries, or gives %v", offset, name, err)
			}
		}
	}
}

// A bad byte that Open meets costs nothing. One that the scrub meets first costs at most an entry.
func TestBytesRotInTurnInSectors(t *testing.T) {
	m := sweptModel(t, 2)
	must(t, m.live(m.fs, 8))
	scrubbed := 0
	for _, name := range append(segmentsOf(t, m.fs), raftlog.MarkName) {
		for offset, size := 0, len(m.fs.Content(name)); offset < size; offset += byteStride {
			stopped, running := m.fs.Clone(), m.fs.Clone()
			stopped.Flip(name, offset)
			l, err := raftlog.Open(stopped, m.opts)
			if err != nil || m.lostIn(l) > 0 {
				t.Fatalf("byte %d of %s costs an entry, or gives %v", offset, name, err)
			}
			head, _ := l.LocateEnd()
			if from, to := raftlog.ParityOf(name); l.DamagedFiles() == 0 || name == head && from <= offset && offset < to {
				continue // Each batch writes the head's parity anew.
			}
			scrubbed++
			l = open(t, running, m.opts)
			running.Flip(name, offset)
			scrub(l)
			for again := true; again; again = l.Healing() {
				reclaim(l, func(*raftlog.Group, bool) (ranges.Index, bool) { return 0, false })
				flush(t, l)
			}
			healed, err := raftlog.Open(running, m.opts)
			if err != nil || l.DamagedFiles() != 1 || healed.DamagedFiles() != 0 || m.lostIn(healed) > 1 {
				t.Fatalf("byte %d of %s is not healed: %v", offset, name, err)
			}
		}
	}
	if scrubbed == 0 {
		t.Error("no byte counted as damage")
	}
}
