package raftlog_test

import (
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

func flipBits(fs *memfs.FS, name string, offset int, bits byte) {
	fs.Corrupt(name, func(b []byte) []byte { b[offset] ^= bits; return b })
}

func TestNoSingleBitOfASegmentCostsTheLog(t *testing.T) {
	m := sweptModel(t, 2)
	must(t, m.live(m.fs, 8))
	dropParity(m.fs)
	for _, name := range segmentsOf(t, m.fs) {
		for offset := range m.fs.Content(name) {
			fs := m.fs.Clone()
			flipBits(fs, name, offset, 1<<(offset%7+offset/7%2))
			l, err := raftlog.Open(fs, m.opts)
			if err != nil {
				t.Fatalf("a bit of byte %d of %s: %v", offset, name, err)
			}
			lost := 0
			for id := range modelGroups {
				n, _ := m.compare(l, id)
				lost += n
			}
			if lost > 1 {
				t.Fatalf("a bit of byte %d of %s costs %d entries", offset, name, lost)
			}
		}
	}
}

func TestTwoBitsOfARecordAreNeverMendedWrongly(t *testing.T) {
	sound, l := threeEntries(t, 100)
	name, payload := middleOf(l, 2, 0)
	for offset := payload - 40; offset < payload; offset++ {
		for _, bits := range []byte{0x03, 0x81, 0x18} {
			fs := dropParity(sound.Clone())
			flipBits(fs, name, offset, bits)
			if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
				t.Fatalf("bits %x of byte %d: %v", bits, offset, err)
			}
		}
	}
}

func TestABadSectorInAStoppedLogDoesNotCostTheStore(t *testing.T) {
	fs, _ := threeEntries(t, 100)
	fs.Spoil(firstSegment(t, fs), 0)
	_, err := raftlog.Open(fs, small)
	must(t, err)
}

// A node that stops waits for this.
func TestALogOpensOnceNoDamageIsOnDisk(t *testing.T) {
	fs, l := threeEntries(t, 100)
	fs.Flip(firstSegment(t, fs), 0)
	scrub(l)
	for step := 0; l.DamageOnDisk(); step++ {
		if step%2 == 0 {
			reclaim(l, oddOnly)
		} else {
			flush(t, l)
		}
	}
	open(t, fs, small)
}

// votes returns a log with one frame, in which each of so many ranges votes, and how far into the segment each vote lies.
func votes(t *testing.T, groups int) (fs *memfs.FS, name string, offsets []int) {
	fs = memfs.New()
	l := open(t, fs, raftlog.Options{SegmentBytes: 1 << 20})
	for id := range groups {
		l.Group(ranges.RangeID(id+1)).Append(raftlog.State{Replica: 1, Term: 2, Vote: 3}, nil)
	}
	flush(t, l)
	name = firstSegment(t, dropParity(fs))
	for content, end := fs.Content(name), 32; len(offsets) < groups; {
		end += int(content[inFile(t, end)])
		offsets = append(offsets, end-5)
	}
	return fs, name, offsets
}

// In a frame of over 656 bytes there are sets of four bits that leave its checksum as it is. With three of
// them flipped, the fourth looks like the one to mend.
func TestThreeFlippedBitsDoNotPassForAnother(t *testing.T) {
	fs, name, offsets := votes(t, 200)
	type bit struct {
		offset int
		mask   byte
		effect uint32
	}
	var bits []bit
	blank, table := make([]byte, offsets[len(offsets)-1]+1), crc32.MakeTable(crc32.Castagnoli)
	for _, offset := range offsets {
		for mask := byte(1); mask < 0x80; mask <<= 1 {
			changed := slices.Clone(blank)
			changed[offset] = mask
			bits = append(bits, bit{offset, mask, crc32.Checksum(changed, table) ^ crc32.Checksum(blank, table)})
		}
	}
	pairs := map[uint32]int{}
	for i, a := range bits {
		for _, b := range bits[:i] {
			other, found := pairs[a.effect^b.effect]
			if !found {
				pairs[a.effect^b.effect] = i
				continue
			}
			for _, wrong := range []bit{a, b, bits[other]} {
				flipBits(fs, name, inFile(t, wrong.offset), wrong.mask)
			}
			if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
				t.Fatalf("a log with three wrong votes opens with %v", err)
			}
			return
		}
	}
	t.Fatal("there are no such bits")
}

func TestOneBitIsMendedAnywhereInALargeFrame(t *testing.T) {
	const groups = 3000
	sound, name, offsets := votes(t, groups)
	for offset := offsets[groups-10]; offset < offsets[groups-9]; offset++ {
		fs := sound.Clone()
		flipBits(fs, name, inFile(t, offset), 1<<(offset%8))
		for g := range open(t, fs, small).Groups() {
			if g.State() != (raftlog.State{Replica: 1, Term: 2, Vote: 3}) {
				t.Fatalf("after a bit of byte %d, %v has %+v", offset, g.ID(), g.State())
			}
		}
	}
}

// A recovery reads a retired store's log in this way, and fails for good if it is promised an entry that does not read.
func TestAMendedEntryReadsFromALogThatIsNotWritten(t *testing.T) {
	fs, l := threeEntries(t, 100)
	name, payload := middleOf(l, 2, 0)
	flipBits(dropParity(fs), name, payload-5, 1)
	_, err := open(t, raftlog.ReadOnly(fs), small).Group(2).Entries(1, 4, math.MaxUint64)
	must(t, err)
}

func TestEachBitOfAFrameIsMended(t *testing.T) {
	sound := memfs.New()
	l := open(t, sound, small)
	start := l.Appended()
	for _, id := range []ranges.RangeID{1, 2, 2, 300} {
		add(l.Group(id), 0)
		l.Group(id+1).Append(raftlog.State{Replica: 1, Term: 200, Vote: 3}, nil)
	}
	flush(t, l)
	name := firstSegment(t, dropParity(sound))
	size, compared := int(l.Synced()-start), len(sound.Content(name))
	if inSectors(t) {
		compared = size // Open writes the stamp and the parity anew.
	}
	for bit := range 8 * size {
		fs := sound.Clone()
		flipBits(fs, name, bit/8, 1<<(bit%8))
		if _, err := raftlog.Open(fs, small); err != nil || !slices.Equal(fs.Content(name)[:compared], sound.Content(name)[:compared]) {
			t.Fatalf("bit %d of byte %d is not put right: %v", bit%8, bit/8, err)
		}
	}
}
