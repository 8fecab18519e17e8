package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

func TestOnlyACallBeyondItsPortionWaitsForItsRefusal(t *testing.T) {
	for name, c := range map[string]struct {
		bytes    int
		portion  admission.Cost
		timeLeft time.Duration
		waits    bool
	}{
		"large, among many":  {wire.MaxValueBytes, 10, time.Hour, true},
		"large, alone":       {wire.MaxValueBytes, admission.AssumedPortion, time.Hour, false},
		"small, among many":  {1000, 1, time.Hour, false},
		"large, out of time": {wire.MaxValueBytes, 10, -time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			account := accountFor(far)
			conn := &servedConn{account: account, out: newOutbox(far, account)}
			defer conn.out.close()
			conn.portion.Store(int64(c.portion))
			req := wire.Request{Op: wire.Put, Value: make([]byte, c.bytes), Deadline: clock.Now().Add(c.timeLeft)}
			call := Call{Request: req, client: conn, frame: new(requestFrame)}
			if waits := call.respond(&wire.Response{Code: wire.Overloaded}) == 0; waits != c.waits {
				t.Errorf("%s: the refusal waits: %v", name, waits)
			}
			time.Sleep(admission.MaxWait)
			synctest.Wait()
			if conn.out.queuedBytes() == 0 {
				t.Errorf("%s: no refusal came", name)
			}
		})
	}
}
