package move

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

// A relay is in the present term, so it could replace that leader's entries by those of an earlier one.
func TestOnlyTheVouchedEntryIsRelayed(t *testing.T) {
	for _, term := range []ranges.Term{viewtest.Term, viewtest.Term + 1} {
		r := viewtest.New(t, viewtest.Voters())
		index := r.Append(0)
		r.Term = term
		var v Vouched
		v.Hear(2, term, index)
		ack := r.NewMessage(raftpb.MsgAppResp, 2)
		ack.Index = new(uint64(index))
		v.Acknowledge(r.Own, ack)
		if relays := v.Relay(r.Own, ranges.Replica{ID: 3, Node: 3}) != nil; relays != (term == viewtest.Term) {
			t.Errorf("an entry of term %d stands for one of term %d: %v", viewtest.Term, term, relays)
		}
	}
}
