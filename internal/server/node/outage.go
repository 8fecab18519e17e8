package node

import (
	"log/slog"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica/aging"
)

// reportOutage says by how much this node's wall clock would age keys, if its machine has rebooted since it last got an entry
// of a range that has deadlines. That is all that an operator has to go by, should many keys expire at once.
func reportOutage(out *slog.Logger, log *raftlog.Log, machine clock.Machine, today clock.Date) {
	var last clock.Date
	for g := range log.Groups() {
		at := aging.Decode(g.State().Receipt).At
		if at.Machine == machine {
			return
		}
		last = max(last, at.Wall)
	}
	switch {
	case !last.IsSet():
	case today < last:
		out.Warn("the date has gone back since this machine's last boot, so keys may expire late; set the clock before starting the node", "was", last.Time(), "is", today.Time())
	default:
		out.Info("the machine has rebooted, so keys age as far as a majority of wall clocks agree", "since", last.Time(), "by", today.Sub(last))
	}
}
