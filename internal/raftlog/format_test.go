package raftlog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/ranges"
)

func FuzzReplayFrame(f *testing.F) {
	blank := func() *Log { return &Log{byID: map[ranges.RangeID]*Group{}, segments: []*segment{{}}} }
	l := blank()
	l.Group(1).Reset(State{Replica: 1}, 4, 2)
	l.Group(1).Append(State{Term: 3}, []*raftpb.Entry{{Index: new(uint64(5)), Data: []byte("v")}})
	f.Add(l.pending.bytes)
	f.Fuzz(func(_ *testing.T, b []byte) {
		salt(0).readFrame(b, 0)
		blank().replayFrame(frame{bytes: b})
	})
}
