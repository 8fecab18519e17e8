package doubt

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

func TestWhatADoubtKeepsFromRaft(t *testing.T) {
	const term = viewtest.Term
	for name, c := range map[string]struct {
		answers          ranges.ReplicaID // The last replica that has answered, with a log like this one's.
		kind             raftpb.MessageType
		term             ranges.Term
		forbids, refuses bool
	}{
		"a vote, before all have answered": {2, raftpb.MsgVote, term + 1, true, false},
		"a vote, once they have":           {3, raftpb.MsgVote, term + 1, false, false},
		"a vote that may have been used":   {3, raftpb.MsgVote, term, true, true},
		"its own election, before":         {2, raftpb.MsgVoteResp, term + 1, true, false},
		"a transfer of leadership, before": {2, raftpb.MsgTimeoutNow, term, true, false},
		"an append":                        {0, raftpb.MsgApp, term, false, false},
	} {
		r := viewtest.New(t, viewtest.Voters())
		d := New(r.Own)
		for from := ranges.ReplicaID(2); from <= c.answers; from++ {
			d.Hear(&wire.Message{From: from, Extra: wire.Extra{Term: term, Commit: r.Last, CommitTerm: term}})
		}
		m := raftgroup.NewMessage(c.kind, 2, 1, c.term)
		m.Index, m.LogTerm, m.Commit = new(uint64(r.Last)), new(uint64(term)), new(uint64(r.Last))
		if forbids, refusal := d.Forbids(m); forbids != c.forbids || refusal.GetReject() != c.refuses {
			t.Errorf("%s: it forbids: %v, with the refusal %v", name, forbids, refusal)
		}
		if caughtUp := d.CaughtUp(m); caughtUp != (c.answers == 3 && c.term == term) {
			t.Errorf("%s: as a leader's, it would end the doubt: %v", name, caughtUp)
		}
	}
}

func TestADoubtLastsUntilItsEndIsDurable(t *testing.T) {
	r := viewtest.New(t, viewtest.Voters())
	d := New(r.Own)
	if asked := d.Ask(nil); len(asked) != 2 || d.Ask(nil) != nil || r.Alarm != r.Time.Add(askEvery) {
		t.Errorf("it asks %v, and again at %v", asked, r.Alarm)
	}
	r.Commit = r.Append(1)
	d.End(5)
	if d.Active() || !d.Lasts(5) {
		t.Error("it must not be active, but last until the entry is applied")
	}
	r.Apply()
	if !d.Lasts(4) || d.Lasts(5) {
		t.Error("it must last until the log is synced, and no longer")
	}
}
