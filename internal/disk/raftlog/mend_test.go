package raftlog_test

import (
	"errors"
	"testing"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

func flipBits(fs *memfs.FS, name string, offset int, bits byte) {
	fs.Corrupt(name, func(b []byte) []byte { b[offset] ^= bits; return b })
}

func TestNoSingleBitOfASegmentCostsTheLog(t *testing.T) {
	m := sweptModel(t, 2)
	must(t, m.live(m.fs, 8))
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
			fs := sound.Clone()
			flipBits(fs, name, offset, bits)
			if _, err := raftlog.Open(fs, small); !errors.Is(err, raftlog.ErrDamaged) {
				t.Fatalf("bits %x of byte %d: %v", bits, offset, err)
			}
		}
	}
}

func TestABadSectorInAStoppedLogDoesNotCostTheStore(t *testing.T) {
	if knownbug.Expect(t, "bad-log-record-costs-the-store", "raft log is damaged") {
		return
	}
	fs, _ := threeEntries(t, 100)
	fs.Spoil(segmentsOf(t, fs)[0], 0)
	_, err := raftlog.Open(fs, small)
	must(t, err)
}

// A node that stops waits for this.
func TestALogOpensOnceNoDamageIsOnDisk(t *testing.T) {
	fs, l := threeEntries(t, 100)
	fs.Flip(segmentsOf(t, fs)[0], 0)
	scrub(l)
	for step := 0; l.DamageOnDisk(); step++ {
		if step%2 == 0 {
			l.Reclaim(oddOnly)
		} else {
			flush(t, l)
		}
	}
	open(t, fs, small)
}
