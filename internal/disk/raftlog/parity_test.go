package raftlog_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// dropParity leaves the mark's file as version 0.1.0 makes it, and zeroes the parity of format 3, so that Open can rebuild nothing.
func dropParity(fs *memfs.FS) *memfs.FS {
	fs.Corrupt(raftlog.MarkName, func(b []byte) []byte { return b[:32] })
	names, _ := fs.List()
	for _, name := range names {
		fs.ZeroParity(name)
	}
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
	fs.Spoil(firstSegment(t, fs), 0)
	if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// Otherwise the node would restart for ever. A recovery still gets the page's entries.
func TestARebuiltPageThatCannotBeWrittenIsDamage(t *testing.T) {
	fs, _ := threeEntries(t, 100)
	fs.Spoil(firstSegment(t, fs), 0)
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

// The first version syncs the mark as it opens the log, and then hardly ever. So after a power cut,
// frames that it has acknowledged may lie beyond both marks, in the page in which the parity ends.
func TestAParityIsNotUsedOnceTheFirstVersionHasOpenedTheLog(t *testing.T) {
	for how, harm := range sectorHarms {
		fs, l := threeEntries(t, 30)
		left := fs.Content(raftlog.MarkName)
		markAsTheFirstVersion(left, l.Synced())
		add(l.Group(2), 30)
		flush(t, l)
		fs.Corrupt(raftlog.MarkName, func([]byte) []byte { return left })
		if last := open(t, fs.Clone(), small).Group(2).Last(); last != 4 {
			t.Fatalf("the sound log has %d entries", last)
		}
		harm(fs, firstSegment(t, fs), 0)
		if l, err := raftlog.Open(fs, small); err == nil && l.Group(2).Last() != 4 {
			t.Errorf("%s: the last entry is taken for never written", how)
		} else if err != nil && !errors.Is(err, raftlog.ErrDamaged) {
			t.Errorf("%s: %v", how, err)
		}
	}
}

func TestARebuiltPayloadThatCannotBeWrittenCostsOnlyItsEntry(t *testing.T) {
	const size = 10_000
	for how, harm := range sectorHarms {
		fs, l := threeEntries(t, size)
		name, offset := middleOf(l, 2, size)
		harm(fs, name, offset)
		failed := false
		fs.SetHook(func(op memfs.Op, file string) error {
			if op != memfs.Write || file != name || failed {
				return nil
			}
			failed = true
			return syscall.EIO
		})
		l, err := raftlog.Open(fs, small)
		if err != nil {
			t.Fatalf("%s: %v", how, err)
		}
		expectLost(t, l.Group(2), size)
	}
}

// garble changes some or all of the page around offset.
func garble(rng *rand.Rand, fs *memfs.FS, name string, offset int) {
	fs.Corrupt(name, func(b []byte) []byte {
		size := []int{1, 32, 512, 4096}[rng.IntN(4)]
		from := offset / size * size
		bad := b[from:min(from+size, len(b))]
		for i, mask := 0, byte(rng.IntN(2)*0xff); i < len(bad); i++ {
			bad[i] = byte(rng.Uint32()) & mask
		}
		return b
	})
}

// The work goes on in the log that was rebuilt, so each parity also depends on how the last page was mended.
func TestRandomWorkSurvivesABadPageAfterEachPowerCut(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := sweptModel(t, seed)
			m.opts.SegmentBytes, m.opts.RetentionBytes, m.opts.LimitBytes = 4096<<(seed%3), 2000<<(seed%4), 60_000
			m.log = open(t, m.fs, m.opts)
			rebuilt := 0
			for range 60 {
				for range m.rng.IntN(80) {
					switch n := m.rng.IntN(100); {
					case n < 45:
						m.change()
					case n < 78:
						m.advanceBatch()
					case n < 90:
						m.advanceMaintenance()
					default:
						reclaim(m.log, m.truncateThrough)
					}
				}
				m.restartWithABadPage()
				rebuilt += int(m.log.DamagedFiles())
			}
			if rebuilt < 10 {
				t.Errorf("only %d pages were rebuilt", rebuilt)
			}
		})
	}
}

// restartWithABadPage cuts the power, perhaps as a frame or the mark is being synced, and damages one page.
func (m *model) restartWithABadPage() {
	tornMark := false
	if m.batch != nil && !m.written {
		tornMark = m.rng.IntN(2) == 0
		m.fs.SetHook(func(op memfs.Op, name string) error {
			if op == memfs.SyncFile && tornMark == (name == raftlog.MarkName) {
				return errCrashed
			}
			return nil
		})
		_ = m.batch.Write()
		m.fs.SetHook(nil)
	}
	m.fs.Crash(m.rng)
	names := append(segmentsOf(m.t, m.fs), raftlog.MarkName)
	name := names[m.rng.IntN(len(names))]
	offset := m.rng.IntN(len(m.fs.Content(name)))
	acknowledged := name == raftlog.MarkName
	if g := m.log.Group(ranges.RangeID(m.rng.IntN(3))); g.Last() > g.Truncated() && m.rng.IntN(4) > 0 {
		i := m.between(g.Truncated()+1, g.Last())
		if file, at, synced := g.Locate(i); synced && at < len(m.fs.Content(file)) {
			name, offset, acknowledged = file, at, true
		}
	}
	fs := m.fs.Clone()
	if acknowledged && m.rng.IntN(3) == 0 { // Elsewhere it may stay unreadable, and meet the next bad page.
		fs.Spoil(name, offset)
	} else {
		garble(m.rng, fs, name, offset)
	}
	if l, err := raftlog.Open(fs.Clone(), m.opts); tornMark && errors.Is(err, raftlog.ErrDamaged) {
		fs = m.fs
	} else if err != nil {
		m.t.Fatalf("byte %d of %s: %v", offset, name, err)
	} else if len(l.WithLostEntries()) > 0 && (tornMark || l.Synced() > m.synced) {
		fs = m.fs // The parity is torn, or does not cover the last frame.
	}
	sound := m.fs.Content(name)
	m.fs = fs
	m.fs.SetHook(func(memfs.Op, string) error { m.checkCrash(); return nil }) // Also while the page is written again.
	m.log, m.batch, m.maintenance = open(m.t, fs, m.opts), nil, nil
	m.fs.SetHook(nil)
	m.check(m.log)
	if name != raftlog.MarkName && !inSectors(m.t) {
		fs.Corrupt(name, func(b []byte) []byte { // Nothing mends the zeros between frames, which would be a second bad page.
			for i := range sound {
				if sound[i] == 0 {
					b[i] = 0
				}
			}
			return b
		})
	}
	m.synced = m.log.Synced()
	for id := range m.versions {
		m.versions[id] = slices.DeleteFunc(m.versions[id], func(v version) bool { return v.at > m.synced })
	}
}

// The parity makes a page out of any damage, and only the checksums refuse it.
func TestWideDamageIsNeverRebuiltWrongly(t *testing.T) {
	for seed := range uint64(4) {
		m := sweptModel(t, seed)
		must(t, m.live(m.fs, 40))
		for _, name := range append(segmentsOf(t, m.fs), raftlog.MarkName) {
			for _, harm := range []func(*memfs.FS){
				func(fs *memfs.FS) { must(t, fs.Remove(name)) },
				func(fs *memfs.FS) { fs.Corrupt(name, func(b []byte) []byte { clear(b); return b }) },
				func(fs *memfs.FS) { fs.Corrupt(name, func(b []byte) []byte { return b[:min(len(b)/2, 600)] }) },
			} {
				fs := m.fs.Clone()
				harm(fs)
				if l, err := raftlog.Open(fs, m.opts); !errors.Is(err, raftlog.ErrDamaged) {
					must(t, err)
					m.lostIn(l)
				}
			}
		}
	}
}

// The second mark may be very old after the first version has run, and name files that have been reused since.
func TestAnOldSecondMarkNeverOpensAnOldLog(t *testing.T) {
	for seed := range uint64(6) {
		m := sweptModel(t, seed)
		var marks [][]byte
		for range 40 {
			must(t, m.live(m.fs, 1+m.rng.IntN(8)))
			marks = append(marks, m.fs.Content(raftlog.MarkName))
			for _, old := range marks {
				fs := m.fs.Clone()
				fs.Corrupt(raftlog.MarkName, func([]byte) []byte { return append(make([]byte, 32), old[32:]...) })
				if l, err := raftlog.Open(fs, m.opts); !errors.Is(err, raftlog.ErrDamaged) {
					must(t, err)
					m.check(l)
				}
			}
		}
	}
}

// Such rot harms no frame, but a page that was rebuilt beside it would be wrong.
func TestTheScrubFindsRotBetweenFrames(t *testing.T) {
	for _, size := range []int{110, 20_000} { // Less than one step of the scrub, and more.
		_, l := threeEntries(t, size)
		name, to, _ := l.Group(2).Locate(3)
		for offset := to - 100; offset < to; offset++ {
			fs, l := threeEntries(t, size)
			fs.Flip(name, offset)
			scrub(l)
			if l.DamagedFiles() == 0 {
				t.Fatalf("with entries of %d bytes, the scrub passes over byte %d", size, offset)
			}
		}
	}
}

// A torn write can leave a frame whole but not its padding, if the sector that was lost already began with the frame's last bytes.
func TestATornFrameThatIsWholeLeavesNothingForTheScrub(t *testing.T) {
	const size = 110
	fs, l := threeEntries(t, size)
	mark := fs.Content("MARK")
	add(l.Group(2), size)
	flush(t, l)
	name, offset, _ := l.Group(2).Locate(4)
	fs.Corrupt("MARK", func([]byte) []byte { return mark })
	fs.Flip(name, offset+size)

	l = open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
	add(l.Group(2), size)
	flush(t, l)
	scrub(l)
	if last := l.Group(2).Last(); last != 5 || l.DamagedFiles() != 0 {
		t.Errorf("%d entries, and %d damaged files", last, l.DamagedFiles())
	}
}

// The first version leaves that padding as it is, and the frame is confirmed by the time that this one starts.
func TestPaddingThatTheFirstVersionHasLeftTornIsNoDamage(t *testing.T) {
	const size = 110
	fs, l := threeEntries(t, size)
	left := fs.Content(raftlog.MarkName)
	for range 2 {
		add(l.Group(2), size)
		flush(t, l)
	}
	name, offset, _ := l.Group(2).Locate(4)
	fs.Flip(name, offset+size)
	markAsTheFirstVersion(left, l.Synced())
	fs.Corrupt(raftlog.MarkName, func([]byte) []byte { return left })

	open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	l = open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
	scrub(l)
	if l.DamagedFiles() != 0 {
		t.Error("the scrub finds damage")
	}
}

func markAsTheFirstVersion(file []byte, synced raftlog.Position) {
	binary.LittleEndian.PutUint64(file[24:], uint64(synced))
	binary.LittleEndian.PutUint32(file, crc32.Checksum(file[4:32], crc32.MakeTable(crc32.Castagnoli)))
}

// A power cut leaves any of the sectors that were being written to the mark's file. Some of those writes also free a segment.
func TestABadPageIsRebuiltAfterAPowerCutHasTornTheParity(t *testing.T) {
	const size = 5000
	opts := raftlog.Options{SegmentBytes: 32 << 10, RetentionBytes: 64 << 10}
	fs, rng := memfs.New(), rand.New(rand.NewPCG(1, 1))
	l, freed := open(t, fs, opts), false
	for n := ranges.Index(1); n <= 60; n++ {
		if n%7 == 0 { // So that a start comes before the writes of both parities.
			l = open(t, fs, opts)
		}
		before := fs.Content(raftlog.MarkName)
		reclaim(l, func(*raftlog.Group, bool) (ranges.Index, bool) { return n - min(n, 5), false })
		add(l.Group(2), size)
		flush(t, l)
		after := fs.Content(raftlog.MarkName)
		freed = freed || !bytes.Equal(before[16:24], after[16:24])
		for range 20 * min(n/4, 1) {
			torn := fs.Clone()
			torn.Corrupt(raftlog.MarkName, func(b []byte) []byte {
				for at := 0; at < len(b); at += 512 {
					if rng.IntN(2) == 0 {
						copy(b[at:at+512], before[at:])
					}
				}
				return b
			})
			name, offset, _ := l.Group(2).Locate(n - 2)
			sectorHarms[[]string{"unreadable", "zeroed"}[rng.IntN(2)]](torn, name, offset&^511)
			if g := open(t, torn, opts).Group(2); g.Last() != n || g.Lost() != 0 {
				t.Fatalf("of %d entries %d are left, and entry %d is lost", n, g.Last(), g.Lost())
			}
		}
		doMaintenance(t, l)
	}
	if !freed {
		t.Error("no segment was freed")
	}
}

// The earlier parity must not mend a page in which the first version may have acknowledged frames beyond its mark.
func TestAnEarlierParityIsNotUsedOnceTheFirstVersionHasWritten(t *testing.T) {
	const size = 30
	fs, l := threeEntries(t, size)
	left := fs.Content(raftlog.MarkName)
	add(l.Group(2), size)
	flush(t, l)
	markAsTheFirstVersion(left, l.Synced())
	fifth := l.Synced()
	add(l.Group(2), size)
	flush(t, l)
	fs.Corrupt(raftlog.MarkName, func([]byte) []byte { return left })
	fs.Corrupt(firstSegment(t, fs), func(b []byte) []byte { clear(b[:64]); clear(b[fifth:]); return b })
	if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
