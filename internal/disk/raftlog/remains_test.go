package raftlog_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// checkPart requires that part holds nothing but what the log held at its end.
func (m *model) checkPart(part *raftlog.Log) {
	m.t.Helper()
	for g := range part.Groups() {
		v := m.at(int(g.ID()), part.Synced())
		for i := g.Truncated() + 1; i <= g.Last(); i++ {
			if g.Last() != v.last() || i <= v.base {
				m.t.Fatalf("%v has (%d, %d], and not a part of (%d, %d]", g.ID(), g.Truncated(), g.Last(), v.base, v.last())
			} else if slices.Contains(g.AllLost(), i) {
				continue
			}
			if got, err := g.Entries(i, i+1, math.MaxUint64); err != nil || !sameEntry(got[0], v.entries[i-v.base-1]) {
				m.t.Fatalf("entry %d of %v reads as %v, %v", i, g.ID(), got, err)
			}
		}
	}
}

func TestTheRemainsOfALogHoldOnlyWhatWasWritten(t *testing.T) {
	for seed := range uint64(6) {
		m := sweptModel(t, seed)
		must(t, m.live(m.fs, 40)) // Files have been recycled by then.
		dropParity(m.fs)
		for _, name := range append(segmentsOf(t, m.fs), raftlog.MarkName) {
			for offset := 0; offset < len(m.fs.Content(name)); offset += 512 {
				for _, harm := range []func(*memfs.FS){
					func(fs *memfs.FS) { fs.Spoil(name, offset) },
					func(fs *memfs.FS) { fs.Corrupt(name, func(b []byte) []byte { return b[:offset] }) },
					func(fs *memfs.FS) {
						fs.Corrupt(name, func(b []byte) []byte { clear(b[offset:min(offset+512, len(b))]); return b })
					},
				} {
					fs := m.fs.Clone()
					harm(fs)
					before := slices.Clone(fs.Content(name))
					remains, err := raftlog.OpenRemains(fs, m.opts)
					must(t, err)
					for _, part := range remains.Parts {
						m.checkPart(part)
					}
					remains.Close()
					if !bytes.Equal(fs.Content(name), before) {
						t.Fatalf("%s has changed", name)
					}
				}
			}
		}
	}
}

func TestTheRemainsOfALogLackOnlyTheFramesThatAreDamaged(t *testing.T) {
	const entries = 40
	sound := memfs.New()
	opts := raftlog.Options{SegmentBytes: 4096}
	l := open(t, sound, opts)
	for range entries {
		add(l.Group(2), 300)
		flush(t, l)
	}
	dropParity(sound)
	lacking := func(fs *memfs.FS) (lacks []ranges.Index) {
		remains, err := raftlog.OpenRemains(fs, opts)
		must(t, err)
		if remains.Damage == nil {
			t.Fatal("no damage is reported")
		}
		for i := ranges.Index(1); i <= entries; i++ {
			if !slices.ContainsFunc(remains.Parts, func(part *raftlog.Log) bool { g := part.Group(2); return g.Truncated() < i && i <= g.Last() }) {
				lacks = append(lacks, i)
			}
		}
		return lacks
	}
	loseMark := func(fs *memfs.FS) *memfs.FS { must(t, fs.Remove(raftlog.MarkName)); return fs }
	if lacks := lacking(loseMark(sound.Clone())); lacks != nil {
		t.Errorf("the mark costs the entries %v", lacks)
	}
	for i := ranges.Index(1); i <= entries; i++ {
		fs := sound.Clone()
		name, payload, _ := l.Group(2).Locate(i)
		fs.Corrupt(name, func(b []byte) []byte { clear(b[payload-50 : payload]); return b })
		if lacks := lacking(fs); !slices.Equal(lacks, []ranges.Index{i}) {
			t.Errorf("the frame of entry %d costs the entries %v", i, lacks)
		}
		if lacks := lacking(loseMark(fs)); !slices.Equal(lacks, []ranges.Index{i}) {
			t.Errorf("the frame of entry %d and the mark cost the entries %v", i, lacks)
		}
	}
}
