package resp

import (
	"bufio"
	"errors"
	"os"
	"time"

	"github.com/drover-kv/drover/internal/net/quota"
)

// awaitCommand waits for the first byte of one. A client that keeps much for its transaction, and stalls, forfeits that.
// It must not lose its connection: libraries connect again in silence, and would go on without their WATCH.
func (c *conn) awaitCommand(in *bufio.Reader) error {
	for waited := time.Duration(0); ; waited += quota.ForfeitLook {
		keeps := c.kept() > quota.AllowanceBytes
		if asked := c.pipe.account.MayForfeit(keeps); keeps && (asked || waited >= c.server.stall) {
			c.forfeit()
			continue
		}
		c.midCommand, c.readBy = keeps || in.Buffered() > 0, time.Time{}
		if keeps {
			c.readBy = time.Now().Add(quota.ForfeitLook)
		}
		_, err := in.Peek(1)
		waits := keeps || c.keeps || c.subscriber != nil // No idle limit takes its WATCH or its subscriptions.
		if !waits || c.access == NoAccess || !errors.Is(err, os.ErrDeadlineExceeded) || c.pipe.hasHungUp() || c.mustLeave() {
			c.readBy = time.Time{}
			return err
		}
	}
}

// forfeit has the next EXEC fail, and gives back what was kept for it.
func (c *conn) forfeit() {
	if c.transaction != nil {
		c.spoil(refusing(tryAgain + " the transaction has kept its memory for too long"))
	}
	if len(c.watches) > 0 {
		c.spoilWatch()
	}
	c.pipe.release(c.watchedBytes)
	c.watchedBytes = 0
}
