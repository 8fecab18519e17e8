package identity

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A StartToken is what a machine's memory knows of a store's last boot there. No copy of a disk holds one, so
// it can show that only the process has restarted. The zero StartToken is none, and shows nothing.
//
// It only carries over the trust that the store had: a doubt is kept in the Identity, and outlasts it.
type StartToken struct {
	Boot  wire.Boot `json:"boot"`
	Nonce uint64    `json:"nonce"`

	// A token is made before its boot is durable, so that a kill at any moment leaves one that fits the disk.
	// Until the boot has Begun, the disk's last may still be the one with the nonce Before.
	Before uint64 `json:"before"`
	Begun  bool   `json:"-"`

	// Dispensable says that without the token the next start would be in doubt, so that its loss costs only time.
	// A cluster's only node would be excused, and serve an old disk.
	Dispensable bool `json:"dispensable,omitempty"`

	// Synced covers every vote and acknowledgement that has left the store.
	Synced uint64 `json:"-"`
}

// Names reports whether t is of the last boot in h. A start is in doubt unless it is.
func (t StartToken) Names(h History) bool {
	last := h.Latest().Nonce
	return t.Boot != 0 && (last == t.Nonce || !t.Begun && last == t.Before)
}

// Check returns ErrOutdated if t proves that the store has got further than h, which must have been ended by EndedAt.
func (t StartToken) Check(h History) error {
	seen := Sighting{Boot: t.Boot, Nonce: t.Nonce, Synced: t.Synced}
	if t.Names(h) {
		seen.Boot, seen.Nonce = h.Latest().Boot, h.Latest().Nonce
	} else if !t.Begun {
		return nil
	}
	if err := h.Explain(seen); err != nil {
		return fmt.Errorf("%w, by this machine", err)
	}
	return nil
}
