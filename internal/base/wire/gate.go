package wire

import "github.com/drover-kv/drover/internal/base/ranges"

// A Gate keeps clients out of a range during a restore. An odd one is closed, and the zero Gate is open.
// A range keeps the highest that it has been sent, so a SetGate that arrives late changes nothing.
type Gate int64

// Closed reports whether only requests with ForRestore may pass.
func (g Gate) Closed() bool { return g%2 != 0 }

// Opened returns the lowest open gate that is not below g. It is also above all from before
// the given recovery, which may have lost the record of them.
func (g Gate) Opened(latest ranges.Recovery) Gate { return max(g+g%2, Gate(latest)<<32) }

// Reclosed returns the closed gate that follows Opened.
func (g Gate) Reclosed(latest ranges.Recovery) Gate {
	next := g.Opened(latest) + 1
	if next.Fences() {
		return next + 2
	}
	return next
}

const fenceBits = 0xff

// Fences reports whether g closes only the ranges of a prefix. The cluster serves meanwhile, so scans and backups pass such a gate.
func (g Gate) Fences() bool { return g&fenceBits == fenceBits }

// Fenced is Reclosed for one of those.
func (g Gate) Fenced(latest ranges.Recovery) Gate { return g.Opened(latest) | fenceBits }
