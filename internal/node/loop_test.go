package node

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/raftlog"
	"github.com/drover-kv/drover/internal/raftlog/memfs"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/storage/memengine"
	"github.com/drover-kv/drover/internal/store"
)

func TestAnEntryThatRotsUnderARunningNodeRestartsIt(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	files, engine := memfs.New(), memengine.New()
	must(store.Found(engine, ranges.Founding(ranges.FirstRange, 1)))
	log, err := raftlog.Open(files, raftlog.Options{CacheBytes: 1})
	must(err)
	g := log.Group(ranges.FirstRange)
	g.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	g.Append(raftlog.State{Replica: 1, Term: 1, Commit: 2}, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("victim")}})
	batch := log.Seal()
	must(batch.Write())
	log.Finish(batch)
	names, err := files.List()
	must(err)
	for _, name := range names {
		files.Corrupt(name, func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("victim"), []byte("rotten")) })
	}

	s, err := store.Open(store.Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, env{&worker{crew: newCrew()}}, log, engine)
	must(err)
	l := newLoop(1<<20, new(meter))
	l.store = s
	if err := l.run(t.Context().Done()); untrustworthy(err) || !errors.Is(err, raftlog.ErrLostEntry) {
		t.Errorf("the loop ended with %v", err)
	}
}
