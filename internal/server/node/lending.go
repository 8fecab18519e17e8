package node

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/net/transport"
)

const (
	// A first loop that is heldUpAfter late for its beat has lost its core, or waits for the disk.
	heldUpAfter = 10 * time.Millisecond

	// Quiet sockets stay lent for so long after the loops have last wanted them, since a beat may come and go.
	keepLoansFor = time.Second
)

// lend says, after each round of the first loop, which of clients' connections the loops serve. Streams cost them less than it
// would to wake a goroutine. So do sockets, but their reads then wait for a round, which is worth it only under a beat.
func (l *loop) lend(sockets bool) {
	if !sockets {
		l.clients.Want(transport.LendStreams)
		return
	}
	l.clients.Want(transport.LendSockets)
	if !l.guarded.Load() {
		l.guarded.Store(true)
		l.lent.Raise()
	}
}

// guardLoans keeps a loop that is held up from holding up reads. With all sockets lent, nobody else would notice it.
func (l *loop) guardLoans(ctx context.Context) {
	for {
		select {
		case <-l.lent:
		case <-ctx.Done():
			return
		}
		for wanted := sinceStart(); sinceStart()-wanted < keepLoansFor && clock.Sleep(ctx, heldUpAfter); {
			if l.clients.Wanted() == transport.LendSockets {
				wanted = sinceStart()
			}
			if sinceStart()-time.Duration(l.due.Load()) >= heldUpAfter {
				l.clients.Want(transport.LendStreams)
				l.clients.Recall()
				l.spares.call()
			}
		}
		l.guarded.Store(false)
		l.clients.Recall()
	}
}
