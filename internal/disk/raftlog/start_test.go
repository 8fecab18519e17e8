package raftlog_test

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/uring"
	"github.com/drover-kv/drover/internal/net/poll"
)

func TestStartAndWriteMakeOneLog(t *testing.T) {
	wake, err := poll.NewSignal()
	must(t, err)
	ring, err := uring.New(wake.FD())
	if err != nil {
		t.Skip(err)
	}
	defer ring.Close()
	dir, opts := t.TempDir(), raftlog.Options{SegmentBytes: 64 << 10}
	readMark := func() string {
		b, err := os.ReadFile(filepath.Join(dir, "MARK"))
		must(t, err)
		return string(b)
	}

	const batches = 200
	l, started := open(t, raftlog.Dir(dir), opts), 0
	for i := range batches {
		add(l.Group(1), 1+i*37%3000)
		batch, ended, oldMark := l.Seal(), false, readMark()
		if batch.Start(ring, func(err error) { must(t, err); ended = true }) {
			for started++; !ended; ring.Reap() {
				wake.Await(500 * time.Microsecond)
				wake.Clear()
			}
		} else {
			must(t, batch.Write())
		}
		if (readMark() == oldMark) != inSectors(t) {
			t.Fatalf("batch %d must write the mark in format 2, and only then", i)
		}
		l.Finish(batch)
		doMaintenance(t, l)
	}
	if started < batches/2 || started == batches {
		t.Errorf("the ring took %d of %d batches, and should take all but those that grow a file", started, batches)
	}

	payloads := func(l *raftlog.Log) (all [][]byte) {
		entries, err := l.Group(1).Entries(1, batches+1, math.MaxUint64)
		must(t, err)
		for _, e := range entries {
			all = append(all, e.GetData())
		}
		must(t, l.Close())
		return all
	}
	if before := payloads(l); len(before) != batches || !reflect.DeepEqual(payloads(open(t, raftlog.Dir(dir), opts)), before) {
		t.Error("the log has changed by being opened again")
	}
}
