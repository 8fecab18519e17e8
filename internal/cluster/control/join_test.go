package control

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api/memhttp"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/net/certs"
)

func TestInitWaitsForAListedNodeThatIsStillStarting(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var network memhttp.Network
		cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Dial: network.Dial}
		late := NewAgent(cfg)
		var calls atomic.Int32
		network.Serve(t, "late:7400", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1) == 2 {
				late.joining.mu.Lock()
				late.joining.request = &JoinRequest{Token: 2}
				late.joining.mu.Unlock()
			}
			late.Handler().ServeHTTP(w, r)
		}))
		cfg.Join = []string{"late:7400"}
		a := NewAgent(cfg)
		defer a.rpc.Close()
		if _, others, err := a.checkJoinList(t.Context()); err != nil || !others[2] {
			t.Errorf("bootstrapped with %v: %v", others, err)
		}
	})
}

// waitingNode is the handler of a node that waits to join, and has the given token.
func waitingNode(t *testing.T, token membership.Token) http.Handler {
	a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	a.joining.request = &JoinRequest{Token: token}
	return a.Handler()
}

// The one name on the list stands for several nodes, and for IPv6 addresses on which none listens.
func TestEveryAddressOfANameMustAnswerBeforeInitIsAdvised(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var network memhttp.Network
		network.Serve(t, "127.0.0.2:7400", waitingNode(t, 2))
		a := NewAgent(Config{
			Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Join: []string{"db:7400"},
			LookUp: func(context.Context, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.2")}, nil
			},
			Dial: network.Dial,
		})
		defer a.rpc.Close()
		a.joining.request = &JoinRequest{Token: 1}
		a.listening.Store(int64(clock.Now().Add(-remindTime)))
		why := func() string { return a.whyWaiting(a.callRoll(t.Context(), a.cfg.Join)).Error() }

		if got, want := why(), "127.0.0.2:7400 (db) has no cluster; 127.0.0.3:7400 (db) does not answer: no route"; got != want {
			t.Errorf("it waits because %s", got)
		}
		network.Serve(t, "127.0.0.3:7400", waitingNode(t, 3))
		if got := why(); !strings.Contains(got, "drover init") {
			t.Errorf("it waits because %s", got)
		}
		if _, others, err := a.checkJoinList(t.Context()); err != nil || founders(others) != 3 {
			t.Errorf("init would await %v: %v", others, err)
		}

		_, _ = a.answerGreeting(t.Context(), coordinator.Greeting{Cluster: 7, Addr: "survivor:7400"})
		if got := why(); strings.Contains(got, "drover init") || !strings.Contains(got, "survivor:7400") {
			t.Errorf("it waits because %s", got)
		}
		if _, _, err := a.checkJoinList(t.Context()); err == nil {
			t.Error("init would found a second cluster")
		}
	})
}

func TestAFailedLookUpIsNoEvidenceThatANodeCannotBeReached(t *testing.T) {
	for failure, evidence := range map[error]bool{
		&net.DNSError{IsTimeout: true}: false, &net.DNSError{IsNotFound: true}: true, errors.New("connection refused"): true,
	} {
		dial := func(context.Context, string) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Err: failure} }
		a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Dial: dial})
		if _, err := a.dialAt(t.Context(), "db:7400"); (err == nil) != evidence {
			t.Errorf("after %#v it answers %v", failure, err)
		}
		a.rpc.Close()
	}
}

func TestInitOutwaitsTheCallOfAMemberThatHasBeenWiped(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const wiped = "wiped:7400"
		var network memhttp.Network
		network.Serve(t, wiped, waitingNode(t, 2))
		a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Join: []string{wiped}, Dial: network.Dial})
		defer a.rpc.Close()
		a.joining.request = &JoinRequest{Token: 1}
		a.joining.seeker, a.joining.soughtAt = coordinator.Greeting{Cluster: 7, Addr: wiped}, clock.Now().Add(time.Second-2*remindTime)
		if _, _, err := a.checkJoinList(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// A peer that was refused waits for over a second before it dials again, and a busy one for longer.
func TestInitWaitsForAPeerThatIsSlowToDialAgain(t *testing.T) {
	for _, again := range []bool{true, false} {
		looks, first := 0, clock.Now().Add(-remindTime/2)
		a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), SoughtAt: func() clock.Time {
			looks++
			if !again {
				return first
			} else if looks < 5 {
				return clock.Now().Add(-remindTime / 2)
			}
			return clock.Now()
		}})
		defer a.rpc.Close()
		a.listening.Store(int64(clock.Now().Add(-2 * remindTime)))
		a.awaitSeekers(t.Context())
		if _, _, err := a.checkJoinList(t.Context()); (err != nil) != again {
			t.Errorf("the peer dials again: %v; init got %v", again, err)
		}
	}
}

func TestAnEmptyNodeThatHearsOfTwoClustersJoinsNeither(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var network memhttp.Network
		var asked atomic.Uint64 // The cluster that was last asked to take the node.
		var oursSilent, otherWiped atomic.Bool
		for addr, cluster := range map[string]wire.ClusterID{"ours:7400": 7, "other:7400": 9} {
			member := rpc.NewNode(nil)
			rpc.Handle(member, callHello, func(context.Context, coordinator.Greeting) (coordinator.Hello, error) {
				if cluster == 7 && oursSilent.Load() {
					return coordinator.Hello{}, errors.New("away")
				} else if cluster == 9 && otherWiped.Load() {
					return coordinator.Hello{Token: 5}, nil
				}
				return coordinator.Hello{Cluster: cluster, Node: 1, Token: 5, Version: version.Binary, Revision: version.Formats, ClusterVersion: version.Binary}, nil
			})
			rpc.Handle(member, callRevoked, func(context.Context, rpc.None) ([]certs.Revoked, error) { return nil, nil })
			rpc.Handle(member, callRelayJoin, func(context.Context, coordinator.JoinRequest) (*membership.List, error) {
				asked.Store(uint64(cluster))
				return membership.Alone(cluster, membership.Member{ID: 1, Token: 5}), nil
			})
			network.Serve(t, addr, member)
		}
		a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Join: []string{"ours:7400", "other:7400"}, Dial: network.Dial})
		defer a.rpc.Close()
		for _, silent := range []bool{false, true} {
			oursSilent.Store(silent)
			_, err := a.tryJoin(t.Context(), JoinRequest{Token: 1})
			for _, want := range []string{"ours:7400 is in cluster " + wire.ClusterID(7).String(), "other:7400 is in cluster " + wire.ClusterID(9).String()} {
				if asked.Load() != 0 || err == nil || !strings.Contains(err.Error(), want) {
					t.Fatalf("it asked cluster %d, and says: %v", asked.Load(), err)
				}
			}
		}
		oursSilent.Store(false)
		if _, err := a.tryJoin(t.Context(), JoinRequest{Token: 1, Cluster: 9}); err != nil || asked.Load() != 9 {
			t.Errorf("a node that knows its cluster asked %d: %v", asked.Load(), err)
		}
		otherWiped.Store(true)
		if _, err := a.tryJoin(t.Context(), JoinRequest{Token: 1}); err != nil || asked.Load() != 7 {
			t.Errorf("with one cluster left it asked %d: %v", asked.Load(), err)
		}
	})
}
