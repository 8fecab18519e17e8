package node

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// Every start is in doubt, unless its token shows that only the process has restarted. See journal/decisions/every-start-is-in-doubt.md.

// openTokens fails only if the operator has named the directory. A node is safe without a token, and only slower to vote.
func (inc *incarnation) openTokens() (err error) {
	inc.tokens, err = identity.OpenTokenDir(inc.cfg.TokenDir)
	if err != nil && inc.cfg.TokenDir != "" {
		return fmt.Errorf("--token-dir: %w", err)
	}
	inc.noteTokenless(err)
	inc.onClose(inc.tokens.Close)
	return nil
}

func (inc *incarnation) noteTokenless(reason error) {
	if reason != nil {
		text := fmt.Sprintf("it cannot keep its token, so its disk will be in doubt after any restart; give --token-dir a directory in a tmpfs (%v)", reason)
		inc.cfg.Log.Warn(text)
		inc.tokenless.Store(&text)
	}
}

// suspectStart durably puts the store in doubt, unless it is new, is excused, or has its token and cannot have a copy that has run.
// It must come before the log is opened, which hides some traces of a copy.
func (inc *incarnation) suspectStart(token identity.StartToken) error {
	mark := filepath.Join(logPart, raftlog.MarkName)
	id, copied := inc.dir.Identity(), inc.dir.IsCopy(mark)
	if copied && id.ClusterVersion < version.V0_3 { // 0.2.0 may have run since the copy was taken, and leaves a token as it is.
		token = identity.StartToken{}
	}
	hasToken := token.Names(id.History)
	if len(id.History) == 0 || hasToken && !inc.dir.WasRead(mark) || inc.isAlone() && (hasToken || !copied) {
		return nil
	}
	return inc.beginDoubt()
}

// checkToken fails if the token proves that the disk is old. A node that is alone has no other copy, and leaves that to its operator.
func (inc *incarnation) checkToken(token identity.StartToken, history identity.History) error {
	old := token.Check(history)
	if old == nil {
		return nil
	}
	if err := inc.beginDoubt(); err != nil || !inc.isAlone() {
		return cmp.Or(err, old)
	}
	inc.cfg.Log.Error("confirmed writes may be missing", "reason", old)
	return nil
}

func (inc *incarnation) beginDoubt() error {
	return inc.dir.Update(func(id *identity.Identity) { id.Doubted, id.Vouched = true, false })
}

// isAlone reports whether neither the disk nor --join knows of another node. The disk alone would not do: it may be from before the others came.
func (inc *incarnation) isAlone() bool {
	members, self := inc.control.MemberList().Members, inc.dir.Identity().Node
	return len(members) > 0 && !slices.ContainsFunc(members, func(m membership.Member) bool { return m.ID != self && !m.Retired && !m.Removed }) &&
		!slices.ContainsFunc(inc.cfg.Join, func(addr string) bool {
			if addr == inc.ports.advertised || addr == inc.cfg.Listen {
				return false
			}
			resolved, err := net.ResolveTCPAddr("tcp", addr)
			return err != nil || resolved.String() != inc.ports.native.Addr().String()
		})
}

// beginBoot records the boot that follows history, in the token and on the disk.
func (h *storeHost) beginBoot(history identity.History) (err error) {
	begun := history.Begin(identity.NewNonce(h.dir.Identity().Doubted))
	h.token, err = h.tokens.Replace(h.dir, identity.StartToken{
		Boot: begun.Latest().Boot, Nonce: begun.Latest().Nonce, Before: history.Latest().Nonce, Synced: uint64(h.raftLog.Synced()),
		Dispensable: len(h.cfg.Join) > 1 && !h.isAlone(), // With a shorter list, a disk from before the others came may be excused.
	})
	h.noteTokenless(err)
	h.onClose(h.token.Close)
	if err := h.tokens.Revoke(h.dir, h.token); err != nil {
		return fmt.Errorf("delete this node's earlier tokens in %v, or give it another --token-dir: %w", h.tokens, err)
	}
	err = h.dir.Update(func(id *identity.Identity) {
		id.History, id.Addr, id.Seal, id.OldSeal = begun, h.ports.advertised, h.dir.Seal(), ""
	})
	if err == nil {
		h.token.Begin()
		err = h.dir.SetTripwire()
	}
	h.id = h.dir.Identity()
	return err
}
