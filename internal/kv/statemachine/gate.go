package statemachine

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Access says whether a range serves clients. It changes only through the log, so a leader knows it
// before it serves, and the parts of a split inherit it. The zero Access is open, and has no record.
type Access struct {
	// Founders is how many voters a new cluster's range must get first. It is zero once the range has had them.
	Founders uint8
	Gate     wire.Gate
}

// Closed reports whether clients are refused.
func (a Access) Closed() bool { return a.Founders != 0 || a.Gate.Closed() }

// Hides reports whether scans and backups are refused too.
func (a Access) Hides() bool { return a.Founders != 0 || a.Gate.Closed() && !a.Gate.Fences() }

// Refuses reports whether a request must be refused.
func (a Access) Refuses(req *wire.Request) bool {
	return a.Founders != 0 || a.Gate.Closed() && !req.Options.Has(wire.ForRestore) && (req.Op != wire.Scan || a.Hides())
}

// Reason tells a client why it is refused.
func (a Access) Reason() string {
	switch {
	case a.Founders != 0:
		return "the cluster is new, and its first nodes have not all taken their replicas; see `drover status`"
	case a.Gate.Fences():
		return "the key's prefix is being restored; if `drover restore` has stopped, run it again, or give it up with --dismiss"
	case a.Gate.Closed():
		return "a restore is unfinished; if `drover restore` has stopped, run it again, or give it up with --dismiss"
	}
	return "a restore has just ended"
}

// admits is the last word on a write, which may have entered the log before the gate changed.
// It keeps a client's write out of a restore, and a restore's write off what clients have written since.
func (a Access) admits(w *Write) bool {
	return a.Gate.Closed() == w.Options.Has(wire.ForRestore) || w.Op == wire.SetGate
}

func (a Access) append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(b, a.Founders), a.Gate)
}

func readAccess(r *codec.Reader) Access {
	return Access{Founders: codec.Uint[uint8](r), Gate: wire.Gate(r.Int())}
}

func (s *State) setAccess(a Access, b *engine.Batch) {
	if a != s.Access {
		s.Access = a
		b.Add(engine.PutRecord, s.Home, accessName, a.append(nil))
	}
}

// noteVoters opens a new cluster's range once it has its voters.
func (s *State) noteVoters(b *engine.Batch) {
	if s.Desc.Voters() >= int(s.Access.Founders) {
		s.setAccess(Access{Gate: s.Access.Gate}, b)
	}
}
