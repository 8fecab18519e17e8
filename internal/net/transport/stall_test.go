package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

func TestStalledAndIdleClientsAreDropped(t *testing.T) {
	for sent, limit := range map[string]time.Duration{
		"":                     idleTicks * stallTick,
		"\x00\x01\x00\x000000": 2 * stallTick, // A header, and no body.
	} {
		virtual.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go serveClient(t.Context(), ours, wire.Hello{}, accountFor(ours), &Services{Clients: echo, port: newPort(Room{})})
			began := time.Now()
			io.WriteString(theirs, sent)
			io.Copy(io.Discard, theirs)
			if held := time.Since(began); held != limit {
				t.Errorf("after %q, the connection was kept for %v, not %v", sent, held, limit)
			}
		})
	}
}

func accountFor(conn net.Conn) *quota.Account {
	account := quota.OrDefault(nil).Admit(conn)
	account.Authenticate("")
	return account
}
