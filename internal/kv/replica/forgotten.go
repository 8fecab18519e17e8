package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// ErrForgotten is wrapped, with ErrUnreadable, by the panic of a replica whose log lacks an entry that it
// has acknowledged. Its store may have forgotten more, and must never run again.
var ErrForgotten = errors.New("the disk has forgotten a write that it had synced")

// unusable marks an error as ErrUnreadable, and leaves its text alone.
type unusable struct{ error }

func (u unusable) Unwrap() []error { return []error{ErrUnreadable, u.error} }

// checkAcknowledged takes a message from the present leader. A Raft heartbeat names as committed only an
// entry that this replica has acknowledged, and Raft would commit whatever the log has in its place.
func (r *Replica) checkAcknowledged(m *raftpb.Message, extra wire.Extra) {
	commit := ranges.Index(m.GetCommit())
	if m.GetType() != raftpb.MsgHeartbeat || commit <= r.Commit {
		return
	}
	// The leader gives no term if it has truncated the entry.
	if term, ok := r.Log.Term(commit); !ok || (extra.CommitTerm != 0 && extra.CommitTerm != term) {
		panic(unusable{fmt.Errorf("%w: %v lacks entry %d, which it has acknowledged", ErrForgotten, r, commit)})
	}
}
