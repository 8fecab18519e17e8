package raftlog_test

import (
	"testing"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

func TestAScarceLogFillsNoSpareThatItHasNoRoomFor(t *testing.T) {
	const segment = 1 << 20
	l := open(t, memfs.New(), raftlog.Options{SegmentBytes: segment, RetentionBytes: 16 * segment})
	for i := range 160 {
		if i == 80 {
			l.SetScarce(true)
			l.SetCopyRoom(segment / 4)
		}
		add(l.Group(1), 50_000)
		flush(t, l)
		before := l.DiskBytes()
		doMaintenance(t, l)
		if i >= 80 && l.DiskBytes() > before {
			t.Fatalf("it has taken %d bytes for a spare", l.DiskBytes()-before)
		}
	}
	before := l.DiskBytes()
	l.SetScarce(false)
	doMaintenance(t, l)
	if l.DiskBytes() == before {
		t.Error("it makes no spare when it has room again")
	}
}
