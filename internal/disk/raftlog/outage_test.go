package raftlog

import (
	"errors"
	"math"
	"os"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A failingFile is on a disk whose reads fail while *fails is true.
type failingFile struct {
	OSFile
	fails *bool
}

func (f failingFile) ReadAt(b []byte, offset int64) (int, error) {
	if *f.fails {
		return 0, syscall.EIO
	}
	return f.OSFile.ReadAt(b, offset)
}

// A lost entry is truncated, or replaced by a placeholder, and so stays lost when the disk is back.
func TestAnOutageLosesNoEntryOfARunningLog(t *testing.T) {
	for _, endsAtProbe := range []bool{false, true} {
		var fails bool
		fs := Dir(t.TempDir()).Wrapped(func(f OSFile) OSFile { return failingFile{f, &fails} })
		l, err := Open(fs, Options{CacheBytes: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		g := l.Group(2)
		g.Append(State{Replica: 1, Term: 1}, []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, 100)}})
		b := l.Seal()
		if err := b.Write(); err != nil {
			t.Fatal(err)
		}
		l.Finish(b)
		l.TrimCache()

		real := probeDisk
		probeDisk = func(string) error {
			if endsAtProbe {
				fails = false
				return nil
			}
			return &os.PathError{Op: "read", Err: syscall.EIO}
		}
		fails = true
		_, err = g.Entries(1, 2, math.MaxUint64)
		probeDisk = real
		if (endsAtProbe && err != nil) || (!endsAtProbe && !errors.Is(err, ErrOutage)) || g.Lost() != 0 || l.DamagedFiles() != 0 {
			t.Errorf("the read ends with %v, and entry %d is lost", err, g.Lost())
		}
	}
}
