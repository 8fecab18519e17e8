package transport

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A node could go down as soon as its first message has been acted on, so nothing may be left to tell later.
func TestAWholeHistoryIsToldBeforeALinkIsUsed(t *testing.T) {
	const boot, end = 4096, "its end"
	whole := strings.Repeat("x", 30*boot) // Three numbers for each, of the greatest length.
	for name, c := range map[string]struct {
		old      ranges.NodeID
		admitted wire.Boot
		want     string
	}{
		"a first meeting": {want: whole},
		"a new boot":      {admitted: boot - 1, want: whole},
		"a known boot":    {admitted: boot, want: end},
		"an old dialer":   {old: 1, want: end},
		"an old listener": {old: 2, want: end},
	} {
		var vouched [3]atomic.Bool
		one, two := startPair(t, nil, func(cfg *PeerConfig) {
			cfg.suspectAfter, cfg.History = time.Hour, end
			if cfg.Self.Node != c.old {
				cfg.WholeHistory, cfg.Boot, cfg.Admitted = whole, boot, func(ranges.NodeID) wire.Boot { return c.admitted }
			}
			cfg.Vouch = func(from ranges.NodeID, history string) (context.Context, error) {
				if history != c.want {
					t.Errorf("%s: %v is admitted on %d bytes of history, and not %d", name, from, len(history), len(c.want))
				}
				vouched[from].Store(true)
				return t.Context(), nil
			}
		})
		one.sendUntilHeard(two, 1)
		if !vouched[1].Load() || !vouched[2].Load() {
			t.Errorf("%s: the link is used before both ends are admitted", name)
		}
	}
}

// A caller that has yet to be admitted may send only so much through TLS.
func TestAWholeHistoryPassesThroughTLS(t *testing.T) {
	exchangeWholeHistories(t, newAuthority(t).config("n", roleNode), func(any) {})
}

// exchangeWholeHistories makes one handshake between two nodes with the longest histories. It shows prepare the listener and the dialer's connection.
func exchangeWholeHistories(t *testing.T, config *tls.Config, prepare func(socket any)) {
	const boot = 4096
	whole := strings.Repeat("x", 30*boot)
	first, _ := listen(t, config)
	second, _ := listen(t, config)
	prepare(first.listener)
	adjust := func(cfg *PeerConfig) {
		cfg.TLS, cfg.suspectAfter = config, time.Hour
		cfg.WholeHistory, cfg.Boot, cfg.Admitted = whole, boot, func(ranges.NodeID) wire.Boot { return 0 }
		cfg.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := patientDialer(ctx, addr)
			if err == nil {
				prepare(conn)
			}
			return conn, err
		}
	}
	one, two := startNode(t, 1, first, adjust), startNode(t, 2, second, adjust)
	two.find(one)
	conn, welcome, err := two.dial(t.Context(), linkID{to: 1, lane: wire.LaneHeartbeat})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if welcome.History != whole {
		t.Errorf("the welcome has %d bytes of history", len(welcome.History))
	}
}
