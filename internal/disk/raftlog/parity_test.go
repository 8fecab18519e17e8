package raftlog_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// dropParity leaves the mark's file as version 0.1.0 makes it, so that Open can rebuild nothing.
func dropParity(fs *memfs.FS) *memfs.FS {
	fs.Corrupt(raftlog.MarkName, func(b []byte) []byte { return b[:32] })
	return fs
}

var sectorHarms = map[string]func(fs *memfs.FS, name string, offset int){
	"unreadable": (*memfs.FS).Spoil,
	"zeroed": func(fs *memfs.FS, name string, offset int) {
		fs.Corrupt(name, func(b []byte) []byte { clear(b[offset:min(offset+512, len(b))]); return b })
	},
}

// longModel returns a log whose segments have several pages, and whose files have been recycled.
func longModel(t *testing.T, seed uint64) *model {
	m := sweptModel(t, seed)
	m.opts.SegmentBytes, m.opts.RetentionBytes, m.opts.LimitBytes = 16<<10, 40<<10, 100<<10
	must(t, errors.Join(m.live(m.fs, 150), m.live(m.fs, 1+int(seed)*10)))
	return m
}

func (m *model) lostIn(l *raftlog.Log) (lost int) {
	for id := range modelGroups {
		n, _ := m.compare(l, id)
		lost += n
	}
	return lost
}

func TestNoSingleSectorCostsTheLog(t *testing.T) {
	for seed := range uint64(3) {
		m := longModel(t, seed)
		for _, name := range append(segmentsOf(t, m.fs), raftlog.MarkName) {
			for offset := 0; offset < len(m.fs.Content(name)); offset += 512 {
				for how, harm := range sectorHarms {
					fs := m.fs.Clone()
					harm(fs, name, offset)
					for range 2 {
						l, err := raftlog.Open(fs, m.opts)
						if err != nil {
							t.Fatalf("seed %d, byte %d of %s %s: %v", seed, offset, name, how, err)
						} else if lost := m.lostIn(l); lost > 0 {
							t.Fatalf("seed %d, byte %d of %s %s: %d entries are lost", seed, offset, name, how, lost)
						}
						fs.Crash(rand.New(rand.NewPCG(seed, 0)))
					}
				}
			}
		}
	}
}

func TestTwoBadSectorsAreNeverRebuiltWrongly(t *testing.T) {
	m, rng, damaged := longModel(t, 1), rand.New(rand.NewPCG(1, 1)), 0
	names := append(segmentsOf(t, m.fs), raftlog.MarkName)
	for range 500 {
		fs := m.fs.Clone()
		for range 2 {
			name := names[rng.IntN(len(names))]
			sectorHarms[[]string{"unreadable", "zeroed"}[rng.IntN(2)]](fs, name, rng.IntN(len(fs.Content(name)))&^511)
		}
		if l, err := raftlog.Open(fs, m.opts); errors.Is(err, raftlog.ErrDamaged) {
			damaged++
		} else {
			must(t, err)
			m.lostIn(l)
		}
	}
	if damaged == 0 {
		t.Error("no two sectors cost the log")
	}
}

func TestAnUnreadableEndIsRebuiltAfterAPowerCut(t *testing.T) {
	for entries := 1; entries < 70; entries++ {
		fs := memfs.New()
		l := open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
		for range entries {
			add(l.Group(2), 30)
			flush(t, l)
		}
		name, offset := middleOf(l, ranges.Index(entries), 30)
		fs.Crash(rand.New(rand.NewPCG(1, 1)))
		fs.Spoil(name, offset)
		l = open(t, fs, small)
		if g := l.Group(2); int(g.Last()) != entries || g.Lost() != 0 || l.DamagedFiles() != 1 {
			t.Fatalf("of %d entries %d are left, and entry %d is lost", entries, g.Last(), g.Lost())
		}
	}
}

// Version 0.1.0 adds frames, and moves the first mark on, but leaves the parity as it is.
func TestAParityThatIsBehindTheMarkLosesNoFrame(t *testing.T) {
	fs, l := threeEntries(t, 100)
	old := bytes.Clone(fs.Content(raftlog.MarkName))
	add(l.Group(2), 100)
	flush(t, l)
	fs.Corrupt(raftlog.MarkName, func(b []byte) []byte { return append(b[:32], old[32:]...) })
	fs.Spoil(segmentsOf(t, fs)[0], 0)
	if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// Otherwise the node would restart for ever. A recovery still gets the page's entries.
func TestARebuiltPageThatCannotBeWrittenIsDamage(t *testing.T) {
	fs, _ := threeEntries(t, 100)
	fs.Spoil(segmentsOf(t, fs)[0], 0)
	fs.SetHook(failing(memfs.Write, syscall.EIO))
	if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
	remains, err := raftlog.OpenRemains(fs, small)
	must(t, err)
	_, err = remains.Parts[0].Group(2).Entries(1, 4, math.MaxUint64)
	must(t, err)
}

// The second bad byte is in the parity's way wherever it lies in its page.
func TestTwoBadPayloadsCostNoMoreThanTheirEntries(t *testing.T) {
	const size = 5000
	sound, l := threeEntries(t, size)
	name, second, _ := l.Group(2).Locate(2)
	_, third, _ := l.Group(2).Locate(3)
	for offset := third; offset < third+size; offset += 7 {
		fs := sound.Clone()
		fs.Flip(name, second)
		fs.Flip(name, offset)
		if g := open(t, fs, small).Group(2); g.Last() != 3 || slices.Contains(g.AllLost(), 1) {
			t.Fatalf("with byte %d, entries %v of %d are lost", offset, g.AllLost(), g.Last())
		}
	}
}
