package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func FuzzReplayFrame(f *testing.F) {
	blank := func() *Log { return &Log{byID: map[ranges.RangeID]*Group{}, segments: []*segment{{}}} }
	l := blank()
	l.Group(1).Reset(State{Replica: 1}, 4, 2)
	l.Group(1).Append(State{Term: 3}, []*raftpb.Entry{{Index: new(uint64(5)), Data: []byte("v")}})
	f.Add(l.pending.bytes)
	f.Fuzz(func(_ *testing.T, b []byte) {
		salt(0).readFrame(b, 0)
		if f := (frame{bytes: b}); f.findEntries() {
			blank().replayFrame(f, nil)
		}
	})
}

func TestAnotherFormatIsRefusedButIsNotDamage(t *testing.T) {
	b := mark{firstFile: 1}.encode()
	le.PutUint32(b[4:], formatVersion+1)
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	if _, err := decodeMark(b); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format version") {
		t.Fatal(err)
	}
}

func TestTheFormatOnDiskIsPinned(t *testing.T) {
	l := &Log{byID: map[ranges.RangeID]*Group{}, segments: []*segment{{}}}
	l.Group(1).Reset(State{Replica: 6}, 4, 2)
	l.Group(1).Append(State{Replica: 6, Term: 3}, []*raftpb.Entry{{Index: new(uint64(5)), Term: new(uint64(3)), Data: []byte("v")}})
	got := fmt.Sprintf("%x %x", mark{salt: 1, firstFile: 2, first: 3, synced: 4}.encode(), l.pending.bytes[headerBytes:])
	if got != "9a68235002000000010000000200000003000000000000000400000000000000 0b010106000000000402000b00010600030000040201000000000100000003000000000000000076" {
		t.Errorf("the format has changed, and logs in the old one must stay readable (see package version): %s", got)
	}
}
