package fork

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

func TestWhatALeadersMessageShows(t *testing.T) {
	const term = viewtest.Term
	// The replica has committed one entry, and has one more. after counts from the former.
	for name, c := range map[string]struct {
		kind  raftpb.MessageType
		after ranges.Index
		term  ranges.Term // That the leader has there.
		want  error
	}{
		"the same committed entry":        {raftpb.MsgApp, 0, term, nil},
		"another committed entry":         {raftpb.MsgApp, 0, term + 1, ErrForked},
		"another uncommitted entry":       {raftpb.MsgApp, 1, term + 1, nil},
		"an acknowledged entry":           {raftpb.MsgHeartbeat, 1, term, nil},
		"one that the leader has dropped": {raftpb.MsgHeartbeat, 1, 0, nil},
		"one that the log has replaced":   {raftpb.MsgHeartbeat, 1, term + 1, ErrForgotten},
		"one that the log lacks":          {raftpb.MsgHeartbeat, 2, term, ErrForgotten},
	} {
		r := viewtest.New(t, viewtest.Voters())
		r.Append(1)
		m, index := r.NewMessage(c.kind, 1), uint64(r.Commit+c.after)
		m.Index, m.Commit, m.LogTerm = &index, &index, new(uint64(c.term))
		err := CheckAcknowledged(r.Own, m, wire.Extra{CommitTerm: c.term})
		if err == nil && c.kind == raftpb.MsgApp {
			err = CheckAppend(r.Own, m)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Two leaders of one term give their entries the same indexes and terms, so only the contents differ.
func TestAFollowerComparesHowTheTermsBegan(t *testing.T) {
	for name, c := range map[string]struct {
		bytes []int // Of the leader's entries. The follower has one of one byte.
		want  error
	}{
		"the same entry": {[]int{1, 5}, nil},
		"another entry":  {[]int{2}, ErrForked},
		"a shorter log":  {nil, ErrForked},
	} {
		leader, follower := viewtest.New(t, viewtest.Voters()), viewtest.New(t, viewtest.Voters())
		for _, r := range []*viewtest.Range{leader, follower} {
			*r.State = *statemachine.New(0, r.Desc()) // So the term begins in the log.
		}
		for _, bytes := range c.bytes {
			leader.Append(bytes)
		}
		m := leader.NewMessage(raftpb.MsgApp, 2)
		m.Index, m.LogTerm = new(uint64(follower.Append(1))), new(uint64(viewtest.Term))
		var j Junction
		question := j.Ask(follower.Own, 1, m)
		if question == nil || j.Ask(follower.Own, 1, m) != nil {
			t.Fatalf("%s: it does not ask exactly once", name)
		}
		err := j.CheckAnswer(follower.Own, 1, *Answer(leader.Own, *question))
		follower.Wait(compareEvery)
		if asksAgain := j.Ask(follower.Own, 1, m) != nil; !errors.Is(err, c.want) || (err == nil && asksAgain) {
			t.Errorf("%s: %v, and it asks again: %v", name, err, asksAgain)
		}
	}
}
