package store

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
)

// If the second loop waited for the first, this would hang.
func TestALoopThatIsHeldUpHoldsUpOnlyItsShard(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	l.run(s, time.Second)
	first, second := s.NewLoop(0, 2), s.NewLoop(1, 2)
	held, release, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s.shardOf(ranges.FirstRange + 1).mailbox.addCall(func() { close(held); <-release })
	go func() { first.Turn(); close(ended) }()
	<-held

	code, posted := wire.Unknown, false
	s.Post(func() { posted = true })
	put := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), ID: wire.WriteID{Session: 1, Seq: 1}, Since: l.now, Deadline: clock.Never}
	s.Submit(put, func(resp wire.Response) { code = resp.Code })
	for range 5 {
		for second.Turn(); len(l.jobs) > 0; l.jobs = l.jobs[1:] {
			l.jobs[0]()
		}
	}
	if code != wire.OK || posted {
		t.Errorf("meanwhile a write ended with code %d, and what must run alone has run: %v", code, posted)
	}
	close(release)
	<-ended
	if !posted {
		t.Error("the loop that was held up did not run what had waited for it")
	}
}

func TestAnswersPassAppendsWhichKeepTheirOrder(t *testing.T) {
	const budget = 3
	var box mailbox
	var turn mail
	var got []ranges.RangeID
	add := func(kind raftpb.MessageType, ids ...ranges.RangeID) {
		for _, id := range ids {
			box.addMessage(2, &wire.Message{Kind: wire.KindRaft, Range: id, Raft: raftgroup.NewMessage(kind, 2, 1, 1)})
		}
	}
	take := func() {
		box.collect(&turn, budget)
		for _, e := range slices.Concat(turn.answers, turn.nextAppends(budget)) {
			got = append(got, e.msg.Range)
		}
		turn.finish(budget)
	}
	add(raftpb.MsgApp, 1, 2, 3, 4, 5)
	add(raftpb.MsgAppResp, 10)
	take()
	add(raftpb.MsgTimeoutNow, 6)
	add(raftpb.MsgVote, 11)
	take()
	take()
	if want := []ranges.RangeID{10, 1, 2, 3, 11, 4, 5, 6}; !slices.Equal(got, want) || box.appends.Load() != 0 {
		t.Errorf("the turns took %v and left %d, want %v", got, box.appends.Load(), want)
	}
}
