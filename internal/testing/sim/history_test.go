package sim

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// Without such a value, a later condition would fail in the replay alone.
func TestTheReplayKeepsEveryKeyOfATransaction(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.expectOutput("commit a:>1 b:>2 c:>3", "commit a:>1: ok\n")
	r, values := s.ledger.owner([]byte("a:")), statemachine.Values{}
	state := statemachine.New(0, r.descs[0])
	for i := state.Applied + 1; i <= r.last; i++ {
		state.Applied, state.AppliedTerm = i, ranges.Term(r.entries[i].GetTerm())
		if writes, ok := statemachine.DecodeWrites(r.entries[i].Data); ok {
			replayWrites(nil, state, writes, values, map[wire.WriteID]bool{})
		}
	}
	for key, want := range map[string]string{"a:": "1", "b:": "2", "c:": "3"} {
		if got := string(values[key].Bytes); got != want {
			t.Errorf("%s is %q, not %q", key, got, want)
		}
	}
}
